package dev.hindsight.query;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.engine.Footprint;
import java.util.List;

/**
 * For each region of a {@link Footprint}, a version at or after its last write. Regions share
 * cells, which can only make a write seem later than it was. One thread at a time writes.
 */
final class WriteClock {
  private static final int CELL_BITS = 21;

  /** A region has two cells in one cache line, and its time is the earlier. */
  private final long[] cells = new long[1 << CELL_BITS];

  /** Anything may have been written at this version. */
  private volatile long floor = Long.MAX_VALUE;

  void touchAll(long version) {
    floor = version;
  }

  void touch(CommitRecord record, long version) {
    if (record.wholeStores() != 0) {
      touchAll(version);
    }
    for (CommitRecord.Effect effect : record.effects()) {
      List<CommitRecord.Key> keys = effect.keys();
      if (keys == null) {
        touchAll(version);
        return;
      }
      for (long predicate : new long[] {effect.predicate().hash(), Footprint.ANY}) {
        touch(Footprint.region(Footprint.ANY, predicate, Footprint.ANY), version);
        for (CommitRecord.Key key : keys) {
          touch(Footprint.region(key.subject(), predicate, Footprint.ANY), version);
          touch(Footprint.region(Footprint.ANY, predicate, key.object()), version);
        }
      }
    }
  }

  boolean untouchedSince(long[] regions, long version) {
    for (long region : regions) {
      if (cells[first(region)] > version && cells[second(region)] > version) {
        return false;
      }
    }
    return floor <= version;
  }

  private void touch(long region, long version) {
    cells[first(region)] = version;
    cells[second(region)] = version;
  }

  private static int first(long region) {
    return (int) (region >>> (Long.SIZE - CELL_BITS));
  }

  private static int second(long region) {
    return first(region) ^ (1 + (int) ((region >>> 16 & 0xFFFF) % 7));
  }
}
