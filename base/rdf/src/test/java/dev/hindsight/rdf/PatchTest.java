package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.apache.jena.graph.Node;
import org.apache.jena.rdfpatch.RDFPatchOps;
import org.apache.jena.rdfpatch.text.RDFChangesWriterText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchTest {
  private static final String XSD = "http://www.w3.org/2001/XMLSchema#";

  @TempDir Path scratch;

  /** As sorted rows, with a star for every graph. */
  private List<String> effectOf(String text) {
    List<String> rows = new ArrayList<>();
    Function<String, QuadSink> sink =
        code ->
            (subject, predicate, object, graph) ->
                rows.add(
                    code
                        + subject.toTerm()
                        + " "
                        + object.toTerm()
                        + " "
                        + (graph == null ? "*" : graph.toTerm()));
    try (Patch patch = new Patch(scratch, Term.iri("urn:usual"), true)) {
      new RdfReader(Runnable::run, _ -> null, null)
          .onPatch(_ -> patch)
          .read(
              new ByteArrayInputStream(text.getBytes(UTF_8)),
              new Document("p", Syntax.PATCH, null, null),
              List.of());
      patch.drainTo(sink.apply("D "), sink.apply("A "));
    }
    return rows.stream().sorted().toList();
  }

  @Test
  void theLastCommittedRowOfAQuadDecides() {
    assertEquals(
        List.of(
            "A <urn:s> \"2\" <urn:g>",
            "A <urn:s> \"4\" <urn:usual>",
            "D <urn:s> \"1\" <urn:g>",
            "D <urn:s> \"3\" *",
            "D <urn:s> \"3\" <urn:g>",
            "D <urn:s> \"4\" *"),
        effectOf(
            """
            H id <urn:uuid:1> .
            TX .
            PA "x" "urn:x" .
            A <urn:s> <urn:p> "1" <urn:g> .
            D <urn:s> <urn:p> "2" <urn:g> .
            A <urn:s> <urn:p> "2" <urn:g> .
            A <urn:s> <urn:p> "3" <urn:g> .
            TC . # A comment.

            TX .
            D <urn:s> <urn:p> "1" <urn:g> .
            D <urn:s> <urn:p> "3" .
            D <urn:s> <urn:p> "4" .
            TC .
            TX .
            A <urn:s> <urn:p> "1" <urn:g> .
            D <urn:s> <urn:p> "2" <urn:g> .
            D <urn:s> <urn:p> "2" .
            TA .
            A <urn:s> <urn:p> "4" .
            """));
  }

  @Test
  void readsWhatJenaWrites() {
    Term blank = Term.blank("b0f-1x");
    List<Term> objects =
        List.of(
            blank,
            Term.TRUE,
            Term.typed("007", XSD + "integer"),
            Term.typed("-2.50", XSD + "decimal"),
            Term.typed("1.0E+3", XSD + "double"),
            Term.typed("x", "urn:type"),
            Term.language("two\n\"lines\" é", "en-GB"));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try (RDFChangesWriterText jena = RDFPatchOps.textWriter(text)) {
      Node node = Nodes.node(blank);
      jena.header("id", node);
      jena.txnBegin();
      jena.addPrefix(null, "x", "urn:x");
      jena.deletePrefix(node, "x");
      objects.forEach(
          object -> jena.add(node, node, Nodes.node(Term.iri("urn:p")), Nodes.node(object)));
      jena.txnCommit();
      jena.segment();
    }
    assertEquals(
        objects.stream().map(object -> "A " + blank + " " + object + " " + blank).sorted().toList(),
        effectOf(text.toString(UTF_8)));
  }

  @Test
  void aTransactionThatIsCutAnywhereIsRefusedWithItsLine() {
    String whole = "TX .\nD _:a <urn:p> 12 <_:g> .\nA <urn:s> <urn:p> \"x\"@en <urn:g> .\nTC .";
    for (int length = 1; length < whole.length(); length++) {
      String cut = whole.substring(0, length);
      assertRefusedAt(cut.split("\n", -1).length, cut);
    }
  }

  @Test
  void aMalformedRowIsRefusedWithItsLine() {
    for (String row :
        List.of(
            "TX .",
            "X .",
            "A ",
            "D # none",
            "A <urn:s> <urn:p> .",
            "<urn:s> <urn:p> <urn:o> .",
            "H id .",
            "TC . TX .",
            "A <_:a b> <urn:p> 1 .",
            "A <_:> <urn:p> 1 .",
            "A <urn:s> <urn:p> x:y .",
            "A <urn:s> <urn:p> 0x1 .",
            "A <urn:s> <urn:p> ANY .",
            "A 1 <urn:p> 1 .",
            "A <urn:s> <_:p> 1 .",
            "H \"open")) {
      assertRefusedAt(2, "TX .\n" + row + "\nTC .\n");
    }
    assertRefusedAt(1, "TA .\n");
  }

  private void assertRefusedAt(int line, String text) {
    HindsightException refusal = assertThrows(HindsightException.class, () -> effectOf(text), text);
    assertEquals(ErrorCode.BAD_DATA, refusal.code(), refusal.getMessage());
    assertTrue(refusal.getMessage().startsWith("p, line " + line), refusal.getMessage());
  }

  @Test
  void rowsThatFitNoTableAreReducedOnDisk() throws IOException {
    Random random = new Random(Long.getLong("seed", 1));
    Map<Term, Long> expected = new HashMap<>();
    Map<Term, Long> found = new HashMap<>();
    try (LastRows rows = new LastRows(scratch, Slice::length, 2000, 0)) {
      for (int i = 0; i < 200_000; i++) {
        Term row =
            Term.string("x".repeat(i % 50_000 == 0 ? 300_000 : 100) + random.nextInt(60_000));
        long rank = random.nextInt(1000);
        rows.add(new Slice().set(row), rank);
        if (rank % 7 != 1) {
          expected.merge(row, rank, Math::max);
        }
      }
      rows.drain(rank -> rank % 7 != 1, (row, rank) -> assertNull(found.put(row.toTerm(), rank)));
    }
    assertEquals(expected, found);
    assertEquals(List.of(), Folders.list(scratch));
  }

  @Test
  void rowsCanBeAddedAfterADrain() {
    try (LastRows rows = new LastRows(scratch)) {
      for (int round = 1; round <= 3; round++) {
        for (int i = 0; i < 20_000; i++) {
          rows.add(new Slice().set(Term.string("x".repeat(500) + round + " " + i)), round);
        }
        int[] count = {0};
        rows.drain(_ -> true, (_, _) -> count[0]++);
        assertEquals(20_000 * round, count[0]);
      }
    }
  }
}
