package dev.hindsight.cli.client;

import dev.hindsight.core.Time;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;

/**
 * How long to wait for a gateway that says nothing. A hung one looks like a slow one, so the limit
 * begins short, and triples for a path each time that it has passed in a row.
 */
final class SilenceLimit {
  private static final int MOST_TRIPLINGS = 6;

  /** A body may also pause for as long as it has taken, up to this, since a repeat costs that. */
  private static final long MOST_EARNED_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Far below what any cluster loads of a packed file. */
  private static final long LOADED_BYTES_A_SECOND = 50_000;

  private final Duration first;
  private final Map<String, Integer> misses = new ConcurrentHashMap<>();

  SilenceLimit(Duration first) {
    this.first = first;
  }

  /** For a request that sends so many bytes. */
  Duration of(String path, long bytes) {
    return first
        .plusSeconds(bytes / LOADED_BYTES_A_SECOND)
        .multipliedBy(Math.powExact(3, Math.min(misses.getOrDefault(path, 0), MOST_TRIPLINGS)));
  }

  HttpTimeoutException passed(String path) {
    misses.merge(path, 1, Integer::sum);
    return new HttpTimeoutException("the gateway has fallen silent on a request for " + path);
  }

  /** A body whose read fails once it has stopped coming. */
  InputStream watch(String path, InputStream body) {
    long beganNanos = Time.nanos();
    long leastNanos = of(path, 0).toNanos();
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        long nanos = Math.max(leastNanos, Math.min(Time.nanos() - beganNanos, MOST_EARNED_NANOS));
        CompletableFuture<Boolean> silent =
            new CompletableFuture<Boolean>().completeOnTimeout(true, nanos, TimeUnit.NANOSECONDS);
        silent.thenAccept(late -> IOUtils.closeQuietly(late ? in : null));
        try {
          int count = in.read(into, offset, length);
          if (count < 0) {
            misses.remove(path);
          }
          return count;
        } catch (IOException failure) {
          throw silent.getNow(false) ? passed(path) : failure;
        } finally {
          silent.complete(false);
        }
      }
    };
  }
}
