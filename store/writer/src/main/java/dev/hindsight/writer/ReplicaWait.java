package dev.hindsight.writer;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.TimeUnit;

/**
 * Lets one reader wait for voters that will soon serve it: after a split, or once others have read.
 */
public final class ReplicaWait {
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Shard shard;
  private final long startNanos = Time.nanos();
  private boolean hopeful;

  public ReplicaWait(Shard shard) {
    this.shard = shard;
  }

  public void heard(String node, HindsightException failure) {
    hopeful |= isLate(failure) && shard.voters().contains(node);
  }

  /** Whether a replica that has failed a request is up, and only busy or getting ready. */
  public static boolean isLate(Throwable failure) {
    ErrorCode code = HindsightException.of(failure).code();
    return code == ErrorCode.NOT_READY || code == ErrorCode.OVERLOADED;
  }

  /** Says whether to ask them all again, and if so, first blocks for a moment. */
  public boolean pause() {
    boolean again = hopeful && Time.nanos() - startNanos < LONGEST_NANOS;
    hopeful = false;
    if (again) {
      Fiber.sleepNanos(PAUSE_NANOS);
    }
    return again;
  }
}
