package dev.hindsight.copy.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Deals gateways out to groups: by load, over the zones, and moving as few as it can. */
final class GroupAssignment {
  /** In so many zones, a group outlives the loss of one with holders to choose from. */
  private static final int MOST_ZONES = 3;

  private final List<String> gateways;
  private final Map<String, String> zones;
  private final int zonesEach;

  GroupAssignment(List<String> gateways, Map<String, String> zones) {
    this.gateways = gateways;
    this.zones = zones;
    zonesEach = Math.min(MOST_ZONES, zoneCount(gateways));
  }

  List<String> gateways() {
    return gateways;
  }

  private int leastHolders() {
    return Math.min(gateways.size(), 2);
  }

  /** So many can each have their least holders, and outlive the loss of any zone. */
  int mostGroups() {
    long largestZone = byZone(gateways).values().stream().reduce(0L, Math::max);
    // Some are left over, so that the last group too finds a second zone.
    int byNumber =
        zonesEach < MOST_ZONES ? gateways.size() / leastHolders() : 2 * gateways.size() / 5;
    return zonesEach < 2 ? byNumber : (int) Math.min(byNumber, gateways.size() - largestZone);
  }

  private Map<String, Long> byZone(List<String> some) {
    return some.stream()
        .collect(Collectors.groupingBy(this::zone, HashMap::new, Collectors.counting()));
  }

  /** Whether a group with these holders outlives the loss of a gateway, or of a zone. */
  boolean isSafe(List<String> holders) {
    return holders.size() >= Math.min(2, gateways.size())
        && zoneCount(holders) >= Math.min(2, zonesEach);
  }

  /** How many gateways each group gets. Each further one goes to the busiest. */
  int[] seats(GroupCosts.Split split, int groups) {
    int[] seats = new int[groups];
    Arrays.fill(seats, leastHolders());
    for (int left = gateways.size() - groups * leastHolders(); left > 0 && groups > 0; left--) {
      double[] loads = split.loads(seats);
      seats[
          IntStream.range(0, groups)
              .boxed()
              .max(Comparator.comparingDouble(group -> loads[group]))
              .orElseThrow()]++;
    }
    return seats;
  }

  /** Each group's holders, given those that it has now. */
  List<List<String>> seat(int[] seats, List<List<String>> incumbents) {
    Set<String> free = new LinkedHashSet<>(gateways);
    Set<String> settled = incumbents.stream().flatMap(List::stream).collect(Collectors.toSet());
    Map<String, Long> left = byZone(gateways);
    List<List<String>> holders = new ArrayList<>();
    incumbents.forEach(_ -> holders.add(new ArrayList<>()));
    int mostSeats = Arrays.stream(seats).max().orElse(0);
    // First a holder in each zone, then the rest. In both, incumbents come before any other.
    for (int pass = 0; pass < 4; pass++) {
      boolean spreading = pass < 2;
      boolean keeping = pass % 2 == 0;
      for (int round = 1; round <= (spreading ? zonesEach : mostSeats); round++) {
        for (int group = 0; group < seats.length; group++) {
          List<String> own = holders.get(group);
          if (own.size() < Math.min(round, seats[group])) {
            Map<String, Long> ownByZone = byZone(own);
            ToLongFunction<String> neighbours =
                gateway -> ownByZone.getOrDefault(zone(gateway), 0L);
            (keeping ? incumbents.get(group).stream().filter(free::contains) : free.stream())
                .filter(gateway -> !spreading || neighbours.applyAsLong(gateway) == 0)
                .min(
                    Comparator.comparingLong(neighbours)
                        .thenComparing(settled::contains)
                        .thenComparingLong(gateway -> -left.getOrDefault(zone(gateway), 0L)))
                .ifPresent(
                    gateway -> {
                      own.add(gateway);
                      free.remove(gateway);
                      left.merge(zone(gateway), -1L, Long::sum);
                    });
          }
        }
      }
    }
    return holders;
  }

  private int zoneCount(List<String> some) {
    return (int) some.stream().map(this::zone).distinct().count();
  }

  private String zone(String gateway) {
    return zones.getOrDefault(gateway, "");
  }
}
