package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** However a cursor comes to examine many rows in one call, it lets other work run meanwhile. */
class CursorPauseTest {
  private static final int ROWS = 20_000;

  @TempDir Path folder;

  private int pauses(ShardStore store, BiConsumer<ShardView, ShardView.Cursor> work) {
    AtomicInteger pauses = new AtomicInteger();
    try (ShardView view = store.view(store.appliedVersion())) {
      ShardView.Cursor cursor = view.cursor();
      cursor.pauseWith(pauses::incrementAndGet);
      work.accept(view, cursor);
    }
    return pauses.get();
  }

  @Test
  void whileCountingLoadsThatOverlap() {
    try (ShardStore store = ShardStore.open(folder.resolve("store"))) {
      List<Path> files =
          Stream.of(0, 1)
              .flatMap(
                  from -> Quads.build(folder, 1 << 26, Quads.range(from, ROWS)).files().stream())
              .toList();
      // One holds a second graph, so that the rows need examining even once they are merged.
      Quad twin = Quads.numbered(0);
      store.apply(
          1,
          ShardChange.of(
                  List.of(),
                  List.of(),
                  List.of(
                      new Quad(
                          twin.subject(), twin.predicate(), twin.object(), Term.iri("urn:other"))))
              .withSegments(List.of(), files));
      assertTrue(
          pauses(
                  store,
                  (_, cursor) -> {
                    cursor.seekTriples(0, 0, 0, null);
                    assertEquals(ROWS, cursor.skipAll());
                  })
              > ROWS / 1000);
    }
  }

  @Test
  void butCountingALargeGraphExaminesOnlyNewerRows() {
    try (ShardStore store = ShardStore.open(folder.resolve("store"))) {
      Term other = Term.iri("urn:other");
      List<Quad> own = Quads.range(0, ROWS);
      List<Quad> twins =
          own.stream()
              .map(it -> new Quad(it.subject(), it.predicate(), it.object(), other))
              .toList();
      store.apply(1, Quads.loading(folder, Stream.concat(own.stream(), twins.stream()).toList()));
      store.apply(2, ShardChange.of(List.of(), own.subList(0, 3), twins.subList(0, 5)));
      assertEquals(
          0,
          pauses(
              store,
              (view, cursor) -> {
                int[] graphs = {Quads.find(view, Quads.GRAPH)};
                cursor.seekQuads(0, 0, 0, graphs);
                assertEquals(ROWS - 3, cursor.skipAll());
                cursor.seekTriples(0, 0, 0, graphs);
                assertEquals(ROWS - 3, cursor.skipAll());
              }));
    }
  }

  @Test
  void whileLookingForGraphsOrTryingEveryPredicate() {
    try (ShardStore store = ShardStore.open(folder.resolve("store"))) {
      List<Quad> quads =
          IntStream.range(0, ROWS)
              .mapToObj(i -> Term.iri("urn:" + i))
              .map(term -> new Quad(term, term, term, term))
              .toList();
      store.apply(1, Quads.loading(folder, quads));
      Term wanted = Term.iri("urn:7");
      IntFunction<BiConsumer<ShardView, ShardView.Cursor>> firstGraphs =
          count ->
              (view, cursor) -> {
                int[] graphs =
                    quads.stream()
                        .limit(count)
                        .mapToInt(quad -> Quads.find(view, quad.graph()))
                        .sorted()
                        .toArray();
                cursor.seekQuads(0, 0, 0, graphs);
                assertEquals(count, Quads.drain(view, cursor, 10).size());
              };
      assertEquals(0, pauses(store, firstGraphs.apply(3)), "the index spares the scan");
      assertTrue(pauses(store, firstGraphs.apply(ROWS / 50)) > 0);
      assertTrue(pauses(store, firstGraphs.apply(ROWS / 10)) > ROWS / 1000);
      assertTrue(
          pauses(
                  store,
                  (view, cursor) -> {
                    cursor.seekQuads(Quads.find(view, wanted), 0, 0, null);
                    assertEquals(1, Quads.drain(view, cursor, 10).size());
                  })
              > ROWS / 1000);
    }
  }
}
