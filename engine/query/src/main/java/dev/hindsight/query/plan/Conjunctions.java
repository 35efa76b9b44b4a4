package dev.hindsight.query.plan;

import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Gathers the items that run in one shard, so that it may reorder them during the run. */
final class Conjunctions {
  /** Makes an item's plan. */
  interface Builder {
    Plan build(Item item, Choices.Method method, Bound bound, RowDemand demand);
  }

  private Conjunctions() {}

  /** Makes one part of each run of local parts that has two patterns or more. */
  static List<Part> gather(Block block, List<Part> parts, Predicate<Item> isLocal) {
    List<Part> gathered = new ArrayList<>();
    for (int at = 0; at < parts.size(); ) {
      List<Choices.Move> moves = new ArrayList<>();
      Slots variables = Slots.NONE;
      for (Part part : parts.subList(at, parts.size())) {
        variables = variables.plus(part.mentioned(block));
        if (!canMove(block, part)
            || !isLocal.test(item(block, part.moves().getFirst()))
            || moves.size() == Plan.Conjunction.MAX_MEMBERS
            || variables.size() > Plan.Conjunction.MAX_VARIABLES) {
          break;
        }
        moves.add(part.moves().getFirst());
      }
      boolean hasChoice = offersChoice(block, moves);
      gathered.add(hasChoice ? new Part(moves, null, parts.get(at).before()) : parts.get(at));
      at += hasChoice ? moves.size() : 1;
    }
    return gathered;
  }

  /**
   * The plan of a gathered part. Each member is built to be right in any place that it may take.
   */
  static Plan.Conjunction plan(
      Block block,
      Part part,
      RowDemand demand,
      int blindRows,
      Plan.@Nullable Merging merging,
      Builder builder,
      ToIntFunction<Item> counter) {
    List<Item> items = part.moves().stream().map(move -> item(block, move)).toList();
    Slots given = part.before().certain();
    List<Plan.Member> members = new ArrayList<>();
    Bound planned = part.before();
    for (int at = 0; at < items.size(); at++) {
      Item item = items.get(at);
      Choices.Move move = part.moves().get(at);
      Slots live = demand.live();
      Slots possible = part.before().possible();
      long after = 0;
      for (int other = 0; other < items.size(); other++) {
        if (other != at) {
          live = live.plus(items.get(other).variables().mentioned());
          possible = possible.plus(items.get(other).variables().possible());
        }
        after |= item.after().has(part.moves().get(other).position()) ? 1L << other : 0;
      }
      // A walk that comes after all else that reads its start can merge the starts.
      Slots start = Walks.start(item, move.method()).minus(demand.live());
      if (demand.allowsMerging()
          && !start.isEmpty()
          && mentioning(items, start) >>> at == 1
          && planned.certain().containsAll(start)) {
        after |= mentioning(items, start) & ~(1L << at);
        live = live.minus(start);
      }
      // What has blocks of its own was planned for the variables that it would find bound.
      Slots mentioned = item.variables().mentioned();
      Slots needs =
          item.operation() instanceof Pattern || item.operation() instanceof Operation.Values
              ? item.needs()
              : mentioned.and(planned.certain());
      Bound anywhere = new Bound(given.plus(needs), possible, false);
      members.add(
          new Plan.Member(
              builder.build(item, move.method(), anywhere, demand.ofAll(live)),
              counter.applyAsInt(item),
              mentioned.toArray(),
              item.variables().certain().toArray(),
              needs.minus(Walks.end(item, move.method())).toArray(),
              after,
              move.fanOut()));
      planned = planned.after(item);
    }
    return new Plan.Conjunction(
        members, given.toArray(), demand.live().toArray(), demand.distinct(), blindRows, merging);
  }

  /** The items that mention any of some variables, a bit each. */
  private static long mentioning(List<Item> items, Slots variables) {
    long mask = 0;
    for (int at = 0; at < items.size(); at++) {
      mask |= items.get(at).variables().mentioned().meets(variables) ? 1L << at : 0;
    }
    return mask;
  }

  static boolean offersChoice(Block block, List<Choices.Move> moves) {
    return moves.stream().filter(move -> item(block, move).operation() instanceof Pattern).count()
        > 1;
  }

  private static boolean canMove(Block block, Part part) {
    Item item = item(block, part.moves().getFirst());
    return part.site() == null
        && part.join() == null
        && item.repeatable()
        && switch (item.operation()) {
          case Pattern _,
              Operation.Test _,
              Operation.Assign _,
              Operation.Extension _,
              Operation.Exists _,
              Operation.Union _,
              Operation.Values _ ->
              true;
          case Operation.Walk _ -> part.moves().getFirst().method() != Choices.Method.FETCH;
          default -> false;
        };
  }

  private static Item item(Block block, Choices.Move move) {
    return block.items().get(move.position());
  }
}
