package dev.hindsight.operators;

import dev.hindsight.algebra.PathQuery;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** The paths of one search, by length. Those of one length are in the order of their steps. */
final class FoundPaths {
  private final SearchedEdges edges;
  private final BookedInts.Booking memory;
  private final List<BookedInts> byLength = new ArrayList<>();
  private int count;

  // The path in hand: its nodes, and the places of its steps.
  private final BitSet onPath = new BitSet();
  private final BookedInts places;
  private final DeadEnds deadEnds;

  FoundPaths(SearchedEdges edges, BookedInts.Booking memory) {
    this.edges = edges;
    this.memory = memory;
    places = memory.list();
    deadEnds = new DeadEnds(memory);
  }

  boolean isEmpty() {
    return count == 0;
  }

  int longest() {
    return byLength.size();
  }

  /** The steps of all paths of a length, one path after another. */
  BookedInts ofLength(int length) {
    return byLength.get(length - 1);
  }

  /**
   * Adds the paths from a node that repeat none, by a depth-first search.
   *
   * @param isEnd whether a path may end at a node
   */
  void addFrom(int source, PathSteps steps, int minLength, int maxLength, IntPredicate isEnd) {
    onPath.set(source);
    for (int place = steps.first(source); ; ) {
      edges.run.spend(1);
      place = steps.within(place, maxLength - places.size() - 1);
      if (place < 0 && places.size() == 0) {
        break;
      }
      if (place < 0) {
        place = places.get(places.size() - 1);
        int last = PathSteps.head(edges, steps.at(place));
        deadEnds.leave(last, stepsLeft(steps, maxLength, places.size()));
        places.truncate(places.size() - 1);
        onPath.clear(last);
        place = steps.next(place);
        continue;
      }
      int head = PathSteps.head(edges, steps.at(place));
      int length = places.size() + 1;
      if (onPath.get(head) || deadEnds.excludes(head, stepsLeft(steps, maxLength, length))) {
        place = steps.next(place);
        continue;
      }
      places.add(place);
      onPath.set(head);
      boolean ends = isEnd.test(head);
      deadEnds.enter(ends);
      if (ends && length >= minLength) {
        add(steps);
      }
      place = steps.first(head);
    }
    onPath.clear(source);
    deadEnds.clear();
  }

  /** A limit that no path could reach leaves as many after any length, so a failure is final. */
  private static int stepsLeft(PathSteps steps, int maxLength, int length) {
    return maxLength >= steps.size() ? Integer.MAX_VALUE : maxLength - length;
  }

  private void add(PathSteps steps) {
    if (++count > PathQuery.MAX_PATHS) {
      throw new HindsightException(
          ErrorCode.LIMIT_EXCEEDED,
          "path:search finds more than "
              + PathQuery.MAX_PATHS
              + " paths; lower path:maxPathLength, narrow its edge pattern, or give both ends");
    }
    while (byLength.size() < places.size()) {
      byLength.add(memory.list());
    }
    BookedInts own = ofLength(places.size());
    for (int at = 0; at < places.size(); at++) {
      own.add(steps.at(places.get(at)));
    }
    edges.run.spend(places.size());
  }
}
