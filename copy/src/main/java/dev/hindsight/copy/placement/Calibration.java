package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.Scope;
import dev.hindsight.copy.Sizes;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/** Corrects the estimates of sizes by what the gateways' builds have measured. */
final class Calibration {
  /** By the print of a scope, each store's real bytes over their estimate, or 0. */
  private final Map<Long, List<Double>> measured = new HashMap<>();

  void learn(Collection<Report> reports) {
    Map<Long, List<Double>> now = new HashMap<>();
    reports.stream()
        .filter(report -> known(report.stretches()) > 0)
        .forEach(
            report ->
                now.merge(
                    report.measured(), report.stretches(), (a, b) -> known(a) >= known(b) ? a : b));
    if (!now.isEmpty()) {
      measured.clear();
      measured.putAll(now);
    }
  }

  /** A build that was given up has measured only some stores. */
  private static long known(List<Double> stretches) {
    return stretches.stream().filter(stretch -> stretch > 0).count();
  }

  /** A store's mean over all scopes. */
  double stretch(int store) {
    return measured.values().stream()
        .filter(stretches -> store < stretches.size() && stretches.get(store) > 0)
        .mapToDouble(stretches -> stretches.get(store))
        .average()
        .orElse(1);
  }

  /** By the scope's own build, if there was one. */
  long bytes(Scope scope, Catalog catalog, Pieces pieces) {
    List<Double> own = measured.get(Report.print(scope));
    if (own == null) {
      return pieces.bytes(pieces.of(scope));
    }
    IntToDoubleFunction stretch =
        store -> store < own.size() && own.get(store) > 0 ? own.get(store) : stretch(store);
    return Sizes.bytes(catalog, scope, stretch);
  }

  /** The most by which a group has turned out larger than its pieces' sizes say. At least 1. */
  double overrun(List<Group> groups, Catalog catalog, Pieces pieces) {
    return groups.stream()
        .map(Group::scope)
        .mapToDouble(
            scope -> bytes(scope, catalog, pieces) / (1.0 + pieces.bytes(pieces.of(scope))))
        .reduce(1, Math::max);
  }
}
