package dev.hindsight.operators;

import dev.hindsight.core.Terms;
import org.jspecify.annotations.Nullable;

/**
 * Repeated path steps. It explores from all of a batch's starts together, and keeps the edges that
 * it finds for the rest of the run. Rows that know their end need only a {@link PathSearch}, and
 * the others get a {@link PathListing}.
 */
final class ClosureOperator implements Operator {
  /** What one run keeps. */
  private record Memory(PairVerdicts pairs, PathListing listing) {
    Memory(PathGraph graph) {
      this(new PairVerdicts(graph), new PathListing(graph));
    }
  }

  private final Plan.Closure plan;
  private final Operator step;
  private final @Nullable Operator stepBack;

  ClosureOperator(Plan.Closure plan) {
    this.plan = plan;
    step = Operators.compile(plan.step());
    stepBack = plan.stepBack() == null ? null : Operators.compile(plan.stepBack());
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int width = input.columns().length;
    Memory memory =
        run.local(this, () -> new Memory(new PathGraph(run, plan, step, stepBack, false, width)));
    Batch aimed =
        input.column(plan.end()) == null
            ? input.range(0, 0)
            : input.where(row -> isAimed(input, row));
    if (aimed.size() == input.size()) {
      return memory.pairs.filter(input, sink);
    }
    Batch free = aimed.size() == 0 ? input : input.where(row -> !isAimed(input, row));
    return (aimed.size() == 0 || memory.pairs.filter(aimed, sink))
        && memory.listing.run(free, sink);
  }

  /** Only where all rows will be walked from their starts. */
  @Override
  public void prefetch(Run run, Batch input) {
    int[] starts = input.column(plan.start());
    if (run.asksStores()
        && starts != null
        && plan.carried().length == 0
        && run.existing(this) == null
        && !JoinTable.anyUnbound(starts, input.size())
        && input.where(row -> isAimed(input, row)).size() == 0) {
      step.prefetch(run, input.only(new int[0]).with(plan.from(), starts));
    }
  }

  private boolean isAimed(Batch input, int row) {
    boolean aimed = input.value(plan.end(), row) != Terms.UNBOUND;
    for (int slot : plan.carried()) {
      aimed &= input.value(slot, row) != Terms.UNBOUND;
    }
    return aimed;
  }
}
