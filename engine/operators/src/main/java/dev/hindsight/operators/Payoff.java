package dev.hindsight.operators;

/**
 * Whether a search for repeated rows pays. While it does not, ever more rows go unsearched between
 * two tries, so it costs a small share of the work, and misses few more rows than it has seen.
 */
public final class Payoff {
  /** What hashing a row costs, in index look-ups. */
  private static final double SEARCH_COST = 0.5;

  /** What it costs in a table that has left the processor's cache, with that table's growth. */
  private static final double FAR_SEARCH_COST = 2.5;

  private static final int MOST_CACHED = 1 << 14;

  private static final int SKIPPED_PER_SEARCHED = 7;

  private long searched;
  private long skipped;
  private long skipping;

  /** How many of the next so many rows are to go unsearched. */
  public int skip(int rows) {
    int count = (int) Math.min(rows, skipping);
    skipping -= count;
    skipped += count;
    return count;
  }

  /**
   * Hears of the repeats among some rows, each of which saves so many look-ups, in a table that has
   * hashed so many.
   */
  public void found(int repeats, int rows, double worth, int hashed) {
    double searchCost = hashed > MOST_CACHED ? FAR_SEARCH_COST : SEARCH_COST;
    searched += rows;
    // A table finds repeats in proportion to its size, and would have had the rows that it skipped.
    double ifWhole = Math.min(rows, repeats * (1 + (double) skipped / searched));
    skipping = ifWhole * worth < rows * searchCost ? SKIPPED_PER_SEARCHED * searched : 0;
  }
}
