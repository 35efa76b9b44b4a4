package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.operators.KeyedOrderOperator;
import dev.hindsight.operators.KeyedWindowOperator;
import dev.hindsight.operators.OnceOperator;
import dev.hindsight.operators.Plan;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans what runs on its own and is then joined: subqueries, with their modifiers, and SERVICE. */
record SubqueryPlans(
    PlanBuilder builder,
    Sources sources,
    PlanBuilder.Mode mode,
    Leaves leaves,
    int keySlot,
    Cutoffs cutoffs,
    Map<Copy, Plan> copies) {
  /** Copies of a subquery share their solutions if they are given the same variables. */
  record Copy(Operation.Original original, Slots keys) {}

  /** A subquery, joined to the rows before it. */
  Plan joined(
      Item item,
      Operation.Subquery subquery,
      Choices.Method method,
      Bound bound,
      RowDemand demand,
      boolean inExists) {
    Operation.Original original = subquery.original();
    if (original == null) {
      return alone(item, subquery, method, bound, demand, inExists);
    }
    // The first copy's operator serves all, whatever each of them reads.
    Copy copy = new Copy(original, subquery.substituted());
    Plan shared = copies.get(copy);
    if (shared == null) {
      shared =
          alone(
              item,
              subquery,
              method,
              bound.repeated(),
              RowDemand.all(item.variables().possible(), false),
              inExists);
      copies.put(copy, shared);
    }
    return shared;
  }

  private Plan alone(
      Item item,
      Operation.Subquery subquery,
      Choices.Method method,
      Bound bound,
      RowDemand demand,
      boolean inExists) {
    cutoffs.note(subquery);
    Slots visible = item.variables().possible().and(demand.live().plus(bound.possible()));
    Slots seeds = subquery.seeded(method, bound.certain());
    Slots keys = seeds.plus(subquery.substituted());
    if (bound.unit() && keys.isEmpty()) {
      RowDemand own = new RowDemand(visible, demand.distinct(), demand.rows(), demand.forgets());
      return subquery(item, subquery, 0, own, Long.MAX_VALUE);
    }
    if (!inExists && suitsAllKeysAtOnce(item, subquery, bound)) {
      Plan all = forAllKeys(subquery, 0, RowDemand.all(visible, demand.distinct()), Long.MAX_VALUE);
      return item.repeatable()
          ? new Plan.Seeded(all, keys.toArray(), visible.toArray())
          : once(all, keys, visible, true);
    }
    // With no modifier, the rows of one tuple of keys mean nothing to those of another.
    boolean isPlain = subquery.modifiers().isEmpty() && !item.repeatable();
    boolean together =
        subquery.substituted().isEmpty()
            ? !seeds.isEmpty()
            : isPlain && bound.certain().containsAll(keys);
    Plan rows =
        subquery(
            item,
            subquery.given(keys),
            0,
            RowDemand.all(together ? visible.plus(keys) : visible, demand.distinct()),
            Long.MAX_VALUE);
    if (!item.repeatable()) {
      return once(rows, keys, visible, together);
    }
    if (keys.isEmpty()) {
      return new Plan.HashJoin(rows, visible.toArray());
    }
    return seeds.isEmpty()
        ? new Plan.Correlated(rows, keys.toArray(), visible.toArray())
        : new Plan.Seeded(rows, keys.toArray(), visible.toArray());
  }

  /** Whether it would ask the stores once for each key, though its rows tell their keys. */
  private boolean suitsAllKeysAtOnce(Item item, Operation.Subquery subquery, Bound bound) {
    Slots keys = subquery.substituted();
    return !keys.isEmpty()
        && !builder.isInFragment()
        && !sources.isLocal(item.id())
        && !subquery.modifiers().isEmpty()
        && item.variables().possible().and(bound.certain()).containsAll(keys)
        && subquery.modifiers().stream()
            .allMatch(
                modifier ->
                    !(modifier instanceof Algebra.Group group)
                        || Slots.of(group.keys()).containsAll(keys));
  }

  /** A subquery for a batch of distinct keys. Its LIMIT and OFFSET count the rows of each. */
  private Plan forAllKeys(Operation.Subquery subquery, int depth, RowDemand demand, long needed) {
    Slots keys = subquery.substituted();
    if (depth == subquery.modifiers().size()) {
      return builder.block(subquery.body(), new Bound(keys, keys, false), demand);
    }
    Algebra modifier = subquery.modifiers().get(depth);
    RowDemand below = SubqueryModifiers.below(modifier, demand);
    long neededBelow =
        switch (modifier) {
          case Algebra.Window _ -> below.rows();
          case Algebra.Project _ -> needed;
          default -> Long.MAX_VALUE;
        };
    Plan input =
        forAllKeys(subquery, depth + 1, RowDemand.all(below.live(), below.distinct()), neededBelow);
    return switch (modifier) {
      case Algebra.Window(_, long offset, long limit) ->
          new Plan.External(new KeyedWindowOperator(input, keys.toArray(), offset, limit));
      case Algebra.Order(_, var order) ->
          new Plan.External(new KeyedOrderOperator(input, keys.toArray(), order, needed));
      default -> SubqueryModifiers.apply(modifier, input, Long.MAX_VALUE);
    };
  }

  /** An endpoint that gets no keys is asked once, however many batches are joined to it. */
  Plan service(Item item, Operation.Service operation, Bound bound, RowDemand demand) {
    Algebra.Service service = operation.service();
    Slots own = item.variables().possible();
    if (!operation.substituted().isEmpty()) {
      return new Plan.External(
          leaves.service(
              service,
              new Leaves.ServiceUse(
                  false, Long.MAX_VALUE, false, demand.live()::has, operation.substituted()::has)));
    }
    if (bound.unit() || bound.possible().meets(own)) {
      return new Plan.External(
          leaves.service(
              service,
              new Leaves.ServiceUse(
                  bound.unit(), Long.MAX_VALUE, demand.forgets(), demand.live()::has)));
    }
    Plan call =
        new Plan.External(
            leaves.service(
                service, new Leaves.ServiceUse(true, Long.MAX_VALUE, false, demand.live()::has)));
    return once(call, Slots.of(service.endpoint()), own.and(demand.live()), false);
  }

  /** What is not repeatable never runs twice on the same keys, nor on different replicas. */
  Plan once(Plan body, Slots keys, Slots joined, boolean together) {
    return new Plan.External(
        new OnceOperator(body, keys.toArray(), joined.toArray(), builder.freshSlot(), together));
  }

  private Plan subquery(
      Item item, Operation.Subquery subquery, int depth, RowDemand demand, long needed) {
    if (depth == subquery.modifiers().size()) {
      Slots given = subquery.substituted();
      if (given.isEmpty()
          && needed != Long.MAX_VALUE
          && subquery.body().items().size() == 1
          && subquery.body().items().getFirst().operation()
              instanceof Operation.Service(var service, _)) {
        // Nothing lies between the SERVICE and the LIMIT, so the endpoint can apply it.
        return new Plan.External(
            leaves.service(
                service,
                new Leaves.ServiceUse(true, needed, demand.forgets(), demand.live()::has)));
      }
      return builder
          .planned()
          .ofStep(
              item,
              cutoffs.around(
                  subquery,
                  builder.block(
                      subquery.body(), new Bound(given, given, given.isEmpty()), demand)));
    }
    Algebra modifier = subquery.modifiers().get(depth);
    RowDemand below = builder.merges().allowed(SubqueryModifiers.below(modifier, demand));
    if (!builder.isInFragment()
        && mode == PlanBuilder.Mode.FRAGMENTS
        && subquery.substituted().isEmpty()
        && subquery.readsBody(depth)) {
      Plan count = quickCount(modifier, subquery.body(), demand);
      Plan inStores =
          count != null || sources.isAllLocal()
              ? count
              : switch (modifier) {
                case Algebra.Order order -> sorted(subquery.body(), order, below, needed);
                case Algebra.Group group ->
                    grouped(
                        subquery.body(),
                        group,
                        below,
                        demand,
                        () -> modified(item, subquery, depth, demand, below, needed));
                default -> null;
              };
      if (inStores != null) {
        return inStores;
      }
    }
    return modified(item, subquery, depth, demand, below, needed);
  }

  /** A modifier that runs where the plan does, with all that lies below it. */
  private Plan modified(
      Item item,
      Operation.Subquery subquery,
      int depth,
      RowDemand demand,
      RowDemand below,
      long needed) {
    Algebra modifier = subquery.modifiers().get(depth);
    SubqueryModifiers.expressions(modifier).forEach(builder::noted);
    long neededBelow =
        switch (modifier) {
          case Algebra.Window _ -> below.rows();
          case Algebra.Project _ -> needed;
          default -> Long.MAX_VALUE;
        };
    Plan input = subquery(item, subquery, depth + 1, below, neededBelow);
    Plan plan = builder.merges().counting(SubqueryModifiers.apply(modifier, input, needed), below);
    builder.planned().ofStep(item, plan);
    if (builder.isInFragment() && subquery.substituted().isEmpty() && subquery.readsBody(depth)) {
      builder.expect(
          modifier, subquery.body(), modifier instanceof Algebra.Order ? needed : demand.rows());
    }
    return demand.forgets() && !(modifier instanceof Algebra.Project)
        ? SubqueryModifiers.spilling(plan)
        : plan;
  }

  private @Nullable Plan quickCount(Algebra modifier, Block body, RowDemand demand) {
    if (!QuickCount.applies(modifier, body) || !sources.isLocal(body.items().getFirst().id())) {
      return QuickCount.of(modifier, body, sources, leaves, keySlot, demand.forgets());
    }
    Pattern counted = (Pattern) body.items().getFirst().operation();
    builder.readLocally(counted);
    return QuickCount.local(modifier, counted, sources.catalog());
  }

  /** A group whose aggregates begin in stores; null if none can. */
  private @Nullable Plan grouped(
      Block body, Algebra.Group group, RowDemand below, RowDemand demand, Supplier<Plan> plain) {
    // The body is planned twice, so no subquery in it may be too. A cutoff needs the rows.
    boolean mayCut = !cutoffs.isOn(body) && !hasSubquery(body);
    RowDemand rows = below.counted() && !builder.mayShipThirdLevel() ? below.listed() : below;
    return new StoreAggregates(
            builder, sources, leaves, body, group, rows, demand.forgets(), builder.blindRows())
        .plan(builder.parts(body, Bound.NOTHING), mayCut ? plain : null);
  }

  private static boolean hasSubquery(Block block) {
    return block.items().stream()
        .anyMatch(
            item ->
                item.operation() instanceof Operation.Subquery
                    || item.operation().blocks().stream().anyMatch(SubqueryPlans::hasSubquery));
  }

  /** A sort and the body below it as a {@link Reduction}; null unless that is one fragment. */
  private @Nullable Plan sorted(Block body, Algebra.Order order, RowDemand demand, long needed) {
    List<Part> parts = builder.parts(body, Bound.NOTHING);
    Site site = parts.size() == 1 ? parts.getFirst().site() : null;
    if (site == null || needed > Reduction.MAX_SORTED_ROWS) {
      return null;
    }
    Reduction reduction = new Reduction(order, needed, builder.freshSlot(), Plan.Group.UNCOUNTED);
    // Rows of several stores pass a DISTINCT at the gateway, which holds their terms.
    boolean forgets = demand.forgets() && Long.bitCount(site.stores()) == 1;
    RowDemand whole = new RowDemand(demand.live(), demand.distinct(), Long.MAX_VALUE, forgets);
    Plan merged =
        SubqueryModifiers.apply(
            order, builder.remote(body, parts.getFirst(), site, whole, reduction), needed);
    return forgets ? SubqueryModifiers.spilling(merged) : merged;
  }
}
