package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one or more RDF Patch documents, reduced to their effect: of the committed rows that
 * name a quad, the last decides. So the result can be applied in any order. For one thread at a
 * time.
 */
public final class Patch implements AutoCloseable {
  /** What an entry of one of its maps takes, at most, beyond its terms. */
  private static final int ENTRY_BYTES = 200;

  /** Hears of a patch as it is read. */
  public interface Listener {
    default void header(String name, String value) {}

    /** A row adds to this graph. The slice is valid during the call only. */
    default void adds(Slice graph) {}

    /** The headers so far do not apply to what follows. */
    default void endWrite() {}
  }

  private Listener listener = new Listener() {};
  private final LastRows rows;
  private final PatchFiles files = new PatchFiles();
  private final Slice usualGraph;
  private final boolean deletesEverywhere;
  private final QuadRows encoded = new QuadRows();
  final RowChecksum checksum = new RowChecksum();

  /** By the number of an aborted transaction's first row, that of the row after its last. */
  private final NavigableMap<Long, Long> aborted = new TreeMap<>();

  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private boolean endsAbruptly;

  /** The number of the open transaction's first row, or -1. */
  private long begun = -1;

  /**
   * @param usualGraph that of rows which name none
   * @param deletesEverywhere whether a deletion that names no graph is instead of every graph
   */
  public Patch(Path scratch, Term usualGraph, boolean deletesEverywhere) {
    rows = new LastRows(scratch, QuadRows::tripleBytes);
    this.usualGraph = new Slice().set(usualGraph);
    this.deletesEverywhere = deletesEverywhere;
  }

  public void listen(Listener given) {
    listener = given;
  }

  void beginFile(String name) {
    listener.endWrite();
    memory.add(ENTRY_BYTES + 2L * name.length());
    files.begin(name);
    endsAbruptly = false;
  }

  void header(String name, String value) {
    listener.header(name, value);
    if (files.header(name, value)) {
      memory.add(ENTRY_BYTES + 2L * value.length());
    }
  }

  boolean endArchive(int count) {
    return files.sortLast(count);
  }

  /** Hears of each line. The last is what follows a file's last line end, and is mostly empty. */
  void beginLine() {
    endsAbruptly = false;
  }

  /** Refuses the last file if it ended on a row, as one does that was cut there. */
  public void requireWholeFile(String name) {
    if (endsAbruptly) {
      throw new HindsightException(
          ErrorCode.BAD_DATA,
          name
              + ": the patch seems cut short: its last row has neither a line end nor a TC after it");
    }
  }

  /** The {@link RowChecksum} of all its files. */
  public long checksum() {
    return checksum.value();
  }

  boolean isInTransaction() {
    return begun >= 0;
  }

  void begin() {
    begun = files.rows();
  }

  void end(boolean committed) {
    listener.endWrite();
    if (!committed && files.rows() > begun) {
      memory.add(ENTRY_BYTES);
      aborted.put(begun, files.rows());
      checksum.abort();
    }
    begun = -1;
  }

  void add(boolean deleting, Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
    endsAbruptly = true;
    if (!deleting && graph != null) {
      listener.adds(graph);
    }
    Slice placed = graph != null || (deleting && deletesEverywhere) ? graph : usualGraph;
    rows.add(
        encoded.of(subject, predicate, object, placed), files.nextRow() << 1 | (deleting ? 1 : 0));
  }

  /**
   * Hands each quad to one of two sinks, once. Additions come first, since they may make graphs. A
   * deletion with no graph is of every graph, and takes effect before any addition.
   */
  public void drainTo(QuadSink deletions, QuadSink additions) {
    drain(false, additions);
    drain(true, deletions);
  }

  private void drain(boolean deletions, QuadSink sink) {
    LongUnaryOperator places = files.places();
    rows.drainReranked(
        rank -> isAborted(rank >> 1) ? -1 : places.applyAsLong(rank >> 1) << 1 | (rank & 1),
        (quad, rank, deletedEverywhere) -> {
          // A deletion with no graph may not reach the graph that an earlier row names.
          if (((rank & 1) != 0 || rank < deletedEverywhere) == deletions) {
            encoded.pass(quad, sink);
          }
        });
  }

  private boolean isAborted(long number) {
    Map.Entry<Long, Long> range = aborted.isEmpty() ? null : aborted.floorEntry(number);
    return range != null && number < range.getValue();
  }

  @Override
  public void close() {
    rows.close();
    memory.close();
  }
}
