package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.NO_SLOT;
import static dev.hindsight.operators.MatchOperator.PLACES;

import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import java.util.HashMap;
import java.util.Map;

/** Runs a {@link Plan.Sample}: a shard's part in the scouting of a join across stores. */
final class SampleOperator implements Operator {
  private final Plan.Sample plan;
  private final MatchOperator pattern;

  SampleOperator(Plan.Sample plan) {
    this.plan = plan;
    pattern = new MatchOperator(plan.pattern(), false);
  }

  @Override
  public boolean run(Run anyRun, Batch input, Sink sink) {
    ShardRun run = (ShardRun) anyRun;
    ShardView.Cursor cursor = run.cursor();
    int[] ids = pattern.constants(run);
    int room = input.size() * Math.max(1, plan.draws());
    int[] origins = new int[room];
    int[] weights = new int[room];
    int[][] found = new int[PLACES][room];
    Map<Long, Integer> weightIds = new HashMap<>();
    int count = 0;
    for (int row = 0; row < input.size(); row++) {
      if (row % ShardView.Cursor.PREPARED == 0) {
        pattern.prepare(run, cursor, input, ids, row);
      }
      pattern.takeKeys(input, row, ids);
      long degree = run.peek(cursor, ids, pattern.isNamed()) ? cursor.estimate() : 0;
      long shares = Math.min(degree, Math.max(1, plan.draws()));
      for (long share = 0; share < shares; share++) {
        long weight = degree * (share + 1) / shares - degree * share / shares;
        if (plan.draws() > 0) {
          cursor.skip(weight / 2);
          if (cursor.next(found[0], found[1], found[2], found[3], count, count + 1) == 0) {
            break;
          }
          run.scanned(1);
          cursor.skip(weight - weight / 2 - 1);
        }
        origins[count] = row;
        weights[count++] =
            weightIds.computeIfAbsent(weight, number -> run.intern(Term.integer(number)));
      }
    }
    Batch output = input.select(origins, count).with(plan.weight(), weights);
    for (int place = 0; place < PLACES && plan.draws() > 0; place++) {
      if (pattern.slot(place) != NO_SLOT) {
        output = output.with(pattern.slot(place), found[place]);
      }
    }
    return output.pushTo(sink);
  }
}
