package dev.hindsight.copy.parts;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The memory and the load that one round of placement has given each node that answered it. */
final class NodeRoom {
  /** A node takes a further part only up to this share of its memory for tables. */
  private static final double FILL = 0.8;

  /** Past this share, it gives up its least useful part. */
  private static final double MOST_FILL = 0.95;

  private final Map<String, TableReport> reports;
  private final Map<String, String> zones;
  private final Map<String, Long> bytes = new HashMap<>();
  private final Map<String, Double> cores = new HashMap<>();

  NodeRoom(Map<String, TableReport> reports, Map<String, String> zones) {
    this.reports = reports;
    this.zones = zones;
  }

  /**
   * Whether a holder can keep a part beside those that it has been given so far. A silent one does.
   */
  boolean canKeep(String node, long partBytes) {
    return !reports.containsKey(node) || fits(node, partBytes, MOST_FILL);
  }

  void give(String node, long partBytes, double load) {
    bytes.merge(node, partBytes, Long::sum);
    cores.merge(node, load, Double::sum);
  }

  /** The further holder that spreads a part best over zones, and has the least load. */
  Optional<String> best(Collection<String> candidates, List<String> holders, long partBytes) {
    return candidates.stream()
        .filter(
            node ->
                reports.containsKey(node) && !holders.contains(node) && fits(node, partBytes, FILL))
        .min(
            Comparator.<String>comparingLong(
                    node ->
                        holders.stream().filter(other -> zone(other).equals(zone(node))).count())
                .thenComparingDouble(node -> cores.getOrDefault(node, 0.0))
                .thenComparingLong(node -> bytes.getOrDefault(node, 0L)));
  }

  private boolean fits(String node, long partBytes, double fill) {
    return bytes.getOrDefault(node, 0L) + partBytes
        < fill * requireNonNull(reports.get(node)).limitBytes();
  }

  String zone(String node) {
    return zones.getOrDefault(node, "");
  }
}
