package dev.hindsight.quads;

import dev.hindsight.core.Slice;
import org.jspecify.annotations.Nullable;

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
    return new NoMatches();
  }

  @Override
  public void close() {}

  private static final class NoMatches implements Cursor {
    @Override
    public void preferObjectOrder() {}

    @Override
    public void seekTriples(int subject, int predicate, int object, int @Nullable [] graphs) {}

    @Override
    public void seekQuads(int subject, int predicate, int object, int @Nullable [] graphs) {}

    @Override
    public int next(
        int @Nullable [] subjects,
        int @Nullable [] predicates,
        int @Nullable [] objects,
        int @Nullable [] graphs,
        int from,
        int to) {
      return 0;
    }

    @Override
    public long estimate() {
      return 0;
    }

    @Override
    public void skip(long matches) {}

    @Override
    public long skipAll() {
      return 0;
    }
  }
}
