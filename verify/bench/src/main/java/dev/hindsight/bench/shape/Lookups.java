package dev.hindsight.bench.shape;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Property;
import dev.hindsight.bench.graph.Terms;
import dev.hindsight.bench.shape.Shape.Repeat;
import dev.hindsight.bench.shape.Shape.Triple;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/** Answers one pattern with one end known, or both, from the model. */
public final class Lookups {
  static final int UNUSABLE = Integer.MAX_VALUE;

  /** What a path is taken to cost before it is walked. */
  private static final int PATH_SIZE = 8;

  private final Graph graph;
  private final boolean withBulk;

  public Lookups(Graph graph, boolean withBulk) {
    this.graph = graph;
    this.withBulk = withBulk;
  }

  /** How many terms {@link #each} gives, or {@link #UNUSABLE} if it cannot list them. */
  int size(Triple triple, boolean forward, long known) {
    if (triple.repeat() != Repeat.ONCE) {
      return PATH_SIZE;
    }
    if (!forward && !triple.property().isInvertible()) {
      return UNUSABLE;
    }
    Property.Uses uses = triple.property().from(known, forward);
    int size = 0;
    for (Link link : uses.links()) {
      size += degree(link, forward, known);
    }
    for (Attribute attribute : uses.attributes()) {
      size += across(attribute, forward, known) == 0 ? 0 : 1;
    }
    return size;
  }

  /** Gives each term at the other end to the visitor, until it returns false. */
  boolean each(Triple triple, boolean forward, long known, LongPredicate visitor) {
    if (triple.repeat() == Repeat.ONCE) {
      return each(triple.property(), forward, known, visitor);
    }
    for (long term : reachable(triple, forward, known)) {
      if (!visitor.test(term)) {
        return false;
      }
    }
    return true;
  }

  public boolean each(Property property, boolean forward, long known, LongPredicate visitor) {
    Property.Uses uses = property.from(known, forward);
    for (Link link : uses.links()) {
      for (int i = degree(link, forward, known) - 1; i >= 0; i--) {
        if (!visitor.test(graph.neighbour(link, forward, known, i))) {
          return false;
        }
      }
    }
    for (Attribute attribute : uses.attributes()) {
      if (forward || attribute.values() instanceof Attribute.Identifier) {
        long term = across(attribute, forward, known);
        if (term != 0 && !visitor.test(term)) {
          return false;
        }
      } else if (!eachWith(attribute, known, visitor)) {
        return false;
      }
    }
    return true;
  }

  /** Finds the entities that have a value by trying every one, which takes long. */
  private boolean eachWith(Attribute attribute, long value, LongPredicate visitor) {
    for (int unit = 0; unit < graph.units(); unit++) {
      for (int place = 0; place < graph.size(attribute.kind()); place++) {
        long entity = Terms.entity(attribute.kind(), unit, place);
        if (graph.value(attribute, entity) == value && !visitor.test(entity)) {
          return false;
        }
      }
    }
    return true;
  }

  boolean holds(Triple triple, long subject, long object) {
    if (triple.repeat() != Repeat.ONCE) {
      return reachable(triple, true, subject).contains(object);
    }
    return holds(triple.property(), subject, object);
  }

  public boolean holds(Property property, long subject, long object) {
    Property.Uses uses = property.from(subject, true);
    for (Link link : uses.links()) {
      if ((withBulk || !link.bulk()) && graph.joins(link, subject, object)) {
        return true;
      }
    }
    for (Attribute attribute : uses.attributes()) {
      if (graph.value(attribute, subject) == object) {
        return true;
      }
    }
    return false;
  }

  private Set<Long> reachable(Triple path, boolean forward, long start) {
    Set<Long> reached = new LinkedHashSet<>();
    if (path.repeat() == Repeat.ZERO_OR_MORE) {
      reached.add(start);
    }
    Deque<Long> frontier = new ArrayDeque<>(List.of(start));
    while (!frontier.isEmpty()) {
      each(
          path.property(),
          forward,
          frontier.remove(),
          term -> !reached.add(term) || frontier.add(term));
    }
    return reached;
  }

  private int degree(Link link, boolean forward, long known) {
    return withBulk || !link.bulk() ? graph.degree(link, forward, known) : 0;
  }

  private long across(Attribute attribute, boolean forward, long known) {
    return forward ? graph.value(attribute, known) : graph.identified(attribute, known);
  }
}
