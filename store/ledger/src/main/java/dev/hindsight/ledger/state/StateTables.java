package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What the ledger knows, which its rules change. */
public final class StateTables {
  public final ShardHistories shards;
  public final SettledWrites settled;
  public final RecentWrites recent;
  final CommitTimes times = new CommitTimes();
  final HomeChanges homeChanges = new HomeChanges();
  final UnplacedDeleteLog unplaced = new UnplacedDeleteLog();
  public Catalog catalog;
  KeeperMembership membership;

  /** Of the entry that is being executed. */
  long index;

  public StateTables(
      Catalog catalog,
      ShardHistories shards,
      SettledWrites settled,
      RecentWrites recent,
      KeeperMembership membership) {
    this.catalog = catalog;
    this.shards = shards;
    this.settled = settled;
    this.recent = recent;
    this.membership = membership;
  }

  public static StateTables of(Layout layout) {
    StateTables tables =
        new StateTables(
            Catalog.of(layout),
            new ShardHistories(),
            new SettledWrites(),
            new RecentWrites(),
            KeeperMembership.NONE);
    tables.followLayout();
    return tables;
  }

  public void followLayout() {
    shards.follow(catalog.layout());
  }

  /**
   * Changes who keeps the log. While a store is out of service, the catalog gives its shards a last
   * commit that no replica, copy or cache can have. So a change of that needs a version of its own.
   */
  void keep(Consumer<KeeperMembership.Draft> change) {
    membership = membership.with(change);
    Outages now = membership.outages();
    if (!now.equals(catalog.outages())) {
      Map<Integer, Long> lastCommits = new HashMap<>();
      for (Shard shard : catalog.layout().shards()) {
        if (!shard.isDropped()) {
          lastCommits.put(
              shard.id(),
              now.covers(shard.store()) ? catalog.version() : shards.get(shard.id()).lastCommit());
        }
        if (now.covers(shard.store())) {
          shards.get(shard.id()).keepOnly(List.of());
        }
      }
      catalog = catalog.with(now).skippedTo(catalog.version(), lastCommits);
      recent.changeEverything(catalog.version());
    }
  }

  long takeVersion() {
    catalog = catalog.skippedTo(catalog.version() + 1, Map.of());
    return catalog.version();
  }

  boolean isSalvaging(int store) {
    return membership.fenced().get(store) == KeeperMembership.Fencing.SALVAGING
        && !membership.waived().containsKey(store);
  }

  Outcome.Refused outage(Outcome.Reason reason, int store) {
    return new Outcome.Refused(reason, catalog.outages().explain(catalog.layout().store(store)));
  }
}
