package dev.hindsight.query.run;

import static dev.hindsight.query.run.KeptPlan.iri;
import static dev.hindsight.query.run.KeptPlan.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorTest {
  @Test
  void aMirrorThatStandsInForAPausedStoreChangesNoWorkAndSaysSo(@TempDir Path folder) {
    try (TestFederation two = new TestFederation(folder, 1, 1)) {
      two.insert(0, List.of(quad(0, "d", "binds", "t")));
      two.mirror(0, 1);
      KeptPlan kept = new KeptPlan(two, new QueryEngine(two, Endpoints.NONE));
      String text = "PREFIX : <urn:x:> SELECT ?t { :d :binds ?t }";
      List<List<Term>> rows = List.of(List.of(iri("t")));
      RunStats calm = kept.check(text, rows);
      two.pause("s0-a");
      two.pause("s0-b");

      // The first waits for its hedges. The second goes straight to the mirror.
      for (int turn = 0; turn < 2; turn++) {
        RunStats paused = kept.check(text, rows);
        assertEquals(calm.work(), paused.work());
        assertTrue(paused.disturbed());
      }
    }
  }
}
