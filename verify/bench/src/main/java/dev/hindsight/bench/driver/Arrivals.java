package dev.hindsight.bench.driver;

import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Things that fall due until the run ends, on a schedule that nothing the server does can delay.
 */
final class Arrivals {
  /** Requests that fall due within this time share one wake-up. Their wait counts as latency. */
  private static final long LEAST_SLEEP_NANOS = 250_000;

  private final Pool pool;
  private final Score score;
  private final LongSupplier gapNanos;
  private final LongConsumer send;
  private long nextDue;

  /** {@code send} is told when each was due. */
  Arrivals(Pool pool, Score score, LongSupplier gapNanos, LongConsumer send) {
    this.pool = pool;
    this.score = score;
    this.gapNanos = gapNanos;
    this.send = send;
  }

  static Arrivals poisson(
      Pool pool, Score score, double rate, SplittableRandom random, LongConsumer send) {
    return new Arrivals(pool, score, () -> (long) (random.nextExponential() * 1e9 / rate), send);
  }

  void start(long firstDue) {
    nextDue = firstDue;
    score.begin();
    tick();
  }

  private void tick() {
    long now = RealTime.nanos();
    while (nextDue - now <= 0 && nextDue - score.end < 0) {
      send.accept(nextDue);
      nextDue += gapNanos.getAsLong();
    }
    if (nextDue - score.end < 0) {
      pool.at(Math.max(nextDue, now + LEAST_SLEEP_NANOS), this::tick);
    } else {
      score.finish();
    }
  }
}
