package dev.hindsight.query.plan;

import static dev.hindsight.operators.Plan.Stage.uncounted;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;

/** Plans the walk of a path's closure, and where it starts. */
record WalkPlans(PlanBuilder builder) {
  Plan plan(Operation.Walk walk, Choices.Method method, Bound bound) {
    Algebra.Closure path = Walks.oriented(walk, method);
    int start = builder.freshSlot();
    int end = builder.freshSlot();
    int from = walk.closure().from();
    Operand.Variable origin = new Operand.Variable(from);
    List<Plan.Stage> stages = new ArrayList<>();
    Slots known = walk.graph().and(bound.certain());
    Slots node = walk.graph().with(from);
    if (method == Choices.Method.FETCH) {
      stages.add(uncounted(distinctJoin(walk.starts(), known, node)));
      stages.add(
          uncounted(new Plan.Bind(((Operand.Variable) path.subject()).slot(), origin), from));
    } else if (walk.checks(path.subject())) {
      stages.add(uncounted(new Plan.Bind(from, path.subject())));
      Plan member =
          known.equals(walk.graph())
              ? builder.exists(
                  builder.block(
                      walk.membership(),
                      new Bound(node, node, false),
                      RowDemand.all(Slots.NONE, true)),
                  builder.freshSlot(),
                  true)
              : distinctJoin(walk.membership(), Slots.of(origin), node);
      stages.add(uncounted(member, from));
    }
    stages.add(uncounted(new Plan.Bind(start, builder.noted(path.subject()))));
    stages.add(uncounted(new Plan.Bind(end, builder.noted(path.object()))));
    Plan step = step(walk, path.from(), known);
    boolean hasTwoEnds =
        path.transitive()
            && Walks.isBound(path.object(), bound.certain())
            && known.equals(walk.graph());
    Plan stepBack =
        hasTwoEnds && Walks.canTurn(walk.step())
            ? builder.unplanned(() -> step(walk, path.to(), known))
            : null;
    stages.add(
        uncounted(
            new Plan.Closure(
                start,
                end,
                step,
                path.from(),
                path.to(),
                path.reflexive(),
                path.transitive(),
                walk.graph().toArray(),
                stepBack),
            start));
    stages.add(
        uncounted(
            path.object() instanceof Operand.Variable(int slot)
                ? new Plan.Bind(slot, new Operand.Variable(end))
                : new Plan.Sequence(List.of()),
            end));
    return new Plan.Sequence(stages);
  }

  /** The step for rows that bind one of its ends, and perhaps the graph. */
  private Plan step(Operation.Walk walk, int given, Slots knownGraph) {
    Slots ends = walk.graph().with(walk.closure().from()).with(walk.closure().to());
    return builder.block(
        walk.step(),
        new Bound(knownGraph.with(given), walk.graph().with(given), false),
        RowDemand.all(ends, true));
  }

  /** Joins the distinct values that a block gives some slots, when it is given some of them. */
  private Plan distinctJoin(Block block, Slots given, Slots wanted) {
    Plan rows =
        new Plan.Distinct(
            builder.block(
                block, new Bound(given, given, given.isEmpty()), RowDemand.all(wanted, true)),
            wanted.toArray());
    return given.isEmpty()
        ? new Plan.HashJoin(rows, wanted.toArray())
        : new Plan.Seeded(rows, given.toArray(), wanted.toArray());
  }
}
