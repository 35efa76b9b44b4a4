package dev.hindsight.conformance.differential;

import dev.hindsight.algebra.PathQuery;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Path search as the manual defines it: it lists every path, and then picks and sorts. */
public final class PlainPaths {
  private static final Comparator<Term> TERMS = Comparator.nullsFirst(Comparator.naturalOrder());

  /** A solution of the edge pattern. A label may be null. */
  public record Edge(Term start, Term end, List<Term> labels) {}

  /** An edge as it is walked. */
  public record Step(Edge edge, boolean backwards) {
    Term tail() {
      return backwards ? edge.end : edge.start;
    }

    Term head() {
      return backwards ? edge.start : edge.end;
    }
  }

  /** The steps from one end to the other. */
  public record Path(List<Step> steps) {
    public Term source() {
      return steps.getFirst().tail();
    }

    public Term destination() {
      return steps.getLast().head();
    }

    public List<Term> ends() {
      return List.of(source(), destination());
    }
  }

  private PlainPaths() {}

  /**
   * In the order of their numbers. A null end is open. For a distance, it gives one path of each
   * pair.
   */
  public static List<Path> find(
      Collection<Edge> edges,
      @Nullable Term source,
      @Nullable Term destination,
      PathQuery.Kind kind,
      int minLength,
      int maxLength,
      boolean bothWays) {
    List<Step> steps = new ArrayList<>();
    for (Edge edge : edges.stream().distinct().filter(it -> !it.start.equals(it.end)).toList()) {
      steps.add(new Step(edge, false));
      if (bothWays) {
        steps.add(new Step(edge, true));
      }
    }
    List<Path> all = new ArrayList<>();
    for (Step step : steps) {
      if (maxLength > 0 && (source == null || step.tail().equals(source))) {
        extend(new ArrayList<>(List.of(step)), steps, maxLength, all);
      }
    }
    all.removeIf(
        path ->
            path.steps.size() < minLength
                || (destination != null && !path.destination().equals(destination)));
    all.sort(PlainPaths::compare);
    Map<List<Term>, Path> first = new HashMap<>();
    all.forEach(path -> first.putIfAbsent(path.ends(), path));
    return all.stream()
        .filter(
            path ->
                switch (kind) {
                  case ALL -> true;
                  case SHORTEST -> path.steps.size() == first.get(path.ends()).steps.size();
                  case DISTANCE -> path.equals(first.get(path.ends()));
                })
        .toList();
  }

  private static void extend(List<Step> path, List<Step> steps, int maxLength, List<Path> into) {
    into.add(new Path(List.copyOf(path)));
    for (Step step : path.size() < maxLength ? steps : List.<Step>of()) {
      if (step.tail().equals(path.getLast().head())
          && path.stream().noneMatch(earlier -> earlier.tail().equals(step.head()))) {
        path.add(step);
        extend(path, steps, maxLength, into);
        path.removeLast();
      }
    }
  }

  private static int compare(Path left, Path right) {
    int order = Integer.compare(left.steps.size(), right.steps.size());
    order = order != 0 ? order : TERMS.compare(left.source(), right.source());
    for (int at = 0; order == 0 && at < left.steps.size(); at++) {
      Step one = left.steps.get(at);
      Step other = right.steps.get(at);
      for (int label = 0; order == 0 && label < one.edge.labels.size(); label++) {
        order = TERMS.compare(one.edge.labels.get(label), other.edge.labels.get(label));
      }
      order = order != 0 ? order : TERMS.compare(one.head(), other.head());
      order = order != 0 ? order : Boolean.compare(one.backwards, other.backwards);
    }
    return order;
  }
}
