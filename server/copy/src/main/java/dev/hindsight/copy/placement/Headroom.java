package dev.hindsight.copy.placement;

import dev.hindsight.copy.CopyScope;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * Watches copies grow, so that each is replaced while it still fits, and leaves new ones more room
 * the more often that happens.
 */
final class Headroom {
  /** Of a gateway's limit. The rest is for growth, and for bulk loads on their way in. */
  static final double FILLED = 0.93;

  private static final double LEAST_FILLED = 0.6;
  private static final double LESS_FOR_EACH_OUTGROWING = 0.1;

  /** An outgrowing counts half after this many rounds. */
  private static final double HALF_LIFE_ROUNDS = 16;

  /** A copy is outgrown past this share of the limit, once half of its first room is gone too. */
  private static final double OUTGROWN = 0.96;

  private static final int MOST_FORMER_SCOPES = 32;

  /** By the print of each scope in service, its smallest holder's bytes. */
  private Map<Long, Long> held = Map.of();

  /** The least that those, and some former ones, have been. */
  private final LinkedHashMap<Long, Long> least = new LinkedHashMap<>();

  private double outgrowings;

  /** Takes in one round's reports. */
  void hear(Collection<CopyReport> reports) {
    held =
        reports.stream()
            .filter(report -> report.bytes() > 0)
            .collect(Collectors.toMap(CopyReport::held, CopyReport::bytes, Math::min));
    held.forEach(
        (print, bytes) -> least.putLast(print, Math.min(bytes, least.getOrDefault(print, bytes))));
    while (least.size() > held.size() + MOST_FORMER_SCOPES) {
      least.pollFirstEntry();
    }
    outgrowings *= Math.pow(0.5, 1 / HALF_LIFE_ROUNDS);
  }

  /** Empty if no gateway serves the scope. */
  OptionalLong bytes(CopyScope scope) {
    Long bytes = held.get(CopyReport.print(scope));
    return bytes == null ? OptionalLong.empty() : OptionalLong.of(bytes);
  }

  boolean wasServed(CopyScope scope) {
    return least.containsKey(CopyReport.print(scope));
  }

  boolean isOutgrown(CopyScope scope, long limit) {
    long print = CopyReport.print(scope);
    return held.getOrDefault(print, 0L)
        > Math.max(OUTGROWN * limit, (least.getOrDefault(print, 0L) + limit) / 2.0);
  }

  /** The share of the limit that new copies may fill. */
  double filled() {
    return Math.max(LEAST_FILLED, FILLED - LESS_FOR_EACH_OUTGROWING * outgrowings);
  }

  /** Hears that groups were packed anew because a copy in service had grown. */
  void outgrew() {
    outgrowings++;
  }
}
