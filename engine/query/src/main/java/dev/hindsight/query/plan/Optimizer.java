package dev.hindsight.query.plan;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the items of each block, by dynamic programming over the sets of items placed. Only the
 * most promising sets of each size are kept, so a block of a few items is searched in full and one
 * of forty still takes milliseconds.
 */
public final class Optimizer {
  /** About how many moves are costed in one block. */
  private static final int MOVES_PER_BLOCK = 1500;

  /** In a block of hundreds of items, only so many are costed, whatever that does to the plan. */
  private static final int MOST_MOVES_PER_BLOCK = 50_000;

  /** When unfinished plans are compared, each row in flight is charged for a further probe. */
  private static final double PENDING_ROW_MICROS = Work.KEY_MICROS + Work.PROBE_MICROS;

  /**
   * A cheaper plan would not repay the search that follows the greedy one: a copy's probes take a
   * quarter of what they count for.
   */
  private static final double WIDE_SEARCH_MICROS = 600;

  private static final List<Choices.Method> ALL_METHODS = List.of(Choices.Method.values());

  private static final ScopedValue<Deadline> DEADLINE = ScopedValue.newInstance();

  private record Option(int position, Choices.Method method) {}

  private record Situation(int block, Slots certain, Slots possible, int magnitude) {}

  /** Narrows the legal next moves to those worth costing. */
  private interface Policy {
    List<Option> consider(PartialPlan plan, List<Option> legal);
  }

  private final Map<Situation, PartialPlan> planned = new HashMap<>();
  private final CostModel model;
  private final Policy policy;
  private final long unmerged;

  /** A greedy order that promises less work is not worth a wider search. */
  private double goodEnoughMicros;

  /** How often a policy has left more than one move to cost. */
  private int choices;

  private Optimizer(
      QueryBlocks outline,
      Catalog catalog,
      long stores,
      long shapeClass,
      Estimates estimates,
      Policy policy) {
    this(outline, catalog, stores, shapeClass, estimates, policy, 0);
  }

  private Optimizer(
      QueryBlocks outline,
      Catalog catalog,
      long stores,
      long shapeClass,
      Estimates estimates,
      Policy policy,
      long unmerged) {
    this.unmerged = unmerged;
    Sources sources =
        new Sources(
                outline,
                catalog,
                stores,
                true,
                ShapeClass.isOnCopy(shapeClass) ? Coverage.ALL : Coverage.NONE)
            .with(estimates.colocation());
    model =
        new CostModel(
            sources,
            new Cardinalities(outline, catalog, shapeClass, sources),
            estimates,
            outline.merges(),
            unmerged,
            this::plan);
    this.policy = policy;
  }

  /** Runs searches that end with their request. It is for a thread that runs no fibers. */
  public static <T> T until(Deadline deadline, Supplier<T> planning) {
    deadline.check();
    return ScopedValue.where(DEADLINE, deadline).call(planning::get);
  }

  /** The cheapest plan found. With {@link Estimates#CATALOG}, the baseline. */
  public static Choices choose(
      QueryBlocks outline, Catalog catalog, long shapeClass, Estimates estimates) {
    return search(
        outline,
        catalog,
        shapeClass,
        estimates,
        ShapeClass.isOnCopy(shapeClass) ? Optimizer::sensibleOnCopy : Optimizer::sensible);
  }

  /**
   * As {@link #choose} for a single run on a copy, whose search must not cost more than it saves.
   */
  public static Choices chooseForOneRun(QueryBlocks outline, Catalog catalog, long shapeClass) {
    Optimizer optimizer =
        new Optimizer(
            outline, catalog, -1L, shapeClass, Estimates.CATALOG, Optimizer::sensibleOnCopy);
    optimizer.goodEnoughMicros = WIDE_SEARCH_MICROS;
    return optimizer.best(outline);
  }

  /** The baseline on the stores if those in a mask were all. No other store's counts shape it. */
  public static Choices within(
      long stores, QueryBlocks outline, Term[] parameters, Catalog catalog) {
    long shapeClass = ShapeClass.within(stores, outline, parameters, catalog);
    return new Optimizer(
            outline, catalog, stores, shapeClass, Estimates.CATALOG, Optimizer::sensible)
        .best(outline);
  }

  /**
   * The given orders, methods and merges, with new predictions. It throws if they are not legal
   * here.
   */
  public static Choices cost(
      QueryBlocks outline, Catalog catalog, long shapeClass, Estimates estimates, Choices fixed) {
    Policy asGiven =
        (plan, legal) -> {
          requireFit(fixed.blocks().size() == outline.blocks());
          List<Choices.Move> moves = fixed.blocks().get(plan.block().id());
          requireFit(moves.size() == plan.block().items().size());
          Choices.Move move = moves.get(plan.placed().size());
          Option option = new Option(move.position(), move.method());
          requireFit(legal.contains(option));
          return List.of(option);
        };
    return new Optimizer(outline, catalog, -1L, shapeClass, estimates, asGiven, fixed.unmerged())
        .best(outline);
  }

  static void requireFit(boolean fits) {
    if (!fits) {
      throw new IllegalArgumentException("the plan is not one of this shape");
    }
  }

  /** A plan that promises under half the work of a given one, if there is one. */
  public static Optional<Choices> better(
      QueryBlocks outline, Catalog catalog, long shapeClass, Estimates estimates, Choices given) {
    double micros = cost(outline, catalog, shapeClass, estimates, given).costMicros();
    return Optional.of(choose(outline, catalog, shapeClass, estimates))
        .filter(best -> 2 * best.costMicros() < micros);
  }

  /** The cheapest plan in which one block has a given order. */
  static Choices reordered(
      QueryBlocks outline, Catalog catalog, Estimates estimates, Block block, int[] positions) {
    return search(
        outline,
        catalog,
        0,
        estimates,
        (plan, legal) -> {
          if (plan.block().id() != block.id()) {
            return sensible(plan, legal);
          }
          int position = positions[plan.placed().size()];
          return legal.stream().filter(option -> option.position == position).toList();
        });
  }

  /** Any legal plan, apt to change its order as it runs, for showing that no answer changes. */
  public static Choices random(QueryBlocks outline, Catalog catalog, RandomGenerator random) {
    Choices any =
        search(
            outline,
            catalog,
            0,
            (_, _) -> Math.exp(random.nextGaussian()),
            (_, legal) -> List.of(legal.get(random.nextInt(legal.size()))));
    long bits = any.id();
    return new Choices(
        any.blocks(), any.costMicros(), random.nextInt(4), bits % 8 == 0 ? bits / 8 : 0);
  }

  private static Choices search(
      QueryBlocks outline, Catalog catalog, long shapeClass, Estimates estimates, Policy policy) {
    return new Optimizer(outline, catalog, -1L, shapeClass, estimates, policy).best(outline);
  }

  private Choices best(QueryBlocks outline) {
    PartialPlan best = plan(outline.root(), RowEstimate.unit(outline.slots()));
    List<List<Choices.Move>> blocks =
        new ArrayList<>(Collections.nCopies(outline.blocks(), List.of()));
    best.collect(blocks);
    return new Choices(List.copyOf(blocks), best.micros()).withUnmerged(unmerged);
  }

  /** The ways in which an item can run, given what is bound. */
  static List<Choices.Method> methods(Item item, Slots certain, Slots possible) {
    return switch (item.operation()) {
      case Operation.Walk walk -> Walks.methods(walk, certain);
      case Pattern pattern when possible.has(pattern.subject()) && possible.has(pattern.object()) ->
          ALL_METHODS;
      case Pattern pattern when possible.has(pattern.subject()) || possible.has(pattern.object()) ->
          List.of(Choices.Method.BIND, Choices.Method.FETCH);
      case Operation.Subquery subquery when certain.meets(subquery.seeds()) ->
          List.of(Choices.Method.BIND, Choices.Method.FETCH);
      default -> List.of(Choices.Method.BIND);
    };
  }

  /** Whether the item sees all bindings of its input, so that later items can run beside it. */
  static boolean sendsAll(Item item, Choices.Method method) {
    return switch (item.operation()) {
      case Pattern _ -> method == Choices.Method.BIND;
      case Operation.Subquery _ -> false;
      default -> true;
    };
  }

  /** The variables whose values go with an item to the stores. */
  static Slots keys(Item item, Choices.Method method, Slots possible) {
    Slots bound = item.variables().mentioned().and(possible);
    return switch (item.operation()) {
      case Pattern pattern ->
          switch (method) {
            case BIND -> bound;
            case BIND_SUBJECT -> bound.minus(Slots.of(pattern.object()));
            case BIND_OBJECT -> bound.minus(Slots.of(pattern.subject()));
            case FETCH -> bound.minus(Slots.of(pattern.subject(), pattern.object()));
          };
      case Operation.Subquery subquery ->
          subquery.substituted().plus(subquery.seeded(method, possible));
      case Operation.Values _, Operation.Minus _ -> Slots.NONE;
      default -> bound;
    };
  }

  private PartialPlan plan(Block block, RowEstimate outer) {
    RowEstimate entry = outer.without(block.hidden());
    Slots mentioned = block.mentioned();
    var situation =
        new Situation(
            block.id(),
            entry.certain().and(mentioned),
            entry.possible().and(mentioned),
            Math.getExponent(entry.rows()) / 2);
    PartialPlan best = planned.get(situation);
    if (best == null) {
      best = search(block, entry, situation.possible.fingerprint());
      planned.put(situation, best);
    }
    return best;
  }

  /** A greedy order comes first. Its cost bounds the search. */
  private PartialPlan search(Block block, RowEstimate entry, long entryKey) {
    int size = block.items().size();
    int width = MOVES_PER_BLOCK / Math.max(1, size * size);
    int before = choices;
    PartialPlan greedy =
        requireNonNull(search(block, entry, entryKey, 1, Double.POSITIVE_INFINITY));
    if (choices == before || width <= 1 || greedy.micros() < goodEnoughMicros) {
      return greedy;
    }
    PartialPlan best = search(block, entry, entryKey, width, greedy.micros());
    return best != null && best.micros() <= greedy.micros() ? best : greedy;
  }

  /** Keeps so many plans of each size. Null if all of those pass the bound. */
  private @Nullable PartialPlan search(
      Block block, RowEstimate entry, long entryKey, int width, double bound) {
    List<PartialPlan> level = List.of(PartialPlan.start(block, entry));
    for (int placed = 0; placed < block.items().size(); placed++) {
      if (DEADLINE.isBound()) {
        DEADLINE.get().check();
      }
      Map<Slots, PartialPlan> bySet = new LinkedHashMap<>();
      for (PartialPlan plan : level) {
        List<Option> options = policy.consider(plan, legal(plan));
        choices += options.size() > 1 ? 1 : 0;
        for (Option option : options) {
          PartialPlan longer = model.append(plan, option.position, option.method, entryKey);
          if (!(longer.settledMicros() > bound)) {
            bySet.merge(
                longer.placed(),
                longer,
                (old, other) -> promise(other) < promise(old) ? other : old);
          }
        }
      }
      level = new ArrayList<>(bySet.values());
      level.sort(Comparator.comparingDouble(Optimizer::promise));
      level = level.subList(0, Math.min(width, level.size()));
    }
    return level.isEmpty() ? null : level.getFirst();
  }

  private static double promise(PartialPlan plan) {
    return plan.micros()
        + (plan.placed().size() == plan.block().items().size()
            ? 0
            : plan.estimate().rows() * PENDING_ROW_MICROS);
  }

  private static List<Option> legal(PartialPlan plan) {
    List<Option> options = new ArrayList<>();
    RowEstimate estimate = plan.estimate();
    for (int position = 0; position < plan.block().items().size(); position++) {
      Item item = plan.block().items().get(position);
      if (!plan.placed().has(position) && item.canRun(plan.placed(), estimate.certain())) {
        for (Choices.Method method : methods(item, estimate.certain(), estimate.possible())) {
          options.add(new Option(position, method));
        }
      }
    }
    return options;
  }

  /** Nothing is sent anywhere, so a pattern always takes all that is bound. */
  private static List<Option> sensibleOnCopy(PartialPlan plan, List<Option> legal) {
    legal.removeIf(
        option ->
            option.method != Choices.Method.BIND
                && plan.block().items().get(option.position).operation() instanceof Pattern);
    return sensible(plan, legal);
  }

  /**
   * A filter that can run does, the strictest first. A scan that joins nothing bound waits while
   * anything else can run.
   */
  private static List<Option> sensible(PartialPlan plan, List<Option> legal) {
    List<Option> anchored = new ArrayList<>(legal.size());
    Option eager = null;
    double least = Double.POSITIVE_INFINITY;
    for (Option option : legal) {
      Item item = plan.block().items().get(option.position);
      double kept =
          item.operation() instanceof Operation.Test(var condition)
              ? Cardinalities.selectivity(condition)
              : 1;
      if (item.isEager() && kept < least) {
        eager = option;
        least = kept;
      }
      boolean scans =
          item.operation() instanceof Pattern(Operand.Variable _, _, Operand.Variable _, _)
              && !item.variables().mentioned().meets(plan.estimate().possible());
      if (!scans || plan.placed().isEmpty()) {
        anchored.add(option);
      }
    }
    List<Option> worthCosting =
        eager != null ? List.of(eager) : anchored.isEmpty() ? legal : anchored;
    int most = MOST_MOVES_PER_BLOCK / plan.block().items().size();
    return worthCosting.size() <= most ? worthCosting : likeliest(plan, worthCosting, most);
  }

  /** Items that join what is bound come first, and those that start from everywhere last. */
  private static List<Option> likeliest(PartialPlan plan, List<Option> options, int most) {
    List<Option> joining = new ArrayList<>();
    List<Option> others = new ArrayList<>();
    List<Option> scans = new ArrayList<>();
    for (int at = 0; at < options.size() && joining.size() < most; at++) {
      Option option = options.get(at);
      Item item = plan.block().items().get(option.position);
      if (item.variables().mentioned().meets(plan.estimate().possible())) {
        joining.add(option);
      } else {
        (hasOpenEnds(item) ? scans : others).add(option);
      }
    }
    return Stream.of(joining, others, scans).flatMap(List::stream).limit(most).toList();
  }

  private static boolean hasOpenEnds(Item item) {
    return item.operation() instanceof Pattern(Operand.Variable _, _, Operand.Variable _, _)
        || (item.operation() instanceof Operation.Walk walk
            && !Walks.hasBoundEnd(walk, Slots.NONE));
  }
}
