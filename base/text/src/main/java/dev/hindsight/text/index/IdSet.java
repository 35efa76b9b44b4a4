package dev.hindsight.text.index;

import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A set of term ids, as a bitmap whose pages are made when they are first used. */
final class IdSet {
  private static final int PAGE_BITS = 18;

  private final @Nullable BitSet[] pages = new BitSet[1 << (Integer.SIZE - 1 - PAGE_BITS)];
  private int size;

  /** Returns whether it is new. */
  boolean add(int id) {
    if (contains(id)) {
      return false;
    }
    BitSet page = pages[id >>> PAGE_BITS];
    if (page == null) {
      page = new BitSet();
      pages[id >>> PAGE_BITS] = page;
    }
    page.set(id & ((1 << PAGE_BITS) - 1));
    size++;
    return true;
  }

  boolean contains(int id) {
    BitSet page = pages[id >>> PAGE_BITS];
    return page != null && page.get(id & ((1 << PAGE_BITS) - 1));
  }

  int size() {
    return size;
  }

  /** In ascending order. */
  void forEach(IntConsumer action) {
    for (int number = 0; number < pages.length; number++) {
      BitSet page = pages[number];
      int first = number << PAGE_BITS;
      if (page != null) {
        page.stream().forEach(bit -> action.accept(first + bit));
      }
    }
  }

  long bytes() {
    return Stream.of(pages)
        .mapToLong(page -> Integer.BYTES + (page == null ? 0 : page.size() / Byte.SIZE))
        .sum();
  }
}
