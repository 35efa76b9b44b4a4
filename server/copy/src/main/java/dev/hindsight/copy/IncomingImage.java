package dev.hindsight.copy;

import dev.hindsight.compact.memory.Image;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * An image as it arrives, from front to back. One thread fills it, and others may read what has
 * come.
 */
final class IncomingImage {
  final CopyScope scope;

  /** The image holds every commit up to here, and perhaps later ones. */
  final Position position;

  final Image image;

  private long received;
  private boolean failed;

  IncomingImage(CopyScope scope, Position position, Image image, long received) {
    this.scope = scope;
    this.position = position;
    this.image = image;
    this.received = received;
  }

  /** Takes chunk after chunk, until the image is whole. */
  void fill(Supplier<ByteBuffer> chunks) {
    try {
      for (long offset = 0; offset < image.bytes(); ) {
        ByteBuffer chunk = chunks.get();
        image.write(offset, chunk);
        offset += chunk.remaining();
        reached(offset);
      }
    } catch (RuntimeException | Error failure) {
      fail();
      throw failure;
    }
  }

  private synchronized void reached(long offset) {
    received = offset;
    notifyAll();
  }

  private synchronized void fail() {
    failed = true;
    notifyAll();
  }

  /** Waits until it has come so far. It fails if the rest will never come. */
  synchronized void await(long offset) {
    try {
      while (received < offset) {
        if (failed) {
          throw new HindsightException(ErrorCode.NOT_READY, "its own source has failed");
        }
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new HindsightException(ErrorCode.CANCELLED, "the gateway is stopping");
    }
  }
}
