package dev.hindsight.compact.table;

import java.util.Arrays;

/** The distinct numbers of a column, in the order in which they first come. For one thread. */
final class DistinctInts {
  private static final int LEAST_SLOTS = 1 << 10;

  int[] numbers = new int[LEAST_SLOTS / 4];
  int count;

  /** {@code place + 1 << 32 | number}, with linear probing. At most a quarter is full. */
  private long[] slots = new long[LEAST_SLOTS];

  /**
   * Replaces the first so many numbers of a column, of which none is negative, with their places.
   */
  DistinctInts(int[] column, int size) {
    int same = 0;
    while (same < size && column[same] == column[0]) {
      same++;
    }
    if (same > 0) {
      Arrays.fill(column, 0, same, placeOf(column[0]));
    }
    for (int i = same; i < size; i++) {
      long slot = slots[firstSlot(column[i])];
      column[i] =
          (int) slot == column[i] && slot != 0
              ? (int) (slot >>> Integer.SIZE) - 1
              : placeOf(column[i]);
    }
  }

  private int firstSlot(int number) {
    return (number * 0x9E3779B1) >>> Integer.numberOfLeadingZeros(slots.length - 1);
  }

  private int slotOf(int number) {
    int slot = firstSlot(number);
    while (slots[slot] != 0 && (int) slots[slot] != number) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int placeOf(int number) {
    int slot = slotOf(number);
    if (slots[slot] != 0) {
      return (int) (slots[slot] >>> Integer.SIZE) - 1;
    }
    numbers[count++] = number;
    slots[slot] = Pairs.of(count, number);
    if (count == numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * count);
      slots = new long[2 * slots.length];
      for (int place = 0; place < count; place++) {
        slots[slotOf(numbers[place])] = Pairs.of(place + 1, numbers[place]);
      }
    }
    return count - 1;
  }
}
