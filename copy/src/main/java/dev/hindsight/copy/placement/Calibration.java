package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.Scope;
import dev.hindsight.copy.Sizes;
import dev.hindsight.copy.Sizes.Measure;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Corrects the estimates of sizes by what the gateways' builds have measured. */
final class Calibration {
  /** By the print of a scope, what was measured of each store. */
  private Map<Long, List<Measure>> measured = Map.of();

  void learn(Collection<Report> reports) {
    Map<Long, List<Measure>> now = new HashMap<>();
    for (Report report : reports) {
      if (known(report.measures()) > 0) {
        now.merge(report.measured(), report.measures(), (a, b) -> known(a) >= known(b) ? a : b);
      }
    }
    measured = now.isEmpty() ? measured : now;
  }

  /** A build that was given up has measured only some stores. */
  private static double known(List<Measure> measures) {
    return measures.stream().mapToDouble(Measure::real).sum();
  }

  private static Measure of(List<Measure> measures, int store) {
    return store < measures.size() ? measures.get(store) : Measure.NONE;
  }

  /** What was measured of a store, in all scopes together. */
  Measure total(int store) {
    return measured.values().stream()
        .map(measures -> of(measures, store))
        .reduce(Measure.NONE, Measure::plus);
  }

  /** By the scope's own build, as far as there was one. */
  long bytes(Scope scope, Catalog catalog) {
    List<Measure> own = measured.getOrDefault(Report.print(scope), List.of());
    return Sizes.bytes(
        catalog, scope, store -> of(own, store).real() > 0 ? of(own, store) : total(store));
  }

  /** The most by which a group has turned out larger than its pieces' sizes say. */
  double overrun(List<Group> groups, Catalog catalog) {
    return groups.stream()
        .map(Group::scope)
        .mapToDouble(
            scope -> bytes(scope, catalog) / (1.0 + Sizes.bytes(catalog, scope, this::total)))
        .reduce(1, Math::max);
  }
}
