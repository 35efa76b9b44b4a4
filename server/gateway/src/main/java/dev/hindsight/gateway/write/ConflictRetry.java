package dev.hindsight.gateway.write;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.LostRounds;
import dev.hindsight.gateway.admission.Permits;
import dev.hindsight.gateway.admission.WriteGate;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.ReadsChanged;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Runs a write again, on a newer snapshot, until nothing that it read has changed by its commit. So
 * it does, a few times, if replicas have given up its snapshot, as they do for a dropped store.
 */
final class ConflictRetry {
  private static final int MAX_ATTEMPTS = 30;
  private static final int MOST_LOST_SNAPSHOTS = 3;
  private static final long MAX_BACK_OFF_MICROS = 50_000;

  /** After losing so often, or so much work, a write claims the right of way. */
  private static final int PATIENT_ATTEMPTS = 15;

  private static final long PATIENT_NANOS = 500_000_000;

  /** See {@link ReadsChanged#isInDoubt}. */
  private boolean inDoubt;

  private int lostSnapshots;

  private ConflictRetry() {}

  /**
   * Returns the version written.
   *
   * @param write reads, and commits through {@code commits}, with the changes that it is given
   */
  static long run(Call call, Commits commits, ToLongFunction<Pending> write) {
    ConflictRetry conflictRetry = new ConflictRetry();
    try (IntentLock intentLock = commits.intentLock()) {

      return commits.unlessRepeated(
          () ->
              conflictRetry.onKeptSnapshot(
                  call, () -> conflictRetry.repeat(call, commits, intentLock, write)));
    } catch (HindsightException failure) {
      if (!conflictRetry.inDoubt) {
        throw failure;
      }
      call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
      throw new HindsightException(
          ErrorCode.WRITE_OUTCOME_UNKNOWN,
          "an earlier attempt may or may not be applied, and the last failed: "
              + failure.getMessage(),
          failure);
    }
  }

  /** Only a read fails so, and no read follows a commit. */
  private long onKeptSnapshot(Call call, LongSupplier write) {
    while (true) {
      try {
        return write.getAsLong();
      } catch (HindsightException failure) {
        if (failure.code() != ErrorCode.VERSION_GONE || ++lostSnapshots > MOST_LOST_SNAPSHOTS) {
          throw failure;
        }
      }
      Fiber.sleepNanos(1000 * MAX_BACK_OFF_MICROS * lostSnapshots);
      call.exchange().check();
      call.renewCatalog();
    }
  }

  private long repeat(
      Call call, Commits commits, IntentLock intentLock, ToLongFunction<Pending> write) {

    long quickestNanos = Long.MAX_VALUE;
    LostRounds lost = new LostRounds();
    for (int attempt = 1; ; attempt++) {
      long beganNanos = Time.nanos();
      long mark = call.job().mark();
      ReadSet reads;
      int contentionKey;
      try (Pending pending = new Pending(call.exchange().memory())) {
        try {
          return write.applyAsLong(pending);
        } catch (ReadsChanged changed) {
          inDoubt |= changed.isInDoubt();
          quickestNanos = Math.min(quickestNanos, pending.workNanos());
          contentionKey = pending.hasRead() ? pending.contentionKey() : 0;
          reads = commits.readsOf(pending);
        }
      }
      if (attempt == MAX_ATTEMPTS) {
        throw new HindsightException(
            ErrorCode.CONFLICT,
            "what the update reads was changed by other writes in each of 30 attempts");
      }
      WriteGate gate = call.backend().admission().writes();
      gate.lost(Time.nanos());
      call.job().lostSince(mark);
      lost.add(Time.nanos() - beganNanos, call.job().leftNanos());
      // Rivals on this gateway take turns. Those on others are avoided by chance.
      if (attempt == 1) {
        Permits rivals =
            call.backend().admission().rivals(contentionKey + Long.hashCode(reads.visible()));
        gate.queue(call, Time.nanos(), () -> call.job().takeTurn(rivals));
      } else {
        long limit = Math.min(MAX_BACK_OFF_MICROS, 2000L * attempt);
        Fiber.sleepNanos(1000 * ThreadLocalRandom.current().nextLong(limit));
      }
      if (attempt >= PATIENT_ATTEMPTS || (attempt > 1 && attempt * quickestNanos > PATIENT_NANOS)) {
        intentLock.claim(reads, quickestNanos);
      }
      call.renewCatalog();
    }
  }
}
