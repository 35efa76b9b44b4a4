package dev.hindsight.faults.model;

import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Data on which the best plan cannot be told from counts. A fork leads to a hub of thousands of
 * ends on one side, and to a twig of two on the other. Counts favour following the left side first,
 * so where the hub is on the left there is much to learn, and what is learned is far worse than the
 * baseline where it is on the right.
 */
public final class Forks {
  /** The left side is in the first store, and the right in the second. */
  public enum Side {
    LEFT(1500),
    RIGHT(3000);

    private final int hubEnds;

    Side(int hubEnds) {
      this.hubEnds = hubEnds;
    }
  }

  private static final int FAMILY = 1000;
  static final int KEYS = 2 * FAMILY;

  private Forks() {}

  /** A fork whose hub is on that side. */
  public static int key(Side heavy, SplittableRandom random) {
    return heavy.ordinal() * FAMILY + random.nextInt(FAMILY);
  }

  /** Any query but one about a fork needs every store. */
  public static List<String> storesNeeded(View view, List<String> stores) {
    boolean isFork = view.shape() == Shape.FORK || view.shape() == Shape.RARE_FORK;
    return isFork ? stores.stream().limit(Side.values().length).toList() : stores;
  }

  static String pattern(long key) {
    return "{<~fork/%d> <~LEFT> ?l; <~RIGHT> ?r. ?l <~LEFT-end> ?end. ?r <~RIGHT-end> ?end}"
        .formatted(key);
  }

  /** The hub has a twig's first end, and for half of the twigs the second too. */
  static int sharedEnds(int key) {
    return key % FAMILY < FAMILY / 2 ? 2 : 1;
  }

  static List<String> triples(Side side) {
    List<String> triples = new ArrayList<>();
    for (int end = 0; end < side.hubEnds; end++) {
      triples.add(end("hub/" + side, side, side, end));
    }
    for (int key = 0; key < KEYS; key++) {
      Side heavy = key < FAMILY ? Side.LEFT : Side.RIGHT;
      String next = heavy == side ? "hub/" + side : "twig/" + key;
      triples.add("<~fork/%d> <~%s> <~%s>".formatted(key, side, next));
      if (heavy != side) {
        triples.add(end(next, side, heavy, key % FAMILY));
        triples.add(end(next, side, heavy, key % FAMILY + heavy.hubEnds - FAMILY / 2));
      }
    }
    return triples;
  }

  private static String end(String from, Side side, Side family, int end) {
    return "<~%s> <~%s-end> <~end/%s/%d>".formatted(from, side, family, end);
  }
}
