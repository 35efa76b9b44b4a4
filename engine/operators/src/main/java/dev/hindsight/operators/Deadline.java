package dev.hindsight.operators;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import java.util.concurrent.TimeUnit;

/** When a run must stop. Any thread may cancel it. */
public final class Deadline {
  private final long endNanos;
  private volatile boolean stopped;
  private volatile boolean cancelled;

  private Deadline(long endNanos) {
    this.endNanos = endNanos;
  }

  public static Deadline afterMillis(long millis) {
    return new Deadline(Time.nanos() + TimeUnit.MILLISECONDS.toNanos(Math.min(millis, 1L << 40)));
  }

  public void cancel() {
    cancelled = true;
    stopped = true;
  }

  /** Stops the run for the timer that watches it, which may be a little early. */
  public void expire() {
    stopped = true;
  }

  /** Whether it was cancelled, before or after its time was up. */
  public boolean isCancelled() {
    return cancelled;
  }

  public long remainingMillis() {
    return TimeUnit.NANOSECONDS.toMillis(endNanos - Time.nanos());
  }

  /** Throws {@code CANCELLED} or {@code DEADLINE} if the run must stop. */
  public void check() {
    if (stopped) {
      throw new HindsightException(ErrorCode.CANCELLED, "the query was cancelled");
    }
    if (Time.nanos() - endNanos > 0) {
      throw new HindsightException(ErrorCode.DEADLINE, "the query ran past its deadline");
    }
  }
}
