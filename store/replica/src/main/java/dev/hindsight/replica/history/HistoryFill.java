package dev.hindsight.replica.history;

import dev.hindsight.core.Time;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How much of their room a process's changes or rollback states take. At 100 percent the oldest go
 * early. That lowers the figure at once, so a peak is held for an alert to see. For any thread.
 */
public final class HistoryFill {
  public static final HistoryFill PROCESS = new HistoryFill(Time::nanos);
  public static final Duration HELD = Duration.ofMinutes(15);

  private final LongSupplier nanos;
  private int peak;
  private long peakNanos;

  public HistoryFill(LongSupplier nanos) {
    this.nanos = nanos;
  }

  synchronized void note(long bytes, long roomBytes) {
    int percent = (int) Math.min(100, bytes * 100.0 / Math.max(1, roomBytes));
    if (percent >= percent()) {
      peak = percent;
      peakNanos = nanos.getAsLong();
    }
  }

  /** The most of the last minutes. */
  public synchronized int percent() {
    return nanos.getAsLong() - peakNanos > HELD.toNanos() ? 0 : peak;
  }
}
