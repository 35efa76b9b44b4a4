package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Operand;
import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A scan for groups that need only its objects, and how often each occurs. An index in the order of
 * objects knows that without reading its lists. The counts are one more column, after the last
 * slot, and an object may come more than once.
 *
 * @param limits the filters that the bounds stand for, for objects that have no {@link ObjectIndex}
 */
record ObjectCounts(
    Plan.Match match, MatchOperator pattern, int item, Bounds bounds, Operator limits)
    implements Operator {
  /** The input of groups, if it is such a scan and filters of its objects. Otherwise null. */
  static @Nullable Operator inputOf(Plan.Group group) {
    Plan rows = group.input() instanceof Plan.Cutoff cutoff ? cutoff.input() : group.input();
    if (!(rows instanceof Plan.Sequence(var stages)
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
    Map<Boolean, List<Plan.Stage>> byLimit =
        stages.stream()
            .map(stage -> new Plan.Stage(stage.plan(), stage.item(), new int[0], Plan.Anchor.NONE))
            .collect(
                Collectors.partitioningBy(stage -> Bounds.covers(object.slot(), stage.plan())));
    List<Plan.Stage> rest = requireNonNull(byLimit.get(false));
    Operator[] operators =
        rest.stream().map(stage -> Operators.compile(stage.plan())).toArray(Operator[]::new);
    operators[0] =
        new ObjectCounts(
            match,
            new MatchOperator(match, true),
            stages.getFirst().item(),
            new Bounds(object.slot(), stages.stream().map(Plan.Stage::plan)),
            new SequenceOperator(requireNonNull(byLimit.get(true))));
    return new SequenceOperator(rest, operators);
  }

  /** An aggregate as it reads these rows. They lack the subject, which every match binds. */
  static Aggregate onRows(Aggregate aggregate) {
    return aggregate.kind() == Aggregate.Kind.COUNT && !aggregate.distinct()
        ? new Aggregate(
            aggregate.slot(), aggregate.kind(), false, true, List.of(), aggregate.separator())
        : aggregate;
  }

  private static boolean isFilterOf(Operand.Variable object, Plan plan) {
    return plan instanceof Plan.Filter(var test)
        && test.isDeterministic()
        && test.slots().allMatch(slot -> slot == object.slot());
  }

  private static boolean needsNoMore(Aggregate aggregate, Operand subject, Operand object) {
    boolean counts = aggregate.kind() == Aggregate.Kind.COUNT && !aggregate.distinct();
    if (aggregate.star() || aggregate.arguments().equals(List.of(subject))) {
      return counts;
    }
    return aggregate.arguments().equals(List.of(object))
        && (counts || aggregate.ignoresRepeats() || aggregate.adds());
  }

  @Override
  public boolean run(Run any, Batch input, Sink sink) {
    if (input.size() > 1
        || input.column(pattern.slot(0)) != null
        || input.column(pattern.slot(2)) != null) {
      return pattern.run(any, input, rows -> limits.run(any, rows, sink));
    }
    ShardRun run = (ShardRun) any;
    run.took(Shortcut.OBJECT_COUNTS);
    ShardView.Cursor cursor = run.cursor();
    cursor.preferObjectOrder();
    int[] ids = pattern.constants(run);
    if (!run.seek(cursor, ids, false)) {
      return true;
    }
    run.expect(run.announces() ? cursor.estimate() : 0);
    // History learns the pattern's matches, and not how many objects stand for them.
    Sink counted =
        rows -> {
          run.count(item, 0, -rows.size());
          return sink.accept(rows);
        };
    Split split = run.splitOf(match, input);
    long[] parts = split == null ? cursor.split(Integer.MAX_VALUE) : split.among(cursor);
    if (parts.length == 0) {
      return scan(run, cursor, input, counted);
    }
    for (long part : parts) {
      run.peek(cursor, ids, false);
      cursor.restrict(part);
      ShardView.Block block = cursor.block();
      ObjectIndex index = block == null ? null : ObjectIndexes.PROCESS.of(block);
      boolean wanted =
          (block == null || index == null)
              ? scan(run, cursor, input, counted)
              : read(run, index, block.changes(), input, counted);
      if (!wanted) {
        return false;
      }
    }
    return true;
  }

  private boolean scan(ShardRun run, ShardView.Cursor cursor, Batch input, Sink sink) {
    for (int room = Math.min(ShardRun.WARMED, run.batchRows());
        ;
        room = Math.min(8 * room, run.batchRows())) {
      int[] objects = new int[room];
      int[] counts = new int[room];
      int size = cursor.nextObjects(objects, counts);
      long matches = 0;
      for (int row = 0; row < size; row++) {
        matches += counts[row];
      }
      run.scanned(size);
      run.count(item, 0, matches);
      if (size > 0 && !limits.run(run, batch(input, objects, counts, size), sink)) {
        return false;
      }
      if (size < room) {
        return true;
      }
    }
  }

  private boolean read(ShardRun run, ObjectIndex index, int[] changes, Batch input, Sink sink) {
    int[] added = Arrays.stream(changes).filter(object -> object > 0).toArray();
    int[] counts = added.length == changes.length ? index.counts : index.counts.clone();
    for (int object : changes) {
      if (object < 0) {
        counts[Arrays.binarySearch(index.objects, -object)]--;
      }
    }
    run.count(item, 0, index.triples + 2L * added.length - changes.length);

    ObjectIndex.Order order = bounds.isEmpty() ? null : index.order(run);
    order = order != null && order.searchable() ? order : null;
    Bounds.Span span =
        order == null ? new Bounds.Span(0, counts.length) : bounds.within(run, index, order);
    for (int from = span.from(); from < span.to(); from += run.batchRows()) {
      int to = Math.min(span.to(), from + run.batchRows());
      int[] own = slice(counts, order, from, to);
      Batch all = batch(input, slice(index.objects, order, from, to), own, own.length);
      Batch rows = added.length == changes.length ? all : all.where(row -> own[row] > 0);
      run.scanned(own.length);
      if (rows.size() > 0 && !(order == null ? limits.run(run, rows, sink) : sink.accept(rows))) {
        return false;
      }
    }
    int[] ones = new int[added.length];
    Arrays.fill(ones, 1);
    return added.length == 0 || limits.run(run, batch(input, added, ones, added.length), sink);
  }

  private static int[] slice(int[] column, ObjectIndex.@Nullable Order order, int from, int to) {
    return order == null
        ? Arrays.copyOfRange(column, from, to)
        : Batch.gather(column, Arrays.copyOfRange(order.places(), from, to), to - from);
  }

  private Batch batch(Batch input, int[] objects, int[] counts, int size) {
    int[][] columns = new int[input.columns().length + 1][];
    columns[pattern.slot(2)] = objects;
    columns[input.columns().length] = counts;
    return new Batch(columns, size);
  }
}
