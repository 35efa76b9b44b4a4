package dev.hindsight.compact;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.HeadStart;
import dev.hindsight.compact.table.ChunkWriter;
import dev.hindsight.compact.table.Pairs;
import dev.hindsight.compact.table.Rows;
import dev.hindsight.compact.table.Sources;
import dev.hindsight.compact.table.Table;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.quads.QuadSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Renumbers and merges the rows that some parts have for a slice of one table. For any thread. */
final class SliceMerge {
  /** A reader's rows at hand. So few stay in the cache from their reading to their packing. */
  private static final int BATCH_ROWS = 1 << 10;

  private static final int BATCHES_PER_CHECK = 16;

  /** One part's rows of a predicate, which has this ordinal there. */
  record Share(int part, int ordinal, long rows) {}

  /** A table's rows whose keys are from one id on and below another. */
  record Slice(List<Share> shares, boolean backward, int firstKey, int endKey) {
    Encoder encode(Encoder out) {
      out.list(shares, (_, each) -> out.number(each.part).number(each.ordinal).number(each.rows));
      return out.bool(backward).number(firstKey).number(endKey);
    }

    static Slice decode(Decoder in) {
      return new Slice(
          in.list(_ -> new Share(in.natural(), in.natural(), in.number())),
          in.bool(),
          in.natural(),
          Math.toIntExact(in.number()));
    }
  }

  /** Takes rows in order. The arrays hold them only during the call. */
  interface Sink {
    void accept(long[] pairs, int[] sources, int from, int to);
  }

  private final IntFunction<NumberedPart> parts;
  private final Sources sources;
  private final Runnable checkCancelled;
  private final Queue<ChunkWriter.Buffers> spareBuffers = new ConcurrentLinkedQueue<>();

  SliceMerge(IntFunction<NumberedPart> parts, Sources sources, Runnable checkCancelled) {
    this.parts = parts;
    this.sources = sources;
    this.checkCancelled = checkCancelled;
  }

  /** Writes a build's slice as chunks. See {@link #run} for the subjects. */
  Table.Span write(Slice slice, int chunkRows, Allocator allocator, Consumer<Rows> subjects) {
    ChunkWriter.Buffers buffers =
        Objects.requireNonNullElseGet(spareBuffers.poll(), ChunkWriter.Buffers::new);
    ChunkWriter writer =
        new ChunkWriter(Pairs.of(slice.firstKey, 0), 0, chunkRows, sources, allocator, buffers);
    run(slice, subjects, writer::addAll);
    Table.Span span = writer.finish();
    spareBuffers.add(buffers);
    return span;
  }

  /**
   * @param subjects takes the rows that these add to the table of graphs, some at a time, and keeps
   *     none of them
   */
  void run(Slice slice, Consumer<Rows> subjects, Sink sink) {
    List<Reader> readers =
        new ArrayList<>(HeadStart.openAll(slice.shares, share -> new Reader(slice, share)));
    Columns columns = new Columns(subjects);
    readers.removeIf(reader -> !reader.fill(columns));
    RunMerge runs = new RunMerge();
    while (!readers.isEmpty()) {
      mergeSome(readers, runs, sink);
      readers.removeIf(reader -> !reader.fill(columns));
    }
    columns.passSubjectsOn();
  }

  /** Passes on the rows up to the least of the readers' last. No row to come is below those. */
  private static void mergeSome(List<Reader> readers, RunMerge runs, Sink sink) {
    Reader first = readers.getFirst();
    for (Reader reader : readers) {
      first = reader.lastPair() < first.lastPair() ? reader : first;
    }
    runs.clear();
    for (Reader reader : readers) {
      if (reader != first && reader.pairs[reader.at] <= first.lastPair()) {
        int end = reader.endBy(first.lastPair());
        runs.add(reader.pairs, reader.sources, reader.at, end);
        reader.at = end;
      }
    }
    if (runs.size == 0) {
      sink.accept(first.pairs, first.sources, first.at, first.end);
    } else {
      runs.add(first.pairs, first.sources, first.at, first.end);
      runs.merge();
      sink.accept(runs.pairs, runs.sources, 0, runs.size);
    }
    first.at = first.end;
  }

  /** What the readers of a slice work in, one at a time. */
  private final class Columns {
    final int[] keys = new int[BATCH_ROWS];
    final int[] values = new int[BATCH_ROWS];
    final int[] graphs = new int[BATCH_ROWS];
    private final long[] entries = new long[BATCH_ROWS];
    private final long[] words = new long[BATCH_ROWS];
    private final Rows listed = new Rows();
    private final Consumer<Rows> subjects;
    private int batches;

    Columns(Consumer<Rows> subjects) {
      this.subjects = subjects;
    }

    /** Reads a batch with the tables' ids, and counts its rows. */
    int read(Reader reader) {
      if (batches++ % BATCHES_PER_CHECK == 0) {
        checkCancelled.run();
        passSubjectsOn();
      }
      NumberedPart part = reader.part;
      int count = reader.rows.next(keys, values, graphs);
      part.ids().replace(keys, count, entries, words);
      part.ids().replace(values, count, entries, words);
      if (!reader.backward && !part.listed().isEmpty()) {
        listSubjects(part, count);
      }
      return count;
    }

    private void listSubjects(NumberedPart part, int count) {
      for (int row = 0; row < count; row++) {
        int number = graphs[row];
        boolean repeats = row > 0 && number == graphs[row - 1] && keys[row] == keys[row - 1];
        if (!repeats && part.listed().get(number)) {
          int source = part.sources()[number];
          listed.add(Pairs.of(sources.graph(source), keys[row]), source);
        }
      }
    }

    void passSubjectsOn() {
      if (listed.size() > 0) {
        subjects.accept(listed);
        listed.clear();
      }
    }
  }

  /** One part's rows. Those at hand are from {@code at} on and below {@code end}. */
  private final class Reader {
    final NumberedPart part;
    final boolean backward;
    final QuadSource.RowReader rows;
    long[] pairs = {};
    int[] sources = {};
    int at;
    int end;
    private boolean exhausted;

    /** It may block. */
    Reader(Slice slice, Share share) {
      part = parts.apply(share.part);
      backward = slice.backward;
      int from = part.ids().firstFrom(slice.firstKey);
      int to = part.ids().firstFrom(slice.endKey);
      rows = part.quads().rows(share.ordinal, backward, from, to);
    }

    long lastPair() {
      return pairs[end - 1];
    }

    /** The end of the rows at hand that are not above a pair. The first must not be. */
    int endBy(long pair) {
      int last = at;
      for (int size = end - at; size > 1; size -= size >>> 1) {
        last += (size >>> 1) & ~(int) ((pair - pairs[last + (size >>> 1)]) >> 63);
      }
      return last + 1;
    }

    /** Reads on if few rows are at hand, so that each merge has many. Says whether it has any. */
    boolean fill(Columns columns) {
      while (!exhausted && end - at < BATCH_ROWS / 2) {
        int count = columns.read(this);
        exhausted = count == 0;
        append(columns, count);
      }
      return at < end;
    }

    private void append(Columns columns, int count) {
      int kept = end - at;
      long[] allPairs = kept + count > pairs.length ? new long[count + BATCH_ROWS / 2] : pairs;
      int[] allSources = kept + count > pairs.length ? new int[allPairs.length] : sources;
      System.arraycopy(pairs, at, allPairs, 0, kept);
      System.arraycopy(sources, at, allSources, 0, kept);
      int[] keys = columns.keys;
      int[] values = columns.values;
      int[] graphs = columns.graphs;
      int[] byGraph = part.sources();
      for (int row = 0; row < count; row++) {
        allPairs[kept + row] = Pairs.of(keys[row], values[row]);
        allSources[kept + row] = byGraph[graphs[row]];
      }
      pairs = allPairs;
      sources = allSources;
      at = 0;
      end = kept + count;
    }
  }
}
