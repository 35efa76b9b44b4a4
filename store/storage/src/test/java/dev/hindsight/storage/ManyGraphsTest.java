package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyGraphsTest {
  private static final int GRAPHS = 500;

  private final Random random = new Random(1);

  private Term any(String kind, int count) {
    return Term.iri("urn:" + kind + random.nextInt(count));
  }

  private List<Quad> quads(int count) {
    return Stream.generate(() -> new Quad(any("s", 30), any("p", 3), any("s", 8), any("g", GRAPHS)))
        .limit(count)
        .toList();
  }

  @Test
  void aFewGraphsAreReadExactlyAndWithoutAScan(@TempDir Path folder) {
    try (ShardStore store = ShardStore.open(folder.resolve("store"))) {
      List<Quad> first = quads(20_000);
      List<Quad> second = quads(2000);
      List<Quad> recent = quads(300);
      Term cleared = first.getLast().graph();
      store.apply(1, Quads.loading(folder, first));
      store.apply(
          2,
          ShardChange.NONE.withSegments(
              Quads.build(folder, 1 << 26, first.subList(0, 1500)).files(),
              Quads.build(folder, 1 << 26, second).files()));
      store.apply(3, ShardChange.of(List.of(cleared), first.subList(1500, 1800), recent));
      Set<Quad> all = Quads.all(store, 3);
      AtomicInteger pauses = new AtomicInteger();
      try (ShardView view = store.view(3)) {
        ShardView.Cursor cursor = view.cursor();
        cursor.pauseWith(pauses::incrementAndGet);
        for (int round = 0; round < 200; round++) {
          Quad like = quads(1).getFirst();
          Set<Term> graphs =
              Set.copyOf(List.of(like.graph(), round % 2 == 0 ? cleared : any("g", GRAPHS)));
          boolean byPredicate = random.nextBoolean();
          boolean byObject = !byPredicate && random.nextBoolean();
          int[] ids = graphs.stream().mapToInt(graph -> Quads.find(view, graph)).sorted().toArray();
          int predicate = byPredicate ? Quads.find(view, like.predicate()) : 0;
          int object = byObject ? Quads.find(view, like.object()) : 0;
          Set<Quad> expected =
              all.stream()
                  .filter(
                      quad ->
                          graphs.contains(quad.graph())
                              && (!byPredicate || quad.predicate().equals(like.predicate()))
                              && (!byObject || quad.object().equals(like.object())))
                  .collect(Collectors.toSet());

          cursor.seekQuads(0, predicate, object, ids);
          List<Quad> found = Quads.drain(view, cursor, 7);
          assertEquals(expected.size(), found.size());
          assertEquals(expected, Set.copyOf(found));
          cursor.seekTriples(0, predicate, object, ids);
          assertEquals(
              expected.stream()
                  .map(quad -> List.of(quad.subject(), quad.predicate(), quad.object()))
                  .distinct()
                  .count(),
              cursor.skipAll());
        }
        pauses.set(0);
        cursor.seekQuads(0, 0, 0, new int[] {Quads.find(view, first.getFirst().graph())});
        Quads.drain(view, cursor, 7);
        assertTrue(pauses.get() < 20, "a scan would pause about 90 times, and this did " + pauses);
      }
    }
  }
}
