package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.Waivers;

/** What the ledger knows, which {@link WriteRules} and {@link Recovery} change. */
final class Books {

  final ShardHistories shards;
  final SettledWrites settled;
  final RecentWrites recent;
  Catalog catalog;
  Facts facts;

  /** The mask of {@link Waivers#in}. */
  long waived;

  Books(Catalog catalog, ShardHistories shards, SettledWrites settled, RecentWrites recent) {
    this.catalog = catalog;
    this.shards = shards;
    this.settled = settled;
    this.recent = recent;
    facts = new Facts(catalog.version());
    waived = Waivers.in(catalog);
  }

  void followLayout() {
    waived = Waivers.in(catalog);
    shards.follow(catalog.layout());
  }

  boolean isWaived(Shard shard) {
    return !shard.isDropped() && (waived >>> shard.store() & 1) != 0;
  }

  Standing standing() {
    return new Standing(catalog, shards.lastCommits(), waived);
  }
}
