package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.core.Term;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/**
 * Estimates the memory that a scope takes from the catalog's counts, and learns from each build by
 * how much a store's real bytes stretch that. For any thread.
 */
public final class Sizes {
  // Fitted to extracts: see journal/placement.md. Dictionaries take more than the rows do.
  private static final double BYTES_PER_TRIPLE = 4.4;
  private static final double BYTES_PER_SUBJECT = 4.1;
  private static final double BYTES_PER_LITERAL = 23.6;
  private static final double BYTES_PER_OTHER_OBJECT = 15.6;

  private static final int LITERALS = Term.string("").namespace();

  /** A smaller extract is mostly the fixed parts of its file. */
  private static final long LEAST_TELLING_BYTES = 64 << 10;

  /** A merged copy's bytes over its extracts', each of which has a dictionary of its own. */
  private static final double USUAL_MERGING = 0.89;

  private static final double BEST_MERGING = 0.8;

  private final Map<Integer, Double> stretches = new HashMap<>();
  private final Map<Integer, Double> lastBuild = new HashMap<>();
  private double merging = USUAL_MERGING;
  private Scope measuredScope = Scope.NOTHING;

  /** For one predicate of one store, before any has been measured. */
  public static double estimate(Catalog catalog, int store, Term predicate) {
    Counts counts = catalog.counts(store, predicate);
    boolean literals = catalog.summary().objects(store, predicate).contains(LITERALS);
    return BYTES_PER_TRIPLE * counts.triples()
        + BYTES_PER_SUBJECT * counts.subjects().distinct()
        + (literals ? BYTES_PER_LITERAL : BYTES_PER_OTHER_OBJECT) * counts.objects().distinct();
  }

  public static long bytes(Catalog catalog, Scope scope, IntToDoubleFunction stretch) {
    return catalog.layout().stores().stream()
        .mapToLong(
            store ->
                (long) (estimate(catalog, scope, store.id()) * stretch.applyAsDouble(store.id())))
        .sum();
  }

  public synchronized long bytes(Catalog catalog, Scope scope) {
    return bytes(catalog, scope, store -> merging * stretches.getOrDefault(store, 1.0));
  }

  /** The scope that was last built from extracts. */
  public synchronized Scope measuredScope() {
    return measuredScope;
  }

  /** For each store, the real bytes in that build over their estimate, or 0. */
  public synchronized List<Double> stretches(Catalog catalog) {
    return catalog.layout().stores().stream()
        .map(store -> merging * lastBuild.getOrDefault(store.id(), 0.0))
        .toList();
  }

  /** The least that extracts of so many bytes can merge into. */
  static long leastMerged(long extractBytes) {
    return (long) (BEST_MERGING * extractBytes);
  }

  synchronized void merged(long extractBytes, long mergedBytes) {
    if (extractBytes >= LEAST_TELLING_BYTES) {
      merging = Math.max(BEST_MERGING, (double) mergedBytes / extractBytes);
    }
  }

  /** Learns from the size of a scope's part of a store. */
  synchronized void measured(Catalog catalog, Scope scope, int store, long bytes) {
    if (!scope.equals(measuredScope)) {
      measuredScope = scope;
      lastBuild.clear();
    }
    if (bytes >= LEAST_TELLING_BYTES) {
      double stretch = bytes / Math.max(1, estimate(catalog, scope, store));
      stretches.put(store, stretch);
      lastBuild.put(store, stretch);
    }
  }

  private static double estimate(Catalog catalog, Scope scope, int store) {
    Collection<Term> predicates =
        scope.holds(store, null) ? catalog.summary().predicates() : scope.predicates().keySet();
    return predicates.stream()
        .filter(predicate -> scope.holds(store, predicate))
        .mapToDouble(predicate -> estimate(catalog, store, predicate))
        .sum();
  }
}
