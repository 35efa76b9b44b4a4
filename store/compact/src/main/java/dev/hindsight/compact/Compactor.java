package dev.hindsight.compact;

import dev.hindsight.compact.table.CompactionPolicy;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.core.Background;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Folds the changes that few readers still need into their chunks. For any thread. */
final class Compactor {
  /** A version stays readable for at least this long after the next. */
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAINTENANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** So few changes are cheap to keep, for readers of older versions. */
  private static final long FEW_CHANGE_BYTES = 64 << 10;

  private record Moment(long nanos, long version) {}

  private final Dictionary dictionary;
  private final Tables tables;
  private final ReferenceCount referenceCount;
  private final CompactionPolicy policy;
  private final Deque<Moment> moments = new ArrayDeque<>();

  Compactor(Dictionary dictionary, Tables tables, ReferenceCount referenceCount) {
    this.dictionary = dictionary;
    this.tables = tables;
    this.referenceCount = referenceCount;
    policy = new CompactionPolicy(tables, Tables.MOST_CHANGE_BYTES);
  }

  void foldSome(BooleanSupplier hasRoom) {
    long start = Time.nanos();
    Runnable rest = Background.rests();
    fold(
        false,
        () -> {
          boolean goesOn = Time.nanos() - start < MAINTENANCE_NANOS;
          if (goesOn && tables.changeBytes() < 3 * Tables.MOST_CHANGE_BYTES / 2) {
            rest.run();
          }
          return goesOn && hasRoom.getAsBoolean();
        });
  }

  void foldAll(long version, BooleanSupplier hasRoom) {
    tables.advanceHorizon(version);
    fold(true, hasRoom);
  }

  private void fold(boolean all, BooleanSupplier goesOn) {
    if (!referenceCount.tryEnter()) {
      return;
    }
    try {
      synchronized (moments) {
        advanceHorizon();
        policy.fold(all, () -> !referenceCount.isClosed() && goesOn.getAsBoolean());
        dictionary.pack();
        tables.reclaim();
      }
    } finally {
      referenceCount.leave();
    }
  }

  private void advanceHorizon() {
    long now = ScaledTime.nanos();
    // Where changes take too much heap, only the last moments' versions are kept.
    boolean crowded =
        tables.changeBytes() > Math.max(FEW_CHANGE_BYTES, 2 * Tables.MOST_CHANGE_BYTES);
    while (!moments.isEmpty() && (crowded || now - moments.getFirst().nanos >= KEPT_NANOS)) {
      tables.advanceHorizon(moments.removeFirst().version);
    }
    moments.add(new Moment(now, tables.applied()));
  }
}
