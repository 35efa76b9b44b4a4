package dev.hindsight.bench.heavy;

import dev.hindsight.bench.heavy.Element.Filter;
import dev.hindsight.bench.heavy.Element.Select;
import dev.hindsight.bench.heavy.Element.Triple;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Draws join orders that a planner with poor estimates might choose. */
final class Orders {
  private Orders() {}

  /**
   * An order for the patterns that the query starts with. It begins at a constant other than a
   * class, makes no product, and applies each check as soon as it can.
   */
  static List<Element> plausible(Select query, long constants, SplittableRandom random) {
    if (query.where().getFirst() instanceof Select inner) {
      return plausible(inner, constants, random);
    }
    List<Element> left = new ArrayList<>(query.where());
    List<Element> order = new ArrayList<>();
    long bound = 0;
    while (true) {
      List<Element> choices = choices(left, bound, constants);
      if (choices.isEmpty()) {
        return order;
      }
      Element next = choices.get(random.nextInt(choices.size()));
      left.remove(next);
      order.add(next);
      bound |= next.slots() & ~constants;
    }
  }

  private static List<Element> choices(List<Element> left, long bound, long constants) {
    if (bound == 0) {
      return left.stream()
          .filter(it -> it.equals(left.getFirst()) || startsAtConstant(it, constants))
          .toList();
    }
    List<Element> checks =
        left.stream()
            .filter(it -> it instanceof Triple || it instanceof Filter)
            .filter(it -> (it.slots() & ~bound & ~constants) == 0)
            .toList();
    return !checks.isEmpty()
        ? checks
        : left.stream().filter(it -> it instanceof Triple && (it.slots() & bound) != 0).toList();
  }

  private static boolean startsAtConstant(Element element, long constants) {
    return element instanceof Triple triple
        && (triple.slots() & constants) != 0
        && !triple.hops().getFirst().property().name().equals("rdf:type");
  }
}
