package dev.hindsight.operators;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What may stand before a {@link JoinStep}, or in its place, so that rows are not multiplied out.
 *
 * @param merges whether equal rows are merged first
 * @param worth about how many look-ups a row costs from here on
 * @param unread the branch that begins here, if only the number of its solutions matters
 * @param apart all remaining members, if no reader needs the product of their branches
 * @param needsAllRows whether it would repeat much work for each part of a {@link Split}
 */
record Factoring(
    boolean merges,
    double worth,
    @Nullable Unread unread,
    @Nullable Apart apart,
    boolean needsAllRows) {

  /**
   * A branch that binds nothing which is read later.
   *
   * @param worth about how many look-ups it takes for a row
   * @param isLengthOfList whether it is one pattern, whose matches the index can count
   * @param leavesRepeats whether one of its keys is dropped after it
   */
  record Unread(Branch branch, double worth, boolean isLengthOfList, boolean leavesRepeats) {}

  /**
   * Branches of which each reader needs at most one.
   *
   * @param areManyValued whether the first and another are expected to give a row several values
   * @param ownSlots those of the rows so far that no branch needs, and no reader of one
   */
  record Apart(List<Branch> branches, boolean areManyValued, int[] ownSlots) {}
}
