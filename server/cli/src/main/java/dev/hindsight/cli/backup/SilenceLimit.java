package dev.hindsight.cli.backup;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;

/** Closes a body that has stopped coming, as from a machine that died, so that its read fails. */
final class SilenceLimit extends FilterInputStream {
  static final Duration LONGEST = Duration.ofMinutes(2);

  private final Duration limit;

  SilenceLimit(InputStream body, Duration limit) {
    super(body);
    this.limit = limit;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    CompletableFuture<Boolean> silent =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS);
    silent.thenAccept(late -> IOUtils.closeQuietly(late ? in : null));
    try {
      return in.read(into, offset, length);
    } finally {
      silent.complete(false);
    }
  }
}
