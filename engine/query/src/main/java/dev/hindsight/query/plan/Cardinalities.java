package dev.hindsight.query.plan;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.core.Term;
import dev.hindsight.text.Search;
import org.jspecify.annotations.Nullable;

/** Fan-outs from the catalog's counts alone, and the signatures under which history knows them. */
final class Cardinalities {
  /**
   * Terms reached over an edge are more often hubs than terms drawn at random. At 0 their degree
   * would be the mean, and at 1 the mean weighted by degree.
   */
  private static final double HUB_BIAS = 0.4;

  private final QueryBlocks blocks;
  private final long shapeClass;
  private final Sources sources;
  private final CountSums tallies;
  private final CountSums.@Nullable Tally[] byItem;
  private final long[] predicateHashes;

  Cardinalities(QueryBlocks blocks, Catalog catalog, long shapeClass, Sources sources) {
    this.blocks = blocks;
    this.shapeClass = shapeClass;
    this.sources = sources;
    tallies = CountSums.of(catalog);
    byItem = new CountSums.Tally[blocks.items()];
    predicateHashes = new long[blocks.items()];
  }

  /** Matches for each row, when only the variables in {@code bound} restrict the pattern. */
  double fanOut(Item item, Pattern pattern, RowEstimate estimate, Slots bound) {
    CountSums.Tally tally = tally(item, pattern);
    Counts counts = tally.counts();
    if (sources.of(item.id()) == 0) {
      return 0;
    }
    double triples = (double) Math.max(1, counts.triples());
    double matches =
        triples
            * share(item, pattern, true, tally, estimate, bound)
            * share(item, pattern, false, tally, estimate, bound);
    if (pattern.fixedPredicate() == null && isBound(pattern.predicate(), bound)) {
      matches /= 10;
    }
    boolean closed = isBound(pattern.subject(), bound) && isBound(pattern.object(), bound);
    // People ask about things that are related, so a check passes far more often than by chance.
    return closed ? Math.clamp(Math.pow(matches, 0.75), 1e-3, 1) : matches;
  }

  /** The mean number of a pattern's triples that a store has for a term that it holds. */
  double degreeInAStore(Item item, Pattern pattern, boolean subject) {
    Counts counts = tally(item, pattern).counts();
    return Math.max(
        1,
        (double) counts.triples()
            / (double) Math.max(1, (subject ? counts.subjects() : counts.objects()).distinct()));
  }

  /** The flow after a pattern, with the origins of the variables that it binds. */
  RowEstimate after(Item item, Pattern pattern, RowEstimate estimate, double fanOut) {
    Counts counts = tally(item, pattern).counts();
    RowEstimate next = estimate.after(item.variables(), fanOut);
    double reached = estimate.distinct(pattern.variables().and(estimate.possible())) * fanOut;
    long signature = signature(item, pattern, estimate, estimate.possible(), false);
    for (int end = 0; end < 2; end++) {
      if ((end == 0 ? pattern.subject() : pattern.object()) instanceof Operand.Variable(int slot)
          && !estimate.possible().has(slot)) {
        double domain =
            (double) Math.max(1, (end == 0 ? counts.subjects() : counts.objects()).distinct());
        next =
            next.withOrigin(
                slot, new RowEstimate.Origin(Math.min(reached, domain), domain, signature + end));
      }
    }
    return next;
  }

  /** About how many terms a block can bind a variable to; infinity if no pattern tells. */
  double domain(Block block, int slot) {
    Operand variable = new Operand.Variable(slot);
    double least = Double.POSITIVE_INFINITY;
    for (Item item : block.items()) {
      double own =
          switch (item.operation()) {
            case Pattern pattern when pattern.subject().equals(variable) ->
                (double) tally(item, pattern).counts().subjects().distinct();
            case Pattern pattern when pattern.object().equals(variable) ->
                (double) tally(item, pattern).counts().objects().distinct();
            case Operation.Union(var branches) ->
                branches.stream().mapToDouble(branch -> domain(branch, slot)).sum();
            default -> Double.POSITIVE_INFINITY;
          };
      least = Math.min(least, own);
    }
    return Math.max(1, least);
  }

  /** A hash of what a step asks and, if {@code deep}, of what bound its variables. */
  long signature(Item item, Pattern pattern, RowEstimate estimate, Slots bound, boolean deep) {
    tally(item, pattern);
    long hash = predicateHashes[item.id()];
    for (int end = 0; end < 2; end++) {
      Operand place = end == 0 ? pattern.subject() : pattern.object();
      hash =
          mix(
              hash,
              switch (place) {
                case Operand.Variable(int slot) when bound.has(slot) ->
                    deep ? estimate.origin(slot).signature() + 2 : 2;
                case Operand.Variable _ -> 1;
                case Operand.Parameter _ ->
                    8L + ShapeClass.weight(blocks, shapeClass, item.id(), end == 0);
                case Operand.Constant(Term term) -> term.hash();
              });
    }
    return hash;
  }

  static long signature(Expression expression, RowEstimate estimate) {
    return switch (expression) {
      case Operand.Variable(int slot) -> estimate.origin(slot).signature();
      case Expression.Call(var function, var arguments) -> {
        long hash = function.hashCode();
        for (Expression argument : arguments) {
          hash = mix(hash, signature(argument, estimate));
        }
        yield hash;
      }
      default -> 1;
    };
  }

  static double selectivity(Expression condition) {
    if (!(condition instanceof Expression.Call(var function, var arguments))) {
      return 0.5;
    }
    return switch (function) {
      case "=", "sameterm" ->
          arguments.getFirst() instanceof Expression.Call call && call.function().equals("lang")
              ? 0.8
              : 0.1;
      case "regex", "contains", "strstarts", "strends" -> 0.1;
      case Search.MATCHES -> 0.001;
      case "!=", "notin" -> 0.95;
      case "in" -> Math.min(0.8, 0.15 * (arguments.size() - 1));
      case "!" -> 1 - 0.9 * selectivity(arguments.getFirst());
      case "||" -> Math.min(0.95, arguments.stream().mapToDouble(Cardinalities::selectivity).sum());
      default -> 0.5;
    };
  }

  static long mix(long hash, long value) {
    long mixed = (hash ^ Long.rotateLeft(value, 23)) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }

  /** The share of the predicate's triples that agree with one end of the pattern. */
  private double share(
      Item item,
      Pattern pattern,
      boolean subject,
      CountSums.Tally tally,
      RowEstimate estimate,
      Slots bound) {
    Degrees degrees = subject ? tally.counts().subjects() : tally.counts().objects();
    double[] byWeight = subject ? tally.subjectsByWeight() : tally.objectsByWeight();
    double triples = (double) Math.max(1, tally.counts().triples());
    double distinct = (double) Math.max(1, degrees.distinct());
    double mean = triples / distinct;
    double biased = mean * Math.pow(Math.max(1, degrees.squaredSum() / triples / mean), HUB_BIAS);
    double degree =
        switch (subject ? pattern.subject() : pattern.object()) {
          case Operand.Variable(int slot) when bound.has(slot) ->
              biased * Math.sqrt(Math.min(1, distinct / estimate.origin(slot).domain()));
          case Operand.Variable _ -> triples;
          case Operand.Constant(Term term) ->
              Math.max(byWeight[0], (double) degrees.heavyDegree(term.hash()));
          case Operand.Parameter _ ->
              byWeight[ShapeClass.weight(blocks, shapeClass, item.id(), subject)];
        };
    return Math.min(1, degree / triples);
  }

  private CountSums.Tally tally(Item item, Pattern pattern) {
    CountSums.Tally tally = byItem[item.id()];
    if (tally == null) {
      Term predicate = pattern.fixedPredicate();
      tally = tallies.tally(predicate, sources.of(item.id()));
      byItem[item.id()] = tally;
      predicateHashes[item.id()] = predicate == null ? 0 : predicate.hash();
    }
    return tally;
  }

  private static boolean isBound(Operand place, Slots bound) {
    return !(place instanceof Operand.Variable) || bound.has(place);
  }
}
