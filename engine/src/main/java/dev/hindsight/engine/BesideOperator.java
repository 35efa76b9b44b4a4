package dev.hindsight.engine;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import java.util.Arrays;

/** Runs a plan in the node's other shard. Ids mean nothing there, so terms cross as themselves. */
record BesideOperator(Plan.Beside plan, Operator body) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    ShardRun here = (ShardRun) run;
    ShardRun there = here.beside();
    Batch keys =
        cross(
            input,
            plan.inputs(),
            here,
            there,
            new Batch(new int[input.columns().length][], input.size()));
    boolean wanted =
        body.run(
            there,
            keys.numbered(plan.origin()),
            found -> {
              int[] rows = new int[found.size()];
              Arrays.setAll(rows, row -> found.value(plan.origin(), row) - 1);
              return sink.accept(
                  cross(found, plan.outputs(), there, here, input.select(rows, rows.length)));
            });
    here.takeCounts(there);
    return wanted;
  }

  /** The target, with some of the source's columns in the ids of the other run. */
  private static Batch cross(Batch source, int[] slots, Run from, Run to, Batch target) {
    Batch crossed = target;
    Slice term = new Slice();
    for (int slot : slots) {
      int[] ids = source.column(slot);
      if (ids == null) {
        continue;
      }
      int[] theirs = new int[source.size()];
      for (int row = 0; row < theirs.length; row++) {
        if (row % ShardRun.WARMED == 0) {
          from.willRead(source, new int[] {slot}, row);
        }
        if (row > 0 && ids[row] == ids[row - 1]) {
          theirs[row] = theirs[row - 1];
        } else if (ids[row] != Terms.UNBOUND) {
          from.terms().read(ids[row], term);
          theirs[row] = to.terms().intern(term.array(), term.offset(), term.length());
        }
      }
      to.spend(4L * theirs.length);
      crossed = crossed.with(slot, theirs);
    }
    return crossed;
  }
}
