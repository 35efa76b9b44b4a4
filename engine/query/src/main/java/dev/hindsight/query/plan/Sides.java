package dev.hindsight.query.plan;

import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.SideOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a join of each product in a gateway's block that a later pattern ties to the other rows. A
 * side is a pattern that shares no variable with the rows, and what builds on it up to that bridge.
 *
 * <pre>
 * ?r :reaction ?e            ?r :reaction ?e
 * ?d :class :c         =>    join on ?e { ?d :class :c . ?d :causes ?e }
 * ?d :causes ?e
 * </pre>
 *
 * @param blindRows the plan's measure of what is too few rows to weigh orders for
 */
record Sides(PlanBuilder builder, Block block, Sources sources, int blindRows) {
  /** In blind rows. A smaller product is not worth a second plan. */
  private static final double LEAST_PRODUCT = 2;

  /** A blind row's share of the rows below which the product is as cheap as the side. */
  private static final int BLIND_ROWS_PER_ROW = 8;

  /** So many of a side's rows cost as much as checking one row of the product. */
  private static final double ROWS_PER_CHECK = 4;

  /**
   * The moves of a side, with its bridge last.
   *
   * @param passed the other moves that lay between, and now go first
   */
  private record Side(List<Choices.Move> moves, List<Choices.Move> passed) {}

  /** Cuts moves into parts, and leaves those outside of sides to another cutter. */
  List<Part> cut(
      List<Choices.Move> moves,
      Bound entry,
      BiFunction<List<Choices.Move>, Bound, List<Part>> plain) {
    Bound bound = entry;
    for (int at = 0; at < moves.size(); bound = bound.after(block.item(moves.get(at++)))) {
      Side side = sideFrom(moves.subList(at, moves.size()), bound);
      if (side != null) {
        List<Choices.Move> earlier = new ArrayList<>(moves.subList(0, at));
        earlier.addAll(side.passed);
        List<Part> parts =
            new ArrayList<>(
                side.passed.isEmpty() ? plain.apply(earlier, entry) : cut(earlier, entry, plain));
        Bound before = entry.after(block, earlier);
        parts.add(new Part(side.moves, null, before, demand -> plan(side.moves, before, demand)));
        List<Choices.Move> later = moves.subList(earlier.size() + side.moves.size(), moves.size());
        parts.addAll(cut(later, before.after(block, side.moves), plain));
        return parts;
      }
    }
    return plain.apply(moves, entry);
  }

  /** The side that the first of some moves begins, if it does. */
  private @Nullable Side sideFrom(List<Choices.Move> moves, Bound before) {
    Choices.Move first = moves.getFirst();
    Item start = block.item(first);
    Slots own = start.variables().mentioned();
    if (!isPlainPattern(start)
        || before.possible().isEmpty()
        || own.meets(before.possible())
        || first.rows() * first.fanOut() < LEAST_PRODUCT * blindRows) {
      return null;
    }
    Side side = new Side(new ArrayList<>(List.of(first)), new ArrayList<>());
    Slots others = before.possible();
    for (Choices.Move move : moves.subList(1, moves.size())) {
      Item item = block.item(move);
      Slots mentioned = item.variables().mentioned();
      if (!item.repeatable() || item.draws()) {
        return null;
      }
      if (!mentioned.meets(own)) {
        if (side.moves.stream().anyMatch(earlier -> item.after().has(earlier.position()))) {
          return null;
        }
        side.passed.add(move);
        others = others.plus(mentioned);
        continue;
      }
      if (!extendsSide(item, own)) {
        return null;
      }
      side.moves.add(move);
      if (mentioned.meets(others)) {
        return isOnCopy(side.moves) && isOnCopy(side.passed) ? null : side;
      }
      own = own.plus(mentioned);
    }
    return null;
  }

  static boolean isPlainPattern(Item item) {
    return item.operation() instanceof Pattern && item.needs().isEmpty() && item.repeatable();
  }

  private static boolean extendsSide(Item item, Slots own) {
    return item.operation() instanceof Pattern pattern
        ? isPlainPattern(item) && Slots.of(pattern.subject(), pattern.object()).meets(own)
        : item.operation() instanceof Operation.Test
            && own.containsAll(item.variables().mentioned());
  }

  /** A join on the copy finds its sides as it runs. */
  private boolean isOnCopy(List<Choices.Move> moves) {
    return moves.stream().allMatch(move -> sources.isLocal(block.item(move).id()));
  }

  private Plan plan(List<Choices.Move> moves, Bound before, RowDemand demand) {
    Bound nothing = new Bound(Slots.NONE, Slots.NONE, false);
    Slots joined = nothing.after(block, moves).certain().and(demand.live().plus(before.possible()));
    List<Choices.Move> alone = moves.stream().map(Choices.Move::withAllKeys).toList();
    Plan side =
        builder.asSide(
            () ->
                builder.stages(
                    block, plain(alone, nothing), RowDemand.all(joined, demand.distinct())));
    Plan product = builder.stages(block, plain(moves, before), demand.ofAll(demand.live()));
    return new Plan.External(
        new SideOperator(
            Operators.compile(demand.distinct() ? new Plan.Distinct(side, joined.toArray()) : side),
            joined.toArray(),
            Operators.compile(product),
            blindRows / BLIND_ROWS_PER_ROW,
            ROWS_PER_CHECK * Math.max(1, moves.getFirst().fanOut())));
  }

  private List<Part> plain(List<Choices.Move> moves, Bound entry) {
    return Part.cut(block, moves, entry, sources, PlanBuilder.Mode.FRAGMENTS);
  }
}
