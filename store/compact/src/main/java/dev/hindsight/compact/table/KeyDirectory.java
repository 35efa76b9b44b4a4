package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** Turns a chunk's keys into slots, which count from 0 in their order. */
final class KeyDirectory {
  /** Every id of the range has a slot, whose list may be empty. */
  private static final int DIRECT = 0;

  /** A bit for each id, in words that also have the count of the bits before them. */
  private static final int BITMAP = 1;

  /** The first slot of each bucket of ids, and then each key's low bits. */
  private static final int BUCKETS = 2;

  private static final int IDS_PER_WORD = 44;
  private static final int KEYS_PER_BUCKET = 8;
  private static final int MOST_IDS_PER_BITMAP_KEY = 6;

  final int first;
  final int slots;
  private final int span;
  private final int kind;
  private final int shift;
  private final int slotWidth;
  private final long address;
  private final long lows;

  KeyDirectory(Blob blob, Decoder header) {
    first = header.natural();
    span = header.natural();
    slots = header.natural();
    kind = header.natural();
    shift = header.natural();
    address = blob.address() + header.number();
    lows = blob.address() + header.number();
    slotWidth = Memory.widthOf(slots);
  }

  /** A key's slot, or -1. */
  int slotOf(int key) {
    int distance = key - first;
    if (Integer.compareUnsigned(distance, span) >= 0) {
      return -1;
    }
    if (kind == DIRECT) {
      return distance;
    }
    if (kind == BITMAP) {
      return slotIn(wordOf(distance / IDS_PER_WORD), distance % IDS_PER_WORD);
    }
    int end = bucketStart((distance >>> shift) + 1);
    int slot = search(distance, end);
    return slot < end && lowOf(slot) == (distance & ((1 << shift) - 1)) ? slot : -1;
  }

  /** Writes the {@linkplain #slotOf slots} of some keys. */
  void slotsOf(int[] keys, int count, int[] into) {
    int least = first;
    int ids = span;
    long words = address;
    if (kind == DIRECT) {
      for (int i = 0; i < count; i++) {
        int distance = keys[i] - least;
        into[i] = distance | ((distance | (ids - 1 - distance)) >> 31);
      }
    } else if (kind == BITMAP) {
      for (int i = 0; i < count; i++) {
        int distance = keys[i] - least;
        int outside = (distance | (ids - 1 - distance)) >> 31;
        int number = (distance & ~outside) / IDS_PER_WORD;
        into[i] =
            outside
                | slotIn(
                    Memory.word(words + (long) Long.BYTES * number),
                    distance - number * IDS_PER_WORD);
      }
    } else {
      for (int i = 0; i < count; i++) {
        into[i] = slotOf(keys[i]);
      }
    }
  }

  private static int slotIn(long word, int bit) {
    return rank(word, bit) | (((int) (word >>> bit) & 1) - 1);
  }

  /** How many cache misses in turn {@link #slotOf} may have. */
  int steps() {
    return kind == DIRECT ? 0 : kind == BITMAP ? 1 : 2;
  }

  /** Where it reads at one of those. At any other step, some place that may be read. */
  long addressOf(int key, int step) {
    int distance = key - first;
    if (kind == DIRECT || Integer.compareUnsigned(distance, span) >= 0) {
      return address;
    }
    if (kind == BITMAP) {
      return address + (long) Long.BYTES * (distance / IDS_PER_WORD);
    }
    return step == 0
        ? address + (((long) (distance >>> shift) * slotWidth) >>> 3)
        : lows + (((long) bucketStart(distance >>> shift) * shift) >>> 3);
  }

  /** The first slot whose key is not below this one, or the count of slots. */
  int ceiling(long key) {
    if (key <= first || key - first >= span) {
      return key <= first ? 0 : slots;
    }
    int distance = (int) key - first;
    return switch (kind) {
      case DIRECT -> distance;
      case BITMAP -> rank(wordOf(distance / IDS_PER_WORD), distance % IDS_PER_WORD);
      default -> search(distance, bucketStart((distance >>> shift) + 1));
    };
  }

  /** Writes the keys of some slots at the start of an array. */
  void read(int slot, int[] keys, int count) {
    if (kind == DIRECT) {
      for (int i = 0; i < count; i++) {
        keys[i] = first + slot + i;
      }
    } else if (kind == BITMAP) {
      int number = lastStartingBy(slot, Math.ceilDiv(span, IDS_PER_WORD));
      long bits = bitsOf(number);
      for (int i = startOf(number) - slot; i < count; i++, bits &= bits - 1) {
        while (bits == 0) {
          bits = bitsOf(++number);
        }
        keys[Math.max(0, i)] = first + number * IDS_PER_WORD + Long.numberOfTrailingZeros(bits);
      }
    } else {
      int bucket = lastStartingBy(slot, ((span - 1) >>> shift) + 1);
      for (int i = 0, end = bucketStart(bucket + 1); i < count; i++) {
        while (end <= slot + i) {
          end = bucketStart(++bucket + 1);
        }
        keys[i] = first + (bucket << shift) + lowOf(slot + i);
      }
    }
  }

  /** Of so many words or buckets, the one that has a slot. */
  private int lastStartingBy(int slot, int count) {
    int low = 0;
    for (int size = count; size > 1; size -= size >>> 1) {
      low += startOf(low + (size >>> 1)) <= slot ? size >>> 1 : 0;
    }
    return low;
  }

  private int startOf(int number) {
    return kind == BITMAP ? rank(wordOf(number), 0) : bucketStart(number);
  }

  private long wordOf(int number) {
    return Memory.word(address + (long) Long.BYTES * number);
  }

  private long bitsOf(int number) {
    return wordOf(number) & ((1L << IDS_PER_WORD) - 1);
  }

  private static int rank(long word, int bit) {
    return (int) (word >>> IDS_PER_WORD) + Long.bitCount(word & ((1L << bit) - 1));
  }

  private int bucketStart(int bucket) {
    return (int) Memory.bits(address, (long) bucket * slotWidth, slotWidth);
  }

  private int lowOf(int slot) {
    return (int) Memory.bits(lows, (long) slot * shift, shift);
  }

  private int search(int distance, int end) {
    int wanted = distance & ((1 << shift) - 1);
    int low = bucketStart(distance >>> shift);
    for (int left = end - low + 1; left > 1; left -= left >>> 1) {
      low += (left >>> 1) & ((lowOf(low + (left >>> 1) - 1) - wanted) >> 31);
    }
    return low;
  }

  /** Whether it is better to give every id a slot, if a slot takes about so many bits. */
  static boolean isDirect(int[] keys, int count, int slotBits) {
    long span = span(keys, count);
    // A bitmap takes a bit and a half for each id, and costs a cache miss.
    return (span - count) * slotBits <= 2 * span && span <= 2L * count;
  }

  static int span(int[] keys, int count) {
    return count == 0 ? 0 : keys[count - 1] - keys[0] + 1;
  }

  /** Writes ascending keys, of which there are under 2^20. */
  static void write(int[] keys, int count, boolean direct, BitBuffer out, Encoder header) {
    int span = span(keys, count);
    int first = count == 0 ? 0 : keys[0];
    int kind = direct ? DIRECT : span <= MOST_IDS_PER_BITMAP_KEY * count ? BITMAP : BUCKETS;
    int shift =
        kind == BUCKETS
            ? Math.min(Integer.SIZE - 2, Memory.widthOf((long) KEYS_PER_BUCKET * span / count) - 1)
            : 0;
    header.number(first).number(span).number(direct ? span : count).number(kind).number(shift);
    header.number(out.align(Long.BYTES));
    for (int slot = 0, start = 0; kind == BITMAP && start < span; start += IDS_PER_WORD) {
      long word = (long) slot << IDS_PER_WORD;
      for (; slot < count && keys[slot] - first < start + IDS_PER_WORD; slot++) {
        word |= 1L << (keys[slot] - first - start);
      }
      out.addWord(word);
    }
    for (int slot = 0, bucket = 0;
        kind == BUCKETS && bucket <= ((span - 1) >>> shift) + 1;
        bucket++) {
      while (slot < count && (keys[slot] - first) >>> shift < bucket) {
        slot++;
      }
      out.add(slot, Memory.widthOf(count));
    }
    header.number(out.align(1));
    for (int slot = 0; kind == BUCKETS && slot < count; slot++) {
      out.add((keys[slot] - first) & ((1 << shift) - 1), shift);
    }
  }
}
