package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.Sizes;
import dev.hindsight.copy.Sizes.Measure;
import dev.hindsight.copy.TermSizes;
import dev.hindsight.core.Term;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Corrects the estimates of sizes by what the gateways' builds have measured. */
final class Calibration {
  private static final int MOST_BUILDS = 32;
  private static final int SWEEPS = 12;

  /** Pieces share a dictionary, so sizes only roughly add up, and no one build is taken whole. */
  private static final double STEP = 0.4;

  /** What was measured of each store, by scope. The oldest first. */
  private final LinkedHashMap<CopyScope, List<Measure>> measured = new LinkedHashMap<>();

  private final Map<Pieces.Piece, TermSizes> sampled = new HashMap<>();

  /** Takes in the builds of some scopes. */
  void learn(Collection<CopyReport> reports, List<CopyScope> scopes) {
    Map<Long, List<Measure>> now = new HashMap<>();
    for (CopyReport report : reports) {
      if (known(report.measures()) > 0) {
        now.merge(report.measured(), report.measures(), (a, b) -> known(a) >= known(b) ? a : b);
      }
    }
    for (CopyScope scope : scopes) {
      List<Measure> measures = now.get(CopyReport.print(scope));
      if (measures != null) {
        measured.putLast(scope, measures);
      }
    }
    while (measured.size() > MOST_BUILDS) {
      measured.pollFirstEntry();
    }
  }

  private static double known(List<Measure> measures) {
    return measures.stream().mapToDouble(Measure::real).sum();
  }

  private static Measure of(List<Measure> measures, int store) {
    return store < measures.size() ? measures.get(store) : Measure.NONE;
  }

  /** What was measured of a store, in all scopes together. */
  private Measure total(int store) {
    return measured.values().stream()
        .map(measures -> of(measures, store))
        .reduce(Measure.NONE, Measure::plus);
  }

  /** Whether a build of the scope came far enough to tell its size. */
  boolean wasMeasured(CopyScope scope) {
    return measured.containsKey(scope);
  }

  /** By the scope's own build, as far as there was one. */
  long bytes(CopyScope scope, Catalog catalog) {
    List<Measure> own = measured.getOrDefault(scope, List.of());
    return Sizes.bytes(
        catalog, scope, store -> of(own, store).real() > 0 ? of(own, store) : total(store));
  }

  void sampled(int store, Map<Term, TermSizes> sizes) {
    sizes.forEach((predicate, its) -> sampled.put(new Pieces.Piece(store, predicate), its));
  }

  /**
   * Pieces whose sizes add up to what copies have really taken.
   *
   * @param held the bytes of the scopes in service
   */
  Pieces pieces(Catalog catalog, long copiedStores, Map<CopyScope, Long> held) {
    Pieces pieces = new Pieces(catalog, copiedStores, sampled);
    Map<BitSet, Long> known = new LinkedHashMap<>();
    measured.forEach(
        (scope, measures) -> {
          long bytes = bytes(scope, catalog);
          // A build of far less data than there is now says little, and so does a part of one.
          if (bytes < 2 * known(measures)) {
            known.put(pieces.of(scope), bytes);
          }
        });
    Map<BitSet, Long> current = new LinkedHashMap<>();
    held.forEach((scope, bytes) -> current.put(pieces.of(scope), bytes));
    Map<BitSet, Long> telling = current.isEmpty() ? known : current;
    pieces.stretch(
        new Measure(
                telling.keySet().stream().mapToDouble(pieces::bytes).sum(),
                telling.values().stream().mapToDouble(Long::doubleValue).sum())
            .stretch());
    for (int sweep = 0; sweep < SWEEPS; sweep++) {
      // A former copy may have grown since, so it only says how large its pieces are at least.
      known.forEach(
          (some, bytes) ->
              pieces.correct(some, (double) Math.max(bytes, pieces.bytes(some)), STEP));
      telling.forEach((some, bytes) -> pieces.correct(some, (double) bytes, STEP));
    }
    return pieces;
  }
}
