package dev.hindsight.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Plan.Cutoff}: from an index's best values if that pays, or under a {@link Cutoff}.
 */
final class CutoffOperator implements Operator {
  /** The best groups wait until they are known to be enough, and may fill this many batches. */
  private static final int MOST_WAITING_BATCHES = 32;

  private final Plan.Cutoff plan;
  private final Operator source;
  private final Cutoff cutoff;
  private final @Nullable BestFirst bestFirst;

  /** A reader that has tried the index itself says that it is not to. */
  CutoffOperator(Plan.Cutoff plan, boolean triesIndex) {
    this.plan = plan;
    source = Operators.compile(plan.input());
    cutoff = new Cutoff(plan);
    bestFirst =
        triesIndex
            ? BestFirst.of(new Plan.Order(plan.input(), List.of(plan.key()), plan.needed()))
            : null;
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    if (!run.resumes(input)) {
      cutoff.reset(run);
      if (bestFirst != null && run instanceof ShardRun local) {
        try (Best best = new Best(run)) {
          if (run.holding(best, () -> bestFirst.gather(local, input, best, best::found))
              && !best.isVoid) {
            run.took(Shortcut.BEST_GROUPS_FIRST);
            Predicate<Sink> rows = into -> best.batches.stream().allMatch(into::accept);
            return plan.exact() ? twice(run, rows, sink) : rows.test(sink);
          }
        }
      }
    }
    Predicate<Sink> rows = into -> run.under(cutoff, () -> source.run(run, input, into));
    return plan.exact() ? twice(run, rows, sink) : rows.test(own -> cutoff.finish(run, own, sink));
  }

  /** Learns the threshold from all rows, and then passes on those that reach it. */
  private boolean twice(Run run, Predicate<Sink> rows, Sink sink) {
    boolean isWhole = rows.test(own -> cutoff.finish(run, own, _ -> true));
    cutoff.settle(run);
    run.took(Shortcut.CUTOFF_IN_STORE);
    return isWhole && run.again(() -> rows.test(own -> cutoff.finish(run, own, sink)));
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }

  /** The rows of the best values. */
  private final class Best implements Sink, IdHolder, AutoCloseable {
    private final Run run;
    private final List<Batch> batches = new ArrayList<>();
    private final TupleSet tuples = new TupleSet(plan.identity().length);
    private long rows;
    private long bytes;
    private boolean isVoid;

    Best(Run run) {
      this.run = run;
    }

    /** Once it is void, the search has nothing more to look for. */
    long found() {
      return isVoid ? Long.MAX_VALUE : tuples.size();
    }

    @Override
    public boolean accept(Batch batch) {
      long more = JoinTable.bytes(batch.columns().length / 2, batch.size());
      rows += batch.size();
      isVoid |=
          rows > (long) MOST_WAITING_BATCHES * run.batchRows()
              || bytes + more > run.memoryLimitBytes() / 8;
      if (!isVoid) {
        batches.add(batch);
        tuples.addNew(batch.columns(plan.identity()), new int[batch.size()]);
        bytes += more;
        run.reserve(more);
      }
      return !isVoid;
    }

    @Override
    public void giveUpIds() {
      isVoid = true;
    }

    @Override
    public void close() {
      run.release(bytes);
    }
  }
}
