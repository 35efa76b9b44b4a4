package dev.hindsight.sparql.reasoning;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Which classes or roles lie below which. It may have cycles. Its lists are sorted. */
final class Hierarchy<T extends Comparable<T>> {
  private final Map<T, List<T>> parents = new HashMap<>();
  private final Map<T, List<T>> children = new HashMap<>();

  void add(T child, T parent) {
    if (!child.equals(parent)) {
      parents.computeIfAbsent(child, _ -> new ArrayList<>(1)).add(parent);
      children.computeIfAbsent(parent, _ -> new ArrayList<>(1)).add(child);
    }
  }

  boolean isEmpty() {
    return parents.isEmpty();
  }

  boolean hasChildren(T member) {
    return children.containsKey(member);
  }

  /** Those that have a parent. */
  Set<T> lowerMembers() {
    return parents.keySet();
  }

  void forEachEdge(BiConsumer<T, T> childAndParent) {
    parents.forEach(
        (child, own) -> own.stream().distinct().forEach(it -> childAndParent.accept(child, it)));
  }

  /** With the member itself. */
  List<T> below(T member) {
    return below(member, Integer.MAX_VALUE);
  }

  /** With the members themselves. */
  List<T> belowAny(Collection<T> members) {
    return reached(members, children, Integer.MAX_VALUE);
  }

  /** The part of this hierarchy that lies at or above some members. */
  Hierarchy<T> partAbove(Collection<T> members) {
    Hierarchy<T> part = new Hierarchy<>();
    for (T member : above(members)) {
      parents.getOrDefault(member, List.of()).forEach(parent -> part.add(member, parent));
    }
    return part;
  }

  /** A member and all below it. Once they are more than {@code most}, the rest may be left out. */
  List<T> below(T member, int most) {
    return reached(List.of(member), children, most);
  }

  /** With the members themselves. */
  List<T> above(Collection<T> members) {
    return reached(members, parents, Integer.MAX_VALUE);
  }

  private List<T> reached(Collection<T> starts, Map<T, List<T>> edges, int most) {
    Set<T> seen = new HashSet<>(starts);
    List<T> found = new ArrayList<>(seen);
    for (int at = 0; at < found.size() && found.size() <= most; at++) {
      for (T next : edges.getOrDefault(found.get(at), List.of())) {
        if (seen.add(next)) {
          found.add(next);
        }
      }
    }
    Collections.sort(found);
    return found;
  }
}
