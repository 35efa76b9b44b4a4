package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.QuerySettings;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Standby;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Outcome.Reason;
import dev.hindsight.ledger.Outcome.Refused;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which writes, and which changes of the layout and the settings, get a version. */
public final class WriteRules {

  public static final int MAX_SETTINGS = 32_768;
  static final int MAX_SETTING_CHARACTERS = 16_384;
  private static final int MAX_UNAPPLIED_COMMITS = 200_000;

  private final StateTables tables;

  private final KeeperRules handovers;
  private final StoreLosses losses;

  public WriteRules(StateTables tables, KeeperRules handovers) {
    this.handovers = handovers;
    this.tables = tables;
    losses = new StoreLosses(tables);
  }

  public Outcome once(WriteId id, Supplier<Outcome> firstTime) {
    Outcome earlier = tables.settled.outcome(id);
    if (earlier != null) {
      return earlier;
    }
    return id.begin() > tables.catalog.version()
        ? new Refused(Reason.EXPIRED, "the ledger has lost the version that the write began at")
        : firstTime.get();
  }

  @Nullable Outcome recall(String key) {
    Outcome earlier = tables.settled.keys.outcome(key);
    return earlier instanceof Outcome.Duplicate(long version, _)
        ? new Outcome.Duplicate(
            version, tables.shards.unconfirmed(tables.catalog.layout(), version))
        : earlier;
  }

  /** Gives a refused commit the reason {@code KEY_USED}, if that applies. */
  Outcome explain(Command.Commit commit, Outcome outcome) {
    String key = commit.idempotencyKey();
    return outcome instanceof Refused(Reason reason, _)
            && reason != Reason.EXPIRED
            && tables.catalog.level() >= Release.SECOND_LEVEL
            && recall(key) instanceof Refused used
            && tables.settled.keys.wasUsedBy(key, commit.record().id().begin())
        ? new Refused(Reason.KEY_USED, used.message())
        : outcome;
  }

  public Outcome commit(Command.Commit commit, long mostContentBytes) {
    CommitRecord record = commit.record();
    Outcome earlier = recall(commit.idempotencyKey());
    if (earlier != null) {
      return earlier;
    }
    Standby.Step step = record.step();
    String objection =
        step == null && record.shards().length == 0
            ? null
            : Standby.objection(tables.catalog, step);
    if (objection != null) {
      return Refused.invalid(objection);
    }
    if (hasHome(commit.homeless())
        || tables.homeChanges.mayHavePlaced(newDigests(commit), record.id().begin())
        || tables.homeChanges.mayContest(
            newClaims(record), commit.claimed(), record.id().begin())) {
      return new Refused(Reason.GRAPH_HOME, "a graph that the write names has just been made");
    }
    if (tables.catalog.hasWithdrawn(record)) {
      return new Refused(Reason.GRAPH_HOME, "a store of the write has just been emptied");
    }
    if (!isWellFormed(record, tables.catalog.layout())
        || commit.epoch() > tables.catalog.layout().epoch()) {
      return Refused.invalid("the commit names a shard, store or epoch that does not exist");
    }
    String followed = step == null ? objectionOfSources(commit) : null;
    if (followed != null) {
      return Refused.invalid(followed);
    }
    List<List<Long>> holders = new ArrayList<>();
    for (int id : record.shards()) {
      Shard shard = tables.catalog.layout().shard(id);
      if (shard.retired() || shard.epoch() > commit.epoch()) {
        return new Refused(Reason.STALE_EPOCH, describe(shard) + " has moved");
      }
      if (tables.catalog.outages().covers(shard.store())
          && !(tables.isSalvaging(shard.store()) && record.empties(shard.store()))) {
        return tables.outage(Reason.NOT_SETTLED, shard.store());
      }
      holders.add(currentHolders(shard, commit.holders()));
      if (!commit.isUnstaged() && holders.getLast().size() < shard.majority()) {
        return new Refused(
            Reason.STALE_HOLDERS, "no majority of " + describe(shard) + " holds the write");
      }
      if (tables.shards.get(id).size() >= MAX_UNAPPLIED_COMMITS
          || (commit.isUnstaged() && !tables.shards.unstaged.hasRoom(id))) {
        return abort(
            record.id(),
            new Refused(Reason.NOT_SETTLED, describe(shard) + " is far behind in applying writes"));
      }
    }
    ReadSet reads = commit.reads();
    if (reads != null && tables.recent.changed(reads)) {
      return new Refused(Reason.READ_CHANGED, "what the update read has changed");
    }
    Catalog next;
    try {
      next = tables.catalog.apply(record);
    } catch (HindsightException conflict) {
      return new Refused(Reason.GRAPH_HOME, conflict.getMessage());
    }
    if (next.homes().listed().size()
        > Math.max(GraphHomes.MAX_LISTED, tables.catalog.homes().listed().size())) {
      return abort(
          record.id(),
          Refused.invalid(
              "a cluster has at most %,d graphs whose names share no prefix"
                  .formatted(GraphHomes.MAX_LISTED)));
    }
    if (next.contentBytes() > Math.max(mostContentBytes, tables.catalog.contentBytes())) {
      return abort(
          record.id(),
          Refused.invalid(
              "the names of a cluster's graphs and predicates, with their statistics, take at most "
                  + (mostContentBytes >> 20)
                  + " MiB"));
    }
    long out = tables.catalog.outages().stores();
    long stores = commit.stores(tables.catalog.layout());
    boolean salvages = out != 0 && stores != 0 && Store.idsIn(stores).allMatch(tables::isSalvaging);
    if (out != 0
        && !salvages
        && (next.homes() != tables.catalog.homes() || !commit.homeless().isEmpty())) {
      return new Refused(Reason.NOT_SETTLED, Outages.HOMES_UNKNOWN);
    }
    // An earlier release's commits are not in the change stream.
    if (tables.times.covers(tables.catalog.version())) {
      tables.homeChanges.add(
          next.version(),
          tables.catalog.graphsOf(record),
          tables.catalog.homes(),
          next.homes(),
          next.level());
    }
    advanceTo(next);
    long version = tables.catalog.version();
    List<Long> previous = new ArrayList<>();
    for (int i = 0; i < record.shards().length; i++) {
      previous.add(
          tables.shards.get(record.shards()[i]).append(version, record.id(), holders.get(i)));
      if (commit.isUnstaged()) {
        tables.shards.unstaged.add(
            tables.catalog.layout().shard(record.shards()[i]), version, record);
      }
    }
    tables.recent.add(version, record);
    tables.unplaced.add(version, commit.unplaced());
    losses.after(record);
    long written = next.layout().storesOf(record.shards());
    tables.settled.committed(record.id(), commit.idempotencyKey(), version, written);
    if (salvages) {
      tables.keep(draft -> Store.idsIn(written).forEach(draft.fenced::remove));
    }
    return new Outcome.Committed(version, previous);
  }

  /** A salvage must be able to replace any store. */
  private @Nullable String objectionOfSources(Command.Commit commit) {
    if (!FollowedStores.hasAny(tables.catalog)) {
      return null;
    }
    long stores = tables.catalog.layout().storesOf(commit.record().shards());
    return FollowedStores.objection(
        tables.catalog, stores & ~tables.catalog.outages().stores(), commit.reads());
  }

  /** Those that a load makes along with graphs that it does not list. */
  private List<GraphHomes.Claim> newClaims(CommitRecord record) {
    if (!record.isVague() || tables.catalog.level() < Release.SECOND_LEVEL) {
      return List.of();
    }
    Set<GraphHomes.Claim> held = Set.copyOf(tables.catalog.homes().claims());
    return record.operations().stream()
        .filter(GraphHomes.Claim.class::isInstance)
        .map(GraphHomes.Claim.class::cast)
        .filter(claim -> !held.contains(claim))
        .toList();
  }

  private Set<Term> newDigests(Command.Commit commit) {
    Set<Term> digests = new HashSet<>();
    Consumer<Term> addIfNew =
        graph -> {
          if (Digests.isFull(graph) && tables.catalog.home(graph) == GraphHomes.NONE) {
            digests.add(graph);
          }
        };
    commit.homeless().forEach(addIfNew);
    tables.catalog.graphsOf(commit.record()).forEach(home -> addIfNew.accept(home.graph()));
    return digests;
  }

  private boolean hasHome(List<Term> graphs) {
    return !graphs.isEmpty() && graphs.stream().anyMatch(graph -> tables.catalog.home(graph) >= 0);
  }

  /**
   * A refused write's batches are discarded, so no late copy of it may commit, even if the reason
   * has passed. Stale holders never become current, and the id may come again with others.
   */
  public Outcome settle(Command.Commit commit, Outcome outcome) {
    return outcome instanceof Refused refused && refused.reason() != Reason.STALE_HOLDERS
        ? abort(commit.record().id(), refused)
        : outcome;
  }

  private List<Long> currentHolders(Shard shard, List<Command.Holder> claimed) {
    List<Long> incarnations = new ArrayList<>(shard.voters().size());
    for (Command.Holder holder : claimed) {
      if (holder.shard() == shard.id()
          && shard.voters().contains(holder.node())
          && tables.shards.get(shard.id()).isCurrent(holder)
          && !incarnations.contains(holder.incarnation())) {
        incarnations.add(holder.incarnation());
      }
    }
    return incarnations;
  }

  public static boolean isWellFormed(CommitRecord record, Layout layout) {
    int before = -1;
    for (int shard : record.shards()) {
      if (shard <= before || shard >= layout.shards().size()) {
        return false;
      }
      before = shard;
    }
    int highest = -1;
    for (CommitRecord.GraphHome home : record.graphs()) {
      highest = Math.max(highest, home.store());
    }
    for (StoreOperation operation : record.operations()) {
      highest = Math.max(highest, operation.store());
    }
    for (CommitRecord.Effect effect : record.effects()) {
      highest = Math.max(highest, effect.store());
    }
    return highest < layout.stores().size();
  }

  /** For refusals that might not hold for a late copy of the command. */
  public Outcome abort(WriteId id, Refused refusal) {
    tables.settled.aborted(id, tables.catalog.version());
    return refusal;
  }

  public Outcome amend(Command.Amend amend) {
    WriteId id = amend.id();
    Change change = amend.change();
    Outcome earlier = recall(amend.idempotencyKey());
    if (earlier != null) {
      return earlier instanceof Refused refused ? abort(id, refused) : earlier;
    }

    if (change instanceof CommitRecord) {
      return Refused.invalid("a write needs holders");
    }
    Change plain = change instanceof Change.GuardedSetting guarded ? guarded.setting() : change;
    if (plain instanceof Change.Setting(String key, String value)
        && key.length() + value.length() > MAX_SETTING_CHARACTERS) {
      return Refused.invalid("a setting has at most " + MAX_SETTING_CHARACTERS + " characters");
    }
    if (change instanceof LayoutChange.DropStore
        && tables.catalog.level() < Standby.LEVEL
        && Standby.isFollowing(tables.catalog)) {
      return abort(id, Refused.invalid(Standby.REFUSAL));
    }
    Catalog next;
    try {
      next = tables.catalog.apply(change);
    } catch (HindsightException impossible) {
      return abort(id, Refused.invalid(impossible.getMessage()));
    }

    int mostSettings =
        MAX_SETTINGS + (next.level() >= Release.THIRD_LEVEL ? QuerySettings.MOST : 0);
    if (next.settings().size() > mostSettings) {
      return abort(id, Refused.invalid("a cluster has at most " + mostSettings + " settings"));
    }
    for (Shard old : tables.catalog.layout().shards()) {
      Shard moved = next.layout().shard(old.id());
      if (moved.epoch() != old.epoch() && tables.catalog.outages().covers(old.store())) {
        return abort(id, tables.outage(Reason.INVALID, old.store()));
      }
      if (moved.epoch() != old.epoch()
          && !tables
              .shards
              .get(old.id())
              .isSafeWith(
                  old,
                  moved.voters(),
                  version -> tables.shards.unstaged.awaitsVoters(old, version))) {
        return abort(
            id,
            new Refused(
                Reason.NOT_SETTLED,
                "too few of " + moved.voters() + " hold all of " + describe(old) + " yet"));
      }
    }
    Refused wait = change instanceof LayoutChange ? handovers.objectTo(next.layout()) : null;
    if (wait != null) {
      return abort(id, wait);
    }
    if (change instanceof LayoutChange.DropStore) {
      tables.recent.changeEverything(next.version());
    }
    if (change instanceof Change.RaiseLevel) {
      tables.recent.restartByStore(next.version());
    }
    Layout before = tables.catalog.layout();
    advanceTo(next);
    if (change instanceof LayoutChange) {
      tables.followLayout();
      handovers.begin(before);
      losses.afterChangeOf(before);
    }
    tables.settled.committed(id, amend.idempotencyKey(), tables.catalog.version(), 0);
    return new Outcome.Committed(tables.catalog.version(), List.of());
  }

  private void advanceTo(Catalog next) {
    GraphHomes before = tables.catalog.homes();
    if (tables.catalog.level() >= Release.THIRD_LEVEL
        ? next.homes().hasChangedFrom(before)
        : next.homes().hasGrownFrom(before)) {
      tables.recent.addGraph(next.version());
    }
    tables.catalog = next;
  }

  public Outcome remember(byte[] keys) {
    long version = tables.takeVersion();
    byte[] rest = losses.apply() ? tables.settled.keys.reinstate(keys, version) : keys;
    // Earlier releases logged keys without the mark, and those still count as the cluster's own.
    tables.settled.keys.remember(rest, given -> given < 0 ? ~version : version);

    return new Outcome.Committed(version, List.of());
  }

  private String describe(Shard shard) {
    return "shard "
        + tables.catalog.layout().nameOf(shard)
        + " of store "
        + tables.catalog.layout().store(shard.store()).name();
  }
}
