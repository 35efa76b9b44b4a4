package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.TestFederation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrowdedSortTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @ValueSource(ints = {17, 11, 8})
  void aSortFinishesInTheLittleRoomThatOthersLeave(
      int room, @TempDir Path folder, @TempDir Path scratch) {
    List<Term> texts =
        IntStream.range(100_000, 160_000).mapToObj(i -> Term.string(i + "x".repeat(400))).toList();
    Term name = Term.iri("urn:x:g0");
    try (TestFederation federation = new TestFederation(folder, 1, 1);
        MemoryAccount.Holding others = MemoryAccount.PROCESS.open()) {
      federation.insert(0, texts.stream().map(text -> new Quad(name, name, text, name)).toList());
      var limits = new QueryEngine.Limits(256, 256, 200 * MIB, Long.MAX_VALUE, Long.MAX_VALUE);
      QueryEngine engine = new QueryEngine(federation, Endpoints.NONE, limits, scratch);
      others.insist(MemoryAccount.PROCESS.roomBytes() - room * MIB);

      assertEquals(
          texts.reversed().stream().map(List::of).toList(),
          federation.select(engine, "SELECT ?o { ?s ?p ?o } ORDER BY DESC(?o)", new ArrayList<>()));
    }
  }
}
