package dev.hindsight.faults.history;

import java.util.List;
import java.util.Set;

/**
 * How a run was set up, and what it is meant to exercise.
 *
 * @param firstStores those that there were at its start, over which the data is spread
 * @param uncopied those whose data may not be copied into gateways
 * @param routes those by which answers must come
 * @param rebuilds how often, at least, running gateways must replace their serving copies
 * @param tightMemory whether copies were given a limit of their own
 */
public record Setting(
    List<String> firstStores,
    Set<String> uncopied,
    Set<Route> routes,
    int rebuilds,
    boolean tightMemory,
    Set<Feature> features) {
  /** Whether every gateway's copy can hold all the data. */
  public boolean copiesHoldAll() {
    return !tightMemory && uncopied.isEmpty();
  }
}
