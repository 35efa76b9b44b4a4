package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts rows that come in order into chunks, and packs each. For one thread. */
public final class ChunkWriter {
  /** A chunk may end where its keys jump, once it has this share of the usual rows. */
  private static final int ROWS_PER_LEAST_ROW = 256;

  private static final int START_BITS = 8;

  /** What a writer works in: some 12 MB for full chunks. One that has finished may pass them on. */
  public static final class Buffers {
    private final CodeWindows windows = new CodeWindows();
    private final BitBuffer out = new BitBuffer();

    // Of the chunk that is being gathered: by key, by pair, and by slot.
    private int[] keys = new int[16];
    private int[] firstRows = new int[16];
    private int[] codes = new int[16];
    private int[] members = new int[16];
    private int[] starts = {0};

    private void fit(int pairs) {
      if (keys.length <= pairs) {
        int length = Math.max(pairs + 1, keys.length + keys.length / 2);
        keys = Arrays.copyOf(keys, length);
        firstRows = Arrays.copyOf(firstRows, length);
        codes = Arrays.copyOf(codes, length);
        members = Arrays.copyOf(members, length);
      }
    }
  }

  private final Sources sources;
  private final Allocator allocator;
  private final long floor;
  private final int usualRows;
  private final Buffers buffers;
  private final BitBuffer out;
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<Long> fences = new ArrayList<>();

  // Of the chunk that is being gathered. A pair has a row for each of its sources.
  private RowSources.Writer sets;
  private int rows;
  private int pairCount;
  private int keyCount;
  private long lastPair;

  /** The sources of the last pair, once it has several. */
  private int[] repeats = new int[2];

  private int repeatCount;

  /**
   * @param fence the least pair that the first chunk is for
   */
  public ChunkWriter(
      long fence,
      long floor,
      int usualRows,
      Sources sources,
      Allocator allocator,
      Buffers buffers) {
    this.buffers = buffers;
    out = buffers.out;
    this.sources = sources;
    this.allocator = allocator;
    this.floor = floor;
    this.usualRows = usualRows;
    sets = new RowSources.Writer(sources);
    fences.add(fence);
  }

  /** The sources of one pair come together, in any order. */
  public void add(long pair, int source) {
    if (pair == lastPair && pairCount > 0) {
      repeat(source);
      return;
    }
    endRepeats();
    int key = Pairs.key(pair);
    int lastKey = Pairs.key(lastPair);
    if (rows > usualRows / ROWS_PER_LEAST_ROW && endsChunk(rows, buffers.keys[0], lastKey, key)) {
      chunks.add(pack());
      fences.add(key == lastKey ? pair : Pairs.of(key, 0));
    }
    buffers.fit(pairCount + 1);
    if (keyCount == 0 || key != lastKey) {
      buffers.keys[keyCount] = key;
      buffers.firstRows[keyCount++] = pairCount;
    }
    buffers.codes[pairCount] = Pairs.value(pair);
    buffers.members[pairCount++] = source;
    rows++;
    lastPair = pair;
  }

  /** Adds many rows, much more quickly than one by one. */
  public void addAll(long[] pairs, int[] tags, int from, int to) {
    for (int at = from; at < to; ) {
      add(pairs[at], tags[at]);
      at = repeatCount > 0 ? at + 1 : addPlain(pairs, tags, at + 1, to);
    }
  }

  /** Adds rows until one repeats a pair or may end the chunk, and returns its index. */
  private int addPlain(long[] pairs, int[] tags, int from, int to) {
    buffers.fit(pairCount + to - from);
    int[] keys = buffers.keys;
    int[] firstRows = buffers.firstRows;
    int[] codes = buffers.codes;
    int[] members = buffers.members;
    int placeOfFirst = pairCount - from;
    int rowOfFirst = rows - from;
    int keysSoFar = keyCount;
    long last = lastPair;
    // A chunk's keys may jump ever further, and by nothing once it is full.
    boolean isFull = rows >= usualRows;
    long mostJump = isFull ? 0 : mostJump(keys[0], Pairs.key(last));
    long mostStep = mostJump << Integer.SIZE | Integer.MAX_VALUE;
    int end = Math.min(to, from + (isFull ? mostRows() : usualRows) - rows);
    int at = from;
    for (; at < end; at++) {
      long pair = pairs[at];
      if (Long.compareUnsigned(pair - last - 1, mostStep) >= 0) {
        break;
      }
      int key = Pairs.key(pair);
      int lastKey = Pairs.key(last);
      keys[keysSoFar] = key;
      firstRows[keysSoFar] = placeOfFirst + at;
      keysSoFar += (lastKey - key) >>> 31;
      codes[placeOfFirst + at] = Pairs.value(pair);
      members[placeOfFirst + at] = tags[at];
      last = pair;
    }
    pairCount = placeOfFirst + at;
    rows = rowOfFirst + at;
    keyCount = keysSoFar;
    lastPair = last;
    return at;
  }

  /** Whether a chunk that is not tiny ends before a new pair. A long list may stretch it. */
  private boolean endsChunk(int size, int firstKey, int lastKey, int key) {
    return key - lastKey > mostJump(firstKey, lastKey)
        || (size >= usualRows && (key != lastKey || size >= mostRows()));
  }

  private int mostJump(int firstKey, int lastKey) {
    return ((lastKey - firstKey) >> 1) + usualRows / ROWS_PER_LEAST_ROW;
  }

  private int mostRows() {
    return usualRows + usualRows / 4;
  }

  private void repeat(int source) {
    if (repeatCount == 0) {
      repeats[repeatCount++] = buffers.members[pairCount - 1];
    } else if (repeatCount == repeats.length) {
      repeats = Arrays.copyOf(repeats, 2 * repeatCount);
    }
    repeats[repeatCount++] = source;
    rows++;
  }

  private void endRepeats() {
    if (repeatCount > 0) {
      buffers.members[pairCount - 1] = sets.of(repeats, repeatCount);
      repeatCount = 0;
    }
  }

  /** The chunks, of which there is at least one. */
  public Table.Span finish() {
    endRepeats();
    chunks.add(pack());
    return new Table.Span(
        fences.stream().mapToLong(Long::longValue).toArray(), chunks.toArray(Chunk[]::new));
  }

  /** Frees what it has written, after a failure. */
  public void abandon() {
    chunks.forEach(chunk -> allocator.free(chunk.blob));
  }

  private Chunk pack() {
    buffers.firstRows[keyCount] = pairCount;
    Encoder header =
        new Encoder()
            .number(floor)
            .number(pairCount)
            .number(Math.ceilDiv(rows, Math.max(1, pairCount)));
    Chunk chunk = new Chunk(write(header));
    sets = new RowSources.Writer(sources);
    rows = 0;
    pairCount = 0;
    keyCount = 0;
    return chunk;
  }

  private Blob write(Encoder header) {
    int[] keys = buffers.keys;
    int[] codes = buffers.codes;
    int count = pairCount;
    int memberWidth = sets.write(buffers.members, count, buffers.windows, out, header);
    boolean oneEach = keyCount == count;
    boolean direct =
        KeyDirectory.isDirect(
            keys, keyCount, oneEach ? likelyWidth(codes, count) + memberWidth : START_BITS);
    KeyDirectory.write(keys, keyCount, direct, out, header);
    int slots = direct ? KeyDirectory.span(keys, keyCount) : keyCount;
    int bias = oneEach && slots > count ? 1 : 0;
    int codeWidth = Codebook.write(codes, count, count, bias == 1, buffers.windows, out, header);
    header.number(bias).number(out.align(1)).bool(!oneEach);

    if (!oneEach) {
      writeLists(slots, direct, codeWidth, memberWidth);
      ListStarts.write(buffers.starts, slots, out, header);
    } else if (bias == 0) {
      out.addAll(codes, buffers.members, 0, count, memberWidth, codeWidth + memberWidth);
    } else {
      writeWithGaps(codeWidth + memberWidth, memberWidth);
    }
    return out.finish(header, allocator);
  }

  /** A field for each id, in which a code of 0 says that it has no row. */
  private void writeWithGaps(int width, int memberWidth) {
    int[] keys = buffers.keys;
    for (int row = 0; row < pairCount; row++) {
      for (int gap = row == 0 ? 0 : keys[row] - keys[row - 1] - 1; gap > 0; gap--) {
        out.add(0, width);
      }
      out.add((buffers.codes[row] + 1L) << memberWidth | buffers.members[row], width);
    }
  }

  /** Writes the short lists between two long ones together, and notes where each list starts. */
  private void writeLists(int slots, boolean direct, int codeWidth, int memberWidth) {
    int[] keys = buffers.keys;
    int[] firstRows = buffers.firstRows;
    buffers.starts = buffers.starts.length <= slots ? new int[slots + 1] : buffers.starts;
    int[] starts = buffers.starts;
    LongLists longLists = new LongLists(0, codeWidth, memberWidth);
    int width = codeWidth + memberWidth;
    long origin = out.position();
    int written = 0;
    int field = 0;
    for (int slot = 0, key = 0; slot < slots; slot++) {
      int present = !direct || keys[key] == keys[0] + slot ? 1 : 0;
      int length = firstRows[key + present] - firstRows[key];
      if (length < LongLists.LEAST_ROWS) {
        field += length;
      } else {
        out.addAll(buffers.codes, buffers.members, written, firstRows[key], memberWidth, width);
        written = firstRows[key + 1];
        longLists.write(buffers.codes, buffers.members, firstRows[key], written, out);
        field =
            Math.max(
                field + LongLists.LEAST_ROWS, (int) Math.ceilDiv(out.position() - origin, width));
        out.padTo(origin + (long) field * width);
      }
      key += present;
      starts[slot + 1] = field;
    }
    out.addAll(buffers.codes, buffers.members, written, pairCount, memberWidth, width);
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
