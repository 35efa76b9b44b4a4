package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.TermScan;
import dev.hindsight.storage.Tables.Ints;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A segment's terms in byte order, numbered from 1.
 *
 * <p>A block of 16 terms is: a byte giving the width of an offset; for each term, a byte saying how
 * much it shares with the block's first term, and the offset at which its own text ends; then the
 * texts. So a term is two copies, whatever its place in the block. The other way round is a table
 * with linear probing, whose slots are {@code ordinal << 6 | six bits of the hash}.
 */
final class Dictionary {
  private static final int BLOCK = 16;
  private static final int LINE_BYTES = 64;
  private static final int MAX_SHARED = 255;
  private static final int MARK_BITS = 6;
  private static final int MARK_MASK = (1 << MARK_BITS) - 1;

  final ShardView.SortedTerms identity;
  private final SegmentBytes file;
  private final int size;
  private final int slotCount;
  private final Column blocks;
  private final Column slots;

  Dictionary(SegmentBytes file, Decoder metadata) {
    this.file = file;
    size = metadata.natural();
    identity = new ShardView.SortedTerms(size);
    slotCount = slotsFor(size);
    blocks = new Column(file, metadata);
    slots = new Column(file, metadata);
  }

  private static int slotsFor(int terms) {
    return Math.toIntExact(terms * 10L / 7 + 1);
  }

  /** Uses the low bits of the hash, because the high ones choose the shard. */
  private static int firstSlot(long hash, int slotCount) {
    return (int) (((hash & 0xFFFF_FFFFL) * slotCount) >>> Integer.SIZE);
  }

  private static int mark(long hash) {
    return (int) (hash >>> Integer.SIZE) & MARK_MASK;
  }

  int size() {
    return size;
  }

  /** A term's ordinal, or 0. The scratch slice is overwritten. */
  int find(long hash, byte[] array, int offset, int length, Slice scratch) {
    int mark = mark(hash);
    int slot = firstSlot(hash, slotCount);
    for (long entry = slots.getLong(slot); entry != 0; entry = slots.getLong(slot)) {
      if ((entry & MARK_MASK) == mark) {
        int ordinal = (int) (entry >>> MARK_BITS);
        int head = Math.min(length, TermHead.MOST_BYTES);
        if (read(ordinal, scratch, head) == length
            && Arrays.equals(scratch.array(), 0, head, array, offset, offset + head)
            && (head == length
                || TermHead.compareRest(file, originOf(ordinal), length, array, offset, length)
                    == 0)) {
          return ordinal;
        }
      }
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    return 0;
  }

  /** Reads what finding the terms will, and returns a sum of it. */
  long warmFinds(long[] hashes, int count) {
    int[] ordinals = new int[count];
    for (int i = 0; i < count; i++) {
      ordinals[i] = (int) slots.getLong(firstSlot(hashes[i], slotCount));
    }
    for (int i = 0; i < count; i++) {
      int slot = firstSlot(hashes[i], slotCount);
      long entry = slots.getLong(slot);
      while (entry != 0 && (entry & MARK_MASK) != mark(hashes[i]) && ++slot < slotCount) {
        entry = slots.getLong(slot);
      }
      ordinals[i] = (int) (entry >>> MARK_BITS);
    }
    return warmReads(ordinals, count);
  }

  /** Reads what reading the terms will, overwriting their ordinals, and returns a sum of it. */
  long warmReads(int[] ordinals, int count) {
    int[] numbers = new int[count];
    int known = 0;
    for (int i = 0; i < count; i++) {
      int index = ordinals[i] - 1;
      ordinals[known] = index;
      numbers[known] = index / BLOCK;
      known += ~(index | (size - 1 - index)) >>> 31;
    }
    long[] places = new long[known];
    blocks.gather(numbers, places, known);
    long sum = 0;
    long last = file.size() - Long.BYTES;
    for (long block : places) {
      sum += file.getLong(block) + file.getLong(Math.min(last, block + LINE_BYTES));
    }
    for (int i = 0; i < known; i++) {
      long block = places[i];
      int stride = strideOf(block);
      long text = textOf(block, stride);
      int index = ordinals[i] & (BLOCK - 1);
      sum +=
          file.getLong(text + startOf(block, stride, index))
              + file.getLong(text + startOf(block, stride, index + 1));
    }
    return sum;
  }

  void read(int ordinal, Slice into) {
    read(ordinal, into, Integer.MAX_VALUE);
  }

  /** Reads no more than so much of a term, and returns its whole length. */
  private int read(int ordinal, Slice into, int most) {
    int index = (ordinal - 1) & (BLOCK - 1);
    long block = blocks.getLong((ordinal - 1) / BLOCK);
    int stride = strideOf(block);
    int shared = sharedOf(block, stride, index);
    long start = startOf(block, stride, index);
    int own = (int) (startOf(block, stride, index + 1) - start);
    long text = textOf(block, stride);
    int taken = Math.clamp(most - shared, 0, own);
    byte[] term = into.reserve(shared + taken);
    file.copyWords(text, term, 0, shared);
    file.copyWords(text + start, term, shared, taken);
    return shared + own;
  }

  /** See {@link TermHead#origin}. */
  private long originOf(int ordinal) {
    int index = (ordinal - 1) & (BLOCK - 1);
    long block = blocks.getLong((ordinal - 1) / BLOCK);
    int stride = strideOf(block);
    return textOf(block, stride) + startOf(block, stride, index) - sharedOf(block, stride, index);
  }

  private int sharedOf(long block, int stride, int index) {
    return (int) file.getLong(block + 1 + (long) index * stride) & MAX_SHARED;
  }

  private int strideOf(long block) {
    return 1 + (byte) file.getLong(block);
  }

  private static long textOf(long block, int stride) {
    return block + 1 + (long) BLOCK * stride;
  }

  /** Where a term's own text starts, which is where that of the one before it ends. */
  private long startOf(long block, int stride, int index) {
    long end = file.getLong(block + 2 + (long) Math.max(0, index - 1) * stride);
    return end & ((1L << (Byte.SIZE * (stride - 1))) - 1) & (-index >> 31);
  }

  Follower follower() {
    return new Follower();
  }

  /** Finds terms that come in order, by galloping. It reads the file from front to back. */
  final class Follower {
    private final Reader terms = new Reader();
    private final TermHead term = terms.newHead();

    /** The first term that is not below the last one sought. The head stands on it. */
    private int ordinal;

    /** A little under the usual distance from one sought term to the next. */
    private int usualGap = 1;

    /** A term's ordinal, or 0. */
    int find(Slice sought) {
      int order = ordinal == 0 ? -1 : ordinal > size ? 1 : term.compareTo(sought);
      if (order < 0) {
        order = advanceTo(sought);
      }
      return order == 0 ? ordinal : 0;
    }

    private int advanceTo(Slice sought) {
      int from = ordinal;
      int below = from;
      int above = size + 1;
      int order = 1;
      for (long step = usualGap; order != 0 && above - below > 1; step += above > size ? step : 0) {
        ordinal = (int) Math.min(below + step, (below + above) >>> 1);
        terms.read(ordinal, term);
        order = term.compareTo(sought);
        below = order < 0 ? ordinal : below;
        above = order < 0 ? above : ordinal;
      }
      if (ordinal != above && above <= size) {
        terms.read(above, term);
      }
      ordinal = above;
      usualGap = Math.max(1, (usualGap + above - from) >>> 2);
      return order;
    }
  }

  Reader reader() {
    return new Reader();
  }

  /**
   * Scans some terms from one ordinal up to another. It may block.
   *
   * @param used null for all of them
   */
  TermScan scan(int first, int last, @Nullable UsedTerms used) {
    return new Scan(first, last, used);
  }

  private final class Scan extends TermScan {
    private final Reader block = new Reader();
    private final Slice whole = new Slice();
    private final @Nullable UsedTerms used;
    private final Prefetch ahead;
    private final int last;
    private int following;

    /** The ordinal at which it next asks for the positions of blocks to come. */
    private int nextLook;

    Scan(int first, int last, @Nullable UsedTerms used) {
      this.used = used;
      this.last = last;
      following = first;
      int after = (last - 1) / BLOCK + 1;
      long start = blocks.getLong((first - 1) / BLOCK);
      long end = (long) after * BLOCK < size ? blocks.getLong(after) : blocks.entryOf(0);
      ahead = new Prefetch(file, start, end);
    }

    /** A later term of a block shares no more with its first term than an earlier one does. */
    @Override
    public int next() {
      int ordinal = used == null ? following : used.firstFrom(following);
      following = ordinal + 1;
      int index = (ordinal - 1) & (BLOCK - 1);
      Reader in = block;
      boolean enters = (ordinal - 1) / BLOCK != in.number;
      if (enters) {
        long position = blocks.getLong((ordinal - 1) / BLOCK);
        ahead.reach(position);
        if (ordinal >= nextLook) {
          nextLook = (int) Math.min(Integer.MAX_VALUE, (long) ordinal + Column.BLOCK * BLOCK / 2);
          ahead.alsoBlockOf(
              blocks, (int) Math.min(last - 1, ordinal + (long) Column.BLOCK * BLOCK) / BLOCK);
        }
        in.enter((ordinal - 1) / BLOCK, position);
      }
      if ((enters && index > 0) || in.stride > Reader.MOST_STRIDE) {
        in.read(ordinal, whole);
        return replace(whole);
      }
      int start = index == 0 ? 0 : in.end(index - 1);
      return replaceTail(in.shared(index), in.texts.array(), start, in.end(index) - start);
    }
  }

  /** Reads terms that lie near each other, with one copy from the file for each block. */
  final class Reader {
    /** A block with wider offsets has very long terms, and is left in the file. */
    private static final int MOST_STRIDE = 3;

    private final byte[] header = new byte[BLOCK * MOST_STRIDE];
    private final Slice texts = new Slice();
    private int number = -1;
    private int stride;

    TermHead newHead() {
      return new TermHead(file);
    }

    void read(int ordinal, TermHead into) {
      into.length = read(ordinal, into.head, TermHead.MOST_BYTES);
      if (into.length > TermHead.MOST_BYTES) {
        into.origin = originOf(ordinal);
      }
    }

    void read(int ordinal, Slice into) {
      read(ordinal, into, Integer.MAX_VALUE);
    }

    private int read(int ordinal, Slice into, int most) {
      if ((ordinal - 1) / BLOCK != number) {
        enter((ordinal - 1) / BLOCK, blocks.getLong((ordinal - 1) / BLOCK));
      }
      if (stride > MOST_STRIDE) {
        return Dictionary.this.read(ordinal, into, most);
      }
      int index = (ordinal - 1) & (BLOCK - 1);
      int shared = shared(index);
      int start = index == 0 ? 0 : end(index - 1);
      int own = end(index) - start;
      int taken = Math.min(own, most - shared);
      byte[] term = into.reserve(shared + taken);
      System.arraycopy(texts.array(), 0, term, 0, shared);
      System.arraycopy(texts.array(), start, term, shared, taken);
      return shared + own;
    }

    private int shared(int index) {
      return Byte.toUnsignedInt(header[index * stride]);
    }

    private void enter(int next, long block) {
      number = next;
      stride = 1 + (byte) file.getLong(block);
      if (stride <= MOST_STRIDE) {
        file.copy(block + 1, header, 0, BLOCK * stride);
        int length = end(Math.min(BLOCK, size - number * BLOCK) - 1);
        file.copy(block + 1 + (long) BLOCK * stride, texts.reserve(length), 0, length);
      }
    }

    private int end(int index) {
      int low = Byte.toUnsignedInt(header[index * stride + 1]);
      return stride < MOST_STRIDE
          ? low
          : low | Byte.toUnsignedInt(header[index * stride + 2]) << Byte.SIZE;
    }
  }

  /** Takes a known number of terms, in order. */
  static final class Writer {
    /** So many slots are read together, so that their cache misses overlap. */
    private static final int ENTERED_AT_ONCE = 128;

    private final StoredFile.Output output;
    private final Column.Writer blocks;
    private final Ints ordinals;

    /** By ordinal, four to an int. */
    private final Ints marks;

    /** The first slots of the terms that are yet to be entered. */
    private final int[] waiting = new int[ENTERED_AT_ONCE];

    private final int[] occupants = new int[ENTERED_AT_ONCE];
    private int entered;

    private final BlockText text;
    private final int[] shared = new int[BLOCK];
    private final int[] ends = new int[BLOCK];
    private int size;

    Writer(StoredFile.Output output, int terms, Tables tables, BlockText text) {
      this.output = output;
      this.text = text;
      blocks = new Column.Writer(output);
      ordinals = tables.ints(slotsFor(terms));
      marks = tables.ints(terms / Integer.BYTES + 1);
    }

    void add(Slice term, long hash) throws IOException {
      int index = size++ & (BLOCK - 1);
      int common = 0;
      if (index > 0) {
        int head = Math.min(ends[0], MAX_SHARED);
        common = Arrays.mismatch(text.start(), 0, head, term.array(), term.offset(), term.end());
        common = common < 0 ? head : common;
      }
      text.append(term.array(), term.offset() + common, term.length() - common);
      shared[index] = common;
      ends[index] = text.size();
      if (index == BLOCK - 1) {
        writeBlock();
      }
      marks.set(
          size / Integer.BYTES, marks.get(size / Integer.BYTES) | mark(hash) << markShift(size));
      waiting[size - entered - 1] = firstSlot(hash, ordinals.length);
      if (size - entered == ENTERED_AT_ONCE) {
        enterWaiting();
      }
    }

    private void enterWaiting() {
      ordinals.lookUp(waiting, occupants, size - entered);
      for (int i = 0; entered < size; i++) {
        int slot = waiting[i];
        while (ordinals.get(slot) != 0) {
          slot = slot + 1 == ordinals.length ? 0 : slot + 1;
        }
        ordinals.set(slot, ++entered);
      }
    }

    void finish(Encoder metadata) throws IOException {
      if (size % BLOCK != 0) {
        writeBlock();
      }
      enterWaiting();
      blocks.finish(metadata.number(size));
      Column.Writer slots = new Column.Writer(output);
      for (int first = 0; first < ordinals.length; first += ENTERED_AT_ONCE) {
        int count = Math.min(ENTERED_AT_ONCE, ordinals.length - first);
        for (int i = 0; i < count; i++) {
          occupants[i] = marks.get(ordinals.get(first + i) / Integer.BYTES);
        }
        for (int i = 0; i < count; i++) {
          int ordinal = ordinals.get(first + i);
          slots.add(
              (long) ordinal << MARK_BITS | ((occupants[i] >>> markShift(ordinal)) & MARK_MASK));
        }
      }
      slots.finish(metadata);
    }

    private static int markShift(int ordinal) {
      return Byte.SIZE * (ordinal % Integer.BYTES);
    }

    private void writeBlock() throws IOException {
      int width = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(text.size()), Byte.SIZE);
      byte[] header = new byte[1 + BLOCK * (1 + width)];
      int at = 0;
      header[at++] = (byte) width;
      for (int i = 0; i < BLOCK; i++) {
        header[at++] = (byte) shared[i];
        for (int part = 0; part < width; part++) {
          header[at++] = (byte) (ends[i] >>> (Byte.SIZE * part));
        }
      }
      long position = output.position();
      output.buffer().raw(header, 0, header.length);
      text.moveTo(output);
      blocks.add(position);
    }
  }
}
