package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.PathQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;

/** Predicts the rows and the {@link Work} of one more item in a plan. */
final class CostModel {
  /** The share of rows whose computed key is taken to fail. Each of them joins every row. */
  private static final double KEYLESS_SHARE = 0.05;

  private static final double EXPRESSION_MICROS = 0.05;
  private static final double WALK_LEVELS = 4;

  /** Of deciding whether a path connects a row's two ends, once the edges are known. */
  private static final double PAIR_MICROS = Work.PROBE_MICROS;

  private static final double UNKNOWN_ROWS = 100;
  private static final double LEAST_ROWS = 1e-9;

  /** A gateway does not remember a longer answer from one batch to the next. */
  private static final double KEPT_ROWS = 32_768;

  /** What a text index is expected to give. A search that finds none soon has one built. */
  private static final double SEARCH_ROWS = 2_000;

  private final Sources sources;
  private final Cardinalities cardinalities;
  private final Estimates estimates;
  private final MergeEstimates merges;

  /** As in {@link Choices#unmerged}. */
  private final long unmerged;

  private final BiFunction<Block, RowEstimate, PartialPlan> optimizer;

  /** What an item does, apart from where it runs. */
  private record Effect(
      double fanOut, double micros, boolean learnable, List<PartialPlan> nested) {}

  CostModel(
      Sources sources,
      Cardinalities cardinalities,
      Estimates estimates,
      MergeEstimates merges,
      long unmerged,
      BiFunction<Block, RowEstimate, PartialPlan> optimizer) {
    this.sources = sources;
    this.cardinalities = cardinalities;
    this.estimates = estimates;
    this.merges = merges;
    this.unmerged = unmerged;
    this.optimizer = optimizer;
  }

  PartialPlan append(PartialPlan plan, int position, Choices.Method method, long entry) {
    Item item = plan.block().items().get(position);
    RowEstimate estimate = plan.estimate();
    boolean whole = Optimizer.sendsAll(item, method);
    Site site =
        plan.site() == null || !whole
            ? null
            : plan.site().extend(item, estimate.certain(), estimate.possible(), sources);
    boolean joins = site != null;
    if (!joins) {
      site = Site.start(item, estimate.certain(), estimate.possible().isEmpty(), sources);
    }
    Slots keys = Optimizer.keys(item, method, estimate.possible());
    double keyCount = estimate.distinct(keys);
    boolean local = !joins && sources.isLocal(item.id());
    double sharing =
        joins
            ? plan.sharing()
            : local ? 1 : keyCount / Math.max(estimate.rows(), Double.MIN_NORMAL);
    double micros = joins ? plan.settledMicros() : plan.micros();

    // History must not take what a text index gives for the rows of a plain scan.
    boolean searches = local && TextSearches.startsAt(item, plan.block(), estimate.possible());
    long signature = signature(item, estimate) + (searches ? 1 : 0);
    Step step = new Step(item.id(), plan.placed().fingerprint(), entry, signature);
    Effect effect = effect(item, method, estimate);
    if (searches && effect.fanOut > SEARCH_ROWS) {
      effect = new Effect(SEARCH_ROWS, 0, true, List.of());
    }
    double fanOut =
        !effect.learnable
            ? effect.fanOut
            : item.isEstimatedFromParts()
                ? estimates.fanOutOfWhole(step, effect.fanOut)
                : estimates.fanOut(step, effect.fanOut);
    Slots placed = plan.placed().with(position);
    double known = estimates.leastRows(plan.block().id(), placed.fingerprint());
    fanOut = Math.max(fanOut, known / Math.max(LEAST_ROWS, estimate.rows()));
    int cells = item.variables().possible().minus(keys).size();
    RowEstimate next;
    if (item.operation() instanceof Pattern pattern) {
      Lookup lookup = Lookup.of(item, pattern, keys);
      double least = estimates.leastMatches(lookup);
      fanOut = whole ? Math.max(fanOut, least) : fanOut;
      // Such a pattern is read once, and pairs each row with about one match.
      boolean byValue = ValueJoins.follows(plan, item);
      next = cardinalities.after(item, pattern, estimate, byValue ? Math.min(1, fanOut) : fanOut);
      double fetched =
          whole
              ? fanOut
              : estimates.fanOut(
                  new Step(
                      item.id(),
                      Step.OF_LISTS,
                      entry,
                      cardinalities.signature(item, pattern, estimate, keys, true)),
                  cardinalities.fanOut(item, pattern, estimate, keys));
      fetched = Math.max(fetched, least);
      double probes = byValue ? Math.min(1, estimate.rows()) : estimate.rows() * sharing;
      micros += probes * (Work.PROBE_MICROS + fetched * Work.ENTRY_MICROS);
      micros +=
          joins || local ? 0 : dispatch(item, pattern, lookup, keys.size(), keyCount, fetched);
      micros += whole ? 0 : probes * fetched * cells * Work.CELL_MICROS;
      if (!whole && keys.isEmpty() && fetched > KEPT_ROWS && estimate.rows() > KEPT_ROWS) {
        // Such a list serves one batch, and the stores must check the rows of the others.
        micros += estimate.rows() * (Work.KEY_MICROS + Work.PROBE_MICROS + Work.CELL_MICROS);
      }
    } else {
      next = withOrigins(item, effect, estimate, estimate.after(item.variables(), fanOut), step);
      // Its own blocks were costed as if the gateway drove them; in a store their messages are
      // free.
      double own =
          effect.micros
              * (item.operation() instanceof Operation.Walk
                  ? Math.max(1, fanOut / effect.fanOut)
                  : 1);
      micros +=
          site == null || item.isEager()
              ? own
              : own / 4 + (joins ? 0 : Work.ROUND_MICROS + Work.REQUEST_MICROS);
    }
    micros += next.rows() * Work.ROW_MICROS;
    if (Choices.merges(unmerged, plan.block().id())) {
      RowEstimate merged =
          merges.after(
              plan.block(),
              placed,
              item,
              estimate,
              next,
              share -> estimates.fanOutOfWhole(step.merge(), share));
      if (merged.rows() < next.rows()) {
        micros += next.rows() * Work.ROW_MICROS;
        sharing *= next.rows() / Math.max(merged.rows(), Double.MIN_NORMAL);
        if (site != null && whole && merges.happenInStores(plan.block().id(), site)) {
          sharing = Math.min(sharing, Long.bitCount(site.stores()));
        }
        next = merged;
      }
    }
    Site open = whole ? site : null;
    if (open != null && !joins) {
      open = open.forMatches(next.rows(), estimate.certain(), sources);
    }
    return new PartialPlan(
        plan.block(),
        placed,
        next,
        open,
        micros,
        sharing,
        open == null ? 0 : cells + (joins ? plan.cells() : 0),
        plan,
        new Choices.Move(position, method, step, estimate.rows(), effect.fanOut, fanOut),
        effect.nested);
  }

  /**
   * The cost of sending keys: to one shard of each store if they have the subject, else to all. Key
   * filters keep back those that a shard does not hold, and so whole requests.
   */
  private double dispatch(
      Item item, Pattern pattern, Lookup lookup, int keyWidth, double keyCount, double fetched) {
    boolean bySubject = lookup.bySubject();
    long stores = sources.of(item.id());
    double passing = 1;
    if (estimates.filtersKeys()
        && pattern.fixedPredicate() != null
        && (bySubject || lookup.byObject())) {
      double holders =
          Math.max(
              Math.min(1, fetched),
              fetched / cardinalities.degreeInAStore(item, pattern, bySubject));
      passing = Math.min(1, holders / Math.max(1, Long.bitCount(stores)));
    }
    double requests = 0;
    double copies = 0;
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      int shards = sources.layout().shardsOf(Long.numberOfTrailingZeros(rest)).size();
      double chance = bySubject ? passing / shards : passing;
      requests += shards * (keyCount < 1 ? keyCount * chance : 1 - Math.pow(1 - chance, keyCount));
      copies += shards * chance;
    }
    return Math.min(1, requests) * Work.ROUND_MICROS
        + requests * Work.REQUEST_MICROS
        + keyCount
            * (copies * keyWidth * Work.KEY_MICROS + Math.max(0, copies - 1) * Work.PROBE_MICROS);
  }

  private long signature(Item item, RowEstimate estimate) {
    return switch (item.operation()) {
      case Pattern pattern ->
          cardinalities.signature(item, pattern, estimate, estimate.possible(), true);
      case Operation.Test(var condition) -> Cardinalities.signature(condition, estimate);
      case Operation.Service(var service, _) ->
          Cardinalities.mix(
              service.template().hashCode(),
              item.variables().possible().and(estimate.possible()).size());
      default -> {
        long hash =
            (long) item.operation().getClass().getSimpleName().hashCode()
                + (item.operation() instanceof Operation.Exists exists
                    ? Objects.hashCode(exists.keep())
                    : 0);
        if (item.operation() instanceof Operation.Walk walk) {
          hash +=
              (estimate.possible().containsAll(Slots.of(walk.closure().subject())) ? 1 : 0)
                  + (estimate.possible().containsAll(Slots.of(walk.closure().object())) ? 2 : 0);
        }
        for (Block block : item.operation().blocks()) {
          for (Item inner : block.items()) {
            hash = Cardinalities.mix(hash, signature(inner, estimate));
          }
        }
        yield hash;
      }
    };
  }

  private Effect effect(Item item, Choices.Method method, RowEstimate estimate) {
    double rows = Math.max(estimate.rows(), Double.MIN_NORMAL);
    return switch (item.operation()) {
      case Pattern pattern -> new Effect(matches(item, pattern, estimate), 0, true, List.of());
      case Operation.Walk walk -> walk(walk, method, estimate);
      case Operation.Search search -> search(search, item, estimate);
      case Operation.Test(var condition) ->
          new Effect(
              Cardinalities.selectivity(condition), rows * EXPRESSION_MICROS, true, List.of());
      case Operation.Assign _ -> new Effect(1, rows * EXPRESSION_MICROS, false, List.of());
      case Operation.Extension(Block right) -> {
        PartialPlan inner = optimizer.apply(right, estimate);
        yield new Effect(Math.max(1, fanOut(inner)), cost(inner, rows), false, List.of(inner));
      }
      case Operation.Exists(Block pattern, _, var keep) -> {
        PartialPlan inner = optimizer.apply(pattern, estimate);
        double found = Math.clamp(fanOut(inner), 0.05, 0.8);
        yield new Effect(
            keep == null ? 1 : keep ? found : 1 - found,
            cost(inner, rows),
            keep != null,
            List.of(inner));
      }
      case Operation.Minus minus -> {
        PartialPlan inner = alone(minus.right(), estimate);
        yield new Effect(
            0.8,
            inner.micros() + rows * inner.estimate().rows() * Work.ROW_MICROS,
            true,
            List.of(inner));
      }
      case Operation.Union(var branches) -> {
        List<PartialPlan> inner =
            branches.stream().map(branch -> optimizer.apply(branch, estimate)).toList();
        double fanOut = 0;
        double micros = 0;
        for (PartialPlan branch : inner) {
          // A branch that is hashed runs once for each tuple that it sees, and a row has one match
          // besides those that have no key.
          boolean hashed = branch.block().computesKey(estimate.possible());
          double runs = hashed ? estimate.distinct(branch.block().seen(estimate.possible())) : rows;
          fanOut +=
              hashed
                  ? Math.min(fanOut(branch), 1 + KEYLESS_SHARE * fanOut(branch))
                  : fanOut(branch);
          micros += cost(branch, rows) * runs / rows;
        }
        yield new Effect(fanOut, micros, false, inner);
      }
      case Operation.ForEach each -> {
        PartialPlan inner = optimizer.apply(each.body(), estimate);
        yield new Effect(fanOut(inner), cost(inner, rows), false, List.of(inner));
      }
      case Operation.Subquery subquery
          when !subquery.seeded(method, estimate.certain()).isEmpty() -> {
        Slots seeds = subquery.seeded(method, estimate.certain()).plus(subquery.substituted());
        double keys = Math.max(estimate.distinct(seeds), Double.MIN_NORMAL);
        PartialPlan inner =
            optimizer.apply(
                subquery.body(), new RowEstimate(keys, seeds, seeds, estimate.origins()));
        yield new Effect(
            modified(subquery, inner.estimate()) / entryRows(inner),
            cost(inner, keys),
            true,
            List.of(inner));
      }
      case Operation.Subquery subquery -> {
        Slots substituted = subquery.substituted();
        PartialPlan inner =
            optimizer.apply(
                subquery.body(), estimate.unit().after(Variables.bound(substituted), 1));
        yield new Effect(
            joined(item, estimate, modified(subquery, inner.estimate())),
            inner.micros() * Math.max(1, estimate.distinct(substituted)),
            true,
            List.of(inner));
      }
      case Operation.Values values ->
          new Effect(joined(item, estimate, values.size()), 0, false, List.of());
      case Operation.GraphNames(_, Block probe, Block scan) ->
          new Effect(
              joined(item, estimate, UNKNOWN_ROWS),
              0,
              false,
              List.of(
                  optimizer.apply(probe, estimate.after(item.variables(), 1)),
                  optimizer.apply(scan, estimate)));
      case Operation.Service _ ->
          new Effect(joined(item, estimate, UNKNOWN_ROWS), 0, true, List.of());
    };
  }

  /** A row that lacks one of a pattern's variables matches every value of it. */
  private double matches(Item item, Pattern pattern, RowEstimate estimate) {
    double matches = cardinalities.fanOut(item, pattern, estimate, estimate.possible());
    for (int slot :
        pattern.variables().and(estimate.possible()).minus(estimate.certain()).toArray()) {
      double unbound = estimate.origin(slot).unbound();
      if (unbound > 0) {
        Slots others = estimate.possible().minus(Slots.NONE.with(slot));
        matches += unbound * (cardinalities.fanOut(item, pattern, estimate, others) - matches);
      }
    }
    return matches;
  }

  /** The share of a UNION's rows that come from branches without a variable. */
  private static double unboundShare(Item item, Effect effect, int slot) {
    if (!(item.operation() instanceof Operation.Union) || !(effect.fanOut > 0)) {
      return 0;
    }
    double without = 0;
    for (PartialPlan branch : effect.nested) {
      RowEstimate rows = branch.estimate();
      without += fanOut(branch) * (rows.possible().has(slot) ? rows.origin(slot).unbound() : 1);
    }
    return Math.min(1, without / effect.fanOut);
  }

  private Effect walk(Operation.Walk walk, Choices.Method method, RowEstimate estimate) {
    Algebra.Closure path = Walks.oriented(walk, method);
    List<PartialPlan> nested = new ArrayList<>();
    double starts = estimate.distinct(Slots.of(path.subject()));
    double perRow = 1;
    if (method == Choices.Method.FETCH) {
      nested.add(alone(walk.starts(), estimate));
      starts = nested.getFirst().estimate().rows();
      perRow = starts;
    } else if (walk.checks(path.subject())) {
      double checked = walk.witness() == null ? starts : Math.min(1, starts);
      nested.add(
          optimizer.apply(walk.membership(), from(walk.closure().from(), checked, estimate)));
    }
    double micros = nested.isEmpty() ? 0 : nested.getFirst().micros();
    PartialPlan step = optimizer.apply(walk.step(), from(path.from(), starts, estimate));
    nested.add(step);
    double branching = fanOut(step);
    double domain = step.estimate().origin(path.to()).domain();
    // Down a hierarchy, most ends of a step are leaves, from which no further step starts.
    double inner =
        cardinalities.domain(walk.step(), path.from())
            / cardinalities.domain(walk.step(), path.to());
    double onward = branching * (inner > 0 ? Math.min(1, inner) : 1);
    double reach =
        path.transitive()
            ? Math.min(
                Math.max(domain, WALK_LEVELS),
                branching * (1 + onward * (1 + onward * (1 + Math.min(onward, 1)))))
            : branching;
    micros +=
        cost(step, starts) * (path.transitive() ? WALK_LEVELS : 1)
            + starts * reach * (Work.KEY_MICROS + Work.PROBE_MICROS + Work.CELL_MICROS);
    boolean closed = estimate.possible().containsAll(Slots.of(path.object()));
    micros += closed ? estimate.rows() * perRow * PAIR_MICROS : 0;
    return new Effect(
        Math.max(1e-3, perRow * (closed ? 0.2 : reach + (path.reflexive() ? 1 : 0))),
        micros,
        true,
        nested);
  }

  /** Nothing predicts a search's rows. Its edges are planned for a level of some hundred nodes. */
  private Effect search(Operation.Search operation, Item item, RowEstimate estimate) {
    PathQuery query = operation.search().query();
    List<PartialPlan> steps =
        List.of(
            optimizer.apply(operation.forward(), from(query.from(), UNKNOWN_ROWS, estimate)),
            optimizer.apply(operation.backward(), from(query.to(), UNKNOWN_ROWS, estimate)));
    Slots ends = item.variables().endpoints();
    double searches = Math.max(1, estimate.distinct(ends.and(estimate.possible())));
    boolean isTested = item.variables().possible().minus(ends).meets(estimate.possible());
    return new Effect(
        isTested ? 1 : UNKNOWN_ROWS,
        searches * WALK_LEVELS * (steps.getFirst().micros() + steps.getLast().micros()),
        true,
        steps);
  }

  private PartialPlan alone(Block block, RowEstimate estimate) {
    return optimizer.apply(block, estimate.unit());
  }

  private static RowEstimate from(int slot, double rows, RowEstimate estimate) {
    return estimate.unit().after(Variables.bound(Slots.NONE.with(slot)), rows);
  }

  /** The fan-out of joining a table, on the guess that shared variables are its key. */
  private static double joined(Item item, RowEstimate estimate, double tableRows) {
    Slots shared = item.variables().possible().and(estimate.possible());
    return shared.isEmpty()
        ? tableRows
        : Math.min(1, tableRows / Math.max(1, estimate.distinct(shared)));
  }

  private static double modified(Operation.Subquery subquery, RowEstimate body) {
    double rows = body.rows();
    for (Algebra modifier : subquery.modifiers().reversed()) {
      rows =
          switch (modifier) {
            case Algebra.Window window -> Math.min(rows, (double) window.limit());
            case Algebra.Group group ->
                group.keys().isEmpty() ? 1 : body.distinct(Slots.of(group.keys()));
            case Algebra.Distinct(Algebra.Project(_, var slots)) ->
                Math.min(rows, body.distinct(Slots.of(slots)));
            default -> rows;
          };
    }
    return rows;
  }

  private static RowEstimate withOrigins(
      Item item, Effect effect, RowEstimate before, RowEstimate after, Step step) {
    RowEstimate estimate = after;
    for (int slot : item.variables().possible().minus(before.possible()).toArray()) {
      RowEstimate.Origin inner =
          effect.nested.isEmpty() ? null : effect.nested.getFirst().estimate().knownOrigin(slot);
      estimate =
          estimate.withOrigin(
              slot,
              new RowEstimate.Origin(
                  after.rows(),
                  inner == null ? 1 : inner.domain(),
                  inner == null ? step.signature() : inner.signature(),
                  unboundShare(item, effect, slot)));
    }
    return estimate;
  }

  private static double entryRows(PartialPlan plan) {
    PartialPlan first = plan;
    while (first.previous() != null) {
      first = first.previous();
    }
    return Math.max(first.estimate().rows(), Double.MIN_NORMAL);
  }

  private static double fanOut(PartialPlan plan) {
    return plan.estimate().rows() / entryRows(plan);
  }

  /** A nested block is planned for roughly the rows that it gets, so its cost is scaled to them. */
  private static double cost(PartialPlan plan, double rows) {
    return plan.micros() * Math.clamp(rows / entryRows(plan), 0.5, 2);
  }
}
