package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A request's body as it arrives. The loop fills it; one fiber or one thread at a time reads it. If
 * the client goes before the end, reading throws, so a cut body is never taken for a whole one.
 */
public final class RequestBody extends InputStream {
  private static final int FULL_BYTES = 1 << 20;

  private static final int SHORT_FULL_BYTES = 32 << 10;
  private static final byte[] NOTHING = {};

  private final ClientConnection connection;
  private final ArrayDeque<byte[]> pieces = new ArrayDeque<>(2);
  private int offset;
  private int waitingBytes;
  private boolean wasFull;
  private boolean arrived;
  private boolean discarding;
  private @Nullable HindsightException failure;
  private @Nullable CompletableFuture<Void> reader;

  RequestBody(ClientConnection connection) {
    this.connection = connection;
  }

  void add(ByteBuf content, boolean last) {
    synchronized (this) {
      if (content.isReadable() && !discarding) {
        pieces.add(ByteBufUtil.getBytes(content));
        waitingBytes += content.readableBytes();
      }
      arrived = last;
    }
    wakeReader();
  }

  /** Drops what is left and what is still to come. */
  void fail(HindsightException cause) {
    synchronized (this) {
      failure = failure == null ? cause : failure;
      discard();
    }
    wakeReader();
  }

  synchronized void discard() {
    discarding = true;
    pieces.clear();
    waitingBytes = 0;
  }

  private void wakeReader() {
    CompletableFuture<Void> waiting;
    synchronized (this) {
      waiting = reader;
      reader = null;
    }
    if (waiting != null) {
      waiting.complete(null);
    }
  }

  synchronized boolean hasArrived() {
    return arrived;
  }

  synchronized boolean isFull() {
    wasFull = !arrived && waitingBytes >= fullBytes();
    return wasFull;
  }

  private static int fullBytes() {
    return ConnectionMemory.isShort() ? SHORT_FULL_BYTES : FULL_BYTES;
  }

  synchronized int waitingBytes() {
    return waitingBytes;
  }

  /** The whole body, if it is here in one piece. */
  synchronized byte @Nullable [] whole() {
    if (!arrived || discarding || pieces.size() > 1) {
      return null;
    }
    return pieces.isEmpty() ? NOTHING : pieces.getFirst();
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int at, int length) {
    while (true) {
      CompletableFuture<Void> more;
      synchronized (this) {
        if (discarding) {
          throw failure != null
              ? failure
              : new HindsightException(ErrorCode.CANCELLED, "the request is over");
        }
        if (!pieces.isEmpty()) {
          return copy(into, at, length);
        }
        if (arrived) {
          return -1;
        }
        more = new CompletableFuture<>();
        reader = more;
      }
      Fiber.await(more);
    }
  }

  private int copy(byte[] into, int at, int length) {
    byte[] piece = pieces.getFirst();
    int count = Math.min(length, piece.length - offset);
    System.arraycopy(piece, offset, into, at, count);
    offset += count;
    if (offset == piece.length) {
      waitingBytes -= pieces.remove().length;
      offset = 0;
      if (wasFull && waitingBytes < fullBytes()) {
        wasFull = false;
        connection.channel.eventLoop().execute(connection::adjustReading);
      }
    }
    return count;
  }
}
