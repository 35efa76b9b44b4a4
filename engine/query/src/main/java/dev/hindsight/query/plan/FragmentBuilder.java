package dev.hindsight.query.plan;

import static dev.hindsight.operators.Plan.Stage.uncounted;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.fragment.Fragment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds one fragment: the plan that shards run for a part, and how it is sent to them. */
final class FragmentBuilder {
  private final PlanBuilder builder;
  private final Choices choices;
  private final Sources sources;
  private final ItemPlans items;
  private final Cutoffs cutoffs;
  private final int keySlot;

  /** The query's parameters that it needs. */
  private final BitSet parameters = new BitSet();

  /**
   * The items that it counts, each by its place here, so that a wide query's fragments stay small.
   */
  private final List<Integer> counted = new ArrayList<>();

  /** The most memory that one of its modifiers is known to need. */
  private long expectedBytes;

  FragmentBuilder(
      PlanBuilder builder,
      Choices choices,
      Sources sources,
      ItemPlans items,
      Cutoffs cutoffs,
      int keySlot) {
    this.builder = builder;
    this.choices = choices;
    this.sources = sources;
    this.items = items;
    this.cutoffs = cutoffs;
    this.keySlot = keySlot;
  }

  /** Builds a part's fragment. With {@code mergesKeys}, keys come with the numbers of groups. */
  Leaves.Dispatch dispatch(
      Block block,
      Part part,
      Choices.Method method,
      Site site,
      RowDemand demand,
      @Nullable Reduction reduction,
      @Nullable CountedPages pages,
      boolean mergesKeys) {
    Item item = block.items().get(part.moves().getFirst().position());
    Slots keys = Optimizer.keys(item, method, part.before().possible());
    Slots settled = keys.and(part.before().certain());
    Slots bindable = Slots.NONE;
    List<Part> inner = part.inside(block, new Bound(settled, keys, keys.isEmpty()));
    for (Choices.Move move : part.moves()) {
      bindable = bindable.plus(block.items().get(move.position()).variables().possible());
    }
    boolean overlaps = PlanBuilder.overlaps(site, demand);
    Slots outputs =
        (overlaps ? bindable : bindable.and(demand.live().plus(part.before().possible())))
            .minus(settled);

    List<Leaves.Reducer> reducers =
        method == Choices.Method.BIND && !builder.isUnplanned() && builder.mayShipThirdLevel()
            ? new ArrayList<>(
                new Reducers(builder, block, sources, choices.blindRows())
                    .of(part, choices.blocks().get(block.id()), outputs))
            : new ArrayList<>();
    builder.enter(this);
    Slots tested = site.subjects().needFilter() ? Slots.of(site.subject()) : Slots.NONE;
    boolean groups = reduction != null && reduction.groups();
    Slots read = outputs.plus(tested).plus(groups ? settled.and(demand.live()) : Slots.NONE);
    RowDemand wanted =
        pages != null || (groups && demand.counted())
            ? RowDemand.counting(read)
            : RowDemand.all(read, demand.distinct());
    // The gateway counts a lone step's rows, unless they are reduced before they reach it.
    Plan plan =
        inner.size() == 1 && (reduction == null || builder.countsForHistory())
            ? items.plan(item, method, inner.getFirst().before(), wanted)
            : builder.stages(block, builder.valueJoins(block).gather(inner), wanted);
    if (reduction != null) {
      SubqueryModifiers.expressions(reduction.modifier()).forEach(builder::noted);
    }
    UnaryOperator<Plan> cutoff = UnaryOperator.identity();
    if (cutoffs.isInStore(block, part)
        && !(reduction != null && reduction.modifier() instanceof Algebra.Order)) {
      builder.planned().add(block, part, Shortcut.CUTOFF_IN_STORE);
      cutoff = cutoffs.inStore(block, part, outputs);
    }
    reducers.replaceAll(reducer -> reducer.in(newParameter()));
    for (Leaves.Reducer reducer : reducers) {
      builder.planned().add(block, part, Shortcut.FILTERED_IN_STORE);
      Operand value = new Operand.Variable(reducer.slot());
      plan =
          followedBy(
              plan, new Plan.Membership(value, reducer.parameter(), true, false), Slots.NONE);
    }
    if (site.subjects().needFilter()) {
      plan = followedBy(plan, StarPlans.picking(site, newParameter()), tested.minus(outputs));
    }
    plan = cutoff.apply(plan);
    boolean distinct =
        demand.distinct() && (mergesKeys || !outputs.containsAll(bindable.minus(settled)));
    if (items.isInExists()
        && reduction == null
        && distinct
        && outputs.isEmpty()
        && !keys.isEmpty()
        && inner.size() > 1) {
      // The gateway could not stop the shard at each key's first match.
      plan = items.exists(plan, builder.freshSlot(), true);
    }

    if (reduction != null) {
      plan = reduction.inShard(plan, outputs, builder.slots());
      expect(reduction.modifier(), block, reduction.needed());
      outputs = reduction.sent(outputs);
      // A shard cannot be asked later whether a row is among its first, so repeats are dropped
      // below.
      distinct = !groups && (overlaps || demand.distinct());
    }
    if (pages != null) {
      builder.planned().add(block, part, Shortcut.COUNTED_PAGES);
      plan = pages.inShard(plan, outputs, builder.slots());
      outputs = outputs.with(pages.weightSlot());
    }
    Fragment fragment =
        new Fragment(
            plan,
            builder.slots() + 1,
            counted.stream().mapToInt(Integer::intValue).toArray(),
            parameters.stream().toArray(),
            keys.toArray(),
            outputs.toArray(),
            distinct,
            expectedBytes,
            mergesKeys,
            mergesKeys
                ? MergedKeys.numbers(builder.slots(), builder.merges().countSlot(demand))
                : new int[0]);
    builder.enter(null);
    Pattern route = item.operation() instanceof Pattern pattern ? pattern : null;
    return new Leaves.Dispatch(
        fragment,
        site.stores(),
        route,
        keySlot,
        inner.size() == 1 || builder.isUncounted() ? Plan.Stage.UNCOUNTED : item.id(),
        demand.rows(),
        demand.forgets(),
        route == null || !builder.announcesLists() ? null : Lookup.of(item, route, keys),
        site.subjects(),
        List.copyOf(reducers));
  }

  private static Plan followedBy(Plan rows, Plan test, Slots dead) {
    List<Plan.Stage> stages =
        new ArrayList<>(rows instanceof Plan.Sequence(var own) ? own : List.of(uncounted(rows)));
    stages.add(uncounted(test, dead.toArray()));
    return new Plan.Sequence(stages);
  }

  /** A new parameter, after all that it has so far. */
  private int newParameter() {
    int index = parameters.length();
    needs(index);
    return index;
  }

  void needs(int parameter) {
    SizeLimit.SENT_CONSTANTS.check(parameter + 1);
    parameters.set(parameter);
  }

  /** Has the fragment count an item's rows, and gives the place of that count. */
  int counter(Item item) {
    counted.add(item.id());
    return counted.size() - 1;
  }

  /** Notes the memory that a modifier will need for so many rows. */
  void expect(Algebra modifier, Block body, long rows) {
    expectedBytes = Math.max(expectedBytes, ShardMemory.bytes(modifier, body, rows, sources));
  }
}
