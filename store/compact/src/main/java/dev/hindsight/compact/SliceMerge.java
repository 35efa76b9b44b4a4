package dev.hindsight.compact;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.ReadAhead;
import dev.hindsight.compact.table.ChunkWriter;
import dev.hindsight.compact.table.Pairs;
import dev.hindsight.compact.table.Rows;
import dev.hindsight.compact.table.Sources;
import dev.hindsight.compact.table.Table;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Renumbers and merges the rows that some parts have for a slice of one table. For any thread. */
final class SliceMerge {
  /** A slice's readers share this, within the next two bounds. */
  private static final int BATCH_ROWS_IN_ALL = 1 << 17;

  private static final int LEAST_BATCH_ROWS = 1 << 10;
  private static final int MOST_BATCH_ROWS = 1 << 14;
  private static final int MERGED_ROWS = 1 << 10;

  /** A reader that has won so often in a row is likely to go on, and is asked for how long. */
  private static final int STREAK_ROWS = 8;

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
          in.natural());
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
   * @param subjects takes the rows that these add to the table of graphs, some at a time
   */
  void run(Slice slice, Consumer<Rows> subjects, Sink sink) {
    List<Reader> readers = new ArrayList<>();
    try {
      slice.shares.forEach(share -> readers.add(new Reader(slice, share, subjects)));
      Reader[] filled = readers.stream().filter(Reader::fill).toArray(Reader[]::new);
      if (filled.length > 0) {
        merge(filled, sink);
      }
    } finally {
      readers.forEach(reader -> reader.rows.close());
    }
  }

  private static void merge(Reader[] readers, Sink sink) {
    long[] firsts = new long[readers.length];
    for (int at = 0; at < readers.length; at++) {
      firsts[at] = readers[at].pairs[0];
    }
    Tournament heads = new Tournament(firsts);
    long[] pairs = new long[MERGED_ROWS];
    int[] sources = new int[MERGED_ROWS];
    while (heads.least() != Tournament.OUT) {
      int count = interleave(readers, heads, pairs, sources);
      sink.accept(pairs, sources, 0, count);
      if (count < MERGED_ROWS && heads.least() != Tournament.OUT) {
        Reader leader = readers[heads.winner()];
        int end = leader.endBy(heads.second());
        sink.accept(leader.pairs, leader.sources, leader.at, end);
        heads.replace(leader.moveTo(end));
      }
    }
  }

  /** Takes rows one by one, until the arrays are full or a reader has a streak, and counts them. */
  private static int interleave(Reader[] readers, Tournament heads, long[] pairs, int[] sources) {
    int count = 0;
    for (int streak = 0; count < pairs.length && streak < STREAK_ROWS; count++) {
      long pair = heads.least();
      if (pair == Tournament.OUT) {
        break;
      }
      int winner = heads.winner();
      Reader least = readers[winner];
      pairs[count] = pair;
      sources[count] = least.sources[least.at];
      heads.replace(least.moveTo(least.at + 1));
      streak = (streak + 1) & (((winner ^ heads.winner()) - 1) >> 31);
    }
    return count;
  }

  private final class Reader {
    private final NumberedPart part;
    private final boolean backward;
    private final Consumer<Rows> subjects;
    private final ReadAhead<RowBatch> rows;
    long[] pairs = {};
    int[] sources = {};
    int at;
    private int end;
    private int[] scratch = {};

    Reader(Slice slice, Share share, Consumer<Rows> subjects) {
      this.subjects = subjects;
      part = parts.apply(share.part);
      backward = slice.backward;
      int from = part.ids().firstFrom(slice.firstKey);
      int to = part.ids().firstFrom(slice.endKey);
      int batchRows =
          Math.clamp(BATCH_ROWS_IN_ALL / slice.shares.size(), LEAST_BATCH_ROWS, MOST_BATCH_ROWS);
      rows =
          RowBatch.readAhead(
              () -> part.quads().rows(share.ordinal, backward, from, to),
              Math.clamp(share.rows + 1, 1, batchRows));
    }

    /** The end of the rows at hand that are not above a pair. The first must not be. */
    int endBy(long pair) {
      int next = at + 1;
      while (next < end && pairs[next] <= pair) {
        next++;
      }
      return next;
    }

    /** Returns the pair that it then stands on. */
    long moveTo(int row) {
      at = row;
      return row < end || fill() ? pairs[at] : Tournament.OUT;
    }

    boolean fill() {
      checkCancelled.run();
      at = 0;
      RowBatch batch = rows.next();
      end = batch == null ? 0 : batch.size;
      if (batch == null || end == 0) {
        return false;
      }
      scratch = scratch.length < end ? new int[batch.keys.length] : scratch;
      part.ids().replaceSorted(batch.keys, end, scratch);
      part.ids().replace(batch.values, end);
      if (!backward && !part.listed().isEmpty()) {
        listSubjects(batch);
      }
      pairs = pairs.length < end ? new long[batch.keys.length] : pairs;
      sources = batch.graphs;
      int[] byGraph = part.sources();
      for (int row = 0; row < batch.size; row++) {
        pairs[row] = Pairs.of(batch.keys[row], batch.values[row]);
        sources[row] = byGraph[sources[row]];
      }
      return true;
    }

    private void listSubjects(RowBatch batch) {
      Rows found = new Rows();
      for (int row = 0; row < batch.size; row++) {
        int number = batch.graphs[row];
        boolean repeats =
            row > 0 && number == batch.graphs[row - 1] && batch.keys[row] == batch.keys[row - 1];
        if (!repeats && part.listed().get(number)) {
          int source = part.sources()[number];
          found.add(Pairs.of(SliceMerge.this.sources.graph(source), batch.keys[row]), source);
        }
      }
      subjects.accept(found);
    }
  }
}
