package dev.hindsight.compact.table;

import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the rows of some of a chunk's keys, in order, whoever may see them. For one thread. */
final class ChunkRows {
  private static final int KEYS_AT_A_TIME = 256;
  private static final int MOST_WALKED = 256;
  private static final int AT_ONCE = 4;
  private static final int ROWS_PER_TESTED_KEY = 3;

  private Chunk chunk;
  private int slot;
  private int endSlot;

  // The keys of the slots at hand.
  private int[] keys = new int[1];
  private int[] starts = {};
  private boolean hasStarts;
  private int keysFrom;
  private int keysEnd;
  private ShardView.@Nullable ObjectTest keyTest;

  // The list of the slot before the next.
  private long list;
  private int index;
  private int count;

  ChunkRows(Chunk chunk) {
    this.chunk = chunk;
  }

  void seek(Chunk sought, int lowKey, int highKey) {
    chunk = sought;
    index = count = 0;
    keyTest = null;
    if (lowKey == highKey) {
      slot = keysFrom = Math.max(0, chunk.keys.slotOf(lowKey));
      endSlot = keysEnd = chunk.keys.slotOf(lowKey) + 1;
      keys[0] = lowKey;
      hasStarts = false;
    } else {
      slot = keysFrom = keysEnd = chunk.keys.ceiling(lowKey);
      endSlot = chunk.keys.ceiling(highKey + 1L);
    }
  }

  /**
   * Right after a seek: keeps one of some equal shares, and lets a test drop lists that pay for it.
   */
  void narrow(int share, int shares, ShardView.@Nullable ObjectTest test) {
    keyTest =
        chunk.hasStarts() && chunk.rows >= ROWS_PER_TESTED_KEY * chunk.keys.slots ? test : null;
    if (shares > 1 && endSlot - slot == 1) {
      keyOf(slot);
      list = chunk.list(slot++);
      long all = keys[0] == ShardView.ANY ? 0 : chunk.count(list);
      index = (int) (all * share / shares);
      count = (int) (all * (share + 1) / shares);
    } else if (shares > 1) {
      int first = slotAfter(share, shares);
      endSlot = slotAfter(share + 1, shares);
      slot = keysFrom = keysEnd = first;
    }
  }

  /** The slot at which so many shares of the fields that are left end. */
  private int slotAfter(int share, int shares) {
    int start = chunk.startOf(slot);
    return share == 0
        ? slot
        : lastSlotUpTo(start + (chunk.startOf(endSlot) - (long) start) * share / shares);
  }

  private int lastSlotUpTo(long field) {
    int low = slot;
    for (int size = endSlot - slot + 1; size > 1; size -= size >>> 1) {
      low += chunk.startOf(low + (size >>> 1)) <= field ? size >>> 1 : 0;
    }
    return low;
  }

  /**
   * In place of {@link #read}: writes the next keys with their lists' lengths, and returns their
   * end.
   */
  int readKeys(int[] keysInto, int[] counts, int from) {
    int at = from;
    // Of a list that is shared out, whoever has its first row counts all.
    if (index == 0 && count > 0) {
      keysInto[at] = keyOf(slot - 1);
      counts[at++] = chunk.count(list);
    }
    index = count;
    while (at < keysInto.length && slot < endSlot) {
      keyOf(slot);
      int first = slot - keysFrom;
      int end = Math.min(keysEnd - keysFrom, first + keysInto.length - at);
      for (int i = first; i < end; i++) {
        int length = hasStarts ? starts[i + 1] - starts[i] : LongLists.LEAST_ROWS;
        length = length < LongLists.LEAST_ROWS ? length : chunk.count(chunk.list(keysFrom + i));
        keysInto[at] = keys[i];
        counts[at] = length;
        at += -length >>> 31;
      }
      slot = keysFrom + end;
    }
    return at;
  }

  /** Writes rows from one index and below another, and returns the index after the last. */
  int read(
      int @Nullable [] keysInto, int[] values, int @Nullable [] memberCodes, int from, int to) {
    int at = from;
    while (at < to) {
      if (index < count) {
        int end = Math.min(to, at + count - index);
        chunk.read(list, index, values, memberCodes, at, end);
        if (keysInto != null) {
          Arrays.fill(keysInto, at, end, keyOf(slot - 1));
        }
        index += end - at;
        at = end;
      } else if (slot < endSlot) {
        at = readShortLists(keysInto, values, memberCodes, at, to);
      } else {
        break;
      }
    }
    return at;
  }

  /**
   * Reads short lists in one go. The first list that is long or may not fit becomes the one at
   * hand.
   */
  private int readShortLists(
      int @Nullable [] keysInto, int[] values, int @Nullable [] memberCodes, int from, int to) {
    keyOf(slot);
    int at = from;
    if (chunk.hasEveryField()) {
      at += Math.min(to - from, keysEnd - slot);
      if (keysInto != null) {
        System.arraycopy(keys, slot - keysFrom, keysInto, from, at - from);
      }
      chunk.readFields(slot, values, memberCodes, from, at);
      slot += at - from;
      return at;
    }
    // Values hold their fields' numbers meanwhile, and stand in for keys that are not wanted.
    int[] keyColumn = keysInto == null ? values : keysInto;
    while (slot < keysEnd) {
      int key = keys[slot - keysFrom];
      long next = key == ShardView.ANY ? 0 : listAtHand();
      slot++;
      int length = (int) (next >>> Integer.SIZE);
      if (length >= LongLists.LEAST_ROWS || length + AT_ONCE > to - at) {
        list = next;
        index = 0;
        count = chunk.count(next);
        break;
      }
      // Writing a few too many is quicker than a mispredicted branch for each list.
      int i = 0;
      do {
        keyColumn[at + i] =
            keyColumn[at + i + 1] = keyColumn[at + i + 2] = keyColumn[at + i + 3] = key;
        values[at + i] = (int) next + i;
        values[at + i + 1] = (int) next + i + 1;
        values[at + i + 2] = (int) next + i + 2;
        values[at + i + 3] = (int) next + i + 3;
        i += AT_ONCE;
      } while (i < length);
      at += length;
    }
    chunk.gatherFields(values, memberCodes, from, at);
    return at;
  }

  /** The list of the next slot, whose key is at hand. An empty one need not be 0. */
  private long listAtHand() {
    int at = slot - keysFrom;
    return hasStarts
        ? (long) (starts[at + 1] - starts[at]) << Integer.SIZE | starts[at]
        : chunk.list(slot);
  }

  private int keyOf(int wanted) {
    if (wanted >= keysEnd) {
      int size = Math.min(KEYS_AT_A_TIME, endSlot - wanted);
      keys = keys.length < size ? new int[size] : keys;
      chunk.keys.read(wanted, keys, size);
      hasStarts = chunk.hasStarts();
      if (hasStarts) {
        starts = starts.length <= size ? new int[size + 1] : starts;
        chunk.readStarts(wanted, starts, size);
      }
      if (keyTest != null) {
        // A slot with no list may be that of an id with no term.
        for (int i = 0; i < size; i++) {
          keys[i] = starts[i + 1] == starts[i] ? ShardView.ANY : keys[i];
        }
        keyTest.dropUnwanted(keys, size);
      }
      keysFrom = wanted;
      keysEnd = wanted + size;
    }
    return keys[wanted - keysFrom];
  }

  /** Passes over so many rows or all that are left, and counts them. */
  long skip(long most) {
    if (slot == 0 && endSlot == chunk.keys.slots && most >= chunk.rows) {
      slot = endSlot;
      return chunk.rows;
    }
    long left = most;
    while (true) {
      int passed = (int) Math.min(left, count - index);
      index += passed;
      left -= passed;
      if (left == 0 || slot >= endSlot) {
        return most - left;
      }
      if (chunk.hasEveryField()) {
        passed = (int) Math.min(left, endSlot - slot);
        slot += passed;
        left -= passed;
      } else {
        list = chunk.list(slot++);
        index = 0;
        count = chunk.count(list);
      }
    }
  }

  /** Passes over about so many rows, in a time that does not grow with their number. */
  long jump(long most) {
    long ahead = most - (count - index);
    if (ahead <= MOST_WALKED
        || endSlot - slot <= MOST_WALKED
        || (slot == 0 && most >= chunk.rows)) {
      return skip(most);
    }
    double rowsPerField = (double) chunk.rows / chunk.startOf(chunk.keys.slots);
    int start = chunk.startOf(slot);
    int low = lastSlotUpTo(start + (long) (ahead / rowsPerField));
    long passed = most - ahead + (long) ((chunk.startOf(low) - start) * rowsPerField);
    slot = low;
    index = count;
    return passed + skip(most - passed);
  }
}
