package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts rows that come in order into chunks, and packs each. For one thread. */
public final class ChunkWriter {
  /** A chunk may end where its keys jump, once it has this share of the usual rows. */
  private static final int ROWS_PER_LEAST_ROW = 256;

  private static final int START_BITS = 8;

  /** What a writer works in: some 20 MB for full chunks. One that has finished may pass them on. */
  static final class Buffers {
    private final Rows rows = new Rows();
    private final Rows scratch = new Rows();
    private final BitBuffer out = new BitBuffer();

    // Of the chunk that is being packed: by key, and by row.
    private int[] keys = {};
    private int[] firstRows = {};
    private int[] codes = {};
    private int[] members = {};

    private void fitRows() {
      if (keys.length <= rows.size) {
        keys = new int[rows.pairs.length + 1];
        firstRows = new int[keys.length];
        codes = new int[keys.length];
        members = new int[keys.length];
      }
    }
  }

  private final Sources sources;
  private final Allocator allocator;
  private final long floor;
  private final int usualRows;
  private final Buffers buffers;
  private final Rows rows;
  private final Rows scratch;
  private final BitBuffer out;
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<Long> fences = new ArrayList<>();
  private long lastPair;

  /**
   * @param fence the least pair that the first chunk is for
   */
  ChunkWriter(
      long fence,
      long floor,
      int usualRows,
      Sources sources,
      Allocator allocator,
      Buffers buffers) {
    this.buffers = buffers;
    rows = buffers.rows;
    scratch = buffers.scratch;
    out = buffers.out;
    this.sources = sources;
    this.allocator = allocator;
    this.floor = floor;
    this.usualRows = usualRows;
    fences.add(fence);
  }

  /** The sources of one pair come together, in any order. */
  public void add(long pair, int source) {
    if (rows.size > usualRows / ROWS_PER_LEAST_ROW && pair != lastPair) {
      cutIfDue(pair);
    }
    rows.add(pair, source);
    lastPair = pair;
  }

  private void cutIfDue(long pair) {
    int key = Pairs.key(pair);
    int gap = key - Pairs.key(lastPair);
    if (gap == 0
        ? rows.size >= usualRows + usualRows / 4
        : rows.size >= usualRows
            || gap
                > (Pairs.key(lastPair) - Pairs.key(rows.pairs[0])) / 2
                    + usualRows / ROWS_PER_LEAST_ROW) {
      chunks.add(pack());
      fences.add(gap == 0 ? pair : Pairs.of(key, 0));
    }
  }

  /** The chunks, of which there is at least one. */
  public Table.Span finish() {
    chunks.add(pack());
    return new Table.Span(
        fences.stream().mapToLong(Long::longValue).toArray(), chunks.toArray(Chunk[]::new));
  }

  /** Frees what it has written, after a failure. */
  public void abandon() {
    chunks.forEach(chunk -> allocator.free(chunk.blob));
  }

  private Chunk pack() {
    RowSources.Writer sets = new RowSources.Writer(sources);
    buffers.fitRows();
    int[] keys = buffers.keys;
    int[] firstRows = buffers.firstRows;
    int keyCount = 0;
    int count = 0;
    for (int from = 0, to; from < rows.size; from = to) {
      long pair = rows.pairs[from];
      to = from + 1;
      while (to < rows.size && rows.pairs[to] == pair) {
        to++;
      }
      if (keyCount == 0 || keys[keyCount - 1] != Pairs.key(pair)) {
        keys[keyCount] = Pairs.key(pair);
        firstRows[keyCount++] = count;
      }
      buffers.codes[count] = Pairs.value(pair);
      buffers.members[count++] = sets.of(rows.tags, from, to);
    }
    firstRows[keyCount] = count;
    Encoder header =
        new Encoder()
            .number(floor)
            .number(count)
            .number(Math.ceilDiv(rows.size, Math.max(1, count)));
    rows.clear();
    return new Chunk(write(sets, keyCount, count, header));
  }

  private Blob write(RowSources.Writer sets, int keyCount, int count, Encoder header) {
    int[] keys = buffers.keys;
    int[] firstRows = buffers.firstRows;
    int[] codes = buffers.codes;
    int[] members = buffers.members;
    int memberWidth = sets.write(members, count, scratch, out, header);
    boolean oneEach = keyCount == count;
    boolean direct =
        KeyDirectory.isDirect(
            keys, keyCount, oneEach ? likelyWidth(codes, count) + memberWidth : START_BITS);
    KeyDirectory.write(keys, keyCount, direct, out, header);
    int slots = direct ? KeyDirectory.span(keys, keyCount) : keyCount;
    int bias = oneEach && slots > count ? 1 : 0;
    int codeWidth = Codebook.write(codes, count, bias == 1, scratch, out, header);
    header.number(bias).number(out.align(1)).bool(!oneEach);

    LongLists longLists = new LongLists(0, codeWidth, memberWidth);
    int width = codeWidth + memberWidth;
    long origin = out.position();
    int[] starts = new int[slots + 1];
    int field = 0;
    for (int slot = 0, key = 0; slot < slots; slot++) {
      if (direct && keys[key] != keys[0] + slot) {
        field += bias;
      } else if (firstRows[key + 1] - firstRows[key] >= LongLists.LEAST_ROWS) {
        longLists.write(codes, members, firstRows[key], firstRows[++key], out);
        field =
            Math.max(
                field + LongLists.LEAST_ROWS, (int) Math.ceilDiv(out.position() - origin, width));
      } else {
        for (int row = firstRows[key++]; row < firstRows[key]; row++, field++) {
          out.add((long) (codes[row] + bias) << memberWidth | members[row], width);
        }
      }
      out.padTo(origin + (long) field * width);
      starts[slot + 1] = field;
    }
    if (!oneEach) {
      ListStarts.write(starts, slots, out, header);
    }
    return out.finish(header, allocator);
  }

  /** About the width of some values' codes, by how often a few of them repeat. */
  private static int likelyWidth(int[] values, int count) {
    int sampled = Math.min(count, 256);
    long distinct =
        IntStream.range(0, sampled)
            .map(i -> values[(int) ((long) i * count / sampled)])
            .distinct()
            .count();
    return 2 * distinct <= sampled ? Memory.widthOf(distinct) : Memory.widthOf(count);
  }
}
