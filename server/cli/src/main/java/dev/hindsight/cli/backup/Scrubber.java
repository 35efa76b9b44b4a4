package dev.hindsight.cli.backup;

import dev.hindsight.core.Time;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/** Verifies a growing {@link Chain} again and again, while a new base can still make up for it. */
final class Scrubber implements AutoCloseable {
  private static final Duration LEAST_REST = Duration.ofSeconds(2);

  /** Each check rests so many times as long as it has worked. */
  private static final int REST_FACTOR = 50;

  private final List<Thread> threads;
  private volatile @Nullable Damaged damage;

  Scrubber(Chain chain) {
    threads =
        Stream.<IORunnable>of(chain::verify, chain::verifyLastFile)
            .map(check -> Thread.ofPlatform().name("scrubber").daemon().start(() -> repeat(check)))
            .toList();
  }

  private void repeat(IORunnable check) {
    try {
      while (true) {
        long beganNanos = Time.nanos();
        check.run();
        Thread.sleep(LEAST_REST.plusNanos(REST_FACTOR * (Time.nanos() - beganNanos)));
      }
    } catch (IOException | RuntimeException failure) {
      // A restore would fail on a file that cannot be read, too.
      damage = new Damaged(Usage.describe(failure), -1);
    } catch (InterruptedException _) {
      // It has been closed.
    }
  }

  /** Throws the damage that has been found, if any. */
  void requireNoDamage() {
    Damaged found = damage;
    if (found != null) {
      throw found;
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
