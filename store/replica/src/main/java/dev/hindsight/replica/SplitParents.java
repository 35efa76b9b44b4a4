package dev.hindsight.replica;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Says how long a split shard stays once its children serve. Requests that began before the split
 * still read it, so it lasts until a minute after the last sign of one.
 */
final class SplitParents {
  static final long GRACE_MILLIS = 60_000;

  /**
   * @param lastVersion no snapshot of a later version has the shard
   */
  private record Grace(long lastVersion, long sinceMillis) {}

  private final Map<Integer, Grace> graces = new ConcurrentHashMap<>();
  private final LongSupplier millis;

  SplitParents(LongSupplier millis) {
    this.millis = millis;
  }

  /**
   * The first question about a shard starts its minute. Only one thread may ask.
   *
   * @param newestVersion the ledger's; it may block
   */
  boolean isPastGrace(int shard, LongSupplier newestVersion) {
    Grace grace = graces.get(shard);
    if (grace == null) {
      grace = new Grace(newestVersion.getAsLong(), millis.getAsLong());
      graces.put(shard, grace);
    }
    return millis.getAsLong() - grace.sinceMillis >= GRACE_MILLIS;
  }

  /** Hears that a running load may want its files back from a shard. It does not block. */
  void keepForLoad(int shard) {
    graces.computeIfPresent(shard, (_, grace) -> new Grace(grace.lastVersion, millis.getAsLong()));
  }

  void forget(int shard) {
    graces.remove(shard);
  }

  /** Hears of the versions that running requests read. It does not block. */
  void keep(List<Long> versions) {
    graces.replaceAll(
        (_, grace) ->
            versions.stream().anyMatch(version -> version <= grace.lastVersion)
                ? new Grace(grace.lastVersion, millis.getAsLong())
                : grace);
  }
}
