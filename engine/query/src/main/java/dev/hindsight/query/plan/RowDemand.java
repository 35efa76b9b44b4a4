package dev.hindsight.query.plan;

/**
 * What the rest of a plan wants from one part of it.
 *
 * @param live the variables that it reads
 * @param distinct whether it is indifferent to how often a row comes
 * @param rows after about how many rows it will stop
 * @param forgets whether it holds no term from one batch to the next, or can spill those it holds
 */
record RowDemand(Slots live, boolean distinct, long rows, boolean forgets) {
  static RowDemand all(Slots live, boolean distinct) {
    return new RowDemand(live, distinct, Long.MAX_VALUE, false);
  }
}
