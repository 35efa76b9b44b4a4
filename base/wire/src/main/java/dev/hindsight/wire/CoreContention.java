package dev.hindsight.wire;

import dev.hindsight.core.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringTokenizer;
import java.util.concurrent.TimeUnit;

/**
 * Whether the calling thread has had to wait for a core, which shows that the machine has none
 * idle. Only Linux tells. Elsewhere the cores count as contended.
 */
final class CoreContention {
  private static final Path STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final boolean KNOWN = Files.isReadable(STATISTICS);

  /** Giving way ends the contention, so the sign must outlast its cause. */
  private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Waiting for one part in so many of the time that it ran is contention. */
  private static final int PARTS = 10;

  private long ranNanos;
  private long waitedNanos;
  private long seenNanos = Time.nanos() - LASTING_NANOS;

  /** It reads a file, so it is asked seldom. */
  boolean isPresent(long now) {
    if (!KNOWN || hasWaited()) {
      seenNanos = now;
    }
    return now - seenNanos < LASTING_NANOS;
  }

  private boolean hasWaited() {
    try {
      StringTokenizer fields = new StringTokenizer(Files.readString(STATISTICS));
      long ran = Long.parseLong(fields.nextToken()) - ranNanos;
      long waited = Long.parseLong(fields.nextToken()) - waitedNanos;
      ranNanos += ran;
      waitedNanos += waited;
      return waited * PARTS > ran;
    } catch (IOException _) {
      return true;
    }
  }
}
