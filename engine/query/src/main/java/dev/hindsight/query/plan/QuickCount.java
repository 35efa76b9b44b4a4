package dev.hindsight.query.plan;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;
import dev.hindsight.operators.fragment.Fragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the matches of one pattern from the stores' indexes. Stores whose namespaces prove that
 * they share no triple just say how many they hold. Only the triples of the others are read, to
 * leave out those already counted. It may group by the predicate, since it counts each apart
 * anyway.
 *
 * @param keys the predicate's slot, or none for one total
 */
record QuickCount(List<Tally> tallies, int[] keys, int[] slots) implements Operator {
  /**
   * The count of one predicate, or of all if it is null.
   *
   * @param counts gives numbers in {@code slots[0]}
   * @param remainder gives further rows to be counted
   */
  private record Tally(@Nullable Term predicate, Operator counts, @Nullable Operator remainder) {}

  private static final int MAX_PREDICATES = 1000;

  static boolean applies(Algebra modifier, Block body) {
    return modifier instanceof Algebra.Group(_, var keys, var aggregates)
        && !aggregates.isEmpty()
        && body.items().size() == 1
        && body.items().getFirst().operation() instanceof Pattern pattern
        && !(pattern.predicate() instanceof Operand.Parameter)
        && Slots.of(pattern.predicate()).containsAll(Slots.of(keys))
        && pattern.places().stream().filter(Operand.Variable.class::isInstance).count()
            == pattern.variables().size()
        && aggregates.stream()
            .allMatch(
                each ->
                    each.kind() == Aggregate.Kind.COUNT
                        && !each.distinct()
                        && each.arguments().stream()
                            .allMatch(
                                argument ->
                                    argument instanceof Operand operand
                                        && pattern.variables().has(operand)));
  }

  /** Such a count in the serving copy, which holds each triple once. */
  static @Nullable Plan local(Algebra modifier, Pattern whole, Catalog catalog) {
    int[] slots = slotsOf(modifier);
    int[] keys = keysOf(modifier);
    Function<Pattern, Tally> tally =
        pattern ->
            new Tally(
                pattern.fixedPredicate(),
                Operators.compile(new Plan.Count(pattern.match(false), slots[0])),
                null);
    if (keys.length == 0) {
      return new Plan.External(new QuickCount(List.of(tally.apply(whole)), keys, slots));
    }
    Collection<Term> predicates = catalog.summary().predicates();
    return predicates.size() > MAX_PREDICATES || catalog.summary().concealed() != 0
        ? null
        : new Plan.External(
            new QuickCount(
                predicates.stream().map(each -> tally.apply(with(each, whole))).toList(),
                keys,
                slots));
  }

  /** Whether it may count each of the catalog's predicates in turn. */
  static boolean listsPredicates(Operation.Subquery subquery) {
    Block body = subquery.body();
    return subquery.modifiers().stream().anyMatch(modifier -> applies(modifier, body))
        && ((Pattern) body.items().getFirst().operation()).fixedPredicate() == null;
  }

  private static Pattern with(Term predicate, Pattern pattern) {
    return new Pattern(
        pattern.subject(), new Operand.Constant(predicate), pattern.object(), pattern.graph());
  }

  private static int[] keysOf(Algebra modifier) {
    return Slots.of(((Algebra.Group) modifier).keys()).toArray();
  }

  private static int[] slotsOf(Algebra modifier) {
    return ((Algebra.Group) modifier).aggregates().stream().mapToInt(Aggregate::slot).toArray();
  }

  /** The plan of such a count, or null if this is something else. */
  static @Nullable Plan of(
      Algebra modifier, Block body, Sources sources, Leaves leaves, int keySlot, boolean forgets) {
    if (!applies(modifier, body)) {
      return null;
    }
    Item item = body.items().getFirst();
    Pattern whole = (Pattern) item.operation();
    Catalog catalog = sources.catalog();
    Term fixed = whole.fixedPredicate();
    Collection<Term> predicates = fixed == null ? catalog.summary().predicates() : List.of(fixed);
    if (predicates.size() > MAX_PREDICATES
        || (fixed == null && (catalog.summary().concealed() & sources.of(item.id())) != 0)) {
      return null;
    }
    int[] slots = slotsOf(modifier);
    int[] parameters =
        whole.places().stream()
            .flatMap(
                place ->
                    place instanceof Operand.Parameter(int index)
                        ? Stream.of(index)
                        : Stream.empty())
            .mapToInt(Integer::intValue)
            .toArray();
    int[] none = {};
    List<Tally> tallies = new ArrayList<>();
    for (Term predicate : predicates) {
      Pattern pattern = with(predicate, whole);
      Plan.Match match = pattern.match(false);
      long stores = sources.of(item.id()) & catalog.summary().stores(predicate);
      long apart = pattern.graph() == null ? apart(catalog, predicate, stores) : stores;
      BiFunction<Fragment, Long, Operator> remote =
          (fragment, mask) ->
              leaves.remote(
                  new Leaves.Dispatch(
                      fragment,
                      mask,
                      pattern,
                      keySlot,
                      forgets && fragment.plan() == match && fragment.keys().length == 0));
      Operator counts =
          remote.apply(
              new Fragment(
                  new Plan.Count(match, slots[0]),
                  keySlot + 2,
                  none,
                  parameters,
                  none,
                  new int[] {slots[0]},
                  true),
              apart);
      Operator remainder = null;
      if (apart != stores) {
        int[] variables = pattern.variables().toArray();
        Operator rest =
            remote.apply(
                new Fragment(match, keySlot + 2, none, parameters, none, variables, false),
                stores & ~apart);
        Operator held =
            remote.apply(
                new Fragment(match, keySlot + 2, none, parameters, variables, none, true), apart);
        remainder = without(rest, held, slots[0]);
      }
      tallies.add(new Tally(predicate, counts, remainder));
    }
    return new Plan.External(new QuickCount(tallies, keysOf(modifier), slots));
  }

  @Override
  public boolean run(Run run, Batch unit, Sink sink) {
    prefetch(run, unit);
    // First, since the counts have their snapshots open, and replicas keep others only for a while.
    long[] found =
        tallies.stream().mapToLong(tally -> rowsOf(run, unit, tally.remainder)).toArray();
    for (int i = 0; i < found.length; i++) {
      found[i] += counted(run, unit, tallies.get(i).counts);
    }
    long[] totals = keys.length == 0 ? new long[] {Arrays.stream(found).sum()} : found;
    int[][] columns = new int[unit.columns().length][];
    for (int slot : slots) {
      columns[slot] =
          Arrays.stream(totals)
              .mapToInt(total -> run.terms().intern(Term.integer(total)))
              .toArray();
    }
    for (int key : keys) {
      columns[key] =
          tallies.stream()
              .mapToInt(tally -> run.terms().intern(requireNonNull(tally.predicate)))
              .toArray();
    }
    return new Batch(columns, totals.length)
        .where(row -> keys.length == 0 || totals[row] > 0)
        .pushTo(sink);
  }

  private long counted(Run run, Batch unit, Operator counts) {
    long[] total = {0};
    counts.run(
        run,
        unit,
        numbers -> {
          for (int row = 0; row < numbers.size(); row++) {
            total[0] += Long.parseLong(run.terms().term(numbers.value(slots[0], row)).text());
          }
          return true;
        });
    return total[0];
  }

  private static long rowsOf(Run run, Batch unit, @Nullable Operator source) {
    long[] total = {0};
    if (source != null) {
      source.run(
          run,
          unit,
          rows -> {
            total[0] += rows.size();
            return true;
          });
    }
    return total[0];
  }

  @Override
  public void prefetch(Run run, Batch unit) {
    tallies.forEach(tally -> tally.counts.prefetch(run, unit));
  }

  /** Stores of which no two can hold the same triple, the largest first. */
  private static long apart(Catalog catalog, Term predicate, long stores) {
    Summary summary = catalog.summary();
    List<Integer> chosen = new ArrayList<>();
    BitSet.valueOf(new long[] {stores}).stream()
        .boxed()
        .sorted(Comparator.comparingLong(store -> -catalog.counts(store, predicate).triples()))
        .forEachOrdered(
            store -> {
              if (chosen.stream()
                  .noneMatch(
                      other ->
                          summary
                                  .subjects(store, predicate)
                                  .intersects(summary.subjects(other, predicate))
                              && summary
                                  .objects(store, predicate)
                                  .intersects(summary.objects(other, predicate)))) {
                chosen.add(store);
              }
            });
    return chosen.stream().mapToLong(store -> 1L << store).sum();
  }

  private static Operator without(Operator rows, Operator held, int spareSlot) {
    Operator marked =
        Operators.compile(new Plan.Exists(new Plan.External(held), spareSlot, spareSlot));
    return (run, unit, sink) ->
        rows.run(
            run,
            unit,
            batch ->
                marked.run(
                    run,
                    batch,
                    marks -> {
                      int no = run.terms().intern(Term.FALSE);
                      return marks.where(row -> marks.value(spareSlot, row) == no).pushTo(sink);
                    }));
  }
}
