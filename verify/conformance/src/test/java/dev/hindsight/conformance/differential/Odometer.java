package dev.hindsight.conformance.differential;

import java.util.ArrayList;
import java.util.List;

/** Goes through every way to make a series of choices, where later ones depend on earlier ones. */
final class Odometer {
  private record Wheel(int shown, int positions) {}

  private final List<Wheel> wheels = new ArrayList<>();
  private int next;

  /** One of so many possibilities, from 0. */
  int choose(int possibilities) {
    if (next == wheels.size()) {
      wheels.add(new Wheel(0, possibilities));
    }
    return wheels.get(next++).shown;
  }

  /** So many of some rows, in their order. */
  <T> List<T> subset(List<T> rows, long size) {
    List<T> kept = new ArrayList<>();
    for (int at = 0; kept.size() < size; at++) {
      if (rows.size() - at == size - kept.size() || choose(2) == 0) {
        kept.add(rows.get(at));
      }
    }
    return kept;
  }

  /** Some rows, of which so many may have been moved to the front. */
  <T> List<T> reordered(List<T> rows, int moved) {
    List<T> result = new ArrayList<>(rows);
    for (int at = 0; at < Math.min(moved, rows.size()); at++) {
      result.add(at, result.remove(at + choose(rows.size() - at)));
    }
    return result;
  }

  /** Turns to the next way, if there is one. */
  boolean advance() {
    next = 0;
    while (!wheels.isEmpty()) {
      Wheel last = wheels.removeLast();
      if (last.shown + 1 < last.positions) {
        wheels.add(new Wheel(last.shown + 1, last.positions));
        return true;
      }
    }
    return false;
  }
}
