package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a join of each product that a filter on equality follows.
 *
 * <pre>
 * ?d :code ?a            ?d :code ?a
 * ?x :xref ?b      =>    join on ?a = ?b { ?x :xref ?b }
 * filter ?a = ?b         filter ?a = ?b
 * </pre>
 *
 * <p>The filter stays, so the join need only keep every pair that may pass it. Sides that share a
 * variable, such as a graph's, count as a product if both are expected to be large.
 *
 * @param blindRows the plan's measure of what is few rows
 */
record ValueJoins(PlanBuilder builder, Block block, int blindRows) {
  private static final int FILTERS_SEARCHED = 8;

  /** Whether a pattern that ran next would be the whole right side of such a join. */
  static boolean follows(PartialPlan plan, Item pattern) {
    Slots before = plan.estimate().possible();
    Slots own = pattern.variables().mentioned();
    if (plan.block().isHuge() || before.isEmpty() || own.meets(before)) {
      return false;
    }
    for (Item item : plan.block().items()) {
      Equality key = Equality.of(item, before);
      if (key != null && own.containsAll(key.rightVariables())) {
        return true;
      }
    }
    return false;
  }

  List<Part> gather(List<Part> parts) {
    if (block.isHuge()) {
      return parts;
    }
    List<Part> gathered = new ArrayList<>();
    for (int at = 0; at < parts.size(); ) {
      int end = at;
      while (end < Math.min(parts.size(), at + FILTERS_SEARCHED) && isFilter(parts.get(end))) {
        end++;
      }
      List<Part> filters = parts.subList(at, end);
      if (!filters.isEmpty() && joinLast(gathered, filters)) {
        at += filters.size();
      } else {
        gathered.add(parts.get(at++));
      }
    }
    return gathered;
  }

  /** The whole block, if it {@linkplain Block#computesKey computes a key}, as a hash join. */
  Plan onComputedKey(Bound entry, RowDemand demand) {
    Slots keys = block.hidden().and(entry.possible());
    Slots own =
        block.items().stream()
            .map(item -> item.variables().possible())
            .reduce(Slots.NONE, Slots::plus);
    Slots joined = own.and(demand.live().minus(entry.certain()).plus(keys));
    return new Plan.ValueJoin(
        builder.stages(
            block,
            builder.parts(block, entry.without(keys)),
            RowDemand.all(joined, demand.distinct())),
        block.seen(entry.possible()).toArray(),
        joined.toArray(),
        List.of(),
        List.of(),
        builder.freshSlot(),
        null);
  }

  private boolean isFilter(Part part) {
    return part.join() == null
        && first(part).operation() instanceof Operation.Test
        && first(part).repeatable();
  }

  /**
   * Makes one part of the filters and the fewest last parts that they join to the rows before, if
   * there are such.
   */
  private boolean joinLast(List<Part> parts, List<Part> filters) {
    Slots mentioned = Slots.NONE;
    double fanOut = 1;
    for (int from = parts.size() - 1;
        from >= 0 && items(parts.get(from)).allMatch(Item::repeatable);
        from--) {
      Part start = parts.get(from);
      Slots before = start.before().possible();
      mentioned = mentioned.plus(start.mentioned(block));
      for (Choices.Move move : start.moves()) {
        fanOut *= move.catalogFanOut();
      }
      Slots shared = mentioned.and(before);
      boolean isProduct =
          shared.isEmpty()
              || (start.before().certain().containsAll(shared)
                  && Math.min(fanOut, start.moves().getFirst().rows()) >= blindRows);
      // A filter that reads only the right side belongs inside it.
      if (isProduct && filters.getFirst().mentioned(block).meets(before)) {
        List<Equality> keys = keys(start, mentioned, filters);
        if (!keys.isEmpty()) {
          List<Part> right = List.copyOf(parts.subList(from, parts.size()));
          parts.subList(from, parts.size()).clear();
          Part join = merged(right, demand -> plan(right, keys, demand));
          List<Part> filtered = Stream.concat(Stream.of(join), filters.stream()).toList();
          parts.add(merged(filtered, demand -> builder.stages(block, filtered, demand)));
          return true;
        }
      }
    }
    return false;
  }

  private static Part merged(List<Part> parts, Function<RowDemand, Plan> plan) {
    return new Part(
        parts.stream().flatMap(part -> part.moves().stream()).toList(),
        null,
        parts.getFirst().before(),
        plan);
  }

  private List<Equality> keys(Part start, Slots mentioned, List<Part> filters) {
    return filters.stream()
        .flatMap(filter -> Stream.ofNullable(Equality.of(first(filter), start.before().possible())))
        .filter(
            key -> key.rightVariables().meets(mentioned) && !key.leftVariables().meets(mentioned))
        .limit(Plan.ValueJoin.MAX_KEYS)
        .map(key -> first(start).operation() instanceof Pattern pattern ? key.byIri(pattern) : key)
        .toList();
  }

  private Plan plan(List<Part> right, List<Equality> keys, RowDemand demand) {
    Slots own =
        right.stream()
            .flatMap(this::items)
            .map(item -> item.variables().possible())
            .reduce(Slots.NONE, Slots::plus);
    Slots shared =
        right.stream()
            .map(part -> part.mentioned(block))
            .reduce(Slots.NONE, Slots::plus)
            .and(right.getFirst().before().possible());
    RowDemand all = RowDemand.all(demand.live().plus(shared), demand.distinct());
    return new Plan.ValueJoin(
        builder.stages(block, right, all),
        shared.toArray(),
        own.and(demand.live()).plus(shared).toArray(),
        keys.stream().map(Equality::left).toList(),
        keys.stream().map(Equality::right).toList(),
        builder.freshSlot(),
        keys.size() == 1 ? lookUp(right, keys.getFirst(), all) : null);
  }

  /** Null unless the right side is plain, and its first pattern binds the key. */
  private @Nullable Plan lookUp(List<Part> right, Equality key, RowDemand demand) {
    Part start = right.getFirst();
    if (!(key.right() instanceof Operand.Variable(int slot))
        || !(first(start).operation() instanceof Pattern pattern && pattern.variables().has(slot))
        || right.stream().anyMatch(part -> part.join() != null)
        || !right.stream()
            .flatMap(this::items)
            .allMatch(
                item ->
                    item.operation() instanceof Pattern
                        || item.operation() instanceof Operation.Test)) {
      return null;
    }
    Bound before = start.before();
    List<Part> given = new ArrayList<>(right);
    List<Choices.Move> moves = start.moves().stream().map(Choices.Move::withAllKeys).toList();
    given.set(
        0,
        new Part(
            moves,
            start.site(),
            new Bound(before.certain().with(slot), before.possible().with(slot), false)));
    return builder.stages(block, given, demand);
  }

  private Item first(Part part) {
    return block.item(part.moves().getFirst());
  }

  private Stream<Item> items(Part part) {
    return part.moves().stream().map(block::item);
  }
}
