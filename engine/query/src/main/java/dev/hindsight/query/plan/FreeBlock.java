package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.PatternLocations;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.RemoteOrderSearch;
import dev.hindsight.operators.fragment.Fragment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A block that takes no bindings from outside, so that scouts can weigh its orders from nothing.
 * Its members are its items, numbered as one plan orders them.
 */
public final class FreeBlock {
  private final QueryBlocks outline;
  private final Block block;
  private final Choices choices;
  private final List<Choices.Move> moves;

  private FreeBlock(QueryBlocks outline, Block block, Choices choices) {
    this.outline = outline;
    this.block = block;
    this.choices = choices;
    moves = choices.blocks().get(block.id());
  }

  /** The block that holds an item; null if that is not free, or offers no choice. */
  public static @Nullable FreeBlock around(QueryBlocks outline, Choices choices, int item) {
    Block block = holding(outline.root(), item);
    if (block == null) {
      return null;
    }
    FreeBlock free = new FreeBlock(outline, block, choices);
    return !free.moves.isEmpty()
            && free.moves.getFirst().step().entry() == 0
            && Conjunctions.offersChoice(block, free.moves)
            && free.moves.size() <= Plan.Conjunction.MAX_MEMBERS
            && free.whole().mentioned(block).size() <= Plan.Conjunction.MAX_VARIABLES
        ? free
        : null;
  }

  /** The member that an item is, or -1. */
  public int member(int item) {
    for (int member = 0; member < moves.size(); member++) {
      if (moves.get(member).step().item() == item) {
        return member;
      }
    }
    return -1;
  }

  public int itemOf(int member) {
    return item(member).id();
  }

  /** The plan that numbers its members. */
  public Choices choices() {
    return choices;
  }

  /** How a plan joins one of its items. */
  public Choices.Method method(Choices plan, int item) {
    return plan.blocks().get(block.id()).stream()
        .filter(move -> move.step().item() == item)
        .findFirst()
        .orElseThrow()
        .method();
  }

  public int members() {
    return moves.size();
  }

  /** The block as scouts see it: they guess at what has blocks of its own. */
  public Plan.Conjunction forScouts() {
    return Conjunctions.plan(
        block,
        whole(),
        RowDemand.all(Slots.NONE, false),
        0,
        null,
        (item, _, bound, _) ->
            switch (item.operation()) {
              case Pattern pattern -> pattern.match(false);
              case Operation.Test(var condition) when item.repeatable() ->
                  new Plan.Filter(condition);
              case Operation.Assign _ when item.repeatable() -> item.assignment(bound.certain());
              case Operation.Values(Algebra.Values(var slots, var rows), _) ->
                  new Plan.Values(slots.stream().mapToInt(Integer::intValue).toArray(), rows);
              default -> new Plan.Sequence(List.of());
            },
        Item::id);
  }

  /** The plan with this block in another order. */
  public Choices reordered(Catalog catalog, RemoteOrderSearch.Order order) {
    Map<Integer, Double> seen = new HashMap<>();
    for (int at = 0; at < moves.size(); at++) {
      seen.put(item(order.members()[at]).id(), order.fanOuts()[at]);
    }
    Choices other =
        Optimizer.reordered(
            outline,
            catalog,
            (step, fromCatalog) ->
                step.isOfLists() ? fromCatalog : seen.getOrDefault(step.item(), fromCatalog),
            block,
            Arrays.stream(order.members()).map(member -> moves.get(member).position()).toArray());
    return new Choices(other.blocks(), other.costMicros(), choices.blindRows(), choices.unmerged());
  }

  /** Where its patterns lie. */
  public PatternLocations terrain(Sources sources, Leaves leaves) {
    int keySlot = outline.slots();
    return new PatternLocations() {
      @Override
      public boolean isFar(int member) {
        return !sources.isLocal(item(member).id());
      }

      @Override
      public Operator sampler(int member, int[] given, int draws) {
        Pattern pattern = (Pattern) item(member).operation();
        long stores = sources.of(item(member).id());
        Slots keys = Slots.of(Arrays.stream(given).boxed().toList());
        // A subject's list mostly lies in one store, and an object's in many.
        int parts =
            Lookup.of(item(member), pattern, keys).bySubject()
                ? 1
                : (int) Math.max(1, Math.sqrt(Long.bitCount(stores)));
        Fragment fragment =
            pattern.sampling(
                new Plan.Sample(pattern.match(false), Math.ceilDiv(draws, parts), weightSlot()),
                keys,
                slots());
        return leaves.remote(new Leaves.Dispatch(fragment, stores, pattern, keySlot, false));
      }

      @Override
      public int weightSlot() {
        return keySlot + 1;
      }

      @Override
      public int originSlot() {
        return keySlot + 2;
      }

      @Override
      public int slots() {
        return keySlot + 4; // The last is the fragment's own.
      }
    };
  }

  private Item item(int member) {
    return block.items().get(moves.get(member).position());
  }

  private Part whole() {
    return new Part(moves, null, Bound.NOTHING);
  }

  private static @Nullable Block holding(Block block, int item) {
    for (Item each : block.items()) {
      if (each.id() == item) {
        return block;
      }
      for (Block inner : each.operation().blocks()) {
        Block found = holding(inner, item);
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }
}
