package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;

/** Keeps the rows whose term a {@link KeyFilter} may hold, or those whose term it surely lacks. */
public final class MembershipOperator implements Operator {
  private static final int AT_A_TIME = 512;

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
    int[] ids = input.columns(new int[] {slot})[0];
    int[] kept = new int[input.size()];
    long[] hashes = new long[Math.min(AT_A_TIME, kept.length)];
    int count = 0;
    for (int from = 0; from < kept.length; from += AT_A_TIME) {
      int size = Math.min(AT_A_TIME, kept.length - from);
      run.hashes(ids, from, size, hashes);
      for (int at = 0; at < size; at++) {
        kept[count] = from + at;
        count += filter.mayHold(hashes[at]) == members ? 1 : 0;
      }
      run.spend(size);
    }
    return input.keep(kept, count);
  }
}
