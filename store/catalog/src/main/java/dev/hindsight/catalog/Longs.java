package dev.hindsight.catalog;

import org.jspecify.annotations.Nullable;

/**
 * An immutable row of numbers, zero until set. It is a tree of sixteen branches, so setting one
 * copies about a hundred bytes for each power of sixteen in its length.
 */
final class Longs {
  private static final int BITS = 4;
  private static final int WIDTH = 1 << BITS;
  static final Longs ZEROS = new Longs(null, 0);

  /** Numbers if the shift is 0, and otherwise more nodes. Null stands for zeros. */
  private final @Nullable Object root;

  private final int shift;

  private Longs(@Nullable Object root, int shift) {
    this.root = root;
    this.shift = shift;
  }

  long get(int index) {
    Object node = index >>> shift < WIDTH ? root : null;
    for (int at = shift; at > 0 && node != null; at -= BITS) {
      node = ((@Nullable Object[]) node)[(index >>> at) % WIDTH];
    }
    return node == null ? 0 : ((long[]) node)[index % WIDTH];
  }

  Longs with(int index, long value) {
    if (index >>> shift < WIDTH) {
      return new Longs(with(root, shift, index, value), shift);
    }
    @Nullable Object[] higher = new Object[WIDTH];
    higher[0] = root;
    return new Longs(higher, shift + BITS).with(index, value);
  }

  private static Object with(@Nullable Object node, int shift, int index, long value) {
    if (shift == 0) {
      long[] numbers = node == null ? new long[WIDTH] : ((long[]) node).clone();
      numbers[index % WIDTH] = value;
      return numbers;
    }
    @Nullable Object[] nodes =
        node == null ? new Object[WIDTH] : ((@Nullable Object[]) node).clone();
    int branch = (index >>> shift) % WIDTH;
    nodes[branch] = with(nodes[branch], shift - BITS, index, value);
    return nodes;
  }
}
