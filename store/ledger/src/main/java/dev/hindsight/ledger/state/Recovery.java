package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.History;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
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
  private final Books books;
  private final Handovers handovers;

  Recovery(Books books, Handovers handovers) {
    this.books = books;
    this.handovers = handovers;
  }

  /** A first era takes no version, unless it is forced: nobody follows a ledger that has none. */
  void begin(Command.Begin begin) {
    Catalog before = books.catalog;
    Command.Fork fork = begin.fork();
    boolean first = before.history().eras().isEmpty();
    long version =
        fork != null ? fork.ancestry().firstVersion() : before.version() + (first ? 0 : 1);
    History.Era era =
        new History.Era(begin.era(), before.version(), version, before.layout().shards().size());
    books.catalog =
        before
            .with(
                before
                    .history()
                    .then(
                        fork == null ? before.history().ancestry() : fork.ancestry(),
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
            LastingSettings.of(books.catalog),
            first ? LastingSettings.formerTokens(books.catalog) : Stream.empty());
    List<Change.Setting> settings = Stream.concat(lasting, fork.settings().stream()).toList();
    books.catalog =
        books.catalog.relaid(books.catalog.layout().inEpoch(version)).withOnly(settings);
    books.shards.all.forEach(history -> history.keepOnly(List.of()));
    books.shards.lastIncarnation = Math.max(books.shards.lastIncarnation, version);
    books.settled.raiseFloor(version);
    books.recent.changeEverything(version);
    books.keep(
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
    if (books.catalog.level() >= Release.SECOND_LEVEL) {
      books.keep(draft -> draft.gateways.add(gateway));
    }
  }

  void rejoin(int store) {
    if (books.keeping.waived().containsKey(store)) {
      books.takeVersion();
      books.keep(draft -> draft.waived.remove(store));
    }
  }

  void fence(Command.Fence fence) {
    int store = fence.store();
    Keeping.Fencing now = books.keeping.fenced().get(store);
    Keeping.Fencing next =
        fence.minority() && (now == null || now == Keeping.Fencing.BY_MINORITY)
            ? Keeping.Fencing.BY_MINORITY
            : Keeping.Fencing.BY_MAJORITY;
    if (next != now
        && !Roster.keepersOf(books.catalog.layout(), store).isEmpty()
        && !books.keeping.isSalvaged(store, fence.lost())) {
      books.takeVersion();
      books.keep(draft -> draft.fenced.put(store, next));
    }
  }

  Outcome salvage(Command.Salvage salvage) {
    int store = salvage.store();
    if (books.keeping.waived().containsKey(store)) {
      return books.outage(Outcome.Reason.INVALID, store);
    }
    if (!books.keeping.fenced().containsKey(store)) {
      return Outcome.Refused.invalid("that store is not fenced");
    }
    if (salvage.replace() && Standby.isFollowing(books.catalog)) {
      return Outcome.Refused.invalid(
          "this cluster is a standby; use --discard, and its follower sends those writes again");
    }
    Layout layout = books.catalog.layout();
    if ((books.isSalvaging(store) && !salvage.replace())
        || layout.shardsOf(store).stream().anyMatch(shard -> shard.epoch() > salvage.epoch())) {
      return Outcome.Refused.invalid(
          "another salvage of that store has begun meanwhile; run the command again");
    }
    long version = books.takeVersion();
    if (salvage.replace()) {
      books.settled.replaced(
          1L << store, layout.liveStores().stream().mapToLong(Store::mask).sum(), salvage.export());
      books.catalog = books.catalog.relaid(books.catalog.layout().withNewShards(store));
      books.followLayout();
    }
    books.keep(
        draft -> {
          draft.salvaged.merge(
              store,
              salvage.logs(),
              (old, more) -> Stream.concat(old.stream(), more.stream()).distinct().toList());
          draft.fenced.compute(
              store, (_, _) -> salvage.replace() ? Keeping.Fencing.SALVAGING : null);
        });
    books.settled.committed(salvage.id(), "", version, 0);
    return new Outcome.Committed(version, List.of());
  }
}
