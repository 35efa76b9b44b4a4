package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Keeps the rows whose term a {@link KeyFilter} may hold, or those whose term it surely lacks. */
public final class MembershipOperator implements Operator {
  private static final int AT_A_TIME = 512;

  private final Plan.Membership plan;

  MembershipOperator(Plan.Membership plan) {
    this.plan = plan;
  }

  @Override
  public boolean run(Run anyRun, Batch input, Sink sink) {
    ShardRun run = (ShardRun) anyRun;
    FilterVerdicts verdicts = run.local(this, () -> verdicts(run));
    return select(run, input, plan.term(), verdicts.filter, verdicts, plan.members()).pushTo(sink);
  }

  private FilterVerdicts verdicts(ShardRun run) {
    byte[] form = run.parameter(plan.parameter()).bytes();
    run.reserve(2L * form.length);
    return plan.recurs() && run.sortedIds() > 0
        ? KeptValues.PROCESS.verdictsOf(run.view().sortedTerms(), run).of(form)
        : FilterVerdicts.unkept(form);
  }

  /** The rows whose term passes the filter if {@code members} are wanted, and else the others. */
  public static Batch select(
      ShardRun run, Batch input, Operand term, KeyFilter filter, boolean members) {
    return select(run, input, term, filter, null, members);
  }

  private static Batch select(
      ShardRun run,
      Batch input,
      Operand term,
      KeyFilter filter,
      @Nullable FilterVerdicts known,
      boolean members) {
    if (!(term instanceof Operand.Variable(int slot))) {
      return filter.mayHold(run.hash(run.constant(term))) == members ? input : input.range(0, 0);
    }
    int[] ids = input.columns(new int[] {slot})[0];
    int[] kept = new int[input.size()];
    byte[] verdicts = new byte[Math.min(AT_A_TIME, kept.length)];
    int shift = (members ? FilterVerdicts.INSIDE : FilterVerdicts.OUTSIDE) / 2;
    int count = 0;
    for (int from = 0; from < kept.length; from += AT_A_TIME) {
      int size = Math.min(AT_A_TIME, kept.length - from);
      if (known == null) {
        Arrays.fill(verdicts, (byte) FilterVerdicts.UNKNOWN);
      }
      if (known == null || !known.read(ids, from, size, verdicts)) {
        complete(run, filter, known, Arrays.copyOfRange(ids, from, from + size), verdicts);
      }
      for (int at = 0; at < size; at++) {
        kept[count] = from + at;
        count += (verdicts[at] >>> shift) & 1;
      }
      run.spend(size);
    }
    return input.keep(kept, count);
  }

  /** Asks the filter for the verdicts that are not known. It overwrites the ids. */
  private static void complete(
      ShardRun run, KeyFilter filter, @Nullable FilterVerdicts known, int[] ids, byte[] verdicts) {
    int[] places = new int[ids.length];
    int count = 0;
    for (int at = 0; at < ids.length; at++) {
      ids[count] = ids[at];
      places[count] = at;
      count += (verdicts[at] - 1) >>> 31;
    }
    long[] hashes = new long[count];
    run.hashes(ids, 0, count, hashes);
    for (int at = 0; at < count; at++) {
      int verdict = FilterVerdicts.OUTSIDE << filter.verdict(hashes[at]);
      verdicts[places[at]] = (byte) verdict;
      if (known != null) {
        known.note(ids[at], verdict);
      }
    }
  }
}
