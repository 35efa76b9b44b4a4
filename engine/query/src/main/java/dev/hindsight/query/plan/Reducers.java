package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Semi-join reduction. A variable that a large fragment binds may be tied to a constant by a short
 * chain of later patterns or paths. That chain is then run first, from its constant, and the values
 * that it allows go to the stores as a Bloom filter. The patterns still run in their place, so the
 * filter need only keep every row that they would.
 *
 * <pre>
 * ?r :drug :d ; :reaction ?e         ?r :drug :d ; :reaction ?e, if in { ?e :in :basket }
 * ?e :in :basket                =>   ?e :in :basket
 * </pre>
 *
 * @param blindRows the plan's measure of what is too few rows to weigh orders for. With 0, any
 *     chain is taken.
 */
record Reducers(PlanBuilder builder, Block block, Sources sources, int blindRows) {
  /** In blind rows. A fragment with fewer does not repay the chain's rounds. */
  private static final double LEAST_ROWS = 40;

  /** The fragment must have so many rows for each that the chain reads. */
  private static final double ROWS_PER_CHAIN_ROW = 4;

  private static final double MOST_KEPT_SHARE = 0.6;

  /** A guess at a path's ends for each start. A chain that gives far more is given up. */
  private static final double PATH_FAN_OUT = 4;

  private static final int MOST_PATTERNS = 3;
  private static final int MOST_SEARCHED_ITEMS = 32;

  /** Patterns from a constant on, with the rows that they give and all that they read. */
  private record Chain(List<Choices.Move> moves, double rows, double work) {}

  /** The reducers for some of a part's outputs, with no parameter yet. */
  List<Leaves.Reducer> of(Part part, List<Choices.Move> all, Slots outputs) {
    double rows = part.rows();
    if (rows < LEAST_ROWS * blindRows || block.draws() || all.size() > MOST_SEARCHED_ITEMS) {
      return List.of();
    }
    Slots known = part.before().possible().plus(part.mentioned(block));
    List<Choices.Move> others =
        all.stream()
            .filter(
                move -> part.moves().stream().noneMatch(own -> own.position() == move.position()))
            .toList();
    List<Leaves.Reducer> reducers = new ArrayList<>();
    for (int slot : outputs.minus(part.before().possible()).toArray()) {
      double values = domains().values(part, slot);
      Chain chain = values == 0 ? null : cheapest(slot, known, others, MOST_PATTERNS);
      if (chain != null
          && (blindRows == 0
              || (chain.rows <= MOST_KEPT_SHARE * values
                  && ROWS_PER_CHAIN_ROW * chain.work <= rows))) {
        reducers.add(
            new Leaves.Reducer(slot, -1, Operators.compile(plan(chain, slot)), (long) rows));
      }
    }
    return reducers;
  }

  /** The chain of at most so many patterns that leaves a variable the fewest values. */
  private @Nullable Chain cheapest(int slot, Slots known, List<Choices.Move> moves, int length) {
    Operand variable = new Operand.Variable(slot);
    Chain best = null;
    for (Choices.Move move : moves) {
      Item item = block.item(move);
      List<Operand> ends = ends(item);
      if (ends.isEmpty() || ends.getFirst().equals(variable) == ends.getLast().equals(variable)) {
        continue;
      }
      boolean fromSubject = ends.getLast().equals(variable);
      Operand far = fromSubject ? ends.getFirst() : ends.getLast();
      if (item.operation() instanceof Operation.Walk walk && walk.checks(far)) {
        continue;
      }
      Chain before =
          far instanceof Operand.Variable(int other)
              ? (length == 1 || known.has(other)
                  ? null
                  : cheapest(other, known.with(other), moves, length - 1))
              : new Chain(List.of(), 1, 0);
      if (before != null) {
        Chain chain = extend(before, move, fromSubject);
        best = best == null || chain.rows < best.rows ? chain : best;
      }
    }
    return best;
  }

  /** The subject and the object of an item that a chain may have, or else nothing. */
  private static List<Operand> ends(Item item) {
    if (!item.needs().isEmpty()) {
      return List.of();
    }
    return switch (item.operation()) {
      case Pattern pattern
          when pattern.fixedPredicate() != null && !(pattern.graph() instanceof Operand.Variable) ->
          List.of(pattern.subject(), pattern.object());
      case Operation.Walk walk when walk.graph().isEmpty() && Walks.canTurn(walk.step()) ->
          List.of(walk.closure().subject(), walk.closure().object());
      default -> List.of();
    };
  }

  private Chain extend(Chain chain, Choices.Move move, boolean fromSubject) {
    double fanOut = PATH_FAN_OUT;
    Choices.Method method = fromSubject ? Choices.Method.BIND_SUBJECT : Choices.Method.BIND_OBJECT;
    if (block.item(move).operation() instanceof Pattern) {
      fanOut = domains().degree(block.item(move), fromSubject);
      method = Choices.Method.BIND;
    }
    List<Choices.Move> moves = new ArrayList<>(chain.moves);
    moves.add(new Choices.Move(move.position(), method, move.step(), chain.rows, fanOut, fanOut));
    return new Chain(moves, chain.rows * fanOut, chain.work + chain.rows * fanOut);
  }

  private Domains domains() {
    return new Domains(block, sources);
  }

  private Plan plan(Chain chain, int slot) {
    Bound nothing = new Bound(Slots.NONE, Slots.NONE, false);
    List<Part> parts = Part.cut(block, chain.moves, nothing, sources, PlanBuilder.Mode.FRAGMENTS);
    return builder.repeating(
        () -> builder.stages(block, parts, RowDemand.all(Slots.NONE.with(slot), true)));
  }
}
