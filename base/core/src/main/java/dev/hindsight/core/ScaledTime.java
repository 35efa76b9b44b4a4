package dev.hindsight.core;

import java.time.Duration;

/**
 * The process's clock as long waits see it, which a test can hurry so as not to sit them out.
 * Limits on how long the network, a disk or a computation may take do not go by it, since those get
 * no faster.
 */
public final class ScaledTime {
  /** Closing it brings the usual speed back. The time that was gained stays. */
  public interface Hurry extends AutoCloseable {
    @Override
    void close();
  }

  private record Pace(long sinceRealNanos, long sinceNanos, int speed) {
    long at(long realNanos) {
      return sinceNanos + (realNanos - sinceRealNanos) * speed;
    }
  }

  private static volatile Pace pace = new Pace(0, 0, 1);

  private ScaledTime() {}

  /** From an arbitrary origin, so never to be compared with {@link Time#nanos}. */
  public static long nanos() {
    long realNanos = Time.nanos();
    return pace.at(realNanos);
  }

  /** How long a wait that begins now really takes. */
  public static long realNanos(Duration wait) {
    return wait.toNanos() / pace.speed;
  }

  /** For tests: the clock runs so many times as fast, for all nodes in this process. */
  public static Hurry hurry(int speed) {
    runAt(speed);
    return () -> runAt(1);
  }

  private static void runAt(int speed) {
    long realNanos = Time.nanos();
    pace = new Pace(realNanos, pace.at(realNanos), speed);
  }
}
