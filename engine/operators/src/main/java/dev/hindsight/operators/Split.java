package dev.hindsight.operators;

import dev.hindsight.quads.ShardView;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The long scan that drives a plan, cut into parts. The plan's first run reads only the first part,
 * and settles the order of its joins. Running it again for each other part, in any run on the same
 * view, gives the rest of its rows.
 */
final class Split {
  /** A shorter scan is over before another core would have begun. */
  private static final int LEAST_BATCHES = 8;

  private static final int LEAST_BATCHES_PER_PART = 2;
  private static final int MOST_PARTS = 1024;
  private static final long[] WHOLE = {};

  /** An operator that gives just the rows of a plan. */
  interface Wrapper extends Operator {
    Plan plan();
  }

  private final Plan head;
  private final Batch input;
  private final int part;
  private long[] parts = WHOLE;
  private @Nullable JoinStep order;
  private BooleanSupplier staysWhole = () -> false;

  Split(Plan head, Batch input) {
    this(head, input, 0);
  }

  private Split(Plan head, Batch input, int part) {
    this.head = head;
    this.input = input;
    this.part = part;
  }

  /**
   * The pattern or conjunction that a plan begins with. Null unless any run can do any part of it.
   */
  static @Nullable Plan headOf(Plan plan) {
    return switch (plan) {
      case Plan.Match _, Plan.Conjunction _ -> isShareable(plan) ? plan : null;
      case Plan.Sequence(var stages) when !stages.isEmpty() && isShareable(plan) ->
          headOf(stages.getFirst().plan());
      case Plan.Cutoff cutoff when !cutoff.exact() -> headOf(cutoff.input());
      case Plan.Pipeline pipeline
          when isShareable(plan)
              && !new PipelineOperator(pipeline).needsAllRows()
              && (pipeline.pinned() & 1) != 0 ->
          headOf(pipeline.stages().members().getFirst().plan());
      case Plan.External(Wrapper wrapper) -> headOf(wrapper.plan());
      default -> null;
    };
  }

  /** It asks no store, draws no value, and has no subquery that each run would repeat. */
  static boolean isShareable(Plan plan) {
    return switch (plan) {
      case Plan.Match _, Plan.Values _, Plan.Membership _ -> true;
      case Plan.Filter(var condition) -> condition.isDeterministic();
      case Plan.Bind(_, var value) -> value.isDeterministic();
      case Plan.Sequence(var stages) ->
          stages.stream().allMatch(stage -> isShareable(stage.plan()));
      case Plan.Conjunction all ->
          all.members().stream().allMatch(member -> isShareable(member.plan()));
      case Plan.Pipeline pipeline -> isShareable(pipeline.stages());
      case Plan.Union(var branches) -> branches.stream().allMatch(Split::isShareable);
      case Plan.LeftJoin(var right, _) -> isShareable(right);
      case Plan.Exists(var pattern, _, _) -> isShareable(pattern);
      case Plan.Closure path ->
          isShareable(path.step()) && (path.stepBack() == null || isShareable(path.stepBack()));
      case Plan.Reaches(var path, var goal) -> isShareable(path) && isShareable(goal);
      case Plan.PathCount count -> isShareable(count.path());
      case Plan.External(Wrapper wrapper) -> isShareable(wrapper.plan());
      default -> false;
    };
  }

  boolean isOf(Plan plan, Batch rows) {
    return plan == head && rows == input;
  }

  /** Whether the batch has been through the plan before, for the first part. */
  boolean repeats(Batch rows) {
    return part > 0 && rows == input;
  }

  /** The order that a later part must follow. */
  @Nullable JoinStep order() {
    return part > 0 ? order : null;
  }

  /** Hears that the join begins, or begins again, and how to ask whether it must not be cut. */
  void begin(BooleanSupplier whole) {
    staysWhole = whole;
    parts = part == 0 ? WHOLE : parts;
  }

  /** Hears in which order the join goes on from its first pattern. */
  void follow(JoinStep leg) {
    order = leg;
  }

  /** Narrows the driving scan, which has just been sought, to this part. */
  void narrow(ShardView.Cursor cursor, long batchRows) {
    if (part == 0) {
      long matches = cursor.estimate();
      parts =
          matches < LEAST_BATCHES * batchRows || staysWhole.getAsBoolean()
              ? WHOLE
              : cursor.split(
                  (int) Math.max(LEAST_BATCHES_PER_PART * batchRows, matches / MOST_PARTS));
    }
    if (parts.length > 1) {
      cursor.restrict(parts[part]);
    }
  }

  /** Like {@link #narrow} for a scan that is cut at its blocks: which of those are this part's. */
  long[] among(ShardView.Cursor cursor) {
    parts = part == 0 ? cursor.split(Integer.MAX_VALUE) : parts;
    return parts.length > 1 ? new long[] {parts[part]} : parts;
  }

  /** After the first run, how many parts are left. */
  int others() {
    return Math.max(0, parts.length - 1);
  }

  Split other(int number) {
    Split other = new Split(head, input, number + 1);
    other.parts = parts;
    other.order = order;
    return other;
  }
}
