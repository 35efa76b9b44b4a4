package dev.hindsight.rdf;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.hindsight.core.MemoryAccount;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Unpacks zstd. The library's own stream misses a cut that comes soon after a frame's end. */
final class ZstdFrames extends InputStream {
  private static final int BUFFER_BYTES = 1 << 16;

  private static final int MAGIC = 0x28B52FFD;
  private static final int MOST_HEADER_BYTES = 18;
  private static final int SINGLE_SEGMENT = 0x20;

  /** The library refuses a frame that asks for more. */
  private static final long MOST_WINDOW_BYTES = 128 << 20;

  private final Padding input;
  private final MemoryAccount.Holding window;
  private final ZstdDecompressCtx decoder = new ZstdDecompressCtx();
  private final ByteBuffer packed = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
  private final ByteBuffer plain = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
  private boolean betweenFrames = true;

  ZstdFrames(InputStream input, MemoryAccount.Holding window) {
    this.input = new Padding(input);
    this.window = window;
  }

  @Override
  public int read() throws IOException {
    return fill() ? plain.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, plain.remaining());
    plain.get(into, offset, count);
    return count;
  }

  private boolean fill() throws IOException {
    while (!plain.hasRemaining()) {
      if (packed.remaining() < (betweenFrames ? MOST_HEADER_BYTES : 1)) {
        packed.compact().put(input.readNBytes(packed.remaining())).flip();
      }
      boolean ended = !packed.hasRemaining();
      if (betweenFrames && (ended || packed.get(packed.position()) == 0)) {
        byte[] held = new byte[packed.remaining()];
        packed.get(held);
        input.pass(
            new SequenceInputStream(
                new ByteArrayInputStream(held), CloseShieldInputStream.wrap(input)));
        return false;
      }
      if (betweenFrames) {
        window.resizePatiently(Math.max(window.bytes(), windowBytes()));
      }
      try {
        betweenFrames = decoder.decompressDirectByteBufferStream(plain.clear(), packed);
      } catch (ZstdException damaged) {
        throw new IOException(damaged.getMessage(), damaged);
      } finally {
        plain.flip();
      }
      if (ended && !betweenFrames && !plain.hasRemaining()) {
        throw new EOFException("it ends inside a frame");
      }
    }
    return true;
  }

  /** What the library will take outside the heap for the next frame (RFC 8878, 3.1.1.1). */
  private long windowBytes() {
    int start = packed.position();
    if (packed.remaining() < 6 || packed.getInt(start) != MAGIC) {
      return 0;
    }
    int descriptor = packed.get(start + 5) & 0xff;
    long bytes =
        (packed.get(start + 4) & SINGLE_SEGMENT) != 0
            ? Zstd.getDirectByteBufferFrameContentSize(packed, start, packed.remaining())
            : (8L + (descriptor & 7)) << (7 + (descriptor >> 3));
    return Math.clamp(bytes, 0, MOST_WINDOW_BYTES);
  }

  @Override
  public void close() {
    decoder.close();
  }
}
