package dev.hindsight.rdf;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Unpacks zstd. The library's own stream misses a cut that comes soon after a frame's end. */
final class ZstdFrames extends InputStream {
  private static final int BUFFER_BYTES = 1 << 16;

  private final InputStream input;
  private final ZstdDecompressCtx decoder = new ZstdDecompressCtx();
  private final ByteBuffer packed = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
  private final ByteBuffer plain = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
  private boolean betweenFrames;

  ZstdFrames(InputStream input) {
    this.input = input;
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
      if (!packed.hasRemaining()) {
        packed.clear().put(input.readNBytes(BUFFER_BYTES)).flip();
      }
      boolean ended = !packed.hasRemaining();
      if (ended && betweenFrames) {
        return false;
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

  @Override
  public void close() {
    decoder.close();
  }
}
