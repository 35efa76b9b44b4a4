package dev.hindsight.query.plan;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.engine.Plan;
import dev.hindsight.engine.fragment.Fragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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

  /** A plan, and the width of its batches. */
  public record Built(Plan plan, int slots) {}

  /** What is bound at some point. If {@code unit}, the input is the one empty row, once. */
  private record Bound(Slots certain, Slots possible, boolean unit) {
    static final Bound NOTHING = new Bound(Slots.NONE, Slots.NONE, true);

    static Bound only(int slot) {
      return new Bound(Slots.NONE.with(slot), Slots.NONE.with(slot), false);
    }

    Bound after(Item item) {
      return new Bound(
          certain.plus(item.variables().certain()),
          possible.plus(item.variables().possible()),
          false);
    }

    Bound without(Slots slots) {
      return new Bound(certain.minus(slots), possible.minus(slots), false);
    }
  }

  /** Moves that make one stage: a fragment if there is a site, else one item at the gateway. */
  private record Part(List<Choices.Move> moves, @Nullable Site site, Bound before) {}

  private static final int[] NONE_DEAD = {};

  private final Outline outline;
  private final Choices choices;
  private final Sources sources;
  private final Mode mode;
  private final Leaves leaves;
  private final int keySlot;
  private int slots;

  /** The parameters of the fragment being built; null at the gateway. */
  private @Nullable Slots shipped;

  private PlanBuilder(Outline outline, Choices choices, Sources sources, Mode mode, Leaves leaves) {
    this.outline = outline;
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
            new Demand(Slots.of(outline.shape().outputs()), false, Long.MAX_VALUE, true));
    return new Built(plan, builder.slots);
  }

  private Plan block(Block block, Bound entry, Demand demand) {
    Slots hidden = block.hidden().and(entry.possible);
    if (hidden.isEmpty()) {
      return stages(block, parts(block, entry), demand);
    }
    List<Plan.Stage> stages = new ArrayList<>();
    List<Plan.Stage> merges = new ArrayList<>();
    for (int slot : hidden.toArray()) {
      int aside = slots++;
      stages.add(stage(new Plan.Bind(aside, new Operand.Variable(slot)), slot));
      merges.add(stage(new Plan.Bind(slot, new Operand.Variable(aside)), aside));
    }
    stages.add(
        stage(
            stages(
                block,
                parts(block, entry.without(hidden)),
                Demand.all(demand.live().plus(hidden), demand.distinct()))));
    stages.addAll(merges);
    return new Plan.Sequence(stages);
  }

  private List<Part> parts(Block block, Bound entry) {
    List<Choices.Move> moves = choices.blocks().get(block.id());
    List<Part> parts = new ArrayList<>();
    Slots placed = Slots.NONE;
    Bound bound = entry;
    Site open = null;
    for (Choices.Move move : moves) {
      Item item = block.items().get(move.position());
      if (placed.has(move.position())
          || !placed.containsAll(item.after())
          || !bound.certain.containsAll(item.needs())
          || !Planner.methods(item, bound.certain, bound.possible).contains(move.method())) {
        throw new IllegalArgumentException(
            "these choices are not legal for shape " + outline.shape().id());
      }
      boolean whole = Planner.sendsAll(item, move.method());
      Site longer =
          open == null || !whole ? null : open.extend(item, bound.certain, bound.possible, sources);
      if (longer != null) {
        parts.getLast().moves.add(move);
        open = longer;
      } else {
        boolean travels =
            shipped == null && (mode == Mode.FRAGMENTS || item.operation() instanceof Pattern);
        Site site = travels ? Site.start(item, bound.certain, sources) : null;
        parts.add(new Part(new ArrayList<>(List.of(move)), site, bound));
        open = mode == Mode.FRAGMENTS && whole ? site : null;
      }
      placed = placed.with(move.position());
      bound = bound.after(item);
    }
    if (moves.size() != block.items().size()) {
      throw new IllegalArgumentException(
          "these choices leave out items of shape " + outline.shape().id());
    }
    return parts;
  }

  private Plan stages(Block block, List<Part> parts, Demand demand) {
    Plan.Stage[] stages = new Plan.Stage[parts.size()];
    boolean distinct = demand.distinct() && block.repeatable();
    Slots live = demand.live();
    for (int at = parts.size() - 1; at >= 0; at--) {
      Part part = parts.get(at);
      Slots mentioned = mentioned(block, part);
      Demand own =
          part.before.unit
              ? new Demand(live, distinct, demand.rows(), demand.forgets())
              : Demand.all(live, distinct);
      Choices.Move first = part.moves.getFirst();
      Item item = block.items().get(first.position());
      Plan plan =
          part.site == null
              ? item(item, first.method(), part.before, own)
              : remote(block, part, part.site, own);
      stages[at] =
          new Plan.Stage(
              plan,
              part.moves.size() == 1 ? item.id() : Plan.Stage.UNCOUNTED,
              mentioned.minus(live).toArray(),
              anchor(block, parts, at));
      live = live.plus(mentioned);
    }
    return new Plan.Sequence(List.of(stages));
  }

  /** The earliest stage whose input already has this one's keys, and not many more of them. */
  private int anchor(Block block, List<Part> parts, int at) {
    Part part = parts.get(at);
    Item item = block.items().get(part.moves.getFirst().position());
    double rows = part.moves.getFirst().rows();
    if (shipped != null || mode != Mode.FRAGMENTS || item.isEager() || rows < 0.3) {
      return at;
    }
    Slots keys = Planner.keys(item, part.moves.getFirst().method(), part.before.possible);
    for (int earlier = 0; earlier < at; earlier++) {
      if (parts.get(earlier).before.certain.containsAll(keys)
          && parts.get(earlier).moves.getFirst().rows() <= 2 * rows + 32) {
        return earlier;
      }
    }
    return at;
  }

  private Plan remote(Block block, Part part, Site site, Demand demand) {
    Choices.Move first = part.moves.getFirst();
    Item item = block.items().get(first.position());
    if (mode == Mode.OVERLAY && item.operation() instanceof Pattern pattern) {
      return overlay(pattern);
    }
    Slots keys = Planner.keys(item, first.method(), part.before.possible);
    Slots settled = keys.and(part.before.certain);
    Slots bindable = Slots.NONE;
    List<Part> inner = new ArrayList<>();
    Bound bound = new Bound(settled, keys, keys.isEmpty());
    for (Choices.Move move : part.moves) {
      inner.add(new Part(List.of(move), null, bound));
      bound = bound.after(block.items().get(move.position()));
      bindable = bindable.plus(block.items().get(move.position()).variables().possible());
    }
    // A triple held by two stores counts once, which can only be seen from all of its terms.
    boolean overlaps = Long.bitCount(site.stores()) > 1 && !demand.distinct();
    Slots outputs =
        (overlaps ? bindable : bindable.and(demand.live().plus(part.before.possible)))
            .minus(settled);

    shipped = Slots.NONE;
    Demand wanted = Demand.all(outputs, demand.distinct());
    Plan plan =
        inner.size() == 1
            ? item(item, first.method(), inner.getFirst().before, wanted)
            : stages(block, inner, wanted);
    Fragment fragment =
        new Fragment(
            plan,
            slots + 1,
            outline.items(),
            requireNonNull(shipped).toArray(),
            keys.toArray(),
            outputs.toArray(),
            demand.distinct() && !outputs.containsAll(bindable.minus(settled)));
    shipped = null;
    Pattern route = item.operation() instanceof Pattern pattern ? pattern : null;
    return new Plan.External(
        leaves.remote(
            new Leaves.Dispatch(
                fragment,
                site.stores(),
                route,
                keySlot,
                inner.size() == 1 ? Plan.Stage.UNCOUNTED : item.id(),
                demand.rows(),
                demand.forgets())));
  }

  private Plan overlay(Pattern pattern) {
    List<Operand> places = pattern.places();
    int[] quad = IntStream.range(slots, slots + 4).toArray();
    slots += quad.length;
    List<Operand> copies = Arrays.stream(quad).<Operand>mapToObj(Operand.Variable::new).toList();
    Pattern stored = new Pattern(copies.get(0), copies.get(1), copies.get(2), copies.get(3));
    Fragment fragment =
        new Fragment(stored.match(false), slots + 1, 0, new int[0], quad, quad, false);
    List<Plan.Stage> stages = new ArrayList<>();
    for (int i = 0; i < places.size(); i++) {
      stages.add(stage(new Plan.Bind(quad[i], places.get(i))));
    }
    var dispatch =
        new Leaves.Dispatch(
            fragment,
            sources.layout().allStores(),
            stored,
            keySlot,
            Plan.Stage.UNCOUNTED,
            Long.MAX_VALUE,
            false);
    stages.add(
        stage(new Plan.External(leaves.overlay(dispatch, pattern.graph() != null, slots++))));
    for (int i = 0; i < places.size(); i++) {
      if (places.get(i) instanceof Operand.Variable(int slot)) {
        stages.add(stage(new Plan.Bind(slot, copies.get(i))));
      }
    }
    stages.add(stage(new Plan.Sequence(List.of()), quad));
    return new Plan.Sequence(stages);
  }

  private Plan item(Item item, Choices.Method method, Bound bound, Demand demand) {
    Bound many = new Bound(bound.certain, bound.possible, false);
    Demand all = Demand.all(demand.live(), demand.distinct());
    return switch (item.operation()) {
      case Pattern pattern -> {
        pattern.places().forEach(this::noted);
        yield pattern.match(
            demand.distinct()
                && !demand.live().meets(item.variables().possible().minus(bound.certain)));
      }
      case Operation.Walk walk -> walk(walk, method);
      case Operation.Test(var condition) -> new Plan.Filter(noted(condition));
      case Operation.Assign(int slot, var value) -> new Plan.Bind(slot, noted(value));
      case Operation.Extension(Block right) -> new Plan.LeftJoin(block(right, many, all), slots++);
      case Operation.Exists(Block pattern, int mark, var keep) ->
          exists(block(pattern, many, Demand.all(Slots.NONE, true)), mark, keep);
      case Operation.Minus(Block right, Slots shared) ->
          new Plan.Minus(
              new Plan.Distinct(
                  block(right, Bound.NOTHING, Demand.all(shared, true)), shared.toArray()),
              shared.toArray());
      case Operation.Union(var branches) ->
          new Plan.Union(
              branches.stream()
                  .map(
                      branch ->
                          block(
                              branch,
                              bound,
                              new Demand(demand.live(), demand.distinct(), demand.rows(), false)))
                  .toList());
      case Operation.Values(Algebra.Values(var columns, var rows)) -> {
        rows.forEach(row -> row.forEach(this::noted));
        yield new Plan.Values(columns.stream().mapToInt(Integer::intValue).toArray(), rows);
      }
      case Operation.Subquery subquery -> {
        Slots visible = item.variables().possible().and(demand.live().plus(bound.possible));
        if (!subquery.substituted().isEmpty()) {
          yield new Plan.Correlated(
              subquery(subquery, 0, Demand.all(visible, demand.distinct()), Long.MAX_VALUE),
              subquery.substituted().toArray(),
              visible.toArray());
        }
        yield bound.unit
            ? subquery(
                subquery,
                0,
                new Demand(visible, demand.distinct(), demand.rows(), demand.forgets()),
                Long.MAX_VALUE)
            : new Plan.HashJoin(
                subquery(subquery, 0, Demand.all(visible, demand.distinct()), Long.MAX_VALUE),
                visible.toArray());
      }
      case Operation.Service(var service) -> new Plan.External(leaves.service(service));
      case Operation.GraphNames(int slot) -> new Plan.External(leaves.graphNames(slot));
      case Operation.PerGraph(int slot, int parameter, Block body) ->
          new Plan.ForEach(slot, parameter, block(body, many, all));
    };
  }

  private Plan subquery(Operation.Subquery subquery, int depth, Demand demand, long needed) {
    if (depth == subquery.modifiers().size()) {
      Slots given = subquery.substituted();
      return block(subquery.body(), new Bound(given, given, given.isEmpty()), demand);
    }
    Algebra modifier = subquery.modifiers().get(depth);
    Plan count =
        shipped == null && mode == Mode.FRAGMENTS && subquery.substituted().isEmpty()
            ? QuickCount.of(modifier, subquery.body(), sources, leaves, keySlot, demand.forgets())
            : null;
    if (count != null) {
      return count;
    }
    Modifiers.expressions(modifier).forEach(this::noted);
    Demand below = Modifiers.below(modifier, demand);
    long neededBelow =
        switch (modifier) {
          case Algebra.Window _ -> below.rows();
          case Algebra.Project _ -> needed;
          default -> Long.MAX_VALUE;
        };
    return Modifiers.apply(modifier, subquery(subquery, depth + 1, below, neededBelow), needed);
  }

  private Plan walk(Operation.Walk walk, Choices.Method method) {
    Algebra.Closure path = Walks.oriented(walk, method);
    int start = slots++;
    int end = slots++;
    int from = walk.closure().from();
    Operand.Variable origin = new Operand.Variable(from);
    List<Plan.Stage> stages = new ArrayList<>();
    if (method == Choices.Method.FETCH) {
      Plan starts =
          new Plan.Distinct(
              block(walk.starts(), Bound.NOTHING, Demand.all(Slots.of(origin), true)),
              new int[] {from});
      stages.add(stage(new Plan.HashJoin(starts, new int[] {from})));
      stages.add(stage(new Plan.Bind(((Operand.Variable) path.subject()).slot(), origin), from));
    } else if (walk.checks(path.subject())) {
      stages.add(stage(new Plan.Bind(from, path.subject())));
      stages.add(
          stage(
              exists(
                  block(walk.membership(), Bound.only(from), Demand.all(Slots.NONE, true)),
                  slots++,
                  true),
              from));
    }
    stages.add(stage(new Plan.Bind(start, noted(path.subject()))));
    stages.add(stage(new Plan.Bind(end, noted(path.object()))));
    Plan step =
        block(
            walk.step(),
            Bound.only(path.from()),
            Demand.all(Slots.NONE.with(path.from()).with(path.to()), true));
    stages.add(
        stage(
            new Plan.Closure(
                start, end, step, path.from(), path.to(), path.reflexive(), path.transitive()),
            start));
    stages.add(
        stage(
            path.object() instanceof Operand.Variable(int slot)
                ? new Plan.Bind(slot, new Operand.Variable(end))
                : new Plan.Sequence(List.of()),
            end));
    return new Plan.Sequence(stages);
  }

  private Plan exists(Plan pattern, int mark, @Nullable Boolean keep) {
    Plan exists = new Plan.Exists(pattern, slots++, mark);
    if (keep == null) {
      return exists;
    }
    Expression marked = new Operand.Variable(mark);
    return new Plan.Sequence(
        List.of(
            stage(exists),
            stage(
                new Plan.Filter(keep ? marked : new Expression.Call("!", List.of(marked))), mark)));
  }

  /** Notes the parameters that a fragment will need. */
  private Expression noted(Expression expression) {
    if (expression instanceof Operand.Parameter(int index) && shipped != null) {
      shipped = shipped.with(index);
    } else if (expression instanceof Expression.Call call) {
      call.arguments().forEach(this::noted);
    }
    return expression;
  }

  private static Slots mentioned(Block block, Part part) {
    return part.moves.stream()
        .map(move -> block.items().get(move.position()).variables().mentioned())
        .reduce(Slots.NONE, Slots::plus);
  }

  private static Plan.Stage stage(Plan plan, int... dead) {
    return new Plan.Stage(
        plan, Plan.Stage.UNCOUNTED, dead.length == 0 ? NONE_DEAD : dead, Integer.MAX_VALUE);
  }
}
