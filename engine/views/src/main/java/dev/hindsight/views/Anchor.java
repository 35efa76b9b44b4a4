package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.QueryBlocks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A variable that every solution of a body binds, and the way to it from each pattern. Solutions
 * differ between two versions only where it has a value that a changed triple leads to.
 *
 * <p>The way is followed at one of the two versions alone. That is enough: of the changed triples
 * between a solution's anchor and any other, the nearest is reached over triples that both have.
 */
final class Anchor {
  /** For a path, whose steps the catalog cannot count. */
  private static final double UNKNOWN_FAN_OUT = 10;

  /** The values of one variable that changes bear on. */
  private static final class Stop {
    final int index;
    final List<Link> towardsAnchor = new ArrayList<>();
    boolean used;

    Stop(int index) {
      this.index = index;
    }

    void use() {
      if (!used) {
        used = true;
        towardsAnchor.forEach(link -> link.to.use());
      }
    }
  }

  /**
   * Leads from the values of a far variable to those of a nearer one. With no hop they are the
   * same.
   */
  private record Link(@Nullable Algebra hop, int far, int near, Stop to) {}

  /** With no stop, a change to the pattern may bear on any solution. */
  private record Watch(boolean subject, @Nullable Stop stop) {}

  private final int slot;
  private final Numbering numbering;
  private final Catalog catalog;
  private final boolean hasGraphs;
  private final List<Stop> stops = new ArrayList<>();
  private final Map<Term, Set<Watch>> watches = new HashMap<>();
  private final Set<Watch> ofAnyPredicate = new HashSet<>();
  private final Set<Algebra> hops = Collections.newSetFromMap(new IdentityHashMap<>());
  private final IdentityHashMap<Link, SeededQuery> queries = new IdentityHashMap<>();
  private final IdentityHashMap<Algebra, List<Map<Integer, Stop>>> inBranches =
      new IdentityHashMap<>();
  private final Map<Term, NetChanges> farPredicates = new HashMap<>();
  private double rowsPerValue = 1;
  private int blindPatterns;
  private boolean inPath;
  private boolean sound = true;

  private Anchor(int slot, Algebra body, Numbering numbering, Catalog catalog) {
    this.slot = slot;
    this.numbering = numbering;
    this.catalog = catalog;
    hasGraphs = body.parts().anyMatch(Algebra.Graph.class::isInstance);
    visit(body, new HashMap<>(Map.of(slot, newStop())));
  }

  /**
   * The variable with the fewest rows to each value and the shortest ways, or null if none will do.
   *
   * @param favoured one that spares much memory, or negative
   */
  static @Nullable Anchor choose(Algebra body, int favoured, Numbering numbering, Catalog catalog) {
    Anchor best =
        IntStream.of(QueryBlocks.certainIn(body))
            .filter(slot -> isNode(slot, body))
            .mapToObj(slot -> new Anchor(slot, body, numbering, catalog))
            .filter(anchor -> anchor.sound)
            .min(
                Comparator.<Anchor>comparingInt(it -> it.blindPatterns)
                    .thenComparingDouble(
                        it ->
                            it.rowsPerValue
                                * it.stops.stream().filter(stop -> stop.used).count()
                                / (it.slot == favoured ? 16 : 1)))
            .orElse(null);
    if (best != null) {
      best.noteFarPredicates();
      for (Stop stop : best.stops) {
        for (Link link : stop.towardsAnchor) {
          if (link.hop != null) {
            best.queries.put(
                link,
                new SeededQuery(
                    link.far,
                    link.hop,
                    List.of(link.near),
                    numbering,
                    rows -> new Algebra.Distinct(new Algebra.Project(rows, List.of(link.near)))));
          }
        }
      }
    }
    return best;
  }

  /** In a named graph a triple may change while the default graph keeps it. */
  private void noteFarPredicates() {
    watches.forEach(
        (predicate, watching) -> {
          if (!hasGraphs
              && ofAnyPredicate.isEmpty()
              && watching.stream().anyMatch(watch -> watch.stop == null || watch.stop.index > 0)) {
            farPredicates.put(predicate, new NetChanges(predicate, numbering));
          }
        });
  }

  /** Whether a triple always gives the variable its value. */
  private static boolean isNode(int slot, Algebra algebra) {
    Operand variable = new Operand.Variable(slot);
    return switch (algebra) {
      case Algebra.Triple it -> it.subject().equals(variable) || it.object().equals(variable);
      case Algebra.Join(var inputs) -> inputs.stream().anyMatch(input -> isNode(slot, input));
      case Algebra.Union(var inputs) -> inputs.stream().allMatch(input -> isNode(slot, input));
      default -> !algebra.operands().isEmpty() && isNode(slot, algebra.operands().getFirst());
    };
  }

  int slot() {
    return slot;
  }

  /** About how many solutions share a value. */
  double rowsPerValue() {
    return rowsPerValue;
  }

  /**
   * The values that some commits bear on. Null if they may bear on any.
   *
   * @param at runs queries at the version before the commits, or after them
   * @param other runs them at the other version
   * @throws TooLarge if there are more than so many
   */
  @Nullable Set<Term> affectedBy(
      List<RecentChanges.Commit> commits, int most, Runner at, Runner other) {
    List<Set<Term>> values = new ArrayList<>(stops.size());
    stops.forEach(_ -> values.add(new HashSet<>()));
    List<Quad> changed = new ArrayList<>();
    Map<Term, List<Quad>> doubtful = new HashMap<>();
    for (RecentChanges.Commit commit : commits) {
      List<Quad> quads = commit.quads();
      if (quads == null && isReachedBy(commit)) {
        return null;
      }
      for (Quad quad : quads == null ? List.<Quad>of() : quads) {
        (farPredicates.containsKey(quad.predicate())
                ? doubtful.computeIfAbsent(quad.predicate(), _ -> new ArrayList<>())
                : changed)
            .add(quad);
      }
    }
    doubtful.forEach(
        (predicate, written) ->
            changed.addAll(
                requireNonNull(farPredicates.get(predicate)).among(written, most, at, other)));
    if (!note(changed, values)) {
      return null;
    }
    for (Stop stop : stops.reversed()) {
      Set<Term> far = values.get(stop.index);
      if (far.size() > most) {
        throw new TooLarge();
      }
      for (Link link : far.isEmpty() ? List.<Link>of() : stop.towardsAnchor) {
        Set<Term> near = values.get(link.to.index);
        SeededQuery query = queries.get(link);
        if (query == null) {
          near.addAll(far);
        } else {
          // A way may pass through a graph that the query names, so it is sought in all of them.
          query.run(at.inAllGraphs(), far, most, row -> near.add(requireNonNull(row.getFirst())));
        }
      }
    }
    return values.getFirst();
  }

  private boolean isReachedBy(RecentChanges.Commit unlisted) {
    return !ofAnyPredicate.isEmpty() || watches.keySet().stream().anyMatch(unlisted::mayChange);
  }

  private boolean note(List<Quad> quads, List<Set<Term>> values) {
    for (Quad quad : quads) {
      if (!note(quad, watches.getOrDefault(quad.predicate(), Set.of()), values)
          || !note(quad, ofAnyPredicate, values)) {
        return false;
      }
    }
    return true;
  }

  private static boolean note(Quad quad, Set<Watch> watching, List<Set<Term>> values) {
    for (Watch watch : watching) {
      if (watch.stop == null) {
        return false;
      }
      values.get(watch.stop.index).add(watch.subject ? quad.subject() : quad.object());
    }
    return true;
  }

  private Stop newStop() {
    stops.add(new Stop(stops.size()));
    return stops.getLast();
  }

  /** Watches all of some algebra, given the variables from which the way is known. */
  private void visit(Algebra algebra, Map<Integer, Stop> known) {
    spread(algebra, known);
    watchRest(algebra, known);
  }

  private void spread(Algebra algebra, Map<Integer, Stop> known) {
    for (int before = -1; before != known.size(); ) {
      before = known.size();
      switch (algebra) {
        case Algebra.Triple it -> hop(it, it.subject(), it.object(), known);
        case Algebra.Closure it -> hop(it, it.subject(), it.object(), known);
        case Algebra.Join(var inputs) -> inputs.forEach(input -> spread(input, known));
        case Algebra.Union union -> spreadOver(union, known);
        default -> algebra.operands().stream().limit(1).forEach(first -> spread(first, known));
      }
    }
  }

  /** A variable that every branch leads to has the ways of them all. */
  private void spreadOver(Algebra.Union union, Map<Integer, Stop> known) {
    if (inBranches.containsKey(union)
        || IntStream.of(QueryBlocks.certainIn(union)).noneMatch(known::containsKey)) {
      return;
    }
    List<Map<Integer, Stop>> branches = new ArrayList<>();
    for (Algebra branch : union.inputs()) {
      branches.add(new HashMap<>(known));
      spread(branch, branches.getLast());
    }
    inBranches.put(union, branches);
    for (int variable : branches.getFirst().keySet()) {
      if (!known.containsKey(variable)
          && branches.stream().allMatch(it -> it.containsKey(variable))) {
        Stop stop = newStop();
        branches.forEach(
            it ->
                stop.towardsAnchor.add(
                    new Link(null, variable, variable, requireNonNull(it.get(variable)))));
        known.put(variable, stop);
      }
    }
  }

  /** Takes a pattern as the way from one of its ends, if that from the other is known. */
  private void hop(Algebra pattern, Operand subject, Operand object, Map<Integer, Stop> known) {
    if (subject instanceof Operand.Variable(int start)
        && object instanceof Operand.Variable(int end)
        && known.containsKey(start) != known.containsKey(end)
        && hops.add(pattern)) {
      boolean forward = known.containsKey(start);
      int near = forward ? start : end;
      int far = forward ? end : start;
      Stop from = requireNonNull(known.get(near));
      watch(pattern, forward, from);
      Stop stop = newStop();
      stop.towardsAnchor.add(new Link(pattern, far, near, from));
      known.put(far, stop);
      rowsPerValue *= fanOut(pattern, forward);
    }
  }

  /** Where the catalog knows nothing, a subject is taken to have fewer triples than an object. */
  private double fanOut(Algebra pattern, boolean forward) {
    if (!(pattern instanceof Algebra.Triple(_, Operand.Constant(Term predicate), _))) {
      return UNKNOWN_FAN_OUT;
    }
    double triples = 0;
    double distinct = 1;
    for (long rest = catalog.summary().stores(predicate); rest != 0; rest &= rest - 1) {
      Counts counts = catalog.counts(Long.numberOfTrailingZeros(rest), predicate);
      triples += (double) counts.triples();
      distinct =
          forward
              ? distinct + (double) counts.subjects().distinct()
              : Math.max(distinct, (double) counts.objects().distinct());
    }
    return Math.max(forward ? 1 : 2, triples / distinct);
  }

  /** Watches what is no hop: the other patterns, and all that is optional or only tested. */
  private void watchRest(Algebra algebra, Map<Integer, Stop> known) {
    switch (algebra) {
      case Algebra.Triple it -> watchEitherEnd(it, it.subject(), it.object(), known);
      case Algebra.Closure it -> watchEitherEnd(it, it.subject(), it.object(), known);
      case Algebra.Join(var inputs) -> inputs.forEach(input -> watchRest(input, known));
      case Algebra.Union(var inputs) -> {
        List<Map<Integer, Stop>> branches = inBranches.get(algebra);
        for (int i = 0; i < inputs.size(); i++) {
          Map<Integer, Stop> own = new HashMap<>(known);
          own.putAll(branches == null ? Map.of() : branches.get(i));
          visit(inputs.get(i), own);
        }
      }
      case Algebra.Values _, Algebra.Table _, Algebra.Service _ -> {}
      default -> {
        Algebra first = algebra.operands().getFirst();
        watchRest(first, known);
        // The rest is joined to the first operand alone, whatever else binds its variables.
        Map<Integer, Stop> shared = new HashMap<>(known);
        shared.keySet().retainAll(IntStream.of(QueryBlocks.certainIn(first)).boxed().toList());
        algebra.operands().stream().skip(1).forEach(right -> visit(right, shared));
        algebra.expressions().stream()
            .flatMap(Expression::patterns)
            .forEach(tested -> visit(tested, new HashMap<>(shared)));
      }
    }
  }

  private void watchEitherEnd(
      Algebra pattern, Operand subject, Operand object, Map<Integer, Stop> known) {
    if (!hops.contains(pattern)) {
      Stop start = subject instanceof Operand.Variable(int variable) ? known.get(variable) : null;
      Stop end = object instanceof Operand.Variable(int variable) ? known.get(variable) : null;
      boolean bySubject = end == null || (start != null && start.index <= end.index);
      watch(pattern, bySubject, bySubject ? start : end);
    }
  }

  private void watch(Algebra pattern, boolean bySubject, @Nullable Stop stop) {
    if (pattern instanceof Algebra.Closure path) {
      watchSteps(path, bySubject, stop);
      return;
    }
    Set<Watch> watching =
        ((Algebra.Triple) pattern).predicate() instanceof Operand.Constant(Term predicate)
            ? watches.computeIfAbsent(predicate, _ -> new HashSet<>())
            : ofAnyPredicate;
    watching.add(new Watch(bySubject, stop));
    if (stop == null) {
      blindPatterns++;
      // It multiplies the rest, so keeping all values of a filter's dimension might never end.
      Algebra.Triple triple = (Algebra.Triple) pattern;
      sound &=
          inPath
              || !(triple.subject() instanceof Operand.Variable
                  && triple.object() instanceof Operand.Variable);
    } else {
      stop.use();
    }
  }

  private void watchSteps(Algebra.Closure path, boolean bySubject, @Nullable Stop stop) {
    // Between two variables a path of no steps matches every node, which any triple may add. An end
    // that has a way to the anchor is a node anyway, though perhaps in another graph.
    sound &=
        !(path.reflexive()
            && path.subject() instanceof Operand.Variable
            && path.object() instanceof Operand.Variable
            && (stop == null || hasGraphs));
    Map<Integer, Stop> known = new HashMap<>();
    if (stop != null) {
      Operand.Variable near = new Operand.Variable(numbering.newSlot());
      Operand.Variable far = new Operand.Variable(numbering.newSlot());
      Algebra steps =
          new Algebra.Closure(
              bySubject ? near : far,
              bySubject ? far : near,
              path.step(),
              path.from(),
              path.to(),
              true,
              true);
      Stop step = newStop();
      step.towardsAnchor.add(new Link(steps, far.slot(), near.slot(), stop));
      known.put(bySubject ? path.from() : path.to(), step);
    }
    boolean before = inPath;
    inPath = true;
    visit(path.step(), known);
    inPath = before;
  }
}
