package dev.hindsight.compact.table;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

  /** The forward table of each predicate. All roots share it, so some are not in this one. */
  private final Map<Integer, Integer> numbers;

  final KeyFilters keyFilters;

  private final AtomicInteger holders = new AtomicInteger(1);

  Root() {
    this(0, 0, new Table[0][], 0, new ConcurrentHashMap<>(), new KeyFilters());
  }

  private Root(
      long epoch,
      long floor,
      Table[][] pages,
      int count,
      Map<Integer, Integer> numbers,
      KeyFilters keyFilters) {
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
    Integer number = numbers.get(predicate);
    return number == null || number >= count ? -1 : number;
  }

  /** Its successor, in which tables from a number on are replaced or added. */
  Root with(int number, long newFloor, Table... tables) {
    Table[][] next = Arrays.copyOf(pages, Math.max(pages.length, number / PAGE + 1));
    Table[] page = number / PAGE < pages.length ? pages[number / PAGE].clone() : new Table[PAGE];
    System.arraycopy(tables, 0, page, number % PAGE, tables.length);
    next[number / PAGE] = page;
    if (number == count && tables.length > 0) {
      numbers.put(tables[0].predicate, number);
      keyFilters.open(number);
    }
    return new Root(
        epoch + 1,
        Math.max(floor, newFloor),
        next,
        Math.max(count, number + tables.length),
        numbers,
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
