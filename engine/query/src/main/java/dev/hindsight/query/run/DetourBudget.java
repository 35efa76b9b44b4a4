package dev.hindsight.query.run;

import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Lookup;
import org.jspecify.annotations.Nullable;

/** What a detour may read. It gives up before a list that would take it further. */
final class DetourBudget implements ListWatch {
  /** In one list, and in all. */
  final long longest;

  private final long inAll;
  private final long shortList;
  private @Nullable LongList lostAt;

  DetourBudget(long longest, long inAll, long shortList) {
    this.longest = longest;
    this.inAll = inAll;
    this.shortList = shortList;
  }

  @Override
  public long quietEntries(Lookup lookup, long read, int shards) {
    return allowed(read) / shards;
  }

  @Override
  public long shortList() {
    return shortList;
  }

  @Override
  public @Nullable RunStats instead(LongList list, QueryRun run) {
    if (list.entries() <= allowed(run.entriesRead())) {
      return null;
    }
    lostAt = list;
    return run.stats(false);
  }

  /** The list at which the detour gave up, if it did. */
  @Nullable LongList lostAt() {
    return lostAt;
  }

  private long allowed(long read) {
    return Math.min(longest, Math.max(shortList, inAll - read));
  }
}
