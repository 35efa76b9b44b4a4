package dev.hindsight.compact.table;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * All tables at one moment, by number: a predicate's forward table is even, and its backward one
 * the next. It is right for the versions from its floor to the last before it was replaced.
 */
public final class Root {
  private static final int PAGE = 128;

  final long epoch;
  final long floor;
  private final Table[][] pages;
  private final int count;

  /**
   * A hash table of each predicate above its forward table's number plus one. Roots share it until
   * it grows, so some are not in this one. Every pattern asks it, and boxes would cost three more
   * misses.
   */
  private final long[] numbers;

  final KeyFilters keyFilters;

  /** When its successor came. Under the lock of the tables. */
  long replacedNanos;

  private final AtomicInteger holders = new AtomicInteger(1);

  Root() {
    this(0, 0, new Table[0][], 0, new long[4], new KeyFilters());
  }

  private Root(
      long epoch, long floor, Table[][] pages, int count, long[] numbers, KeyFilters keyFilters) {
    this.epoch = epoch;
    this.floor = floor;
    this.pages = pages;
    this.count = count;
    this.numbers = numbers;
    this.keyFilters = keyFilters;
  }

  public int count() {
    return count;
  }

  public Table table(int number) {
    return pages[number / PAGE][number % PAGE];
  }

  /** The number of a predicate's forward table, or -1. */
  public int numberOf(int predicate) {
    // An empty place may be filled meanwhile, but only for a table that this root lacks.
    int number = Pairs.value(numbers[placeOf(predicate, numbers)]) - 1;
    return number >= count ? -1 : number;
  }

  private static int placeOf(int predicate, long[] entries) {
    int mask = entries.length - 1;
    int place = (predicate * 0x9E3779B1) >>> Integer.numberOfLeadingZeros(mask);
    while (entries[place] != 0 && entries[place] >>> Integer.SIZE != predicate) {
      place = (place + 1) & mask;
    }
    return place;
  }

  /** The numbers with those of one more predicate. At most half of the places are used. */
  private long[] numbersWith(int predicate) {
    long[] entries = count < numbers.length ? numbers : new long[2 * numbers.length];
    for (int at = 0; entries != numbers && at < numbers.length; at++) {
      if (numbers[at] != 0) {
        entries[placeOf(Pairs.key(numbers[at]), entries)] = numbers[at];
      }
    }
    entries[placeOf(predicate, entries)] = Pairs.of(predicate, count + 1);
    return entries;
  }

  /** Its successor, in which tables from a number on are replaced or added. */
  Root with(int number, long newFloor, Table... tables) {
    Table[][] next = Arrays.copyOf(pages, Math.max(pages.length, number / PAGE + 1));
    Table[] page = number / PAGE < pages.length ? pages[number / PAGE].clone() : new Table[PAGE];
    System.arraycopy(tables, 0, page, number % PAGE, tables.length);
    next[number / PAGE] = page;
    long[] nextNumbers = numbers;
    if (number == count && tables.length > 0) {
      nextNumbers = numbersWith(tables[0].predicate);
      keyFilters.open(number);
    }
    return new Root(
        epoch + 1,
        Math.max(floor, newFloor),
        next,
        Math.max(count, number + tables.length),
        nextNumbers,
        keyFilters);
  }

  /** Fails only if every holder has let go. */
  public boolean tryRetain() {
    return holders.getAndUpdate(held -> held == 0 ? 0 : held + 1) != 0;
  }

  /** Returns whether that was the last holder. */
  public boolean release() {
    return holders.decrementAndGet() == 0;
  }

  boolean isHeld() {
    return holders.get() > 0;
  }
}
