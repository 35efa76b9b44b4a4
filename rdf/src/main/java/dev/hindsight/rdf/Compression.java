package dev.hindsight.rdf;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZUtils;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;

/** Streams that unpack all the members of a compressed file, and fail if it ends inside one. */
public final class Compression {
  private static final int SIGNATURE_BYTES = 6;

  /** As much as xz needs at its highest level, with room to spare. */
  private static final int WINDOW_KIB = 256 << 10;

  private Compression() {}

  /** Undoes gzip, bzip2, xz or zstd if the first bytes are theirs, or else returns its input. */
  static InputStream undone(InputStream buffered) throws IOException {
    byte[] start = RdfReader.peek(buffered, SIGNATURE_BYTES);
    if (XZUtils.matches(start, start.length)) {
      return XZCompressorInputStream.builder()
          .setInputStream(buffered)
          .setDecompressConcatenated(true)
          .setMemoryLimitKiB(WINDOW_KIB)
          .get();
    }
    if (ZstdUtils.matches(start, start.length)) {
      return new ZstdFrames(buffered);
    }
    if (GzipCompressorInputStream.matches(start, start.length)) {
      return gunzip(buffered);
    }
    return BZip2CompressorInputStream.matches(start, start.length)
        ? new BZip2CompressorInputStream(buffered, true)
        : buffered;
  }

  /** The JDK's stream takes a later member's cut or damaged header for the end. */
  public static InputStream gunzip(InputStream packed) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(packed)
        .setDecompressConcatenated(true)
        .get();
  }
}
