package dev.hindsight.compact.table;

import java.util.Arrays;

/**
 * Says which tables may have a key, so that a pattern with a variable predicate need not ask each
 * of thousands. It has a Bloom filter for each table, and one word has the same bit of 64 filters.
 * Keys are never removed, so all roots share it. One thread at a time adds; readers take no lock.
 */
final class KeyFilters {
  private static final int PLACE_BITS = 10;
  private static final int PLACES = 1 << PLACE_BITS;
  private static final long EVEN = 0x5555_5555_5555_5555L;

  /** The filter of a table with more keys lets many others through. */
  static final int MOST_TOLD_APART = PLACES / 4;

  static final int BYTES_PER_TABLE = PLACES / Byte.SIZE;

  private volatile long[][] blocks = {};

  /** Makes room for the next table. */
  void open(int number) {
    if (number / Long.SIZE == blocks.length) {
      long[][] more = Arrays.copyOf(blocks, blocks.length + 1);
      more[blocks.length] = new long[PLACES];
      blocks = more;
    }
  }

  void add(int number, int key) {
    long[] words = blocks[number / Long.SIZE];
    set(words, place(key, 1), number);
    set(words, place(key, 2), number);
  }

  /** Adds the keys of a chunk's rows. */
  void add(int number, Chunk chunk) {
    if (chunk.keys.slots > PLACES) {
      for (int place = 0; place < PLACES; place++) {
        set(blocks[number / Long.SIZE], place, number);
      }
    } else if (chunk.keys.slots > 0) {
      int[] keys = new int[chunk.keys.slots];
      chunk.keys.read(0, keys, keys.length);
      for (int key : keys) {
        add(number, key);
      }
    }
  }

  /** Mostly the bit is set already, and a write would take its line from the readers' caches. */
  private static void set(long[] words, int place, int number) {
    if ((words[place] >>> number & 1) == 0) {
      words[place] |= 1L << number;
    }
  }

  /** The first table from one on, in its direction, that may have a key; or else the end. */
  int next(int key, int from, int end) {
    long[][] all = blocks;
    long wanted = EVEN << from;
    for (int block = from / Long.SIZE; block < all.length && block * Long.SIZE < end; block++) {
      long found = all[block][place(key, 1)] & all[block][place(key, 2)] & wanted;
      if (found != 0) {
        return Math.min(end, block * Long.SIZE + Long.numberOfTrailingZeros(found));
      }
      wanted = EVEN << (from & 1);
    }
    return end;
  }

  private static int place(int key, int which) {
    return (int) ((key * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - which * PLACE_BITS))
        & (PLACES - 1);
  }
}
