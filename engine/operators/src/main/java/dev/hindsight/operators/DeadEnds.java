package dev.hindsight.operators;

/**
 * The nodes from which a depth-first search has failed to reach an end without crossing the path in
 * hand. Without them, it would try every order of the nodes of a region whose only way out is on
 * that path.
 *
 * <p>A failure still holds after the search has backed out of a node that failed too, since no way
 * leads through that one. When it backs out of any other, the failures beyond it are forgotten.
 */
final class DeadEnds {
  /** By node, the most steps that are known not to be enough. */
  private final BookedInts tooFew;

  /** Pairs of a node and its earlier entry, oldest first. */
  private final BookedInts trail;

  /** For each node of the path in hand, the trail's size when it was entered. */
  private final BookedInts marks;

  /** The place on the path in hand of the last node from which an end has been reached, or -1. */
  private int lastFruitful = -1;

  DeadEnds(BookedInts.Booking memory) {
    tooFew = memory.list();
    trail = memory.list();
    marks = memory.list();
  }

  /** Whether a node is known to have no way to an end within so many steps. */
  boolean excludes(int node, int steps) {
    return tooFew.get(node) >= Math.max(1, steps);
  }

  /** The path in hand goes on to another node. */
  void enter(boolean isEnd) {
    if (isEnd) {
      lastFruitful = marks.size();
    }
    marks.add(trail.size());
  }

  /** The path in hand backs out of its last node, having tried all ways of so many steps. */
  void leave(int node, int steps) {
    int last = marks.size() - 1;
    if (lastFruitful < last) {
      trail.add(node);
      trail.add(tooFew.get(node));
      tooFew.set(node, steps);
    } else {
      lastFruitful = last - 1;
      forgetAfter(marks.get(last));
    }
    marks.truncate(last);
  }

  /** For a search from another source. */
  void clear() {
    forgetAfter(0);
  }

  private void forgetAfter(int mark) {
    for (int size = trail.size(); size > mark; size -= 2) {
      tooFew.set(trail.get(size - 2), trail.get(size - 1));
    }
    trail.truncate(mark);
  }
}
