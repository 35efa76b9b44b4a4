package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZUtils;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Reads RDF documents, plain or compressed.
 *
 * @param threads runs the extra readers of a long line-based document; they block
 * @param contexts opens a JSON-LD context that a document refers to, or refuses to
 */
public record RdfReader(Executor threads, Function<URI, InputStream> contexts) {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int SIGNATURE_BYTES = 6;

  private static final class UnknownPacking extends IOException {}

  /**
   * Reads a document to its end. Each sink is used by one thread at a time, and some may get
   * nothing. After a failure, whatever the sinks got must be thrown away.
   *
   * @throws HindsightException naming the document and, for bad syntax, the line
   */
  public void read(InputStream stream, Document document, List<? extends QuadSink> sinks) {
    try {
      InputStream plain = decompressed(stream);
      switch (document.syntax()) {
        case N_TRIPLES, N_QUADS -> new LineReader(plain, document).read(sinks, threads);
        case RDF_XML ->
            new JenaReader(document, sinks.getFirst(), contexts)
                .read(XmlEntities.checked(plain, document));
        default ->
            new JenaReader(document, sinks.getFirst(), contexts)
                .read(BOMInputStream.builder().setInputStream(plain).get());
      }
    } catch (UnknownPacking _) {
      throw document.failure(
          ErrorCode.BAD_DATA, 0, 0, "zip, xz and zstd are not read; unpack the file, or use gzip");
    } catch (IOException failure) {
      throw unreadable(document, failure);
    }
  }

  /** Undoes gzip or bzip2, with all the members of joined archives. */
  private static InputStream decompressed(InputStream stream) throws IOException {
    InputStream buffered = new BufferedInputStream(stream, BUFFER_BYTES);
    buffered.mark(SIGNATURE_BYTES);
    byte[] start = buffered.readNBytes(SIGNATURE_BYTES);
    buffered.reset();
    if (ZipArchiveInputStream.matches(start, start.length)
        || XZUtils.matches(start, start.length)
        || ZstdUtils.matches(start, start.length)) {
      throw new UnknownPacking();
    }
    if (GzipCompressorInputStream.matches(start, start.length)) {
      return GzipCompressorInputStream.builder()
          .setInputStream(buffered)
          .setDecompressConcatenated(true)
          .get();
    }
    return BZip2CompressorInputStream.matches(start, start.length)
        ? new BZip2CompressorInputStream(buffered, true)
        : buffered;
  }

  static HindsightException unreadable(Document document, IOException cause) {
    String detail = cause.getMessage() == null ? "" : " (" + cause.getMessage() + ")";
    return document.failure(ErrorCode.BAD_DATA, 0, 0, "the file is cut short or damaged" + detail);
  }
}
