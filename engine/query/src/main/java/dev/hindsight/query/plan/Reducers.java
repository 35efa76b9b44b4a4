package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Counts;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Semi-join reduction. A variable that a large fragment binds may be tied to a constant by a short
 * chain of later patterns. That chain is then run first, from its constant, and the values that it
 * allows go to the stores as a Bloom filter. The patterns still run in their place, so the filter
 * need only keep every row that they would.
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
  private static final int MOST_PATTERNS = 3;
  private static final int MOST_SEARCHED_ITEMS = 32;

  /** Patterns from a constant on, with the rows that they give and all that they read. */
  private record Chain(List<Choices.Move> moves, double rows, double work) {}

  /** The reducers for some of a part's outputs, with no parameter yet. */
  List<Leaves.Reducer> of(Part part, List<Choices.Move> all, Slots outputs) {
    double rows = part.moves().getFirst().rows();
    for (Choices.Move move : part.moves()) {
      rows *= move.fanOut();
    }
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
      double values = values(part, slot);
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

  /**
   * About how many values the part's patterns have for a variable, or 0 if none of them binds it.
   */
  private double values(Part part, int slot) {
    Operand variable = new Operand.Variable(slot);
    double fewest = Double.POSITIVE_INFINITY;
    for (Choices.Move move : part.moves()) {
      if (block.item(move).operation() instanceof Pattern pattern
          && Slots.of(pattern.subject(), pattern.object()).has(slot)) {
        fewest =
            Math.min(
                fewest, distinct(counts(block.item(move)), pattern.subject().equals(variable)));
      }
    }
    return Double.isInfinite(fewest) ? 0 : fewest;
  }

  /** The chain of at most so many patterns that leaves a variable the fewest values. */
  private @Nullable Chain cheapest(int slot, Slots known, List<Choices.Move> moves, int length) {
    Operand variable = new Operand.Variable(slot);
    Chain best = null;
    for (Choices.Move move : moves) {
      Item item = block.item(move);
      if (!(item.operation() instanceof Pattern pattern)
          || pattern.fixedPredicate() == null
          || pattern.graph() instanceof Operand.Variable
          || !item.needs().isEmpty()
          || pattern.subject().equals(variable) == pattern.object().equals(variable)) {
        continue;
      }
      boolean fromSubject = pattern.object().equals(variable);
      Operand far = fromSubject ? pattern.subject() : pattern.object();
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

  private Chain extend(Chain chain, Choices.Move move, boolean fromSubject) {
    Counts counts = counts(block.item(move));
    double fanOut = counts.triples() / distinct(counts, fromSubject);
    List<Choices.Move> moves = new ArrayList<>(chain.moves);
    moves.add(
        new Choices.Move(
            move.position(), Choices.Method.BIND, move.step(), chain.rows, fanOut, fanOut));
    return new Chain(moves, chain.rows * fanOut, chain.work + chain.rows * fanOut);
  }

  private Counts counts(Item item) {
    return CountSums.of(sources.catalog())
        .tally(((Pattern) item.operation()).fixedPredicate(), sources.of(item.id()))
        .counts();
  }

  private static double distinct(Counts counts, boolean subjects) {
    return Math.max(1, (subjects ? counts.subjects() : counts.objects()).distinct());
  }

  private Plan plan(Chain chain, int slot) {
    Bound nothing = new Bound(Slots.NONE, Slots.NONE, false);
    List<Part> parts = Part.cut(block, chain.moves, nothing, sources, PlanBuilder.Mode.FRAGMENTS);
    return builder.repeating(
        () -> builder.stages(block, parts, RowDemand.all(Slots.NONE.with(slot), true)));
  }
}
