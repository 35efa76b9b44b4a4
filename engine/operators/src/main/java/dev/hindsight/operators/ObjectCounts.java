package dev.hindsight.operators;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Operand;
import dev.hindsight.storage.ShardView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of groups that need only the objects of one pattern, and how often each occurs. An
 * index in the order of objects knows that without reading its lists.
 */
record ObjectCounts(MatchOperator pattern, int item) {
  /** Hears of objects, each with a count. One may come more than once. */
  interface Receiver {
    void accept(Batch objects, int[] counts);
  }

  /** Null unless the groups are of that kind. */
  static @Nullable ObjectCounts of(Plan.Group group) {
    if (group.input() instanceof Plan.Sequence(var stages)
        && stages.size() == 1
        && stages.getFirst().plan() instanceof Plan.Match match
        && match.subject() instanceof Operand.Variable subject
        && match.object() instanceof Operand.Variable object
        && !(match.predicate() instanceof Operand.Variable)
        && match.graph() == null
        && !match.firstOnly()
        && !subject.equals(object)
        && Arrays.stream(group.keys()).allMatch(key -> key == object.slot())
        && group.aggregates().stream().allMatch(each -> needsNoMore(each, subject, object))) {
      return new ObjectCounts(new MatchOperator(match, true), stages.getFirst().item());
    }
    return null;
  }

  private static boolean needsNoMore(Aggregate aggregate, Operand subject, Operand object) {
    if (aggregate.kind() == Aggregate.Kind.COUNT && !aggregate.distinct()) {
      return aggregate.star()
          || aggregate.arguments().equals(List.of(subject))
          || aggregate.arguments().equals(List.of(object));
    }
    return aggregate.ignoresRepeats()
        && !aggregate.star()
        && aggregate.arguments().equals(List.of(object));
  }

  boolean takes(Batch input) {
    return input.size() == 1
        && input.column(pattern.slot(0)) == null
        && input.column(pattern.slot(2)) == null;
  }

  void run(ShardRun run, Batch unit, Receiver receiver) {
    ShardView.Cursor cursor = run.cursor();
    cursor.preferObjectOrder();
    run.count(item, 1, 0);
    if (!run.seek(cursor, pattern.constants(run), false)) {
      return;
    }
    run.expect(run.announces() ? cursor.estimate() : 0);
    int outer = run.enter(item);
    for (int room = Math.min(ShardRun.WARMED, run.batchRows());
        ;
        room = Math.min(4 * room, run.batchRows())) {
      int[] objects = new int[room];
      int[] counts = new int[room];
      int size = cursor.nextObjects(objects, counts);
      if (size == 0) {
        run.leave(outer);
        return;
      }
      run.scanned(size);
      run.count(item, 0, Arrays.stream(counts, 0, size).asLongStream().sum());
      receiver.accept(new Batch(unit.with(pattern.slot(2), objects).columns(), size), counts);
    }
  }
}
