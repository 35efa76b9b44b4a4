package dev.hindsight.text.index;

/**
 * What one index holds: the objects of a predicate in some stores. A search's time tells how common
 * its words are in the index, so a reader gets none that covers a store which it may not read.
 */
public record IndexScope(int predicate, long stores) {
  public static final long ALL_STORES = -1L;
}
