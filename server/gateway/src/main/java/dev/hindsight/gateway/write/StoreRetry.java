package dev.hindsight.gateway.write;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Gives a load's store its minute in the reads before the commit, which wait only seconds. */
final class StoreRetry {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The longest that a try takes. With less time left, it could run past the deadline. */
  private static final long TRY_MILLIS = 10_000;

  private StoreRetry() {}

  /** Whether a request is a load at any size. In the Graph Store Protocol only a large one is. */
  static boolean isLoad(Call call) {
    return call.exchange().path().startsWith("/load");
  }

  /**
   * Begins an upload's commit again while its reads fail for want of a store. Gives its version.
   *
   * @param bulk whether it is a {@link BulkLoad}
   */
  static long commit(Call call, boolean bulk, LongSupplier commit) {
    if (!bulk && !isLoad(call)) {
      return commit.getAsLong();
    }
    long endNanos = Time.nanos() + TimeUnit.MILLISECONDS.toNanos(BulkLoad.PATIENCE_MILLIS);
    while (true) {
      try {
        return commit.getAsLong();
      } catch (HindsightException failure) {
        if (failure.code() != ErrorCode.STORE_UNREACHABLE
            || Time.nanos() - endNanos > 0
            || call.deadline().remainingMillis() < TRY_MILLIS) {
          throw failure;
        }
      }
      Fiber.sleepNanos(PAUSE_NANOS);
      call.exchange().check();
      call.renewCatalog();
    }
  }

  /** Repeats one read on the call's snapshot, for so long after its store was first missed. */
  static long insist(Call call, long patienceMillis, LongSupplier read) {
    for (Long endNanos = null; ; ) {
      long beganNanos = Time.nanos();
      try {
        return read.getAsLong();
      } catch (HindsightException failure) {
        long now = Time.nanos();
        endNanos =
            endNanos == null ? now + TimeUnit.MILLISECONDS.toNanos(patienceMillis) : endNanos;
        long nextTryMillis = TimeUnit.NANOSECONDS.toMillis(now - beganNanos + 2 * PAUSE_NANOS);
        if (failure.code() != ErrorCode.STORE_UNREACHABLE
            || now - endNanos > 0
            || call.deadline().remainingMillis() < nextTryMillis) {
          throw failure;
        }
      }
      Fiber.sleepNanos(PAUSE_NANOS);
      call.exchange().check();
    }
  }
}
