package dev.hindsight.gateway.write;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives a load's store its minute in the steps that would wait only seconds: the reads before its
 * commit, and the commit of a few statements, which travel as an ordinary write.
 */
final class StorePatience {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * The longest that an ordinary write waits. With less time left, its outcome could be unknown.
   */
  private static final long TRY_MILLIS = 10_000;

  private StorePatience() {}

  /**
   * Tries a commit again while it fails, unapplied, for want of a store. Gives its version.
   *
   * @param bulk whether it is a {@link BulkLoad}, whose own commit waits, and can be tried only
   *     once
   */
  static long commit(Call call, boolean bulk, LongSupplier commit) {
    // In the Graph Store Protocol, a few statements are an ordinary write.
    if (!bulk && !call.exchange().path().startsWith("/load")) {
      return commit.getAsLong();
    }
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(BulkLoad.PATIENCE_MILLIS);
    while (true) {
      try {
        return commit.getAsLong();
      } catch (HindsightException failure) {
        if (!(bulk ? failure.code() == ErrorCode.STORE_UNREACHABLE : lacksStore(failure))
            || System.nanoTime() - endNanos > 0
            || call.deadline().remainingMillis() < TRY_MILLIS) {
          throw failure;
        }
      }
      Fiber.sleepNanos(PAUSE_NANOS);
      call.exchange().check();
      call.renewCatalog();
    }
  }

  private static boolean lacksStore(HindsightException failure) {
    return failure.code() == ErrorCode.STORE_UNREACHABLE
        || (failure.code() == ErrorCode.WRITE_NOT_APPLIED
            && failure.getCause() instanceof HindsightException cause
            && lacksStore(cause));
  }
}
