package dev.hindsight.query.plan;

import static dev.hindsight.operators.Plan.Stage.uncounted;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the walk of a path's closure, and where it starts. Where repeats do not matter, a path with
 * a {@linkplain Walks#isLoose loose} end needs only its shortest form: one step, or none.
 */
record WalkPlans(PlanBuilder builder) {
  Plan plan(Operation.Walk walk, Choices.Method method, Bound bound, RowDemand demand) {
    Algebra.Closure path = Walks.oriented(walk, method);
    boolean hasLooseEnd =
        demand.distinct() && Walks.isLoose(walk, path.object(), bound, demand.live());
    if (method == Choices.Method.FETCH && demand.distinct()) {
      if (Walks.isLoose(walk, path.subject(), bound, demand.live())) {
        return hasLooseEnd
            ? anyStep(walk, bound)
            : new Plan.Sequence(
                fetch(walk, bound, path.reflexive() ? path.from() : path.to(), path.object()));
      }
      if (hasLooseEnd) {
        return new Plan.Sequence(fetch(walk, bound, path.from(), path.subject()));
      }
    }
    List<Plan.Stage> stages = starts(walk, method, bound);
    if (hasLooseEnd) {
      if (!path.reflexive()) {
        stages.add(uncounted(new Plan.Bind(path.from(), builder.noted(path.subject()))));
        stages.add(uncounted(step(walk, path.from(), bound, Slots.NONE), path.from(), path.to()));
      }
      return new Plan.Sequence(stages);
    }
    stages.addAll(walked(walk, path, bound, demand));
    return new Plan.Sequence(stages);
  }

  /** The stages that take rows from their starts to the path's other end. */
  private List<Plan.Stage> walked(
      Operation.Walk walk, Algebra.Closure path, Bound bound, RowDemand demand) {
    List<Plan.Stage> stages = new ArrayList<>();
    Slots unread = Slots.of(path.subject()).minus(demand.live()).minus(walk.graph());
    boolean countsEnds = Walks.isLoose(walk, path.object(), bound, demand.live());
    if (demand.counted()
        && path.transitive()
        && bound.certain().containsAll(walk.graph())
        && (countsEnds
            || (!unread.isEmpty() && Walks.isLoose(walk, path.object(), bound, Slots.NONE)))) {
      Plan.Closure closure = closure(walk, path, bound, null, false);
      stages.add(bindStart(closure, path, unread));
      stages.add(
          uncounted(
              new Plan.PathCount(closure, !countsEnds, builder.merges().countSlot(demand)),
              closure.start()));
      if (!countsEnds) {
        stages.add(bindObject(closure, path));
      }
      return stages;
    }
    boolean merges =
        demand.distinct()
            && !unread.isEmpty()
            && !path.subject().equals(path.object())
            && builder.runsAtThirdLevel();
    boolean hasTwoEnds =
        path.transitive()
            && Walks.isBound(path.object(), bound.certain())
            && bound.certain().containsAll(walk.graph());
    Plan stepBack =
        hasTwoEnds && Walks.canTurn(walk.step())
            ? builder.unplanned(() -> step(walk, path.to(), bound, ends(path)))
            : null;
    Plan.Closure closure = closure(walk, path, bound, stepBack, merges);
    stages.add(bindStart(closure, path, merges ? unread : Slots.NONE));
    stages.add(uncounted(new Plan.Bind(closure.end(), builder.noted(path.object()))));
    stages.add(uncounted(closure, closure.start()));
    stages.add(bindObject(closure, path));
    return stages;
  }

  private Plan.Stage bindStart(Plan.Closure closure, Algebra.Closure path, Slots dropped) {
    return uncounted(
        new Plan.Bind(closure.start(), builder.noted(path.subject())), dropped.toArray());
  }

  private static Plan.Stage bindObject(Plan.Closure closure, Algebra.Closure path) {
    return uncounted(
        path.object() instanceof Operand.Variable(int slot)
            ? new Plan.Bind(slot, new Operand.Variable(closure.end()))
            : new Plan.Sequence(List.of()),
        closure.end());
  }

  /** Keeps the rows from which a walk leads to an end that a goal has a solution for. */
  Plan toGoal(Operation.Walk walk, Choices.Method method, Bound bound, Plan goal) {
    Algebra.Closure path = Walks.oriented(walk, method);
    List<Plan.Stage> stages = starts(walk, method, bound);
    Plan.Closure closure = closure(walk, path, bound, null, false);
    int end = ((Operand.Variable) path.object()).slot();
    Plan filter =
        new Plan.Sequence(
            List.of(
                uncounted(new Plan.Bind(end, new Operand.Variable(closure.end()))),
                uncounted(builder.exists(goal, builder.freshSlot(), true))));
    stages.add(bindStart(closure, path, Slots.NONE));
    stages.add(uncounted(new Plan.Reaches(closure, filter), closure.start()));
    return new Plan.Sequence(stages);
  }

  private Plan.Closure closure(
      Operation.Walk walk,
      Algebra.Closure path,
      Bound bound,
      @Nullable Plan stepBack,
      boolean merges) {
    return new Plan.Closure(
        builder.freshSlot(),
        builder.freshSlot(),
        step(walk, path.from(), bound, ends(path)),
        path.from(),
        path.to(),
        path.reflexive(),
        path.transitive(),
        walk.graph().toArray(),
        stepBack,
        merges);
  }

  private static Slots ends(Algebra.Closure path) {
    return Slots.NONE.with(path.from()).with(path.to());
  }

  /** The stages after which every row binds a term that the walk may start from. */
  private List<Plan.Stage> starts(Operation.Walk walk, Choices.Method method, Bound bound) {
    Operand start = Walks.oriented(walk, method).subject();
    int from = walk.closure().from();
    if (method == Choices.Method.FETCH) {
      return fetch(walk, bound, from, start);
    }
    List<Plan.Stage> stages = new ArrayList<>();
    if (walk.checks(start)) {
      Slots node = walk.graph().with(from);
      stages.add(
          uncounted(new Plan.Bind(from, builder.noted(requireNonNullElse(walk.witness(), start)))));
      Plan member =
          bound.certain().containsAll(walk.graph())
              ? builder.exists(
                  builder.block(
                      walk.membership(),
                      new Bound(node, node, false),
                      RowDemand.all(Slots.NONE, true)),
                  builder.freshSlot(),
                  true)
              : distinctJoin(walk.membership(), Slots.NONE.with(from), node, false);
      stages.add(uncounted(member, from));
    }
    return stages;
  }

  /** Binds an end of the path to each term that a slot has among all that a walk can begin with. */
  private List<Plan.Stage> fetch(Operation.Walk walk, Bound bound, int slot, Operand end) {
    Slots knownGraph = walk.graph().and(bound.certain());
    List<Plan.Stage> stages = new ArrayList<>();
    stages.add(
        uncounted(distinctJoin(walk.starts(), knownGraph, walk.graph().with(slot), bound.unit())));
    stages.add(
        uncounted(
            new Plan.Bind(((Operand.Variable) end).slot(), new Operand.Variable(slot)), slot));
    return stages;
  }

  /** Keeps the rows if the path has any match, and binds the graphs that have one. */
  private Plan anyStep(Operation.Walk walk, Bound bound) {
    if (!walk.graph().isEmpty()) {
      return distinctJoin(
          walk.starts(), walk.graph().and(bound.certain()), walk.graph(), bound.unit());
    }
    Plan steps =
        builder.block(walk.starts(), Bound.NOTHING, new RowDemand(Slots.NONE, true, 1, false));
    return new Plan.HashJoin(new Plan.Window(steps, 0, 1), new int[0]);
  }

  /** The step for rows that bind one of its ends, and perhaps the graph. */
  private Plan step(Operation.Walk walk, int given, Bound bound, Slots read) {
    return builder.block(
        walk.step(),
        new Bound(walk.graph().and(bound.certain()).with(given), walk.graph().with(given), false),
        RowDemand.all(walk.graph().plus(read), true));
  }

  /**
   * Joins the distinct values that a block gives some slots, when it is given some of them. For the
   * one empty row they pass as they come, so that a reader can stop the block.
   */
  private Plan distinctJoin(Block block, Slots given, Slots wanted, boolean unit) {
    Plan rows =
        new Plan.Distinct(
            builder.block(
                block, new Bound(given, given, given.isEmpty()), RowDemand.all(wanted, true)),
            wanted.toArray());
    if (!given.isEmpty()) {
      return new Plan.Seeded(rows, given.toArray(), wanted.toArray());
    }
    return unit ? rows : new Plan.HashJoin(rows, wanted.toArray());
  }
}
