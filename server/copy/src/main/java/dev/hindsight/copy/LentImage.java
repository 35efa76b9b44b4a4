package dev.hindsight.copy;

import dev.hindsight.compact.memory.Image;
import dev.hindsight.core.Checksums;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Reads the image that another gateway has lent. Methods block. */
record LentImage(RetryingCalls lender, long loan) implements AutoCloseable {
  /** The first number of a request for a {@link Chunk}. */
  static final int READ = 0;

  /** The first number of the message that a loan, which follows, has been read. */
  static final int RETURN = 3;

  /** Encrypting a chunk holds an event loop at both ends. */
  static final int CHUNK_BYTES = 256 << 10;

  /** Enough to hide round trips. Queries on the same connection wait behind them. */
  private static final int CHUNKS_UNDER_WAY = 8;

  /** Part of a lent image. It travels with a CRC-32C, since reads of a copy check no bounds. */
  record Chunk(long loan, long offset) {
    static Chunk decode(Decoder in) {
      return new Chunk(in.fixed(), in.number());
    }

    byte[] request() {
      return new Encoder().number(READ).fixed(loan).number(offset).toBytes();
    }

    private int lengthIn(Image image) {
      return Math.clamp(image.bytes() - offset, 0, CHUNK_BYTES);
    }

    byte[] replyFrom(IncomingImage source) {
      int length = lengthIn(source.image);
      source.await(Math.min(source.image.bytes(), offset + length));
      byte[] reply = new byte[length + Integer.BYTES];
      source.image.read(offset, ByteBuffer.wrap(reply, 0, length));
      return ByteBuffer.wrap(reply).putInt(length, Checksums.of(reply, length)).array();
    }

    private ByteBuffer checked(byte[] reply, Image image) {
      int length = lengthIn(image);
      if (reply.length != length + Integer.BYTES
          || ByteBuffer.wrap(reply).getInt(length) != Checksums.of(reply, length)) {
        throw new HindsightException(ErrorCode.NOT_READY, "part of a copy arrived damaged");
      }
      return ByteBuffer.wrap(reply, 0, length);
    }
  }

  private record Asked(Chunk chunk, Supplier<byte[]> reply) {}

  /**
   * @param betweenChunks may pause, to leave both ends' cores to their queries
   */
  void download(IncomingImage into, Runnable betweenChunks) {
    Window window = new Window(into.image);
    into.fill(
        () -> {
          betweenChunks.run();
          return window.take();
        });
  }

  /** Ends the loan. */
  @Override
  public void close() {
    lender
        .network()
        .tell(lender.node(), lender.service(), new Encoder().number(RETURN).fixed(loan).toBytes());
  }

  /** The chunks that have been asked for, and not yet taken. */
  private final class Window {
    private final Image wanted;
    private final Deque<Asked> underWay = new ArrayDeque<>();
    private long offset;

    Window(Image wanted) {
      this.wanted = wanted;
    }

    ByteBuffer take() {
      for (; underWay.size() < CHUNKS_UNDER_WAY && offset < wanted.bytes(); offset += CHUNK_BYTES) {
        Chunk chunk = new Chunk(loan, offset);
        underWay.add(new Asked(chunk, lender.begin(chunk.request())));
      }
      Asked first = underWay.remove();
      return first.chunk.checked(first.reply.get(), wanted);
    }
  }
}
