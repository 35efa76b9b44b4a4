package dev.hindsight.operators;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Operand;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.storage.ShardView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scan for groups that need only its objects, and how often each occurs. An index in the order of
 * objects knows that without reading its lists. The counts are one more column, after the last
 * slot, and an object may come more than once.
 */
record ObjectCounts(Plan.Match match, MatchOperator pattern, int item) implements Operator {
  /** The input of groups, if it is such a scan and filters of its objects. Otherwise null. */
  static @Nullable Operator inputOf(Plan.Group group) {
    if (!(group.input() instanceof Plan.Sequence(var stages)
        && !stages.isEmpty()
        && stages.getFirst().plan() instanceof Plan.Match match
        && match.subject() instanceof Operand.Variable subject
        && match.object() instanceof Operand.Variable object
        && !(match.predicate() instanceof Operand.Variable)
        && match.graph() == null
        && !match.firstOnly()
        && !subject.equals(object)
        && stages.stream().skip(1).allMatch(stage -> isFilterOf(object, stage.plan()))
        && TextConditions.of(match, stages.stream().map(Plan.Stage::plan).toList()) == null
        && Arrays.stream(group.keys()).allMatch(key -> key == object.slot())
        && group.aggregates().stream().allMatch(each -> needsNoMore(each, subject, object)))) {
      return null;
    }
    Operator[] operators =
        stages.stream().map(stage -> Operators.compile(stage.plan())).toArray(Operator[]::new);
    operators[0] =
        new ObjectCounts(match, new MatchOperator(match, true), stages.getFirst().item());
    return new SequenceOperator(stages, operators);
  }

  private static boolean isFilterOf(Operand.Variable object, Plan plan) {
    return plan instanceof Plan.Filter(var test)
        && Evaluator.isDeterministic(test)
        && test.slots().allMatch(slot -> slot == object.slot());
  }

  private static boolean needsNoMore(Aggregate aggregate, Operand subject, Operand object) {
    boolean counts = aggregate.kind() == Aggregate.Kind.COUNT && !aggregate.distinct();
    if (aggregate.star() || aggregate.arguments().equals(List.of(subject))) {
      return counts;
    }
    return aggregate.arguments().equals(List.of(object))
        && (counts
            || aggregate.ignoresRepeats()
            || aggregate.kind() == Aggregate.Kind.SUM
            || aggregate.kind() == Aggregate.Kind.AVG);
  }

  @Override
  public boolean run(Run any, Batch input, Sink sink) {
    if (input.size() > 1
        || input.column(pattern.slot(0)) != null
        || input.column(pattern.slot(2)) != null) {
      return pattern.run(any, input, sink);
    }
    ShardRun run = (ShardRun) any;
    ShardView.Cursor cursor = run.cursor();
    cursor.preferObjectOrder();
    if (!run.seek(cursor, pattern.constants(run), false)) {
      return true;
    }
    run.expect(run.announces() ? cursor.estimate() : 0);
    Split split = run.splitOf(match, input);
    if (split != null) {
      split.narrow(cursor, run.batchRows());
    }
    for (int room = Math.min(ShardRun.WARMED, run.batchRows());
        ;
        room = Math.min(8 * room, run.batchRows())) {
      int[] objects = new int[room];
      int[] counts = new int[room];
      int size = cursor.nextObjects(objects, counts);
      long more = -size;
      for (int row = 0; row < size; row++) {
        more += counts[row];
      }
      run.scanned(size);
      // History learns the pattern's matches.
      run.count(item, 0, more);
      int[][] columns = new int[input.columns().length + 1][];
      columns[pattern.slot(2)] = objects;
      columns[input.columns().length] = counts;
      if (!new Batch(columns, size).pushTo(sink)) {
        return false;
      }
      if (size < room) {
        return true;
      }
    }
  }
}
