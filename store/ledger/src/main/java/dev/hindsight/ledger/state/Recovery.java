package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LastingSettings;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Roster;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rules for cold starts, and for the stores that a forced one leaves out of service. */
final class Recovery {
  private final StateTables tables;
  private final Handovers handovers;

  Recovery(StateTables tables, Handovers handovers) {
    this.tables = tables;
    this.handovers = handovers;
  }

  /** A first era takes no version, unless it is forced: nobody follows a ledger that has none. */
  void begin(Command.Begin begin) {
    Catalog before = tables.catalog;
    Command.Fork fork = begin.fork();
    boolean first = before.timeline().eras().isEmpty();
    long version =
        fork != null ? fork.ancestry().firstVersion() : before.version() + (first ? 0 : 1);
    Timeline.Era era =
        new Timeline.Era(begin.era(), before.version(), version, before.layout().shards().size());
    tables.catalog =
        before
            .with(
                before
                    .timeline()
                    .then(
                        fork == null ? before.timeline().ancestry() : fork.ancestry(),
                        era,
                        before.level()))
            .atLevel(begin.level())
            .skippedTo(version, Map.of());
    if (first) {
      handovers.begin(Layout.EMPTY);
    }
    if (fork != null) {
      fork(fork, version, first);
    }
  }

  /** Epochs and incarnations skip as versions do, so that none of a lost branch passes for new. */
  private void fork(Command.Fork fork, long version, boolean first) {
    Stream<Change.Setting> lasting =
        Stream.concat(
            LastingSettings.of(tables.catalog),
            first ? LastingSettings.formerTokens(tables.catalog) : Stream.empty());
    List<Change.Setting> settings = Stream.concat(lasting, fork.settings().stream()).toList();
    tables.catalog =
        tables.catalog.relaid(tables.catalog.layout().inEpoch(version)).withOnly(settings);
    tables.shards.all.forEach(history -> history.keepOnly(List.of()));
    tables.shards.lastIncarnation = Math.max(tables.shards.lastIncarnation, version);
    tables.settled.raiseFloor(version);
    tables.recent.changeEverything(version);
    tables.keep(
        draft -> {
          draft.young = false;
          // Those that still run register again.
          draft.gateways.clear();
          fork.waived()
              .forEach(
                  (store, keepers) -> {
                    if (draft.waived.putIfAbsent(store, keepers) == null) {
                      draft.waivedIn.put(store, fork.ancestry().name());
                    }
                  });
        });
  }

  void register(String gateway) {
    if (tables.catalog.level() >= Release.SECOND_LEVEL) {
      tables.keep(draft -> draft.gateways.add(gateway));
    }
  }

  void rejoin(int store) {
    if (tables.membership.waived().containsKey(store)) {
      tables.takeVersion();
      tables.keep(draft -> draft.waived.remove(store));
    }
  }

  void fence(Command.Fence fence) {
    int store = fence.store();
    KeeperMembership.Fencing now = tables.membership.fenced().get(store);
    KeeperMembership.Fencing next =
        fence.minority() && (now == null || now == KeeperMembership.Fencing.BY_MINORITY)
            ? KeeperMembership.Fencing.BY_MINORITY
            : KeeperMembership.Fencing.BY_MAJORITY;
    if (next != now
        && !Roster.keepersOf(tables.catalog.layout(), store).isEmpty()
        && !tables.membership.isSalvaged(store, fence.lost())) {
      tables.takeVersion();
      tables.keep(draft -> draft.fenced.put(store, next));
    }
  }

  /**
   * The timeline that a store is salvaged from may have removed its source, and a refresh would
   * then delete the salvaged writes.
   */
  private void endSource(String store) {
    if (tables.catalog.level() >= Release.FOURTH_LEVEL) {
      tables.catalog =
          tables.catalog.withOnly(
              tables.catalog.settings().entrySet().stream()
                  .filter(setting -> !setting.getKey().equals(FollowedStores.PREFIX + store))
                  .map(setting -> new Change.Setting(setting.getKey(), setting.getValue()))
                  .toList());
    }
  }

  Outcome salvage(Command.Salvage salvage) {
    int store = salvage.store();
    if (tables.membership.waived().containsKey(store)) {
      return tables.outage(Outcome.Reason.INVALID, store);
    }
    if (!tables.membership.fenced().containsKey(store)) {
      return Outcome.Refused.invalid("that store is not fenced");
    }
    if (salvage.replace() && Standby.isFollowing(tables.catalog)) {
      return Outcome.Refused.invalid(
          "this cluster is a standby; use --discard, and its follower sends those writes again");
    }
    Layout layout = tables.catalog.layout();
    if ((tables.isSalvaging(store) && !salvage.replace())
        || layout.shardsOf(store).stream().anyMatch(shard -> shard.epoch() > salvage.epoch())) {
      return Outcome.Refused.invalid(
          "another salvage of that store has begun meanwhile; run the command again");
    }
    long version = tables.takeVersion();
    if (salvage.replace()) {
      tables.settled.keys.replaced(
          1L << store, layout.liveStores().stream().mapToLong(Store::mask).sum(), salvage.export());
      tables.catalog = tables.catalog.relaid(tables.catalog.layout().withNewShards(store));
      tables.followLayout();
      endSource(layout.store(store).name());
    }
    tables.keep(
        draft -> {
          draft.salvaged.merge(
              store,
              salvage.logs(),
              (old, more) -> Stream.concat(old.stream(), more.stream()).distinct().toList());
          draft.fenced.compute(
              store, (_, _) -> salvage.replace() ? KeeperMembership.Fencing.SALVAGING : null);
        });
    tables.settled.committed(salvage.id(), "", version, 0);
    return new Outcome.Committed(version, List.of());
  }
}
