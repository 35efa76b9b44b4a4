package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One member of a conjunction in its place in an order, and the rest of that order.
 *
 * @param placed the members that ran before it
 * @param dead the slots that nothing reads after it, in order
 * @param rivals the later patterns that could bind one of its variables in its place
 * @param fanOut the rows for each row in that a sample has shown, or 0
 */
record JoinStep(
    int member,
    long placed,
    boolean needsOneMatch,
    int[] dead,
    int counter,
    long rivals,
    double fanOut,
    @Nullable Factoring factoring,
    @Nullable JoinStep next) {

  /**
   * The first step of an order for the last members. It may move some of them, in the arrays too.
   */
  static JoinStep of(ConjunctionMembers members, int[] order, double[] fanOuts) {
    if (!members.isFixed) {
      members.closeCyclesAtOnce(order, fanOuts);
    }
    Components components = members.components;
    if (components != null && !members.isFixed) {
      long first = members.all;
      for (int member : order) {
        first &= ~(1L << member);
      }
      components.gather(order, fanOuts, first);
    }
    JoinStep step = null;
    long placed = members.all;
    for (int at = order.length - 1; at >= 0; at--) {
      int member = order[at];
      placed &= ~(1L << member);
      if (!members.isReady(member, placed)) {
        throw Decoder.malformed("a member of a conjunction comes before what it needs");
      }
      step =
          new JoinStep(
              member,
              placed,
              members.needsOneMatch(member, placed),
              members.dead(member, placed),
              members.counter(member, placed),
              members.rivals(member, placed),
              fanOuts[at],
              components == null ? null : components.at(at, order, fanOuts, placed),
              step);
    }
    return requireNonNull(step);
  }

  /** The order that all members would take, or null if none of its steps has a factoring. */
  static int @Nullable [] factoredOrder(ConjunctionMembers members) {
    int[] order = IntStream.range(0, members.count).toArray();
    for (JoinStep step = of(members, order, new double[order.length]);
        step != null;
        step = step.next) {
      if (step.factoring != null) {
        return order;
      }
    }
    return null;
  }

  /** Whether the later steps would repeat much work for each part of a {@link Split}. */
  boolean needsAllRows() {
    return next != null
        && ((next.factoring != null && next.factoring.needsAllRows()) || next.needsAllRows());
  }

  /** By a sample, or else by the optimizer. */
  double expectedFanOut(ConjunctionMembers members) {
    return fanOut > 0 ? fanOut : members.guess(member, placed);
  }

  /** This order with a later step that only adds a value moved to the front. */
  JoinStep advancing(JoinStep later, ConjunctionMembers members) {
    int[] order = new int[members.count - Long.bitCount(placed)];
    double[] fanOuts = new double[order.length];
    order[0] = later.member;
    fanOuts[0] = 1;
    int count = 1;
    for (JoinStep step = this; step != null; step = step.next) {
      if (step.member != later.member) {
        order[count] = step.member;
        fanOuts[count++] = step.fanOut;
      }
    }
    return of(members, order, fanOuts);
  }

  /** This order with a later member moved to the front. */
  JoinStep startingWith(int first, ConjunctionMembers members) {
    int[] order = new int[members.count - Long.bitCount(placed)];
    order[0] = first;
    int count = 1;
    for (JoinStep step = this; step != null; step = step.next) {
      if (step.member != first) {
        order[count++] = step.member;
      }
    }
    return of(members, order, new double[order.length]);
  }
}
