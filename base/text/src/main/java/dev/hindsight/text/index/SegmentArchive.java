package dev.hindsight.text.index;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.text.index.SegmentFiles.Name;
import dev.hindsight.text.index.SegmentFiles.Part;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.apache.lucene.util.Version;

/**
 * A {@link Segment} in a file, as a zip of an outline and its Lucene files, each with a checksum.
 *
 * <p>Ids mean something only in their dictionary, which may have been saved earlier, or be another.
 * So the outline has a fingerprint of the ids with their terms, and a segment is taken back only if
 * the corpus gives the same.
 */
final class SegmentArchive {
  /** Another release, library or table of Unicode may split and fold a text differently. */
  private static final String MAKER =
      "hindsight-text 1 %s %s %d"
          .formatted(Release.OWN.name(), Version.LATEST, Runtime.version().feature());

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MOST_OUTLINE_BYTES = 1 << 20;

  private SegmentArchive() {}

  /** Durably writes a segment that the caller holds. */
  static void write(Segment segment, Corpus corpus, Path file) throws IOException {
    Path draft = file.resolveSibling("draft");
    try {
      try (var zip =
          new ZipOutputStream(
              new BufferedOutputStream(Files.newOutputStream(draft), BUFFER_BYTES))) {
        zip.setLevel(Deflater.NO_COMPRESSION);
        zip.putNextEntry(new ZipEntry("outline"));
        zip.write(outline(segment, corpus));
        for (var each : segment.files.all().entrySet()) {
          zip.putNextEntry(new ZipEntry(each.getKey().part() + "/" + each.getKey().file()));
          IndexInput content = each.getValue().clone();
          content.seek(0);
          new OutputStreamDataOutput(zip).copyBytes(content, content.length());
        }
      }
      DurableFiles.publish(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static byte[] outline(Segment segment, Corpus corpus) throws IOException {
    return new Encoder()
        .string(MAKER)
        .fixed(segment.name)
        .number(segment.files.textBytes)
        .ints(segment.ends)
        .list(
            segment.files.all().keySet(),
            (out, name) -> out.number(name.part().ordinal()).string(name.file()))
        .fixed(fingerprint(segment, corpus))
        .toBytes();
  }

  /** Fails if the file is damaged, or was made by other code or of other terms. */
  static Segment read(Path file, SegmentFactory segmentFactory) throws IOException {
    try (var zip =
        new ZipInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      requireEntry(zip);
      Decoder outline = new Decoder(zip.readNBytes(MOST_OUTLINE_BYTES));
      if (!outline.string().equals(MAKER)) {
        throw new IOException("another release has written it");
      }
      long name = outline.fixed();
      SegmentFiles files = new SegmentFiles(segmentFactory, outline.number());
      try {
        Segment segment = read(name, zip, outline, files);
        if (fingerprint(segment, segmentFactory.corpus()) != outline.fixed()) {
          throw new IOException("its ids stand for other terms");
        }
        return segment;
      } catch (IOException | RuntimeException | Error failure) {
        files.close();
        throw failure;
      }
    }
  }

  private static Segment read(
      long segmentName, ZipInputStream zip, Decoder outline, SegmentFiles files)
      throws IOException {
    int[] ends = outline.ints();
    List<Name> names = outline.list(in -> new Name(in.oneOf(Part.values()), in.string()));
    LeafReader texts =
        files.fill(Part.TEXTS, into -> files.openIndex(unpack(zip, names, Part.TEXTS, into)));
    LeafReader words =
        files.fill(Part.WORDS, into -> files.openIndex(unpack(zip, names, Part.WORDS, into)));
    WordGraphs graphs =
        files.fill(
            Part.GRAPHS,
            into -> new WordGraphs(unpack(zip, names, Part.GRAPHS, into), files::keep));
    return new Segment(segmentName, texts, words, graphs, ends, files);
  }

  /** Reading an entry to its end checks it. Its own name has no checksum, and is not used. */
  private static Directory unpack(ZipInputStream zip, List<Name> names, Part part, Directory into)
      throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (Name name : names) {
      if (name.part() == part) {
        requireEntry(zip);
        try (IndexOutput out = into.createOutput(name.file(), IOContext.DEFAULT)) {
          for (int count; (count = zip.read(buffer)) >= 0; ) {
            out.writeBytes(buffer, count);
          }
        }
      }
    }
    return into;
  }

  private static void requireEntry(ZipInputStream zip) throws IOException {
    if (zip.getNextEntry() == null) {
      throw new IOException("it is cut short");
    }
  }

  private static long fingerprint(Segment segment, Corpus corpus) throws IOException {
    TermReader terms = corpus.terms();
    IntUnaryOperator ids = segment.ids();
    Slice term = new Slice();
    long sum = 0;
    for (int document = 0; document < segment.size(); document++) {
      int id = ids.applyAsInt(document);
      if (!corpus.has(id)) {
        throw new IOException("it has a term that was not saved");
      }
      terms.read(id, term);
      sum = 31 * sum + (id ^ Term.hash(term.array(), term.offset(), term.length()));
    }
    return sum;
  }
}
