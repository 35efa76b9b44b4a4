package dev.hindsight.query.plan;

/**
 * One item of a block (a group of patterns, filters and the like that may be reordered), at one
 * place in a plan. Its fan-out is the rows that it puts out for each row that it takes in.
 *
 * @param item the item's number in its shape
 * @param before the items of its block that ran earlier, by their position in the block
 * @param entry a hash of which of the block's variables were bound before the block began
 * @param signature equal, in any shape, for steps that ask the same thing (predicate, bound places,
 *     heaviness of constants) about variables that were bound in the same way
 */
public record Step(int item, long before, long entry, long signature) {
  /** In place of {@code before}: not the join, but the lists that are fetched for it. */
  static final long OF_LISTS = -1;

  /** Names the merge that follows this step. Its fan-out is the share of rows that it leaves. */
  public Step merge() {
    return new Step(item, before, entry + 1, signature + 1);
  }

  boolean isOfLists() {
    return before == OF_LISTS;
  }
}
