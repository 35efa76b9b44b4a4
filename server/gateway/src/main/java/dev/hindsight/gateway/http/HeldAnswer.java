package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A long answer that is kept until its end. That of a conditional read waits for its tag. One to an
 * HTTP/1.0 peer waits for its length: that version has no chunks, and a proxy that speaks it passes
 * a broken connection on as the answer's end.
 */
final class HeldAnswer {
  private static final long MAX_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final ArrayDeque<byte[]> parts = new ArrayDeque<>();
  private final MemoryAccount.Holding memory;

  HeldAnswer(MemoryAccount.Holding memory) {
    this.memory = memory;
  }

  void add(byte[] part) {
    if (bytes() + part.length > MAX_BYTES) {
      throw new HindsightException(
          ErrorCode.MEMORY_LIMIT,
          ("an answer over HTTP/1.0, or with If-None-Match, has a limit of %d MiB; leave that header out, and use HTTP/1.1, which nginx does with"
                  + " 'proxy_http_version 1.1'")
              .formatted(MAX_BYTES >> 20));
    }
    memory.add(part.length);
    parts.add(part);
  }

  long bytes() {
    return memory.bytes();
  }

  /** Takes out the first part. */
  byte @Nullable [] poll() {
    byte[] part = parts.poll();
    if (part != null) {
      memory.add(-part.length);
    }
    return part;
  }

  void discard() {
    memory.close();
    parts.clear();
  }
}
