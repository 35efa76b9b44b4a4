package dev.hindsight.operators;

import org.jspecify.annotations.Nullable;

/** Members of a join that share nothing with its other members but variables that are bound. */
final class Branch {
  /** The members, a bit each. */
  final long mask;

  /** The slots that it binds for a later reader. */
  final int[] outputs;

  /** The slots that nothing reads after it. */
  final int[] dead;

  private final ConjunctionMembers members;
  private final int[] order;
  private final double[] fanOuts;

  /** Most are never asked for. Runs share it, and a lost update does no harm. */
  private @Nullable JoinStep first;

  /** The members of a mask, as they stand in an order, for rows that some others have made. */
  Branch(ConjunctionMembers members, long mask, long placed, int[] order, double[] fanOuts) {
    this.members = members;
    this.mask = mask;
    this.order = new int[Long.bitCount(mask)];
    this.fanOuts = new double[this.order.length];
    for (int at = 0, own = 0; at < order.length; at++) {
      if ((mask >>> order[at] & 1) != 0) {
        this.order[own] = order[at];
        this.fanOuts[own++] = fanOuts[at];
      }
    }
    outputs = members.slotsOf(members.read(mask, placed));
    dead = members.slotsOf(members.mentionsOf(mask) & ~members.live(placed | mask));
  }

  /** Its own steps, which take all other members as placed. */
  JoinStep first() {
    JoinStep step = first != null ? first : JoinStep.of(members, order, fanOuts);
    first = step;
    return step;
  }

  /** Its variables that some rows of a batch bind. */
  long keys(Batch rows) {
    return members.mentionsOf(mask) & members.present(rows);
  }
}
