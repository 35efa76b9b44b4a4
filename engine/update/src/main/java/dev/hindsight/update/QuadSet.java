package dev.hindsight.update;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.wire.Fiber;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Quads in the order that they came, with an index for each place that they are looked up by. */
final class QuadSet {
  enum Place {
    SUBJECT,
    PREDICATE,
    OBJECT,
    GRAPH;

    Term of(Quad quad) {
      return switch (this) {
        case SUBJECT -> quad.subject();
        case PREDICATE -> quad.predicate();
        case OBJECT -> quad.object();
        case GRAPH -> quad.graph();
      };
    }
  }

  private final Set<Quad> all = new LinkedHashSet<>();
  private final Map<Place, Map<Term, Set<Quad>>> indexes = new EnumMap<>(Place.class);

  Set<Quad> all() {
    return all;
  }

  void add(Quad quad) {
    if (all.add(quad)) {
      indexes.forEach((place, index) -> enter(index, place, quad));
    }
  }

  void remove(Quad quad) {
    if (all.remove(quad)) {
      indexes.forEach((place, index) -> requireNonNull(index.get(place.of(quad))).remove(quad));
    }
  }

  Set<Quad> with(Place place, Term term) {
    Map<Term, Set<Quad>> index = indexes.get(place);
    if (index == null) {
      index = Fiber.offload(all.size(), () -> indexBy(place));
      indexes.put(place, index);
    }
    return index.getOrDefault(term, Set.of());
  }

  private Map<Term, Set<Quad>> indexBy(Place place) {
    Map<Term, Set<Quad>> index = new HashMap<>();
    all.forEach(quad -> enter(index, place, quad));
    return index;
  }

  private static void enter(Map<Term, Set<Quad>> index, Place place, Quad quad) {
    index.computeIfAbsent(place.of(quad), _ -> new LinkedHashSet<>(2)).add(quad);
  }
}
