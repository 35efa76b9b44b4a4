package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.foreign.ValueLayout;
import java.util.function.LongSupplier;

/**
 * Some of a segment's ordinals, numbered from 1 in their order. Immutable.
 *
 * <p>A build holds one for each segment of the cluster, so they are small and lie outside the heap.
 * The ordinals are cut into blocks, each with a leaf: for every 32 ordinals a word with their bits,
 * and above those the count of the block's earlier ones. Most blocks are empty or full, and share
 * the first two leaves. A directory has {@code count before the block << 32 | its leaf}.
 */
final class UsedTerms {
  private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final int BLOCK_BITS = 10;
  private static final int BLOCK = 1 << BLOCK_BITS;
  private static final int WORDS_PER_LEAF = BLOCK / Integer.SIZE;
  private static final int LONGS_PER_BLOCK = BLOCK / Long.SIZE;

  // The kinds of a block. The first two are also their leaves.
  private static final int EMPTY = 0;
  private static final int FULL = 1;
  private static final int MIXED = 2;

  static final UsedTerms NONE = new UsedTerms(encode(noneOf(0)), 0, Arena.global());

  private final MemorySegment memory;

  private final int blocks;
  private final long directory;
  private final long leaves;

  /**
   * Reads what {@link #encode} wrote, for so many ordinals.
   *
   * @param allocator gives zeroed memory that outlasts this object
   */
  UsedTerms(byte[] encoded, int terms, SegmentAllocator allocator) {
    Decoder in = new Decoder(encoded);
    blocks = blocksFor(terms);
    int leafCount = MIXED + in.below(blocks + 1);
    memory =
        allocator.allocate(ValueLayout.JAVA_LONG, blocks + 1L + (long) leafCount * WORDS_PER_LEAF);
    directory = memory.address();
    leaves = directory + (blocks + 1L) * Long.BYTES;
    writeLeaf(FULL, () -> -1);
    long count = 0;
    for (int block = 0, nextLeaf = MIXED; block < blocks; block++) {
      int kind = in.below(MIXED + 1);
      int leaf = kind == MIXED ? nextLeaf++ : kind;
      memory.setAtIndex(ValueLayout.JAVA_LONG, block, count << Integer.SIZE | leaf);
      count += kind == MIXED ? writeLeaf(leaf, in::fixed) : kind * BLOCK;
    }
    memory.setAtIndex(ValueLayout.JAVA_LONG, blocks, count << Integer.SIZE);
  }

  private static int blocksFor(int terms) {
    return terms / BLOCK + 1;
  }

  /** Takes its bits 64 at a time, and counts those that are set. */
  private int writeLeaf(int leaf, LongSupplier bits) {
    long place = blocks + 1L + (long) leaf * WORDS_PER_LEAF;
    long count = 0;
    for (int i = 0; i < LONGS_PER_BLOCK; i++) {
      long both = bits.getAsLong();
      for (int shift = 0; shift < Long.SIZE; shift += Integer.SIZE) {
        long half = Integer.toUnsignedLong((int) (both >>> shift));
        memory.setAtIndex(ValueLayout.JAVA_LONG, place++, count << Integer.SIZE | half);
        count += Long.bitCount(half);
      }
    }
    return (int) count;
  }

  /** A clear bit for each of so many ordinals, and for 0. */
  static long[] noneOf(int terms) {
    return new long[blocksFor(terms) * LONGS_PER_BLOCK];
  }

  /** Sets the bits of the first {@code count} ordinals. */
  static void mark(long[] bits, int[] ordinals, int count) {
    for (int i = 0; i < count; i++) {
      bits[ordinals[i] >>> 6] |= 1L << ordinals[i];
    }
  }

  /** Bits from {@link #noneOf}, in a form that is short and may go to another node. */
  static byte[] encode(long[] bits) {
    Encoder out = new Encoder();
    int mixed = 0;
    for (int first = 0; first < bits.length; first += LONGS_PER_BLOCK) {
      int count = 0;
      for (int word = first; word < first + LONGS_PER_BLOCK; word++) {
        count += Long.bitCount(bits[word]);
      }
      int kind = count == 0 ? EMPTY : count == BLOCK ? FULL : MIXED;
      out.number(kind);
      for (int word = first; kind == MIXED && word < first + LONGS_PER_BLOCK; word++) {
        out.fixed(bits[word]);
      }
      mixed += kind == MIXED ? 1 : 0;
    }
    return new Encoder().number(mixed).followedBy(out);
  }

  private long entryOf(int block) {
    return ALL_MEMORY.get(StoredFile.LONG, directory + (long) block * Long.BYTES);
  }

  private long wordOf(long entry, int word) {
    return ALL_MEMORY.get(
        StoredFile.LONG, leaves + ((long) (int) entry * WORDS_PER_LEAF + word) * Long.BYTES);
  }

  private static int countIn(long entryOrWord) {
    return (int) (entryOrWord >>> Integer.SIZE);
  }

  int count() {
    return countIn(entryOf(blocks));
  }

  /** The number of an ordinal that is used, or else that of the last used one before it. */
  int numberOf(int ordinal) {
    long entry = entryOf(Math.min(blocks, ordinal >>> BLOCK_BITS));
    long word = wordOf(entry, (ordinal >>> 5) & (WORDS_PER_LEAF - 1));
    return countIn(entry) + countIn(word) + Integer.bitCount((int) word << ~ordinal);
  }

  /** Replaces the first so many ordinals with their numbers. */
  void number(int[] ordinals, int count) {
    for (int i = 0; i < count; i++) {
      ordinals[i] = numberOf(ordinals[i]);
    }
  }

  int ordinalOf(int number) {
    int block = 0;
    for (int size = blocks; size > 1; size -= size >>> 1) {
      block += countIn(entryOf(block + (size >>> 1))) < number ? size >>> 1 : 0;
    }
    long entry = entryOf(block);
    int left = number - countIn(entry);
    int word = 0;
    for (int step = WORDS_PER_LEAF / 2; step > 0; step >>>= 1) {
      word += countIn(wordOf(entry, word + step)) < left ? step : 0;
    }
    long bits = wordOf(entry, word);
    int bit = Integer.expand(1 << (left - countIn(bits) - 1), (int) bits);
    return (block << BLOCK_BITS) + word * Integer.SIZE + Integer.numberOfTrailingZeros(bit);
  }

  /** The first used ordinal that is not below one. There must be such. */
  int firstFrom(int ordinal) {
    long entry = entryOf(ordinal >>> BLOCK_BITS);
    int bits = (int) wordOf(entry, (ordinal >>> 5) & (WORDS_PER_LEAF - 1)) >>> ordinal;
    return bits != 0
        ? ordinal + Integer.numberOfTrailingZeros(bits)
        : ordinalOf(numberOf(ordinal) + 1);
  }
}
