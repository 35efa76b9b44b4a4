package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignFeaturesTest {
  @Test
  void aStoredPredicateIsOrdinaryForThoseWhoMayReadIt(@TempDir Path folder) {
    String text = "SELECT ?o { ?s <http://www.ontotext.com/fts> ?o }";
    try (TestFederation federation = new TestFederation(folder, 1, 1)) {
      assertThrows(HindsightException.class, () -> federation.select(text));
      federation.insert(
          1,
          List.of(
              new Quad(
                  Term.iri("urn:a"),
                  Term.iri("http://www.ontotext.com/fts"),
                  Term.TRUE,
                  Term.iri("urn:store:s1"))));

      assertEquals(List.of(List.of(Term.TRUE)), federation.select(text));
      Query ofFirstStore = federation.query(Queries.parse(text, null), 1);
      assertEquals(
          ErrorCode.UNSUPPORTED,
          assertThrows(
                  HindsightException.class, () -> federation.select(ofFirstStore, new Random(1)))
              .code());
    }
  }
}
