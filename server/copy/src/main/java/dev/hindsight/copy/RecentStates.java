package dev.hindsight.copy;

import dev.hindsight.compact.CompactStore;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A copy's state at each of the latest versions. They lie in arrays, so that no commit leaves an
 * object for the collector to move. One thread at a time publishes, and any may read.
 */
final class RecentStates {
  /** A query on an older snapshot asks the stores. */
  static final int VERSIONS_KEPT = 1 << 14;

  /**
   * What many versions in a row have in common.
   *
   * @param shown the mask of the stores that are exact in anything. The catalog may know another to
   *     lack rows that are still here, and so leave it out of a pattern's sources
   */
  private record Basis(CompactStore tables, Coverage coverage, long shown) {}

  private record State(Basis basis, long ownVersion) implements ServingCopy.State {
    @Override
    public Coverage coverage() {
      return basis.coverage;
    }

    @Override
    public @Nullable ShardView open(long stores) {
      return basis.tables.view(ownVersion, stores & basis.shown);
    }
  }

  private final StampedLock lock = new StampedLock();
  private final long[] versions = new long[VERSIONS_KEPT];
  private final long[] ownVersions = new long[VERSIONS_KEPT];
  private final @Nullable Basis[] bases = new Basis[VERSIONS_KEPT];
  private @Nullable Basis last;

  void publish(long version, CompactStore tables, long ownVersion, Coverage coverage, long shown) {
    if (last == null || last.tables != tables || last.coverage != coverage || last.shown != shown) {
      last = new Basis(tables, coverage, shown);
    }
    int place = (int) (version % VERSIONS_KEPT);
    long stamp = lock.writeLock();
    versions[place] = version;
    ownVersions[place] = ownVersion;
    bases[place] = last;
    lock.unlockWrite(stamp);
  }

  ServingCopy.State at(long version) {
    long stamp = lock.tryOptimisticRead();
    ServingCopy.State state = read(version);
    if (lock.validate(stamp)) {
      return state;
    }
    stamp = lock.readLock();
    try {
      return read(version);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  private ServingCopy.State read(long version) {
    int place = (int) (version % VERSIONS_KEPT);
    Basis basis = bases[place];
    return basis != null && versions[place] == version
        ? new State(basis, ownVersions[place])
        : ServingCopy.State.NONE;
  }
}
