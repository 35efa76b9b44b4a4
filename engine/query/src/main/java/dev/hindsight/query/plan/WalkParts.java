package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a block's parts again where rows may merge, so that a path from many starts is walked once,
 * and not once for each.
 *
 * <ul>
 *   <li>If the later steps only test the path's end, they become its <em>goal</em>, and form one
 *       part with it.
 *   <li>A fragment answers for each key apart. So a walk whose starts could be merged, or whose
 *       goal lies in another store, leaves its fragment for the gateway.
 * </ul>
 *
 * @param mode null inside a fragment
 * @param blindRows the plan's measure of what is few rows
 */
record WalkParts(
    PlanBuilder builder,
    Block block,
    Sources sources,
    PlanBuilder.@Nullable Mode mode,
    int blindRows) {
  /** In blind rows. Fewer pairs of a start and an end cost less than a round for each level. */
  private static final double PAIRS_WORTH_ROUNDS = 100;

  List<Part> recut(List<Part> parts, RowDemand demand) {
    if (!demand.allowsMerging() || block.isHuge() || block.draws() || !builder.runsAtThirdLevel()) {
      return parts;
    }
    for (int at = 0; at < parts.size(); at++) {
      Part part = parts.get(at);
      for (int place = 0; part.join() == null && place < part.moves().size(); place++) {
        Choices.Move move = part.moves().get(place);
        List<Part> rest =
            Walks.start(block.item(move), move.method()).isEmpty()
                ? null
                : around(parts.subList(at, parts.size()), place, demand);
        if (rest != null) {
          return concat(parts.subList(0, at), rest);
        }
      }
    }
    return parts;
  }

  /** The parts as they suit a walk at some place in the first, or null if they suit it already. */
  private @Nullable List<Part> around(List<Part> parts, int place, RowDemand demand) {
    Part part = parts.getFirst();
    Choices.Move move = part.moves().get(place);
    List<Choices.Move> earlier = part.moves().subList(0, place);
    List<Choices.Move> following = part.moves().subList(place + 1, part.moves().size());
    List<Part> others = parts.subList(1, parts.size());
    List<Choices.Move> later =
        concat(following, others.stream().flatMap(other -> other.moves().stream()).toList());
    Bound before = part.before().after(block, earlier);
    Item item = block.item(move);
    Operation.Walk walk = (Operation.Walk) item.operation();
    Operand end = Walks.oriented(walk, move.method()).object();
    if (Walks.isBound(end, before.certain())
        || (part.site() != null
            && move.rows() * move.catalogFanOut() < PAIRS_WORTH_ROUNDS * blindRows)) {
      return null;
    }

    List<Choices.Move> goal =
        demand.distinct() && others.stream().allMatch(other -> other.join() == null)
            ? goal(walk, end, before, later, demand.live())
            : List.of();
    List<Part> recut = new ArrayList<>(cut(earlier, part.before()));
    if (!goal.isEmpty()) {
      if (following.containsAll(goal)) {
        return null;
      }
      List<Choices.Move> whole = concat(List.of(move), goal);
      recut.add(new Part(whole, null, before, _ -> toGoal(walk, move, end, before, goal)));
      List<Choices.Move> rest = later.stream().filter(each -> !goal.contains(each)).toList();
      return concat(recut, recut(cut(rest, before.after(block, whole)), demand));
    }
    Slots read = demand.live().plus(mentioned(later));
    // Where repeats do not matter, a loose end takes one step anywhere.
    boolean gains =
        Walks.isLoose(walk, end, before, read)
            ? demand.counted()
            : !read.meets(Walks.start(item, move.method()));
    if (part.site() == null || !part.mentioned(block).meets(part.before().possible()) || !gains) {
      return null;
    }
    recut.add(new Part(List.of(move), null, before));
    return concat(recut, recut(concat(cut(following, before.after(item)), others), demand));
  }

  /** The later moves that a walk's end leads to, unless they do more than test that end. */
  private List<Choices.Move> goal(
      Operation.Walk walk, Operand end, Bound before, List<Choices.Move> later, Slots live) {
    if (!Walks.isLoose(walk, end, before, live) || !before.certain().containsAll(walk.graph())) {
      return List.of();
    }
    List<Choices.Move> goal = List.of();
    for (int known = -1; goal.size() > known; ) {
      known = goal.size();
      Slots own = mentioned(goal).minus(walk.graph()).plus(Slots.of(end));
      goal = later.stream().filter(move -> mentioned(List.of(move)).meets(own)).toList();
    }
    Slots outer =
        before
            .possible()
            .plus(live)
            .plus(Slots.of(walk.closure().subject(), walk.closure().object()));
    if (mentioned(goal).minus(walk.graph()).minus(Slots.of(end)).meets(outer)) {
      return List.of();
    }
    for (Choices.Move move : goal) {
      Item item = block.item(move);
      for (Choices.Move other : later) {
        if (!item.repeatable() || (item.after().has(other.position()) && !goal.contains(other))) {
          return List.of();
        }
      }
    }
    return goal;
  }

  private Plan toGoal(
      Operation.Walk walk, Choices.Move move, Operand end, Bound before, List<Choices.Move> goal) {
    Slots given = walk.graph().plus(Slots.of(end));
    Plan test =
        builder.stages(
            block, cut(goal, new Bound(given, given, false)), RowDemand.all(Slots.NONE, true));
    return builder.counted(
        block.item(move),
        builder
            .planned()
            .ofStep(
                block.item(move),
                new WalkPlans(builder).toGoal(walk, move.method(), before, test)));
  }

  private List<Part> cut(List<Choices.Move> moves, Bound entry) {
    return Part.cut(block, moves, entry, sources, mode);
  }

  private Slots mentioned(List<Choices.Move> moves) {
    return moves.stream()
        .map(move -> block.item(move).variables().mentioned())
        .reduce(Slots.NONE, Slots::plus);
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
