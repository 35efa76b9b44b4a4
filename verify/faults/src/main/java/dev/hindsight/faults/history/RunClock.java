package dev.hindsight.faults.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The one clock of a run. */
public final class RunClock {
  private final long originNanos = RealTime.nanos();
  private final Instant origin = RealTime.now().truncatedTo(ChronoUnit.MICROS);

  public long microsAt(Instant time) {
    return ChronoUnit.MICROS.between(origin, time);
  }

  public Instant instantAt(long micros) {
    return origin.plus(micros, ChronoUnit.MICROS);
  }

  public long micros() {
    return (RealTime.nanos() - originNanos) / 1000;
  }
}
