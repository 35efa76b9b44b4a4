package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Outcome.Refused;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Waivers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** How the ledger goes on when commits may have been lost: eras, objections, waivers, rebuilds. */
final class Recovery {

  private static final Outcome DONE = new Outcome.Done();

  private final Books books;
  RestoreParts restoreParts = new RestoreParts();
  long lastRestoreNonce;

  /** The node that has shown that commits were lost, or the empty string. */
  String objector = "";

  long objectedThrough;

  Recovery(Books books) {
    this.books = books;
  }

  /** The first era takes no version: nobody follows a ledger that has none. */
  Outcome begin(long era) {
    Eras eras = Eras.of(books.catalog);
    if (eras.lists(era)) {
      return DONE;
    }
    Change.Setting begun = eras.then(era, books.catalog.version()).asSetting();
    Catalog before = books.catalog;
    books.catalog =
        eras.isEmpty()
            ? books.catalog.apply(begun).skippedTo(books.catalog.version(), Map.of())
            : books.catalog.apply(begun);
    books.facts.weigh(begun, before, books.catalog);
    return DONE;
  }

  /** A write that began before it can no longer commit, but still learns whether it has. */
  Outcome skip(long era) {
    Eras eras = Eras.of(books.catalog);
    if (eras.current() == era && eras.hasJustBegun(books.catalog.version())) {
      long version = books.catalog.version() + Eras.GAP;
      books.catalog = books.catalog.apply(eras.then(era, version - 1).asSetting());
      books.settled.closeBelow(version);
      leaveGaps(version, Map.of());
    }
    return DONE;
  }

  Outcome object(String node, Testimony testimony) {
    if (books.standing().lacks(node, testimony)) {
      objector = objector.isEmpty() ? node : objector;
      objectedThrough = Math.max(objectedThrough, testimony.furthest());
    }
    return DONE;
  }

  Outcome resume(Command.Resume resume) {
    Eras eras = Eras.of(books.catalog);
    if (!eras.lists(resume.era())) {
      long version = books.catalog.version();
      endSpentHolds();
      renew(eras.then(resume.era(), version), version + Eras.GAP, resume.waived());
    }
    return DONE;
  }

  /**
   * Skips to a version in a new era. A waived shard is given that version as its last commit, which
   * no replica, copy or cache can have.
   */
  private void renew(Eras eras, long version, List<String> waivedStores) {
    books.catalog = books.catalog.apply(eras.asSetting());
    for (Store store : books.catalog.layout().liveStores()) {
      if (waivedStores.contains(store.name())) {
        books.catalog = books.catalog.apply(Waivers.setting(books.catalog, store.id(), true));
      }
    }
    books.followWaivers();
    endSpentHolds();
    Map<Integer, Long> unknown = new HashMap<>();
    for (Shard shard : books.catalog.layout().shards()) {
      if (books.isWaived(shard)) {
        books.shards.get(shard.id()).keepOnly(List.of());
        unknown.put(shard.id(), version);
      }
    }
    leaveGaps(version, unknown);
  }

  private void leaveGaps(long version, Map<Integer, Long> lastCommits) {
    books.catalog.layout().shards().stream()
        .filter(shard -> !shard.retired() && !books.isWaived(shard))
        .forEach(shard -> books.shards.get(shard.id()).skipThrough(version - 1));
    skipTo(version, lastCommits);
    books.facts = new Facts(version);
  }

  private void skipTo(long version, Map<Integer, Long> lastCommits) {
    books.catalog = books.catalog.skippedTo(version, lastCommits);
    // Incarnations rise far more slowly than versions skip, even if every member was lost.
    books.shards.lastIncarnation = Math.max(books.shards.lastIncarnation + Eras.GAP, version);
    books.settled.raiseFloor(version);
    books.recent.changeEverything(version);
  }

  Outcome proceed(Command.Proceed command) {
    long waivedAt = Waivers.since(books.catalog);
    for (Shard shard : books.catalog.layout().shards()) {
      if (books.isWaived(shard)
          && !shard.retired()
          && (command.readmitted() >>> shard.store() & 1) != 0) {
        books.shards.get(shard.id()).skipThrough(waivedAt - 1);
      }
    }
    books.catalog.layout().stores().stream()
        .filter(store -> (command.readmitted() & store.mask()) != 0)
        .forEach(store -> readmit(store.id()));
    for (Hold hold : command.holds()) {
      if (hold.id().begin() < waivedAt && isInDoubt(hold)) {
        note(hold.since(books.shards.get(hold.shard()).truncatedThrough()).asSetting());
        // A write that was split before this may conflict with it.
        books.settled.raiseFloor(books.catalog.version());
      }
    }
    endSpentHolds();
    return DONE;
  }

  private boolean isInDoubt(Hold hold) {
    return hold.awaits(books.waived)
        && books.shards.has(hold.shard())
        && !books.catalog.layout().shard(hold.shard()).retired()
        && !books.shards.get(hold.shard()).includes(hold.id())
        && !books.catalog.settings().containsKey(hold.asSetting().key());
  }

  private void endSpentHolds() {
    Hold.all(books.catalog).stream()
        .filter(hold -> !hold.awaits(books.waived))
        .forEach(hold -> note(new Change.Setting(hold.asSetting().key(), "")));
    books.followWaivers();
  }

  private void note(Change.Setting setting) {
    Catalog before = books.catalog;
    books.catalog = before.apply(setting);
    books.facts.weigh(setting, before, books.catalog);
  }

  Outcome readmit(int store) {
    if ((books.waived >>> store & 1) != 0) {
      Map<Integer, Long> lastCommits =
          books.catalog.layout().shards().stream()
              .filter(shard -> shard.store() == store && !shard.isDropped())
              .collect(
                  Collectors.toMap(Shard::id, shard -> books.shards.get(shard.id()).lastCommit()));
      books.catalog = books.catalog.apply(Waivers.setting(books.catalog, store, false));
      books.catalog = books.catalog.skippedTo(books.catalog.version(), lastCommits);
      books.followWaivers();
    }
    return DONE;
  }

  Outcome restore(Command.RestorePart part) {
    if (part.nonce() == lastRestoreNonce) {
      return DONE;
    }
    if (!restoreParts.add(part)) {
      return Refused.invalid("another rebuild is under way");
    }
    return part.last() ? restore(restoreParts.whole()) : DONE;
  }

  Outcome restore(Command.Restore restore) {
    if (restore.nonce() == lastRestoreNonce) {
      return DONE;
    }
    Command.Renewal renewal = restore.renewal();
    boolean outdated =
        renewal != null && Eras.skips(renewal.epoch(), books.catalog.layout().epoch());
    Layout layout =
        restore.layout().epoch() > books.catalog.layout().epoch()
            ? restore.layout()
            : books.catalog.layout();
    if (!WriteRules.isWellFormed(restore.contents(), layout)
        || (!outdated && layout.shards().size() < books.shards.all.size())
        || restore.contents().shards().length > 0
        || restore.tails().stream().anyMatch(tail -> tail.shard() >= layout.shards().size())) {
      return Refused.invalid("the replicas name a shard or store that the ledger lacks");
    }
    Map<Integer, Long> dropsKnown = Dossier.dropsIn(books.catalog);
    if (outdated) {
      // It may have commits, keys and shards that the rebuild which it missed has dropped.
      books.forgetWrites(layout);
    }
    try {
      books.catalog = books.catalog.relaid(layout).apply(recounting(restore.contents()));
    } catch (HindsightException conflict) {
      return Refused.invalid(conflict.getMessage());
    }
    if (!restore.settings().isEmpty()) {
      books.catalog = books.catalog.withOnly(restore.settings());
    }
    books.followLayout();
    Map<Integer, Long> lastCommits = new HashMap<>();
    for (Command.Tail tail : restore.tails()) {
      ShardHistory history = books.shards.get(tail.shard());
      history.extend(tail);
      history.keepOnly(List.of());
      lastCommits.put(tail.shard(), history.lastCommit());
    }
    if (renewal != null) {
      delayHalves(restore.tails());
    }
    long highest =
        books.shards.all.stream()
            .map(ShardHistory::lastCommit)
            .reduce(books.catalog.version() - 1, Math::max);
    if (renewal == null) {
      skipTo(highest + Eras.GAP, lastCommits);
    } else {
      renew(renewal, Math.max(highest, objectedThrough) + Eras.GAP, dropsKnown);
    }
    lastRestoreNonce = restore.nonce();
    restoreParts.clear();
    if (renewal != null) {
      books.settled.remember(renewal.keys(), version -> version);
    }
    restore.keys().forEach(used -> books.settled.used(used.key(), used.version(), used.stores()));
    return DONE;
  }

  /**
   * A rebuild may give a split shard's last commits new versions. A half that has yet to inherit
   * must then wait for the last of them.
   */
  private void delayHalves(List<Command.Tail> tails) {
    Map<Integer, Command.Tail> byShard = new HashMap<>();
    tails.forEach(tail -> byShard.put(tail.shard(), tail));
    for (Shard half : books.catalog.layout().shards()) {
      Command.Tail own = byShard.get(half.id());
      Command.Tail parent = byShard.get(half.parent());
      boolean unborn =
          (own == null || own.base() < Math.max(1, half.bornVersion()))
              && books.shards.get(half.id()).lastCommit() == half.bornVersion();
      if (parent != null && unborn && !half.retired()) {
        long last = books.shards.get(half.parent()).lastCommit();
        boolean reachable = last == parent.base() || !parent.links().isEmpty();
        long later = last - half.bornVersion();
        // An earlier rebuild may have renumbered the same write.
        if (reachable && (later > 0 || (later < 0 && later % Eras.STRIDE == 0))) {
          books.catalog =
              books.catalog.relaid(books.catalog.layout().withBirths(Set.of(half.id()), last));
          books.shards.all.set(half.id(), new ShardHistory(last));
        }
      }
    }
  }

  /** Layout epochs skip too, so that no layout of another history passes for a newer one. */
  private void renew(Command.Renewal renewal, long leastVersion, Map<Integer, Long> dropsKnown) {
    long version = Math.max(leastVersion, renewal.mark().version());
    Map<Integer, Long> lastCommits = new HashMap<>();
    for (Shard shard : books.catalog.layout().shards()) {
      int id = shard.id();
      lastCommits.put(
          id,
          shard.isDropped()
              ? renewal.drops().getOrDefault(id, dropsKnown.getOrDefault(id, version))
              : books.shards.get(id).lastCommit());
    }
    books.catalog =
        books
            .catalog
            .relaid(books.catalog.layout().inEpoch(version))
            .skippedTo(books.catalog.version(), lastCommits);
    for (Store store : books.catalog.layout().liveStores()) {
      books.catalog = books.catalog.apply(Waivers.setting(books.catalog, store.id(), false));
    }
    objector = "";
    renew(Eras.anew(renewal.mark().era(), version - 1), version, renewal.waived());
  }

  /** The replicas' counts take the place of the catalog's, which keeps what it knows of degrees. */
  private CommitRecord recounting(CommitRecord contents) {
    List<CommitRecord.Effect> effects = new ArrayList<>();
    for (CommitRecord.Effect effect : contents.effects()) {
      long counted = requireNonNullElse(effect.loaded(), Counts.NONE).triples();
      long known = books.catalog.counts(effect.store(), effect.predicate()).triples();
      effects.add(
          counted == 0
              ? effect
              : new CommitRecord.Effect(
                  effect.store(),
                  effect.predicate(),
                  effect.subjects(),
                  effect.objects(),
                  counted - known,
                  Counts.NONE,
                  null));
    }
    return new CommitRecord(
        contents.id(), contents.shards(), contents.graphs(), effects, contents.wholeStores());
  }
}
