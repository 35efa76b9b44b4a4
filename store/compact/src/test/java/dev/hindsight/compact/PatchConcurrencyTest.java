package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.Load;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Patches that become changes, some discarded, beside small writes, folds and readers of the past.
 */
class PatchConcurrencyTest {
  private static final int ROWS = 12_000;
  private static final int CHUNK_ROWS = ROWS / 4;
  private static final int VERSIONS_KEPT = 12;
  private static final int ROUNDS = 60;

  @TempDir Path folder;

  private final ConcurrentNavigableMap<Long, Set<Quad>> states = new ConcurrentSkipListMap<>();
  private final AtomicInteger patches = new AtomicInteger();
  private final AtomicInteger checks = new AtomicInteger();
  private volatile boolean ended;

  /** A third are of a few subjects, so that writes and patches keep meeting. */
  private static List<Quad> draw(Random random, int count) {
    return Stream.generate(
            () ->
                new Quad(
                    subject(random),
                    Term.iri("urn:p"),
                    Term.integer(random.nextInt(4)),
                    Term.iri("urn:g" + random.nextInt(3))))
        .distinct()
        .limit(count)
        .toList();
  }

  private static Term subject(Random random) {
    return Term.iri(
        "urn:s"
            + (random.nextInt(3) == 0 ? random.nextInt(8) * ROWS / 48 : random.nextInt(ROWS / 6)));
  }

  @Test
  void everyReadableVersionStaysExact() throws IOException {
    states.put(0L, new HashSet<>(draw(new Random(0), ROWS)));
    try (Segments first = new Segments(folder).add(0, states.get(0L), false);
        CompactStore store = CompactStore.build(first.parts, Workers.CALLER, CHUNK_ROWS)) {
      List<Consumer<Random>> roles =
          List.of(
              random -> write(store, random),
              random -> patch(store, random),
              random -> patch(store, random),
              _ -> store.settle(Math.max(0, store.appliedVersion() / 8 * 8 - VERSIONS_KEPT)),
              random -> check(store, random));
      new Workers(roles.size(), () -> {})
          .forEach(roles.size(), role -> repeat(roles.get(role), new Random(role + 1)));
    }
  }

  private void repeat(Consumer<Random> role, Random random) {
    try {
      while (!ended && (patches.get() < ROUNDS || checks.get() < ROUNDS)) {
        role.accept(random);
        LockSupport.parkNanos(2_000_000L);
      }
    } finally {
      ended = true;
    }
  }

  private void write(CompactStore store, Random random) {
    List<Quad> deleted = draw(random, 8);
    List<Quad> added = draw(random, 8);
    synchronized (this) {
      note(store.apply(0, ShardChange.of(List.of(), deleted, added), null), deleted, added);
    }
  }

  /** About as large as a chunk takes without being rewritten, so that both ways mix. */
  private void patch(CompactStore store, Random random) {
    List<Quad> deleted = draw(random, 1 + random.nextInt(ROWS / 300));
    List<Quad> added = draw(random, 1 + random.nextInt(ROWS / 300));
    try (Segments parts = new Segments(folder).add(0, deleted, true).add(0, added, false)) {
      Load load = store.stage(parts.parts, Workers.CALLER);
      if (random.nextInt(4) == 0) {
        store.discard(load);
        return;
      }
      synchronized (this) {
        note(store.apply(0, ShardChange.NONE, load), deleted, added);
      }
      patches.incrementAndGet();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void note(long version, List<Quad> deleted, List<Quad> added) {
    Set<Quad> next = new HashSet<>(states.get(version - 1));
    deleted.forEach(next::remove);
    next.addAll(added);
    states.put(version, next);
    states.headMap(version - VERSIONS_KEPT).clear();
  }

  private void check(CompactStore store, Random random) {
    long version = states.lastKey() - random.nextInt(VERSIONS_KEPT);
    Set<Quad> expected = states.get(version);
    try (ShardView view = expected == null ? null : store.view(version, -1L)) {
      if (view == null) {
        return;
      }
      Reads reads = new Reads(view);
      assertExactly(expected, reads.all(), version);
      ShardView.Cursor cursor = view.cursor();
      if (random.nextBoolean()) {
        cursor.preferObjectOrder();
      }
      Set<Quad> triples =
          expected.stream()
              .map(it -> new Quad(it.subject(), it.predicate(), it.object(), it.subject()))
              .collect(Collectors.toSet());
      cursor.seekTriples(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
      assertExactly(triples, reads.rest(cursor, false, 100), version);
      triples.stream()
          .collect(Collectors.groupingBy(Quad::subject, Collectors.toSet()))
          .forEach(
              (subject, own) -> {
                cursor.seekTriples(reads.id(subject), ShardView.ANY, ShardView.ANY, null);
                assertExactly(own, reads.rest(cursor, false, 3), version);
              });
      checks.incrementAndGet();
    }
  }

  private static void assertExactly(Set<Quad> expected, Collection<Quad> found, long version) {
    assertEquals(expected.size(), found.size(), () -> "at version " + version);
    assertTrue(expected.equals(new HashSet<>(found)), () -> "at version " + version);
  }
}
