package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.core.Term;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Estimates the memory that a scope takes from the catalog's counts, and learns from each build by
 * how much a store's real bytes stretch that. For any thread.
 */
public final class Sizes {
  // Fitted to extracts (see journal/placement.md), and scaled to merged copies.
  // Dictionaries take more than the rows do.
  private static final double BYTES_PER_TRIPLE = 4.2;
  private static final double BYTES_PER_SUBJECT = 3.9;
  private static final double BYTES_PER_LITERAL = 22.4;
  private static final double BYTES_PER_OTHER_OBJECT = 14.8;

  private static final int LITERALS = Term.string("").namespace();

  /** A smaller extract is mostly the fixed parts of its file, and says little. */
  private static final long LEAST_TELLING_BYTES = 64 << 10;

  /** A merged copy's bytes over its extracts', each of which has a dictionary of its own. */
  private static final double USUAL_MERGING = 0.89;

  private static final double MOST_STRETCH_OF_GROWTH = 4;

  /** Stores with one vocabulary have merged into 0.7. */
  private static final double BEST_MERGING = 0.6;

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

  /** By store, from the last build. Real bytes are those of extracts. */
  private final Map<Integer, Measure> lastBuild = new HashMap<>();

  private double merging = USUAL_MERGING;
  private CopyScope measuredScope = CopyScope.NOTHING;
  private boolean conclusive;

  /** For one predicate of one store, before any has been measured. */
  public static double estimate(Catalog catalog, int store, Term predicate) {
    Counts counts = catalog.counts(store, predicate);
    boolean literals = catalog.summary().objects(store, predicate).contains(LITERALS);
    return BYTES_PER_TRIPLE * counts.triples()
        + BYTES_PER_SUBJECT * counts.subjects().distinct()
        + (literals ? BYTES_PER_LITERAL : BYTES_PER_OTHER_OBJECT) * counts.objects().distinct();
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

  /** The scope that was last built from extracts. */
  public synchronized CopyScope measuredScope() {
    return measuredScope;
  }

  /** Whether that build was merged, or had so much that it cannot fit. */
  public synchronized boolean isConclusive() {
    return conclusive;
  }

  /** Hears how much has been extracted so far, and says whether that can still fit. */
  synchronized boolean mayFit(long extractBytes, long limitBytes) {
    boolean mayFit = BEST_MERGING * extractBytes <= limitBytes;
    conclusive |= !mayFit;
    return mayFit;
  }

  /** What that build measured, by the id of each store. */
  public synchronized List<Measure> measures() {
    int stores = lastBuild.keySet().stream().mapToInt(store -> store + 1).max().orElse(0);
    return IntStream.range(0, stores).mapToObj(this::measure).toList();
  }

  private Measure measure(int store) {
    Measure extracts = lastBuild.getOrDefault(store, Measure.NONE);
    return new Measure(extracts.estimated, merging * extracts.real);
  }

  synchronized void merged(long extractBytes, long mergedBytes) {
    conclusive = true;
    if (extractBytes >= LEAST_TELLING_BYTES) {
      merging = Math.max(BEST_MERGING, (double) mergedBytes / extractBytes);
    }
  }

  /** Learns from the size of a scope's part of a store. */
  synchronized void measured(Catalog catalog, CopyScope scope, int store, long bytes) {
    if (!scope.equals(measuredScope)) {
      measuredScope = scope;
      lastBuild.clear();
      conclusive = false;
    }
    lastBuild.put(store, new Measure(estimate(catalog, scope, store), (double) bytes));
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
