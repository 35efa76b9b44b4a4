package dev.hindsight.storage;

import dev.hindsight.core.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Streams sorted content into a {@link Segment} file. */
final class SegmentWriter {
  /**
   * What must be known of a segment before it is written. Until the forward rows are, the graphs'
   * counts of rows may be too high.
   */
  record Outline(int termCount, SegmentGraphs graphs, boolean hasDeletions) {}

  /** What goes into a segment, in the segment's own ordinals. */
  interface Content {
    Outline outline();

    void writeTerms(Dictionary.Writer terms) throws IOException;

    void writeRows(boolean backward, Adjacency.Writer rows) throws IOException;
  }

  private SegmentWriter() {}

  /** Writes a new file in a folder, without syncing its end. A failure leaves no file. */
  static Path write(Path directory, Content content) throws IOException {
    return write(directory, content, () -> {});
  }

  /** The same, unless a {@linkplain DiskReserve#guard check for room} fails on the way. */
  static Path write(Path directory, Content content, Maintenance.Work checkRoom)
      throws IOException {
    Outline outline = content.outline();
    Path path = Segment.newPath(directory);
    try (StoredFile.Output output = new StoredFile.Output(path, Segment.MARKER);
        Tables tables = new Tables()) {
      output.checkRoom = checkRoom;
      Encoder metadata = new Encoder();
      writeTerms(directory, output, content, metadata);
      boolean tagged = outline.hasDeletions() || outline.graphs().size() > 1;
      Tables.Ints keys = tables.ints(outline.termCount());
      GraphIndex.Writer byGraph =
          outline.graphs().size() > 1 ? new GraphIndex.Writer(outline.graphs(), tables) : null;
      boolean repeatsTriples = false;
      for (boolean backward : new boolean[] {false, true}) {
        Adjacency.Writer rows = new Adjacency.Writer(output, tagged, keys);
        rows.byGraph = backward ? null : byGraph;
        content.writeRows(backward, rows);
        rows.finish(metadata);
        repeatsTriples = rows.repeatsTriples();
      }
      outline.graphs().encode(metadata);
      metadata.bool(outline.hasDeletions()).bool(repeatsTriples);
      if (byGraph != null) {
        byGraph.finish(output, metadata);
      }
      metadata.fixed(output.position());
      output.buffer().raw(metadata.array(), 0, metadata.size());
      output.finish();
      return path;
    } catch (IOException failure) {
      Files.deleteIfExists(path);
      throw new NotWritten(failure);
    } catch (RuntimeException failure) {
      Files.deleteIfExists(path);
      throw failure;
    }
  }

  private static void writeTerms(
      Path directory, StoredFile.Output output, Content content, Encoder metadata)
      throws IOException {
    try (Tables tables = new Tables();
        BlockText text = new BlockText(directory)) {
      Dictionary.Writer terms =
          new Dictionary.Writer(output, content.outline().termCount(), tables, text);
      content.writeTerms(terms);
      terms.finish(metadata);
    }
  }
}
