package dev.hindsight.query.plan;

/**
 * One operation of a block, and what must come before it.
 *
 * @param id its number in the whole shape
 * @param needs variables that must be certainly bound first
 * @param after positions in its block of items that must run first
 * @param repeatable whether it gives the same rows whenever and wherever it runs
 * @param draws whether it {@linkplain Volatility draws} for each row that it is given, and so keeps
 *     its place among all the other items
 */
record Item(
    int id,
    Operation operation,
    Variables variables,
    Slots needs,
    Slots after,
    boolean repeatable,
    boolean draws) {
  /** Filters and assignments run as soon as they can, so the optimizer has nothing to choose. */
  boolean isEager() {
    return operation instanceof Operation.Test || operation instanceof Operation.Assign;
  }

  /** Whether it may follow the items at some positions, which have bound some variables. */
  boolean canRun(Slots placed, Slots certain) {
    return placed.containsAll(after) && certain.containsAll(needs);
  }

  /** Whether its fan-out is worked out from those of the steps in its own blocks. */
  boolean isEstimatedFromParts() {
    return !operation.blocks().isEmpty() && !(operation instanceof Operation.Minus);
  }
}
