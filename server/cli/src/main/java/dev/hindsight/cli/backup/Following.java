package dev.hindsight.cli.backup;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.commons.io.function.IOSupplier;

/** The loop of a command that follows. */
final class Following {
  private static final long PERIOD_MILLIS = 1000;
  private static final long LONGEST_PAUSE_MILLIS = 4000;

  private Following() {}

  /**
   * Runs a round every second, until one gives false, or fails for good or the thread is
   * interrupted. Any other failure is reported once, however long it lasts.
   */
  static void run(IOSupplier<Boolean> round, Predicate<Exception> mayPass)
      throws IOException, InterruptedException {
    String trouble = null;
    long pauseMillis = PERIOD_MILLIS;
    while (true) {
      long beganNanos = Time.nanos();
      try {
        if (!round.get()) {
          return;
        }
        if (trouble != null) {
          System.err.println("Following again.");
        }
        trouble = null;
        pauseMillis = PERIOD_MILLIS;
        Thread.sleep(
            Math.max(0, PERIOD_MILLIS - TimeUnit.NANOSECONDS.toMillis(Time.nanos() - beganNanos)));
      } catch (IOException | UncheckedIOException | HindsightException failure) {
        if (!mayPass.test(failure)) {
          throw failure;
        }
        if (!Usage.describe(failure).equals(trouble)) {
          trouble = Usage.describe(failure);
          System.err.println("Waiting: " + trouble);
        }
        Thread.sleep(pauseMillis);
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
      }
    }
  }
}
