package dev.hindsight.rdf;

import dev.hindsight.core.MemoryAccount;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZUtils;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.apache.commons.io.input.ProxyInputStream;
import org.tukaani.xz.ArrayCache;
import org.tukaani.xz.XZInputStream;

/** Streams that unpack all the members of a compressed file, and fail if it ends inside one. */
public final class Compression {
  private static final int SIGNATURE_BYTES = 6;

  /** As much as xz needs at its highest level, with room to spare. */
  private static final int WINDOW_KIB = 256 << 10;

  private Compression() {}

  /** Charges the most that xz has held, so that a file does not lose its room between blocks. */
  private static final class ChargedArrays extends ArrayCache {
    private final MemoryAccount.Holding memory;
    private long lentBytes;

    ChargedArrays(MemoryAccount.Holding memory) {
      this.memory = memory;
    }

    @Override
    public byte[] getByteArray(int size, boolean zeroed) {
      lentBytes += size;
      memory.resizePatiently(Math.max(lentBytes, memory.bytes()));
      return new byte[size];
    }

    @Override
    public void putArray(byte[] array) {
      lentBytes -= array.length;
    }
  }

  /**
   * Undoes gzip, bzip2, xz or zstd, if the first bytes are theirs. Otherwise it returns its input.
   *
   * @param window is charged the history that xz and zstd keep, whose size the file chooses
   */
  static InputStream undone(InputStream buffered, MemoryAccount.Holding window) throws IOException {
    byte[] start = RdfReader.peek(buffered, SIGNATURE_BYTES);
    if (XZUtils.matches(start, start.length)) {
      Padding padding = new Padding(buffered);
      return new ProxyInputStream(
          new XZInputStream(padding, WINDOW_KIB, true, new ChargedArrays(window))) {
        @Override
        protected void afterRead(int count) throws IOException {
          if (count < 0) {
            padding.checkEnd();
          }
        }
      };
    }
    if (ZstdUtils.matches(start, start.length)) {
      return new ZstdFrames(buffered, window);
    }
    if (GzipCompressorInputStream.matches(start, start.length)) {
      return gunzip(buffered);
    }
    return BZip2CompressorInputStream.matches(start, start.length)
        ? new JoinedMembers(buffered, BZip2CompressorInputStream::new)
        : buffered;
  }

  /** The JDK's stream takes a later member's cut or damaged header for the end. */
  public static InputStream gunzip(InputStream packed) throws IOException {
    return new JoinedMembers(packed, GzipCompressorInputStream::new);
  }
}
