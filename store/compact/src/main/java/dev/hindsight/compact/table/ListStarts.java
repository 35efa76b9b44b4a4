package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * Where each slot's list starts and ends, found in one cache line: a start, and the ends of the
 * next slots as distances from it. A line whose ends are too far apart points at plain ints
 * instead.
 */
record ListStarts(long lines, long spilled, int width, int perLine, long inverse) {
  private static final int END_BITS = Allocator.LINE_BYTES * Byte.SIZE - Integer.SIZE;
  private static final int INVERSE_BITS = 40;
  private static final int MOST_WIDTH = 24;

  static ListStarts read(Blob blob, Decoder header) {
    int width = header.natural();
    int perLine = END_BITS / width;
    long lines = blob.address() + header.number();
    return new ListStarts(
        lines,
        blob.address() + header.number(),
        width,
        perLine,
        Math.ceilDiv(1L << INVERSE_BITS, perLine));
  }

  private int lineOf(int slot) {
    return (int) ((slot * inverse) >>> INVERSE_BITS);
  }

  long addressOf(int slot) {
    return lines + (long) Allocator.LINE_BYTES * lineOf(slot);
  }

  /** {@code length << 32 | start} */
  long get(int slot) {
    int number = lineOf(slot);
    int place = slot - number * perLine;
    long line = lines + (long) Allocator.LINE_BYTES * number;
    int base = (int) Memory.word(line);
    if (base < 0) {
      long both = Memory.word(spilled + (long) Integer.BYTES * (~base + place));
      return both - (both << Integer.SIZE);
    }
    int bit = Integer.SIZE + (place - 1) * width;
    // The word ends with the line, so as not to fetch the next.
    int at = Math.min(bit >>> 3, Allocator.LINE_BYTES - Long.BYTES);
    long both = Memory.word(line + at) >>> (bit - Byte.SIZE * at);
    int mask = (1 << width) - 1;
    int start = (int) both & mask & (-place >> 31);
    return (long) (((int) (both >>> width) & mask) - start) << Integer.SIZE | (base + start);
  }

  /** Writes the lists of some slots, and 0 for one that is negative or has no rows. */
  void getAll(int[] slots, int count, long[] lists) {
    for (int i = 0; i < count; i++) {
      long list = get(Math.max(0, slots[i]));
      lists[i] = list & (-(list >>> Integer.SIZE) >> 63) & ~(slots[i] >> 31);
    }
  }

  /** Writes the starts of some neighbouring slots, and then the end of the last. */
  void read(int slot, int[] into, int count) {
    int number = lineOf(slot);
    int place = slot - number * perLine;
    into[0] = (int) get(slot);
    for (int at = 1; at <= count; number++, place = 0) {
      long line = lines + (long) Allocator.LINE_BYTES * number;
      int base = (int) Memory.word(line);
      int end = Math.min(count + 1, at + perLine - place);
      for (long bit = Integer.SIZE + (long) place * width;
          base >= 0 && at < end;
          at++, bit += width) {
        into[at] = base + (int) Memory.bits(line, bit, width);
      }
      for (int spill = ~base + place + 1; at < end; at++, spill++) {
        into[at] = Memory.intAt(spilled, spill);
      }
    }
  }

  /** Writes the start of each of so many slots, and the end that follows them. */
  static void write(int[] starts, int slots, BitBuffer out, Encoder header) {
    int width = bestWidth(starts, slots);
    int perLine = END_BITS / width;
    header.number(width).number(out.align(Allocator.LINE_BYTES));
    int spills = 0;
    for (int first = 0; first < slots; first += perLine) {
      if (spills(starts, slots, first, width)) {
        out.addInt(~spills);
        spills += perLine + 1;
      } else {
        out.addInt(starts[first]);
        for (int slot = first + 1; slot <= Math.min(slots, first + perLine); slot++) {
          out.add(starts[slot] - starts[first], width);
        }
      }
      out.align(Allocator.LINE_BYTES);
    }
    header.number(out.align(Integer.BYTES));
    for (int first = 0; first < slots; first += perLine) {
      for (int slot = first;
          spills(starts, slots, first, width) && slot <= first + perLine;
          slot++) {
        out.addInt(starts[Math.min(slots, slot)]);
      }
    }
  }

  private static boolean spills(int[] starts, int slots, int first, int width) {
    return (starts[Math.min(slots, first + END_BITS / width)] - starts[first]) >>> width != 0;
  }

  private static int bestWidth(int[] starts, int slots) {
    int best = 0;
    long least = Long.MAX_VALUE;
    for (int width = 4; width <= MOST_WIDTH; width++) {
      long bytes = 0;
      for (int first = 0; first < slots; first += END_BITS / width) {
        // A spilled line counts half as much again, for its second miss.
        bytes +=
            Allocator.LINE_BYTES
                + (spills(starts, slots, first, width) ? 6 * (END_BITS / width + 1) : 0);
      }
      if (bytes < least) {
        least = bytes;
        best = width;
      }
    }
    return best;
  }
}
