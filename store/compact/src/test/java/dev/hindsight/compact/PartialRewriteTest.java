package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.Load;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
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
  void patchesOfOnePercentRewriteNoChunk() throws IOException {
    Set<Quad> expected = new HashSet<>(quads(P, 0, 0, 500_000));
    try (Segments first = new Segments(folder).add(0, expected, false);
        CompactStore store = CompactStore.build(first.parts, Workers.CALLER, 1 << 16);
        ShardView _ = store.view(0, -1L)) {
      for (int patch = 0; patch < 8; patch++) {
        // Each puts back what the one before has deleted.
        Set<Quad> deleted = spread(patch + 1);
        Set<Quad> added = spread(patch);
        try (Segments segments = new Segments(folder).add(0, deleted, true).add(0, added, false)) {
          store.apply(0, ShardChange.NONE, store.stage(segments.parts, Workers.CALLER));
        }
        expected.removeAll(deleted);
        expected.addAll(added);
        assertEquals(expected.size(), count(store, store.appliedVersion(), P, 1));
        assertSubjectsHave(0, deleted, store);
        assertSubjectsHave(1, added, store);
      }
      assertEquals(0, store.retiredBytes());
      store.settle();
      try (ShardView view = store.view(store.appliedVersion(), -1L)) {
        assertTrue(expected.equals(new HashSet<>(new Reads(view).all())));
      }
    }
  }

  private static Set<Quad> spread(int first) {
    return IntStream.iterate(first, i -> i < 500_000, i -> i + 199)
        .mapToObj(i -> quads(P, 0, i, i + 1))
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }

  private static void assertSubjectsHave(int triples, Set<Quad> quads, CompactStore store) {
    try (ShardView view = store.view(store.appliedVersion(), 1)) {
      Reads reads = new Reads(view);
      ShardView.Cursor cursor = view.cursor();
      for (Quad quad : quads) {
        cursor.seekTriples(reads.id(quad.subject()), reads.id(P), ShardView.ANY, null);
        assertEquals(triples, cursor.skipAll());
      }
    }
  }

  @Test
  void rowsThatWaitForTheirCommitReachTheChunksThatHaveReplacedTheirs() throws IOException {
    Set<Quad> deleted = new HashSet<>(spread(0));
    deleted.retainAll(quads(P, 0, 0, 5_000));
    try (CompactStore store = build();
        Segments few = new Segments(folder).add(0, deleted, true);
        Segments many = new Segments(folder)) {
      for (int other = 2; other < 8; other++) {
        many.add(other, quads(P, other, 0, 5_000), false);
      }
      Load load = store.stage(few.parts, Workers.CALLER);
      store.discard(store.stage(many.parts, Workers.CALLER));
      store.apply(0, ShardChange.NONE, load);

      assertSubjectsHave(0, deleted, store);
      assertEquals(5_000 - deleted.size(), count(store, store.appliedVersion(), P, 1));
    }
  }

  /** An open view keeps every chunk that a load replaces. */
  @Test
  void aLoadThatTouchesAllChunksCanBeHeldBackBetweenThem() throws IOException {
    Set<Quad> spread = new HashSet<>();
    IntStream.range(0, 500).forEach(i -> spread.addAll(quads(P, 0, 10 * i, 10 * i + 1)));
    try (CompactStore store = build();
        Segments patch = new Segments(folder).add(0, spread, true);
        ShardView _ = store.view(0, -1L)) {
      Set<Long> retired = new HashSet<>();

      store.discard(
          store.stage(patch.parts, new Workers(1, () -> retired.add(store.retiredBytes()))));

      assertTrue(retired.size() >= 10, "of about 20 chunks, it asked after " + retired);
    }
  }

  @Test
  void aPredicateIsDroppedOfSomeStores() throws IOException {
    try (CompactStore store = build()) {
      List<Quad> more = List.copyOf(quads(P, 1, 5_000, 5_010));
      long version = store.apply(1, ShardChange.of(List.of(), List.of(), more), null);
      store.drop(predicate -> predicate.equals(P) ? 2 : 0, version, () -> {});

      assertNull(store.view(0, -1L));
      assertEquals(5_000, count(store, version, P, -1L));
      assertEquals(0, count(store, version, P, 2));
      assertEquals(10_000, count(store, version, Q, -1L));
    }
  }
}
