package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * One member of a conjunction in its place in an order, and the rest of that order.
 *
 * @param placed the members that ran before it
 * @param fanOut the rows for each row in that a sample has shown, or 0
 */
record Leg(
    int member,
    long placed,
    boolean needsOneMatch,
    int[] dead,
    int counter,
    double fanOut,
    @Nullable Leg next) {

  /** The first leg of an order for the last members. */
  static Leg of(ConjunctionMembers members, int[] order, double[] fanOuts) {
    Leg leg = null;
    long placed = members.all;
    for (int at = order.length - 1; at >= 0; at--) {
      int member = order[at];
      placed &= ~(1L << member);
      if (!members.isReady(member, placed)) {
        throw Decoder.malformed("a member of a conjunction comes before what it needs");
      }
      leg =
          new Leg(
              member,
              placed,
              members.needsOneMatch(member, placed),
              members.dead(member, placed),
              members.counter(member, placed),
              fanOuts[at],
              leg);
    }
    return requireNonNull(leg);
  }
}
