package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.Load;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.storage.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialRewriteTest {
  private static final Term P = Term.iri("urn:p");
  private static final Term Q = Term.iri("urn:q");

  @TempDir Path folder;

  private static Set<Quad> quads(Term predicate, int store, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            i ->
                new Quad(
                    Term.iri("urn:s" + i),
                    predicate,
                    Term.integer(i % 50),
                    Term.iri("urn:g" + store)))
        .collect(Collectors.toSet());
  }

  private CompactStore build() throws IOException {
    try (Segments segments = new Segments(folder)) {
      for (int store = 0; store < 2; store++) {
        segments
            .add(store, quads(P, store, 0, 5_000), false)
            .add(store, quads(Q, store, 0, 5_000), false);
      }
      return CompactStore.build(segments.parts, Workers.CALLER, 1_000);
    }
  }

  private static long count(CompactStore store, long version, Term predicate, long stores) {
    try (ShardView view = store.view(version, stores)) {
      ShardView.Cursor cursor = view.cursor();
      int id = view.find(predicate.bytes(), 0, predicate.bytes().length);
      cursor.seekQuads(ShardView.ANY, id, ShardView.ANY, null);
      return cursor.skipAll();
    }
  }

  @Test
  void aLoadOfAFewRowsRewritesNoChunk() throws IOException {
    try (CompactStore store = build();
        ShardView _ = store.view(0, -1L);
        Segments segments =
            new Segments(folder)
                .add(0, quads(P, 0, 0, 2), true)
                .add(0, quads(P, 0, 4_999, 5_006), false)) {
      Load load = store.stage(segments.parts, Workers.CALLER);
      long before = store.apply(1, ShardChange.NONE, null);
      long after = store.apply(0, ShardChange.NONE, load);

      assertEquals(0, store.retiredBytes());
      assertEquals(5_000, count(store, before, P, 1));
      assertEquals(5_004, count(store, after, P, 1));
    }
  }

  @Test
  void aPredicateIsDroppedOfSomeStores() throws IOException {
    try (CompactStore store = build()) {
      List<Quad> more = List.copyOf(quads(P, 1, 5_000, 5_010));
      long version = store.apply(1, ShardChange.of(List.of(), List.of(), more), null);
      store.drop(predicate -> predicate.equals(P) ? 2 : 0, version);

      assertNull(store.view(0, -1L));
      assertEquals(5_000, count(store, version, P, -1L));
      assertEquals(0, count(store, version, P, 2));
      assertEquals(10_000, count(store, version, Q, -1L));
    }
  }
}
