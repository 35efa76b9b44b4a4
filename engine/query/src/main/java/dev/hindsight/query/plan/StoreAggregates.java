package dev.hindsight.query.plan;

import static dev.hindsight.operators.Plan.Stage.uncounted;
import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.Shortcut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Eager aggregation in stores. The fragment that binds what a group's aggregates read computes them
 * in part, for each tuple of the variables that are still needed. The steps before it give the
 * keys, all at once, and the steps after it run on its groups.
 *
 * <pre>
 * group by ?sex, AVG(?age)             group by ?sex, SUM(?sum) / SUM(?count)
 *   ?d :in :list                =>       ?d :in :list
 *   ?r :drug ?d; :sex ?sex; :age ?age    in stores: group by ?sex { ?r :drug ?d; ... }
 * </pre>
 *
 * <p>Counts of distinct subjects add up too, since a subject lies in one shard. That needs each
 * group of a shard to belong to a final group of its own.
 *
 * @param below the demand of the group on its rows
 * @param forgets whether the group's reader lets it spill
 */
record StoreAggregates(
    PlanBuilder builder,
    Sources sources,
    Leaves leaves,
    Block body,
    Algebra.Group group,
    RowDemand below,
    boolean forgets,
    int blindRows) {
  /** In blind rows. A fragment with fewer sends its rows. */
  private static final double LEAST_ROWS = 10;

  /** In blind rows. With more expected, one request would probably not hold the keys. */
  private static final double MOST_KEYS = 300;

  /** A guess at the values of a variable that no pattern binds, such as a year. */
  private static final double COMPUTED_VALUES = 50;

  /**
   * The part that aggregates.
   *
   * @param kept the variables that its groups have
   */
  private record Cut(
      List<Part> before, Part part, List<Part> after, PartialAggregates aggregates, Slots kept) {}

  /**
   * Null if no fragment suits.
   *
   * @param plain makes the group's plan without this, for runs with too many keys. If it is null,
   *     only a body that is one fragment suits.
   */
  @Nullable Plan plan(List<Part> parts, @Nullable Supplier<Plan> plain) {
    boolean mayCut =
        plain != null
            && builder.mayShipThirdLevel()
            && below.allowsMerging()
            && !body.isHuge()
            && body.items().stream().allMatch(Item::repeatable);
    for (int at = parts.size() - 1; at >= 0 && (mayCut || parts.size() == 1); at--) {
      Cut cut = cutAt(parts, at);
      if (cut != null && ((parts.size() == 1 && cut.aggregates.late().isEmpty()) || pays(cut))) {
        return at == 0 ? grouped(cut) : gathered(cut, requireNonNull(plain));
      }
    }
    return null;
  }

  private @Nullable Cut cutAt(List<Part> parts, int at) {
    Part part = parts.get(at);
    Site site = part.site();
    if (site == null || !isSentWhole(part, site, at == 0)) {
      return null;
    }
    List<Part> after = parts.subList(at + 1, parts.size());
    Slots later = after.stream().map(it -> it.mentioned(body)).reduce(Slots.NONE, Slots::plus);
    Bound bound = part.before().after(body, part.moves());
    Slots settled = part.mentioned(body).minus(later.minus(bound.certain()));
    PartialAggregates aggregates =
        PartialAggregates.of(
            group.aggregates(), settled, site.subject(), builder.mayShipThirdLevel());
    if (aggregates == null) {
      return null;
    }
    Slots keys = Slots.of(group.keys());
    Slots needed = keys.plus(later);
    // After later steps, a count of distinct subjects is taken once for each final group.
    if (aggregates.countsDistinct()
        && (!keys.containsAll(
                needed.plus(PartialAggregates.read(aggregates.late())).and(bound.possible()))
            || (!after.isEmpty()
                && (keys.isEmpty()
                    || !bound.certain().containsAll(later.and(bound.possible()))
                    || aggregates.early().stream().anyMatch(Aggregate::adds))))) {
      aggregates = aggregates.withoutDistinct();
    }
    Slots kept = needed.plus(PartialAggregates.read(aggregates.late())).and(bound.possible());
    return new Cut(parts.subList(0, at), part, after, aggregates, kept);
  }

  /** Whether each row comes from one shard, and that shard is given all that the row joins on. */
  private boolean isSentWhole(Part part, Site site, boolean isFirst) {
    Slots keys = part.mentioned(body).and(part.before().possible());
    return part.join() == null
        && (Long.bitCount(site.stores()) == 1 || site.subjects() == Subjects.COLOCATED)
        && (isFirst
            || (site.subject() != null
                && part.moves().getFirst().method() == Choices.Method.BIND
                && !keys.isEmpty()
                && part.before().certain().containsAll(keys)));
  }

  /** Whether the values of a variable no longer travel, and there are fewer groups than rows. */
  private boolean pays(Cut cut) {
    double keys = cut.part.moves().getFirst().rows();
    double groups = cut.kept.meets(cut.part.before().possible()) ? keys : 1;
    for (int slot : cut.kept.minus(cut.part.before().possible()).toArray()) {
      double values = new Domains(body, sources).values(cut.part, slot);
      groups *= values == 0 ? COMPUTED_VALUES : values;
    }
    double rows = cut.part.rows();
    return !cut.kept.containsAll(PartialAggregates.read(cut.aggregates.early()))
        && (blindRows == 0
            || (rows >= Math.max(LEAST_ROWS * blindRows, groups) && keys <= MOST_KEYS * blindRows));
  }

  private Plan gathered(Cut cut, Supplier<Plan> plain) {
    Slots keys = cut.part.mentioned(body).and(cut.part.before().possible());
    Slots live = keys.plus(cut.kept.and(cut.part.before().possible()));
    int countSlot = builder.merges().countSlot(below);
    return new Plan.External(
        leaves.gathering(
            Operators.compile(builder.stages(body, cut.before, below.ofAll(live))),
            (below.counted() ? live.with(countSlot).with(countSlot + 1) : live).toArray(),
            keys.toArray(),
            Operators.compile(grouped(cut)),
            Operators.compile(plain.get())));
  }

  /** The group's plan from the part that aggregates on. */
  private Plan grouped(Cut cut) {
    PartialAggregates.Stages stages = cut.aggregates.stages(builder::freshSlot);
    Site site = requireNonNull(cut.part.site());
    int countSlot = builder.merges().countSlot(below);
    Reduction reduction = reduction(cut.kept, stages.inShards(), countSlot);
    boolean isAlone = cut.before.isEmpty() && cut.after.isEmpty();
    // Rows of several stores pass a DISTINCT at the gateway, which holds their terms.
    boolean streams = isAlone && below.forgets() && Long.bitCount(site.stores()) == 1;
    RowDemand demand =
        new RowDemand(
            cut.kept.plus(PartialAggregates.read(cut.aggregates.early())),
            below.distinct(),
            Long.MAX_VALUE,
            streams,
            below.counted(),
            List.of());
    Plan rows = builder.remote(body, cut.part, site, demand, reduction);
    if (!isAlone || cut.aggregates.countsDistinct()) {
      rows = noting(cut, rows);
    }

    List<Aggregate> merging = new ArrayList<>(stages.merging());
    if (!cut.after.isEmpty()) {
      if (cut.aggregates.countsDistinct()) {
        rows = reduction(cut.kept, stages.merging(), Plan.Group.UNCOUNTED).atGateway(rows);
        merging.replaceAll(each -> takenOnce(each, stages.inShards()));
      }
      Slots live =
          Slots.of(group.keys())
              .plus(PartialAggregates.read(merging))
              .plus(PartialAggregates.read(cut.aggregates.late()));
      rows = inTurn(rows, List.of(uncounted(builder.stages(body, cut.after, below.ofAll(live)))));
    }
    merging.addAll(cut.aggregates.late());
    Plan merged = new Plan.Group(rows, Slots.of(group.keys()).toArray(), merging, countSlot);
    return inTurn(
        (isAlone ? streams : forgets) ? SubqueryModifiers.spilling(merged) : merged,
        stages.means());
  }

  private Reduction reduction(Slots keys, List<Aggregate> aggregates, int countSlot) {
    List<Integer> slots = Arrays.stream(keys.toArray()).boxed().toList();
    return new Reduction(
        new Algebra.Group(group.input(), slots, aggregates),
        Long.MAX_VALUE,
        builder.freshSlot(),
        countSlot);
  }

  /** Later steps may repeat a group, and that must not add to its distinct subjects. */
  private static Aggregate takenOnce(Aggregate merging, List<Aggregate> inShards) {
    return inShards.stream().anyMatch(each -> each.distinct() && each.slot() == merging.slot())
        ? PartialAggregates.of(Aggregate.Kind.MAX, merging)
        : merging;
  }

  /** The stores' plan, which notes its shortcuts, and asks nothing if there are no keys. */
  private Plan noting(Cut cut, Plan sent) {
    List<Shortcut> shortcuts =
        cut.aggregates.countsDistinct()
            ? List.of(Shortcut.AGGREGATED_IN_STORE, Shortcut.DISTINCT_IN_STORE)
            : List.of(Shortcut.AGGREGATED_IN_STORE);
    shortcuts.forEach(shortcut -> builder.planned().add(body, cut.part, shortcut));
    Operator asking = Operators.compile(sent);
    return new Plan.External(
        (run, keys, sink) -> {
          shortcuts.forEach(run::took);
          return keys.size() == 0 || asking.run(run, keys, sink);
        });
  }

  private static Plan inTurn(Plan first, List<Plan.Stage> rest) {
    List<Plan.Stage> stages = new ArrayList<>(rest);
    stages.addFirst(uncounted(first));
    return rest.isEmpty() ? first : new Plan.Sequence(stages);
  }
}
