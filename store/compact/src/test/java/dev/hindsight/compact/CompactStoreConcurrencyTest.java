package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.Load;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers, a writer, a loader and folds at once. Freed memory is spoilt, so a late read shows. */
class CompactStoreConcurrencyTest {
  private static final Term PREDICATE = Term.iri("urn:p");
  private static final Term LOADED = Term.iri("urn:loaded");
  private static final int WINDOW = 300;

  @TempDir Path folder;

  /** Write n adds this, and deletes that of n less the window. */
  private static Quad written(long number) {
    return new Quad(
        Term.iri("urn:s" + number % 7),
        PREDICATE,
        Term.integer(number),
        Term.iri("urn:g" + number % 3));
  }

  private static Set<Quad> loaded(int number) {
    return IntStream.range(number, number + 400)
        .mapToObj(n -> new Quad(Term.iri("urn:s" + n % 7), PREDICATE, Term.integer(n), LOADED))
        .collect(Collectors.toSet());
  }

  private record State(long version, int writes, int load) {}

  @Test
  void viewsStayExact() throws IOException {
    try (Segments first = new Segments(folder).add(1, loaded(0), false);
        CompactStore store = CompactStore.build(first.parts, Workers.CALLER, 32)) {
      AtomicReference<State> state = new AtomicReference<>(new State(0, 0, 0));
      AtomicInteger checks = new AtomicInteger();
      AtomicBoolean failed = new AtomicBoolean();
      List<Runnable> roles =
          List.of(
              () -> write(store, state),
              () -> replace(store, state),
              () -> store.settle(Math.max(0, store.appliedVersion() - 50)),
              () -> check(store, state.get(), checks),
              () -> check(store, state.get(), checks));
      new Workers(roles.size(), () -> {})
          .forEach(
              roles.size(),
              role -> {
                try {
                  while (!failed.get()
                      && (state.get().writes < 5000
                          || state.get().load < 15
                          || checks.get() < 300)) {
                    roles.get(role).run();
                    LockSupport.parkNanos(10_000);
                  }
                } finally {
                  failed.set(true);
                }
              });
      store.settle();
      assertEquals(0, store.retiredBytes());
    }
  }

  private static synchronized void write(CompactStore store, AtomicReference<State> state) {
    int number = state.get().writes;
    ShardChange change =
        ShardChange.of(List.of(), List.of(written(number - WINDOW)), List.of(written(number)));
    state.set(new State(store.apply(0, change, null), number + 1, state.get().load));
  }

  private void replace(CompactStore store, AtomicReference<State> state) {
    int number = state.get().load + 1;
    try (Segments next = new Segments(folder).add(1, loaded(number), false)) {
      Load load = store.stage(next.parts, Workers.CALLER);
      synchronized (CompactStoreConcurrencyTest.class) {
        long version =
            store.apply(
                1, ShardChange.of(List.of(ShardChange.EVERY_GRAPH), List.of(), List.of()), load);
        state.set(new State(version, state.get().writes, number));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void check(CompactStore store, State at, AtomicInteger checks) {
    try (ShardView view = store.view(at.version, -1)) {
      if (view != null) {
        Set<Quad> expected = new HashSet<>(loaded(at.load));
        IntStream.range(Math.max(0, at.writes - WINDOW), at.writes)
            .forEach(n -> expected.add(written(n)));
        assertEquals(expected, Set.copyOf(new Reads(view).all()));
        ShardView.Cursor cursor = view.cursor();
        cursor.preferObjectOrder();
        cursor.seekTriples(0, 0, 0, null);
        assertEquals(expected.stream().map(Quad::object).distinct().count(), cursor.skipAll());
        checks.incrementAndGet();
      }
    }
  }
}
