package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Terms that are compared piece by piece, since only their starts are kept in memory. */
class LongTermsTest {
  private static final int[] LENGTHS = {
    1, 300, TermHead.MOST_BYTES - 2, 2 * TermHead.MOST_BYTES - 2, 300_000
  };

  private final Random random = new Random(1);

  private Quad draw() {
    String text =
        "x".repeat(LENGTHS[random.nextInt(LENGTHS.length)] + random.nextInt(3))
            + List.of("", "a", "é").get(random.nextInt(3))
            + "x".repeat(random.nextInt(2) * 70_000);
    return new Quad(
        Term.iri("urn:s" + random.nextInt(3)), Quads.GRAPH, Term.string(text), Quads.GRAPH);
  }

  @Test
  void thoseThatDifferOnlyFarInAreKeptApartAndEqualOnesMeet(@TempDir Path folder) {
    Set<Quad> expected = new HashSet<>();
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      for (int version = 1; version <= 12; version++) {
        List<Quad> quads = new ArrayList<>();
        while (quads.size() < 20) {
          quads.add(draw());
        }
        expected.addAll(quads);
        store.apply(
            version, version % 3 == 0 ? Quads.inserting(quads) : Quads.loading(folder, quads));
        assertTrue(expected.equals(Quads.all(store, version)));
        store.flush();
      }
      store.settle();
      store.awaitIdle();
    }
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      assertTrue(expected.equals(Quads.all(store, 12)));
    }
  }
}
