package dev.hindsight.query.plan;

import dev.hindsight.operators.Shortcut;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves the first factor of a product to where it is needed. A plan may begin with a few rows that
 * nothing reads for many steps, and each of them repeats all the rows of those steps. Just before
 * the pattern that reads them they are one of the {@link Sides}, and may give {@link Reducers} a
 * chain.
 *
 * <pre>
 * ?w :broader :x                ?r :drug ?d
 * ?r :drug ?d            =>     ?w :broader :x
 * ?d :causes ?w                 ?d :causes ?w
 * </pre>
 *
 * @param blindRows the plan's measure of what is too few rows to weigh orders for
 */
record LateProducts(PlanBuilder builder, Block block, Sources sources, int blindRows) {
  /** In blind rows. With fewer at the bridge, the planned order may well save a round. */
  private static final double LEAST_ROWS = 10;

  /** One row repeats nothing, and a side may be a hub that the planned order only checks. */
  private static final double LEAST_FACTOR = 2;

  /** The given moves, with the first factor put off if that pays. */
  List<Choices.Move> reorder(List<Choices.Move> moves, Bound entry) {
    Slots own = Slots.NONE;
    int end = 0;
    for (; end < moves.size() && extendsFactor(block.item(moves.get(end)), own); end++) {
      own = own.plus(block.item(moves.get(end)).variables().mentioned());
    }
    int bridge = end;
    while (bridge < moves.size() && passes(moves.get(bridge), own)) {
      bridge++;
    }
    if (!entry.possible().isEmpty()
        || end == 0
        || bridge == end
        || bridge == moves.size()
        || !Sides.isPlainPattern(block.item(moves.get(bridge)))
        || moves.get(bridge).rows() < LEAST_ROWS * blindRows
        || moves.subList(0, bridge + 1).stream()
            .allMatch(move -> sources.isLocal(block.item(move).id()))) {
      return moves;
    }
    double factor = Math.max(1, moves.get(end).rows());
    double others = moves.get(bridge).rows() / factor;
    if ((factor < LEAST_FACTOR || others < factor) && blindRows > 0) {
      return moves;
    }
    builder.takes(block.item(moves.getFirst()), Shortcut.LATE_PRODUCT);
    List<Choices.Move> reordered = new ArrayList<>();
    moves.subList(end, bridge).forEach(move -> reordered.add(move.scaled(1 / factor)));
    moves.subList(0, end).forEach(move -> reordered.add(move.scaled(others)));
    reordered.addAll(moves.subList(bridge, moves.size()));
    return reordered;
  }

  private static boolean extendsFactor(Item item, Slots own) {
    return Sides.isPlainPattern(item)
        && item.after().isEmpty()
        && (own.isEmpty() || item.variables().mentioned().meets(own));
  }

  /** Whether a move gives the same rows without the factor's variables. */
  private boolean passes(Choices.Move move, Slots own) {
    Item item = block.item(move);
    return item.repeatable()
        && item.after().isEmpty()
        && !item.variables().mentioned().meets(own)
        && (item.operation() instanceof Pattern
            || item.operation() instanceof Operation.Test
            || item.operation() instanceof Operation.Values);
  }
}
