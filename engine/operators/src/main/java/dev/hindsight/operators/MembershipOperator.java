package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;

/** Keeps the rows whose term a {@link KeyFilter} may hold, or those whose term it surely lacks. */
public final class MembershipOperator implements Operator {
  private static final int EFFORT_PER_ROW = 2;

  private final Plan.Membership plan;

  MembershipOperator(Plan.Membership plan) {
    this.plan = plan;
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    KeyFilter filter =
        run.local(
            this,
            () -> {
              byte[] bytes = run.parameter(plan.parameter()).bytes();
              run.reserve(2L * bytes.length);
              return KeyFilter.fromBytes(bytes);
            });
    return select((ShardRun) run, input, plan.term(), filter, plan.members()).pushTo(sink);
  }

  /** The rows whose term passes the filter if {@code members} are wanted, and else the others. */
  public static Batch select(
      ShardRun run, Batch input, Operand term, KeyFilter filter, boolean members) {
    if (!(term instanceof Operand.Variable(int slot))) {
      return filter.mayHold(run.hash(run.constant(term))) == members ? input : input.range(0, 0);
    }
    int[][] column = input.columns(new int[] {slot});
    int[] ids = column[0];
    int[] kept = new int[input.size()];
    int count = 0;
    boolean passes = false;
    for (int row = 0; row < kept.length; row++) {
      if (row % ShardRun.WARMED == 0) {
        int end = Math.min(kept.length, row + ShardRun.WARMED);
        run.willRead(column, row, end);
        run.spend((long) EFFORT_PER_ROW * (end - row));
      }
      if (row == 0 || ids[row] != ids[row - 1]) {
        passes = filter.mayHold(run.hash(ids[row])) == members;
      }
      kept[count] = row;
      count += passes ? 1 : 0;
    }
    return input.keep(kept, count);
  }
}
