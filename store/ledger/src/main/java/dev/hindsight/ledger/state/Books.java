package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.Waivers;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the ledger knows, which {@link WriteRules} and {@link Recovery} change. */
final class Books {

  final ShardHistories shards;
  final SettledWrites settled;
  final RecentWrites recent;
  Catalog catalog;
  Facts facts;

  /** The mask of {@link Waivers#in}. */
  long waived;

  /** Those that are in force. */
  List<Hold> holds;

  /**
   * No key has gained a store since this version. Such a key keeps its own version, so whoever has
   * the keys only up to an earlier one needs them all again. It is in no snapshot.
   */
  long keysWidenedAt;

  Books(Catalog catalog, ShardHistories shards, SettledWrites settled, RecentWrites recent) {
    this.catalog = catalog;
    this.shards = shards;
    this.settled = settled;
    this.recent = recent;
    facts = new Facts(catalog.version());
    keysWidenedAt = catalog.version();
    waived = Waivers.in(catalog);
    holds = Hold.inForce(catalog);
  }

  void followWaivers() {
    waived = Waivers.in(catalog);
    holds = Hold.inForce(catalog);
  }

  Stream<Hold> holdsOn(int shard) {
    return holds.stream().filter(hold -> hold.shard() == shard);
  }

  void followLayout() {
    followWaivers();
    shards.follow(catalog.layout());
  }

  /** Keeps only the version and the settings. */
  void forgetWrites(Layout layout) {
    Catalog fresh =
        Catalog.of(layout)
            .withOnly(
                catalog.settings().entrySet().stream()
                    .map(setting -> new Change.Setting(setting.getKey(), setting.getValue()))
                    .toList());
    catalog = fresh.skippedTo(catalog.version(), Map.of());
    shards.all.clear();
    shards.unstaged = new UnstagedWrites();
    settled.forgetKeys();
    followLayout();
  }

  boolean isWaived(Shard shard) {
    return !shard.isDropped() && (waived >>> shard.store() & 1) != 0;
  }

  Standing standing() {
    return new Standing(catalog, shards.lastCommits(), waived);
  }
}
