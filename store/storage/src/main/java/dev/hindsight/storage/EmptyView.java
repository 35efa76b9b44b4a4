package dev.hindsight.storage;

import dev.hindsight.core.Slice;

/** A shard with no terms and no quads. */
final class EmptyView implements ShardView {
  @Override
  public int find(byte[] array, int offset, int length) {
    return ANY;
  }

  @Override
  public void read(int id, Slice into) {
    throw new IllegalArgumentException("an empty view has no term " + id);
  }

  @Override
  public boolean lacksNumbered(Slice stem) {
    return true;
  }

  @Override
  public SortedTerms sortedTerms() {
    return SortedTerms.NONE;
  }

  @Override
  public void warmFinds(long[] hashes, int count) {}

  @Override
  public void warmReads(int[] ids, int count) {}

  @Override
  public Cursor cursor() {
    return new StackCursor(Stack.EMPTY);
  }

  @Override
  public void close() {}
}
