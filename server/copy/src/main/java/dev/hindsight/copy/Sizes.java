package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Estimates the memory that a scope takes from the catalog's counts, and learns from each copy by
 * how much a store's real bytes stretch that. For any thread.
 */
public final class Sizes {
  // Fitted to built copies (see journal/large-copies.md).
  private static final double BYTES_PER_LITERAL = 5;
  private static final double BYTES_PER_NAME = 0.25;
  private static final double MOST_EXTRA_BITS = 12;

  /** Where subjects and objects have not been counted. */
  private static final double USUAL_BYTES_PER_TRIPLE = 3;

  /** Its own estimates err on the low side, since only a build that is begun can correct them. */
  private static final double LOW_SIDE = 0.85;

  private static final int LITERALS = Term.string("").namespace();

  /** A smaller store is mostly the fixed parts of its tables, and says little. */
  private static final long LEAST_TELLING_BYTES = 64 << 10;

  private static final double MOST_STRETCH_OF_GROWTH = 4;

  /** A build that has run out of room is guessed to need so many times what it had. */
  private static final double USUAL_SHORTFALL = 1.25;

  /** The estimated and the real bytes of some of a store. */
  public record Measure(double estimated, double real) {
    public static final Measure NONE = new Measure(0, 0);

    public Measure plus(Measure other) {
      return new Measure(estimated + other.estimated, real + other.real);
    }

    /** What another estimate for the same store comes to. */
    double bytes(double estimate) {
      // Counts that a rebuilt ledger has lost give a huge stretch, which says nothing of growth.
      return estimate >= estimated
          ? real + (estimate - estimated) * Math.min(stretch(), MOST_STRETCH_OF_GROWTH)
          : real * estimate / estimated;
    }

    /** The real bytes for each estimated one. It is near 1 while they are few. */
    public double stretch() {
      return (real + LEAST_TELLING_BYTES) / (estimated + LEAST_TELLING_BYTES);
    }
  }

  /** By store. */
  private final Map<Integer, Measure> latest = new HashMap<>();

  private CopyScope measuredScope = CopyScope.NOTHING;

  private long countedEpoch = -1;
  private long countedTriples;

  /** About how many triples a cluster has. It counts them once for each statistics epoch. */
  public synchronized long triples(Catalog catalog) {
    if (catalog.statisticsEpoch() != countedEpoch) {
      countedEpoch = catalog.statisticsEpoch();
      countedTriples = catalog.summary().predicates().stream().mapToLong(catalog::triples).sum();
    }
    return countedTriples;
  }

  /** For one predicate of one store, before any has been measured. */
  public static double estimate(Catalog catalog, int store, Term predicate) {
    Counts counts = catalog.counts(store, predicate);
    boolean literals = catalog.summary().objects(store, predicate).contains(LITERALS);
    return LOW_SIDE
        * (tableBytes(counts)
            + BYTES_PER_NAME * counts.subjects().distinct()
            + (literals ? BYTES_PER_LITERAL : BYTES_PER_NAME) * counts.objects().distinct());
  }

  /**
   * What a predicate's two tables take. In each, a triple needs a bit more for each halving of the
   * share of all pairs that are triples, so a large graph takes more for each than a small one.
   */
  public static double tableBytes(Counts counts) {
    double pairs = (double) counts.subjects().distinct() * counts.objects().distinct();
    if (pairs == 0) {
      return USUAL_BYTES_PER_TRIPLE * counts.triples();
    }
    double bits = Math.log(Math.max(1, pairs / Math.max(1, counts.triples()))) / Math.log(2);
    return counts.triples() * (2 * bits + Math.clamp(bits, 1, MOST_EXTRA_BITS)) / Byte.SIZE;
  }

  public static long bytes(Catalog catalog, CopyScope scope, IntFunction<Measure> measures) {
    return catalog.layout().stores().stream()
        .mapToLong(store -> bytes(catalog, scope, store.id(), measures.apply(store.id())))
        .sum();
  }

  public static long bytes(Catalog catalog, CopyScope scope, int store, Measure measure) {
    return (long) measure.bytes(estimate(catalog, scope, store));
  }

  public synchronized long bytes(Catalog catalog, CopyScope scope) {
    return bytes(catalog, scope, this::measure);
  }

  /** What was last measured, in all. */
  synchronized long measuredBytes() {
    return (long) latest.values().stream().mapToDouble(Measure::real).sum();
  }

  /** The scope that was last measured. */
  public synchronized CopyScope measuredScope() {
    return measuredScope;
  }

  /** What that measured, by the id of each store. */
  public synchronized List<Measure> measures() {
    int stores = latest.keySet().stream().mapToInt(store -> store + 1).max().orElse(0);
    return IntStream.range(0, stores).mapToObj(this::measure).toList();
  }

  private Measure measure(int store) {
    return latest.getOrDefault(store, Measure.NONE);
  }

  /**
   * Learns from a copy. Stores share its tables, so each is given its part by the estimates.
   *
   * @param byPredicate what the tables take; the rest of the bytes are shared out in proportion
   */
  void measured(Catalog catalog, CopyScope scope, long bytes, Map<Term, Long> byPredicate) {
    double[] estimated = new double[catalog.layout().stores().size()];
    double[] real = new double[estimated.length];
    double[] own = new double[estimated.length];
    for (Term predicate : catalog.summary().predicates()) {
      long holders = scope.stores(predicate) & catalog.summary().stores(predicate);
      Arrays.setAll(
          own, store -> (holders >>> store & 1) == 0 ? 0 : estimate(catalog, store, predicate));
      double sum = Arrays.stream(own).sum();
      Long known = byPredicate.get(predicate);
      for (int store = 0; store < own.length && sum > 0; store++) {
        estimated[store] += own[store];
        real[store] += known == null ? own[store] : known * own[store] / sum;
      }
    }
    double sum = Arrays.stream(real).sum();
    synchronized (this) {
      measuredScope = scope;
      latest.clear();
      for (int store = 0; store < real.length; store++) {
        double share =
            sum > 0 ? real[store] / sum : (double) (scope.anyStores() >>> store & 1) / real.length;
        latest.put(store, new Measure(estimated[store], share * bytes));
      }
    }
  }

  /** Learns from a build that was given up at so many bytes. */
  void exceeded(Catalog catalog, CopyScope scope, long bytes) {
    measured(
        catalog,
        scope,
        Math.max(bytes(catalog, scope), (long) (USUAL_SHORTFALL * bytes)),
        Map.of());
  }

  private static double estimate(Catalog catalog, CopyScope scope, int store) {
    Collection<Term> predicates =
        scope.holds(store, null) ? catalog.summary().predicates() : scope.predicates().keySet();
    return predicates.stream()
        .filter(predicate -> scope.holds(store, predicate))
        .mapToDouble(predicate -> estimate(catalog, store, predicate))
        .sum();
  }
}
