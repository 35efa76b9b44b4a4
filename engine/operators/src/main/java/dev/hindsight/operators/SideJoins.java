package dev.hindsight.operators;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SideJoin}s of one input batch. A side that is dearer than the cross product of the
 * rows so far is tried again each time that those have doubled, so neither costs many times the
 * other.
 */
final class SideJoins {
  private static final int MOST_KEPT = 4;

  /** A side may take so many times the reads that a sample promised. */
  private static final int SURPRISE = 4;

  /** A side that begins at a member, and about how many reads it takes. */
  record Expected(int member, long reads) {}

  private final List<SideJoin> built = new ArrayList<>(0);

  // By the member that a side begins with: the reads that it would be worth, and those it failed
  // with.
  private long[] worth = {};
  private long[] failedWith = {};

  /** By the same, the reads that a {@link Lookahead} expects of a side that it counts on. */
  private long[] expected = {};

  private long dear;

  /** Hears that an order was chosen for a side's sake, though its first rows may be few. */
  void expect(Expected side) {
    expected = expected.length == 0 ? new long[Plan.Conjunction.MAX_MEMBERS] : expected;
    expected[side.member] = Math.max(1, side.reads);
  }

  private long promised(int member) {
    return expected.length == 0 || isDear(member) ? 0 : SURPRISE * expected[member];
  }

  boolean mayPay(int member, Batch rows) {
    return rows.size() >= SideJoin.LEAST_ROWS || promised(member) > 0;
  }

  /** The members whose side has had its chance for now, and failed. */
  long dear() {
    return dear;
  }

  boolean isDear(int member) {
    return (dear >>> member & 1) != 0;
  }

  /**
   * The side, ready to be joined to some rows, or null.
   *
   * @param allowance what it may read before other orders must be weighed
   */
  @Nullable SideJoin ready(SideJoin side, JoinStep first, Batch rows, long allowance) {
    for (SideJoin known : built) {
      if (side.adopt(known)) {
        return side;
      }
    }
    if (!mayPay(first.member(), rows)) {
      return null;
    }
    if (worth.length == 0) {
      worth = new long[Plan.Conjunction.MAX_MEMBERS];
      failedWith = new long[worth.length];
    }
    int member = first.member();
    long promised = promised(member);
    worth[member] = Math.max(promised, worth[member] + side.worthwhileReads(rows));
    if (isDear(member) && worth[member] < 2 * failedWith[member]) {
      return null;
    }
    dear &= ~(1L << member);
    // The rows in hand cost two reads each in any order.
    long surelyWorth = Math.max(Math.max(allowance, promised), 2L * rows.size());
    long reads = Math.min(worth[member], Math.max(surelyWorth, 2 * failedWith[member]));
    if (side.build(rows.columns().length, reads)) {
      if (built.size() == MOST_KEPT) {
        built.removeFirst().release();
      }
      built.add(side);
      return side;
    }
    side.release();
    if (reads == worth[member] || promised > 0 || first.fanOut() > 0 || failedWith[member] > 0) {
      dear |= 1L << member;
      failedWith[member] = Math.max(1, reads);
    }
    return null;
  }

  /** Hears that the rows which its sides have counted were taken back. */
  void uncount() {
    built.forEach(SideJoin::uncount);
  }

  void release() {
    built.forEach(SideJoin::release);
    built.clear();
  }
}
