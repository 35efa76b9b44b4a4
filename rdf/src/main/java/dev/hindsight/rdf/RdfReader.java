package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.commons.compress.MemoryLimitException;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZUtils;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/**
 * Reads RDF documents, plain or compressed.
 *
 * @param threads runs the extra readers of a long line-based document; they block
 * @param contexts opens a JSON-LD context that a document refers to, or refuses to
 */
public record RdfReader(Executor threads, Function<URI, InputStream> contexts) {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int SIGNATURE_BYTES = 6;

  /** As much as xz needs at its highest level, with room to spare. */
  private static final int WINDOW_KIB = 256 << 10;

  private static final byte[] EMPTY_ZSTD_FRAME = {0x50, 0x2A, 0x4D, 0x18, 0, 0, 0, 0};
  private static final int SNIFFED_BYTES = 1024;

  /** A declaration, a comment or a tag. In Turtle, an angle bracket opens an IRI. */
  private static final Pattern XML_START =
      Pattern.compile("<(?:[?!]|[^\\s<>]++(?:\\s|$)|[\\w.-]++>)");

  /**
   * Reads a document to its end. Each sink is used by one thread at a time, and some may get
   * nothing. After a failure, whatever the sinks got must be thrown away.
   *
   * @throws HindsightException naming the document and, for bad syntax, the line
   */
  public void read(InputStream stream, Document document, List<? extends QuadSink> sinks) {
    try {
      InputStream buffered = new BufferedInputStream(stream, BUFFER_BYTES);
      byte[] start = peek(buffered, SIGNATURE_BYTES);
      if (ZipArchiveInputStream.matches(start, start.length)) {
        readArchive(buffered, document, sinks);
      } else {
        readPlain(decompressed(buffered, start), document, sinks);
      }
    } catch (MemoryLimitException _) {
      throw document.failure(
          ErrorCode.MEMORY_LIMIT,
          0,
          0,
          "unpacking it takes over 256 MiB; pack it at a lower level");
    } catch (IOException failure) {
      throw unreadable(document, failure);
    }
  }

  private void readPlain(InputStream unbuffered, Document given, List<? extends QuadSink> sinks)
      throws IOException {
    InputStream plain = IOUtils.buffer(unbuffered, BUFFER_BYTES);
    Document document =
        given.syntax() == Syntax.RDF_XML && isTurtle(plain)
            ? given.as(given.name(), Syntax.TURTLE)
            : given;
    switch (document.syntax()) {
      case N_TRIPLES, N_QUADS -> new LineReader(plain, document).read(sinks, threads);
      case RDF_XML ->
          new JenaReader(document, sinks.getFirst(), contexts)
              .read(XmlEntities.checked(plain, document));
      default ->
          new JenaReader(document, sinks.getFirst(), contexts)
              .read(BOMInputStream.builder().setInputStream(plain).get());
    }
  }

  /** Ontologies are published as {@code .owl} in either syntax. */
  private static boolean isTurtle(InputStream text) throws IOException {
    String start =
        new String(peek(text, SNIFFED_BYTES), UTF_8).replace("\uFEFF", "").stripLeading();
    // XML may be in UTF-16, and an empty file is in no syntax.
    return start.matches("(?s)[@#<BPbp][^\\x00]*") && !XML_START.matcher(start).lookingAt();
  }

  /** Reads each file whose name gives a syntax. */
  private void readArchive(InputStream archive, Document document, List<? extends QuadSink> sinks)
      throws IOException {
    TailKeeper whole = new TailKeeper(archive);
    ZipInputStream zip = new ZipInputStream(whole, ISO_8859_1);
    boolean found = false;
    for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
      Syntax syntax = Syntax.ofFile(entry.getName());
      // File managers hide files of their own in archives, under the names of the real ones.
      if (entry.isDirectory() || entry.getName().matches("(?:.*/)?\\.[^/]*")) {
        continue;
      }
      if (syntax == null) {
        sinks.getFirst().ignored(document.name() + "/" + entry.getName());
      } else {
        found = true;
        InputStream file = new BufferedInputStream(CloseShieldInputStream.wrap(zip), BUFFER_BYTES);
        readPlain(
            decompressed(file, peek(file, SIGNATURE_BYTES)),
            document.as(document.name() + "/" + entry.getName(), syntax),
            sinks);
      }
    }
    if (!whole.endsAsArchive()) {
      throw new EOFException("the archive has no end");
    }
    if (!found) {
      throw document.failure(
          ErrorCode.BAD_DATA, 0, 0, "the archive holds no RDF file, such as NAME.nt or NAME.ttl");
    }
  }

  private static byte[] peek(InputStream stream, int bytes) throws IOException {
    stream.mark(bytes);
    byte[] start = stream.readNBytes(bytes);
    stream.reset();
    return start;
  }

  /** Undoes gzip, bzip2, xz or zstd, with all the members of joined archives. */
  private static InputStream decompressed(InputStream buffered, byte[] start) throws IOException {
    if (XZUtils.matches(start, start.length)) {
      return XZCompressorInputStream.builder()
          .setInputStream(buffered)
          .setDecompressConcatenated(true)
          .setMemoryLimitKiB(WINDOW_KIB)
          .get();
    }
    if (ZstdUtils.matches(start, start.length)) {
      // The library misses a cut soon after a frame's end, unless more bytes follow it.
      return new ZstdCompressorInputStream(
          new SequenceInputStream(buffered, new ByteArrayInputStream(EMPTY_ZSTD_FRAME)));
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
