package dev.hindsight.query.plan;

import static dev.hindsight.operators.Plan.Stage.uncounted;
import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.operators.OnceOperator;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns choices into a plan for one catalog: it forms fragments, and drops what nothing reads. */
public final class PlanBuilder {
  /** How much is left to the stores. */
  public enum Mode {
    /** As much as is provably local. */
    FRAGMENTS,
    /** Single patterns, so that the gateway sees each key that is read. */
    PATTERNS,
    /** Single patterns, corrected by the changes of an update in progress. */
    OVERLAY
  }

  /**
   * A plan, and the width of its batches.
   *
   * @param readsCopy whether it reads the serving copy
   * @param restricted whether the copy must then hide the stores that may not be read
   * @param asksStores whether it sends a fragment
   */
  public record Built(
      Plan plan, int slots, boolean readsCopy, boolean restricted, boolean asksStores) {}

  private final Choices choices;
  private final Sources sources;
  private final Mode mode;
  private final Leaves leaves;
  private final int keySlot;
  private int slots;
  private boolean readsCopy;
  private boolean restricted;
  private boolean asksStores;

  /** The parameters of the fragment being built; null at the gateway. */
  private @Nullable BitSet shipped;

  /**
   * The items that it counts, each by its place here, so that a wide query's fragments stay small.
   */
  private final List<Integer> counted = new ArrayList<>();

  /** The most memory that one of its modifiers is known to need. */
  private long expectedBytes;

  private PlanBuilder(Outline outline, Choices choices, Sources sources, Mode mode, Leaves leaves) {
    this.choices = choices;
    this.sources = sources;
    this.mode = mode;
    this.leaves = leaves;
    keySlot = outline.slots();
    slots = keySlot + 1;
  }

  public static Built build(
      Outline outline, Choices choices, Sources sources, Mode mode, Leaves leaves) {
    PlanBuilder builder = new PlanBuilder(outline, choices, sources, mode, leaves);
    Plan plan =
        builder.block(
            outline.root(),
            Bound.NOTHING,
            new RowDemand(Slots.of(outline.shape().outputs()), false, Long.MAX_VALUE, true));
    return new Built(
        plan, builder.slots, builder.readsCopy, builder.restricted, builder.asksStores);
  }

  private Plan block(Block block, Bound entry, RowDemand demand) {
    Slots hidden = block.hidden().and(entry.possible());
    if (hidden.isEmpty()) {
      return stages(block, parts(block, entry), demand);
    }
    List<Plan.Stage> stages = new ArrayList<>();
    List<Plan.Stage> merges = new ArrayList<>();
    for (int slot : hidden.toArray()) {
      int aside = slots++;
      stages.add(uncounted(new Plan.Bind(aside, new Operand.Variable(slot)), slot));
      merges.add(uncounted(new Plan.Bind(slot, new Operand.Variable(aside)), aside));
    }
    stages.add(
        uncounted(
            stages(
                block,
                parts(block, entry.without(hidden)),
                RowDemand.all(demand.live().plus(hidden), demand.distinct()))));
    stages.addAll(merges);
    return new Plan.Sequence(stages);
  }

  private List<Part> parts(Block block, Bound entry) {
    return Part.cut(
        block, choices.blocks().get(block.id()), entry, sources, shipped == null ? mode : null);
  }

  private Plan stages(Block block, List<Part> cut, RowDemand demand) {
    List<Part> parts = Conjunctions.gather(block, cut, this::isLocal);

    Plan.Stage[] stages = new Plan.Stage[parts.size()];
    boolean distinct = demand.distinct() && !block.draws();
    Slots live = demand.live();
    for (int at = parts.size() - 1; at >= 0; at--) {
      Part part = parts.get(at);
      Slots mentioned = part.mentioned(block);
      RowDemand own =
          part.before().unit()
              ? new RowDemand(live, distinct, demand.rows(), demand.forgets())
              : RowDemand.all(live, distinct);
      Choices.Move first = part.moves().getFirst();
      Item item = block.items().get(first.position());

      Plan plan =
          part.site() == null
              ? here(block, part, own)
              : remote(block, part, part.site(), own, null);
      stages[at] =
          new Plan.Stage(
              plan,
              part.moves().size() == 1 ? counter(item) : Plan.Stage.UNCOUNTED,
              mentioned.minus(live).toArray(),
              shipped == null && mode == Mode.FRAGMENTS && !sources.isLocal(item.id())
                  ? Part.anchor(block, parts, at)
                  : at);
      live = live.plus(mentioned);
    }
    return new Plan.Sequence(List.of(stages));
  }

  /** Whether the item's data is where the plan that is being built will run. */
  private boolean isLocal(Item item) {
    return shipped != null || sources.isLocal(item.id());
  }

  private Plan here(Block block, Part part, RowDemand demand) {
    Choices.Move first = part.moves().getFirst();
    return part.moves().size() == 1
        ? item(block.items().get(first.position()), first.method(), part.before(), demand)
        : Conjunctions.plan(block, part, demand, choices.blindRows(), this::item, this::counter);
  }

  private int counter(Item item) {
    if (shipped == null) {
      return item.id();
    }
    counted.add(item.id());
    return counted.size() - 1;
  }

  private Plan remote(
      Block block, Part part, Site site, RowDemand demand, @Nullable Reduction reduction) {
    Choices.Move first = part.moves().getFirst();
    Item item = block.items().get(first.position());
    if (mode == Mode.OVERLAY && item.operation() instanceof Pattern pattern) {
      int own = slots;
      slots += OverlayPlan.SLOTS;
      return OverlayPlan.of(pattern, own, keySlot, sources.layout().allStores(), leaves);
    }
    asksStores = true;
    Leaves.Dispatch dispatch = dispatch(block, part, first.method(), site, demand, reduction);
    if (item.operation() instanceof Pattern
        && first.method() != Choices.Method.BIND
        && mode == Mode.FRAGMENTS) {
      return new Plan.External(
          leaves.listsOrChecks(
              dispatch, dispatch(block, part, Choices.Method.BIND, site, demand, null)));
    }
    Plan sent = new Plan.External(leaves.remote(dispatch));
    return reduction != null && overlaps(site, demand)
        ? new Plan.Distinct(sent, dispatch.fragment().outputs())
        : sent;
  }

  /** A triple held by two stores counts once, which can only be seen from all of its terms. */
  private static boolean overlaps(Site site, RowDemand demand) {
    return Long.bitCount(site.stores()) > 1 && !demand.distinct();
  }

  private Leaves.Dispatch dispatch(
      Block block,
      Part part,
      Choices.Method method,
      Site site,
      RowDemand demand,
      @Nullable Reduction reduction) {
    Item item = block.items().get(part.moves().getFirst().position());
    Slots keys = Planner.keys(item, method, part.before().possible());
    Slots settled = keys.and(part.before().certain());
    Slots bindable = Slots.NONE;
    List<Part> inner = part.inside(block, new Bound(settled, keys, keys.isEmpty()));
    for (Choices.Move move : part.moves()) {
      bindable = bindable.plus(block.items().get(move.position()).variables().possible());
    }
    boolean overlaps = overlaps(site, demand);
    Slots outputs =
        (overlaps ? bindable : bindable.and(demand.live().plus(part.before().possible())))
            .minus(settled);

    shipped = new BitSet();
    counted.clear();
    expectedBytes = 0;
    RowDemand wanted = RowDemand.all(outputs, demand.distinct());
    Plan plan =
        inner.size() == 1
            ? item(item, method, inner.getFirst().before(), wanted)
            : stages(block, inner, wanted);
    boolean distinct = demand.distinct() && !outputs.containsAll(bindable.minus(settled));
    if (reduction != null) {
      SubqueryModifiers.expressions(reduction.modifier()).forEach(this::noted);
      plan = reduction.inShard(plan);
      expect(reduction.modifier(), block, reduction.needed());
      outputs = reduction.sent(outputs);
      // A shard cannot be asked later whether a row is among its first, so repeats are dropped
      // below.
      distinct = overlaps || demand.distinct();
    }
    Fragment fragment =
        new Fragment(
            plan,
            slots + 1,
            counted.stream().mapToInt(Integer::intValue).toArray(),
            requireNonNull(shipped).stream().toArray(),
            keys.toArray(),
            outputs.toArray(),
            distinct,
            expectedBytes);
    shipped = null;
    Pattern route = item.operation() instanceof Pattern pattern ? pattern : null;
    return new Leaves.Dispatch(
        fragment,
        site.stores(),
        route,
        keySlot,
        inner.size() == 1 ? Plan.Stage.UNCOUNTED : item.id(),
        demand.rows(),
        demand.forgets(),
        route == null ? null : Lookup.of(item, route, keys));
  }

  private Plan item(Item item, Choices.Method method, Bound bound, RowDemand demand) {
    Bound many = new Bound(bound.certain(), bound.possible(), false);
    RowDemand all = RowDemand.all(demand.live(), demand.distinct());
    return switch (item.operation()) {
      case Pattern pattern -> {
        pattern.places().forEach(this::noted);
        if (shipped == null) {
          readLocally(pattern);
        }
        yield pattern.match(
            demand.distinct()
                && !demand.live().meets(item.variables().possible().minus(bound.certain())));
      }
      case Operation.Walk walk -> walk(walk, method, bound);
      case Operation.Test(var condition) -> new Plan.Filter(noted(condition));
      case Operation.Assign(int slot, var value) -> new Plan.Bind(slot, noted(value));
      case Operation.Extension(Block right) -> new Plan.LeftJoin(block(right, many, all), slots++);
      case Operation.Exists(Block pattern, int mark, var keep) ->
          exists(block(pattern, many, RowDemand.all(Slots.NONE, true)), mark, keep);
      case Operation.Minus(Block right, Slots shared) -> {
        Plan rows =
            new Plan.Distinct(
                block(right, Bound.NOTHING, RowDemand.all(shared, true)), shared.toArray());
        yield new Plan.Minus(
            item.repeatable() ? rows : once(rows, Slots.NONE, shared, false), shared.toArray());
      }
      case Operation.Union(var branches) ->
          new Plan.Union(
              branches.stream()
                  .map(
                      branch ->
                          block(
                              branch,
                              bound,
                              new RowDemand(
                                  demand.live(),
                                  demand.distinct(),
                                  demand.rows(),
                                  demand.forgets())))
                  .toList());
      case Operation.Values(Algebra.Values(var columns, var rows), _) -> {
        rows.forEach(row -> row.forEach(this::noted));
        yield new Plan.Values(columns.stream().mapToInt(Integer::intValue).toArray(), rows);
      }
      case Operation.Values(var table, _) ->
          new Plan.External(Operators.table((Algebra.Table) table));
      case Operation.Subquery subquery -> joined(item, subquery, method, bound, demand);
      case Operation.Service(var service) -> service(item, service, bound, demand);
      case Operation.GraphNames(int slot, Block probe, Block scan) -> {
        Plan exists =
            exists(block(probe, bound.after(item), RowDemand.all(Slots.NONE, true)), slots++, true);
        RowDemand names =
            new RowDemand(demand.live().with(slot), demand.distinct(), demand.rows(), false);
        yield bound.certain().has(slot)
            ? exists
            : new Plan.External(
                leaves.graphNames(
                    slot, Operators.compile(exists), Operators.compile(block(scan, bound, names))));
      }
      case Operation.PerGraph(int slot, int parameter, Block body) ->
          new Plan.ForEach(slot, parameter, block(body, many, all));
    };
  }

  /** A subquery, joined to the rows before it. */
  private Plan joined(
      Item item,
      Operation.Subquery subquery,
      Choices.Method method,
      Bound bound,
      RowDemand demand) {
    Slots visible = item.variables().possible().and(demand.live().plus(bound.possible()));
    Slots seeds = subquery.seeded(method, bound.certain());
    Slots keys = seeds.plus(subquery.substituted());
    if (bound.unit() && keys.isEmpty()) {
      RowDemand own = new RowDemand(visible, demand.distinct(), demand.rows(), demand.forgets());
      return subquery(subquery, 0, own, Long.MAX_VALUE);
    }
    Plan rows =
        subquery(
            subquery.given(keys), 0, RowDemand.all(visible, demand.distinct()), Long.MAX_VALUE);
    if (!item.repeatable()) {
      return once(rows, keys, visible, !seeds.isEmpty());
    }
    if (keys.isEmpty()) {
      return new Plan.HashJoin(rows, visible.toArray());
    }
    return seeds.isEmpty()
        ? new Plan.Correlated(rows, keys.toArray(), visible.toArray())
        : new Plan.Seeded(rows, keys.toArray(), visible.toArray());
  }

  /** An endpoint that gets no keys is asked once, however many batches are joined to it. */
  private Plan service(Item item, Algebra.Service service, Bound bound, RowDemand demand) {
    Slots own = item.variables().possible();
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
  private Plan once(Plan body, Slots keys, Slots joined, boolean together) {
    return new Plan.External(
        new OnceOperator(body, keys.toArray(), joined.toArray(), slots++, together));
  }

  private Plan subquery(Operation.Subquery subquery, int depth, RowDemand demand, long needed) {
    if (depth == subquery.modifiers().size()) {
      Slots given = subquery.substituted();
      if (given.isEmpty()
          && needed != Long.MAX_VALUE
          && subquery.body().items().size() == 1
          && subquery.body().items().getFirst().operation()
              instanceof Operation.Service(var service)) {
        // Nothing lies between the SERVICE and the LIMIT, so the endpoint can apply it.
        return new Plan.External(
            leaves.service(
                service,
                new Leaves.ServiceUse(true, needed, demand.forgets(), demand.live()::has)));
      }
      return block(subquery.body(), new Bound(given, given, given.isEmpty()), demand);
    }
    Algebra modifier = subquery.modifiers().get(depth);
    RowDemand below = SubqueryModifiers.below(modifier, demand);
    if (shipped == null && mode == Mode.FRAGMENTS && subquery.substituted().isEmpty()) {
      Plan count = quickCount(modifier, subquery.body(), demand);
      Plan inStores = count != null ? count : reduced(subquery, modifier, below, needed);
      if (inStores != null) {
        return inStores;
      }
    }
    SubqueryModifiers.expressions(modifier).forEach(this::noted);
    long neededBelow =
        switch (modifier) {
          case Algebra.Window _ -> below.rows();
          case Algebra.Project _ -> needed;
          default -> Long.MAX_VALUE;
        };
    Plan input = subquery(subquery, depth + 1, below, neededBelow);
    Plan plan = SubqueryModifiers.apply(modifier, input, needed);
    if (shipped != null && subquery.substituted().isEmpty() && subquery.readsBody(depth)) {
      expect(modifier, subquery.body(), modifier instanceof Algebra.Order ? needed : demand.rows());
    }
    return demand.forgets() && !(modifier instanceof Algebra.Project)
        ? SubqueryModifiers.spilling(plan)
        : plan;
  }

  private void expect(Algebra modifier, Block body, long rows) {
    expectedBytes = Math.max(expectedBytes, ShardMemory.bytes(modifier, body, rows, sources));
  }

  private @Nullable Plan quickCount(Algebra modifier, Block body, RowDemand demand) {
    if (!QuickCount.applies(modifier, body) || !sources.isLocal(body.items().getFirst().id())) {
      return QuickCount.of(modifier, body, sources, leaves, keySlot, demand.forgets());
    }
    Pattern counted = (Pattern) body.items().getFirst().operation();
    readLocally(counted);
    return QuickCount.local(modifier, counted, sources.catalog());
  }

  /** A modifier and the body below it as a {@link Reduction}; null if that does not apply. */
  private @Nullable Plan reduced(
      Operation.Subquery subquery, Algebra modifier, RowDemand demand, long needed) {
    List<Part> parts = parts(subquery.body(), Bound.NOTHING);
    Site site = parts.size() == 1 ? parts.getFirst().site() : null;
    if (site == null || !Reduction.applies(modifier, needed, site)) {
      return null;
    }
    Reduction reduction = new Reduction(modifier, needed, slots++);
    // Rows of several stores pass a DISTINCT at the gateway, which holds their terms.
    boolean forgets = demand.forgets() && Long.bitCount(site.stores()) == 1;
    RowDemand whole = new RowDemand(demand.live(), demand.distinct(), Long.MAX_VALUE, forgets);
    Plan merged =
        reduction.atGateway(remote(subquery.body(), parts.getFirst(), site, whole, reduction));
    return forgets ? SubqueryModifiers.spilling(merged) : merged;
  }

  private Plan walk(Operation.Walk walk, Choices.Method method, Bound bound) {
    Algebra.Closure path = Walks.oriented(walk, method);
    int start = slots++;
    int end = slots++;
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
              ? exists(
                  block(
                      walk.membership(),
                      new Bound(node, node, false),
                      RowDemand.all(Slots.NONE, true)),
                  slots++,
                  true)
              : distinctJoin(walk.membership(), Slots.of(origin), node);
      stages.add(uncounted(member, from));
    }
    stages.add(uncounted(new Plan.Bind(start, noted(path.subject()))));
    stages.add(uncounted(new Plan.Bind(end, noted(path.object()))));
    Plan step =
        block(
            walk.step(),
            new Bound(known.with(path.from()), walk.graph().with(path.from()), false),
            RowDemand.all(walk.graph().with(path.from()).with(path.to()), true));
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
                walk.graph().toArray()),
            start));
    stages.add(
        uncounted(
            path.object() instanceof Operand.Variable(int slot)
                ? new Plan.Bind(slot, new Operand.Variable(end))
                : new Plan.Sequence(List.of()),
            end));
    return new Plan.Sequence(stages);
  }

  /** Joins the distinct values that a block gives some slots, when it is given some of them. */
  private Plan distinctJoin(Block block, Slots given, Slots wanted) {
    Plan rows =
        new Plan.Distinct(
            block(block, new Bound(given, given, given.isEmpty()), RowDemand.all(wanted, true)),
            wanted.toArray());
    return given.isEmpty()
        ? new Plan.HashJoin(rows, wanted.toArray())
        : new Plan.Seeded(rows, given.toArray(), wanted.toArray());
  }

  private Plan exists(Plan pattern, int mark, @Nullable Boolean keep) {
    Plan exists = new Plan.Exists(pattern, slots++, mark);
    if (keep == null) {
      return exists;
    }
    Expression marked = new Operand.Variable(mark);
    return new Plan.Sequence(
        List.of(
            uncounted(exists),
            uncounted(
                new Plan.Filter(keep ? marked : new Expression.Call("!", List.of(marked))), mark)));
  }

  private void readLocally(Pattern pattern) {
    readsCopy = true;
    restricted |= sources.isRestricted(pattern);
  }

  /** Notes the parameters that a fragment will need. */
  private Expression noted(Expression expression) {
    if (expression instanceof Operand.Parameter(int index) && shipped != null) {
      SizeLimit.SENT_CONSTANTS.check(index + 1);
      shipped.set(index);
    } else if (expression instanceof Expression.Call call) {
      call.arguments().forEach(this::noted);
    }
    return expression;
  }
}
