package dev.hindsight.query.plan;

import dev.hindsight.catalog.Namespaces;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** By variable, sets of namespaces that its term must be in for a row to survive. */
final class NamespaceBounds {
  /**
   * Leaving one out only rules out fewer stores. With no limit, each path between two variables
   * would multiply them.
   */
  private static final int MOST_PER_VARIABLE = 64;

  private final Map<Integer, List<Namespaces>> bySlot = new HashMap<>();

  List<Namespaces> of(int slot) {
    return bySlot.getOrDefault(slot, List.of());
  }

  void add(int slot, Namespaces bound) {
    List<Namespaces> known = of(slot);
    if (known.size() < MOST_PER_VARIABLE && !known.contains(bound)) {
      List<Namespaces> more = new ArrayList<>(known);
      more.add(bound);
      bySlot.put(slot, more);
    }
  }

  /** A copy of those of some variables. */
  NamespaceBounds only(Slots slots) {
    NamespaceBounds some = new NamespaceBounds();
    for (int slot : slots.toArray()) {
      some.bySlot.put(slot, of(slot));
    }
    return some;
  }
}
