package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Volatility;
import dev.hindsight.operators.Plan;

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
    return placed.containsAll(after)
        && certain.containsAll(needs)
        && (!isRename() || certain.meets(variables.certain()));
  }

  /** Whether it is a BIND of a variable that every solution binds, which may run either way. */
  private boolean isRename() {
    return operation instanceof Operation.Assign(_, Operand.Variable source)
        && variables.certain().has(source);
  }

  /** The plan of its BIND. A rename binds its source, if only the new name is known. */
  Plan.Bind assignment(Slots certain) {
    Operation.Assign bind = (Operation.Assign) operation;
    return isRename() && bind.value() instanceof Operand.Variable source && !certain.has(source)
        ? new Plan.Bind(source.slot(), new Operand.Variable(bind.slot()))
        : new Plan.Bind(bind.slot(), bind.value());
  }

  /** Whether its fan-out is worked out from those of the steps in its own blocks. */
  boolean isEstimatedFromParts() {
    return !operation.blocks().isEmpty()
        && !(operation instanceof Operation.Minus || operation instanceof Operation.Search);
  }
}
