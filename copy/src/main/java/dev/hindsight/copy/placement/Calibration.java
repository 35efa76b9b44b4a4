package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.Sizes;
import dev.hindsight.copy.Sizes.Measure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Corrects the estimates of sizes by what the gateways' builds have measured. */
final class Calibration {
  private static final int MOST_BUILDS = 32;
  private static final int SWEEPS = 12;

  /** Pieces share a dictionary, so sizes only roughly add up, and no one build is taken whole. */
  private static final double STEP = 0.4;

  /** What was measured of each store, by scope. The oldest first. */
  private final LinkedHashMap<CopyScope, List<Measure>> measured = new LinkedHashMap<>();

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

  /** A build that was given up has measured only some stores. */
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

  /** By the scope's own build, as far as there was one. */
  long bytes(CopyScope scope, Catalog catalog) {
    List<Measure> own = measured.getOrDefault(scope, List.of());
    return Sizes.bytes(
        catalog, scope, store -> of(own, store).real() > 0 ? of(own, store) : total(store));
  }

  /**
   * A build tells only each store's sum, but groups differ, and together tell their pieces apart.
   */
  Pieces pieces(Catalog catalog, long copiedStores) {
    Pieces pieces = new Pieces(catalog, copiedStores, store -> total(store).stretch());
    List<Runnable> corrections = new ArrayList<>();
    measured.forEach(
        (scope, measures) -> {
          BitSet held = pieces.of(scope);
          IntStream.range(0, measures.size())
              .filter(store -> measures.get(store).real() > 0)
              .forEach(
                  store -> {
                    double bytes = Sizes.bytes(catalog, scope, store, measures.get(store));
                    // A build of far less data than there is now says little.
                    if (bytes < 2 * measures.get(store).real()) {
                      corrections.add(() -> pieces.correct(held, store, bytes, STEP));
                    }
                  });
        });
    IntStream.range(0, SWEEPS).forEach(_ -> corrections.forEach(Runnable::run));
    return pieces;
  }

  /** The most by which a group has turned out larger than its pieces' sizes say. */
  double overrun(List<Group> groups, Catalog catalog, Pieces pieces) {
    return groups.stream()
        .map(Group::scope)
        .filter(measured::containsKey)
        .mapToDouble(scope -> bytes(scope, catalog) / (1.0 + pieces.bytes(pieces.of(scope))))
        .reduce(1, Math::max);
  }
}
