package dev.hindsight.faults.model;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Data on which the best plan cannot be told from counts. A fork leads to a hub of many ends on one
 * side, and to a twig of two on the other. Counts favour following the left side first, so where
 * the hub is on the left there is much to learn, and what is learned is far worse than the baseline
 * where it is on the right.
 */
public enum Forks {
  /** Hubs of thousands, which a query can notice and go around by itself. */
  WIDE("", "", 1000, 3000, 0),
  /**
   * The right hub is too short for that and its ends have long names, so only the guard can end a
   * plan that meets it. The left side is a path, which is dear to go around: the plan to learn must
   * save so much work that no timing decides whether it is adopted.
   */
  NARROW("narrow/", "+", 100, 230, 4000);

  private static final int LEFT_ENDS = 1500;

  /** More, so that counts favour the left. Those that the hub lacks are a decoy's. */
  private static final int RIGHT_ENDS = 3000;

  /** The left side is in the first store, and the right in the second. */
  public enum Side {
    LEFT,
    RIGHT
  }

  private final String base;
  private final String leftPath;
  private final int family;
  private final int rightEnds;
  private final String padding;

  Forks(String base, String leftPath, int family, int rightEnds, int paddingCharacters) {
    this.base = "~" + base;
    this.family = family;
    this.leftPath = leftPath;
    this.rightEnds = rightEnds;
    padding = "x".repeat(paddingCharacters);
  }

  int keys() {
    return 2 * family;
  }

  /** A fork whose hub is on that side. */
  public int key(Side heavy, SplittableRandom random) {
    return heavy.ordinal() * family + random.nextInt(family);
  }

  String pattern(long key) {
    return "{<~fork/%d> <~LEFT> ?l; <~RIGHT> ?r. ?l <~LEFT-end>%s ?end. ?r <~RIGHT-end> ?end}"
        .formatted(key, leftPath)
        .replace("~", base);
  }

  /** The hub has a twig's first end, and for half of the twigs the second too. */
  int sharedEnds(int key) {
    return key % family < family / 2 ? 2 : 1;
  }

  List<String> triples(Side side) {
    List<String> triples = new ArrayList<>();
    for (int end = 0; end < hubEnds(side); end++) {
      triples.add(end("hub/" + side, side, side, end));
    }
    for (int end = rightEnds; side == Side.RIGHT && end < RIGHT_ENDS; end++) {
      triples.add("<~decoy> <~RIGHT-end> <~end/decoy/%d>".formatted(end));
    }
    for (int key = 0; key < keys(); key++) {
      Side heavy = key < family ? Side.LEFT : Side.RIGHT;
      String next = heavy == side ? "hub/" + side : "twig/" + key;
      triples.add("<~fork/%d> <~%s> <~%s>".formatted(key, side, next));
      if (heavy != side) {
        triples.add(end(next, side, heavy, key % family));
        triples.add(end(next, side, heavy, key % family + hubEnds(heavy) - family / 2));
      }
    }
    return triples.stream().map(triple -> triple.replace("~", base)).toList();
  }

  private int hubEnds(Side side) {
    return side == Side.LEFT ? LEFT_ENDS : rightEnds;
  }

  private String end(String from, Side side, Side heavy, int end) {
    return "<~%s> <~%s-end> <~end/%s/%s%d>"
        .formatted(from, side, heavy, heavy == Side.RIGHT ? padding : "", end);
  }
}
