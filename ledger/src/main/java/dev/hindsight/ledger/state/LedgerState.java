package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Outcome.Reason;
import dev.hindsight.ledger.Outcome.Refused;
import dev.hindsight.ledger.ShardCommits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's state machine. It has no clock, randomness or I/O: the same commands in the same
 * order give the same outcomes and the same bytes. For one thread at a time.
 */
public final class LedgerState {
  /** After a restore, versions and incarnations skip this far, past any that were lost unseen. */
  static final long RESTORE_GAP = 1_000_000_000;

  /** The whole catalog must fit in one message to a starting gateway. */
  public static final long MAX_CONTENT_BYTES = 40 << 20;

  static final int MAX_SETTINGS = 32_768;
  static final int MAX_SETTING_CHARACTERS = 16_384;
  private static final int MAX_UNAPPLIED_COMMITS = 200_000;
  private static final Outcome DONE = new Outcome.Done();

  private final List<ShardHistory> histories = new ArrayList<>();
  private Catalog catalog;
  private SettledWrites settled = new SettledWrites();
  private RecentWrites recent = new RecentWrites();
  private UnstagedWrites unstaged = new UnstagedWrites();
  private RestoreParts restoreParts = new RestoreParts();
  private long lastIncarnation;
  private long lastRestoreNonce;

  public LedgerState(Layout layout) {
    catalog = Catalog.of(layout);
    followLayout();
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Write ids that began below this version are refused. */
  public long floor() {
    return settled.floor();
  }

  /** Whether replicas have shown that it has lost commits, as when all its members were wiped. */
  public boolean hasLostCommits() {
    return catalog.layout().shards().stream()
        .anyMatch(shard -> histories.get(shard.id()).isBehind(shard));
  }

  public ShardCommits commits(int shard, long afterVersion) {
    if (!exists(shard)) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "there is no shard " + shard);
    }
    ShardHistory history = histories.get(shard);
    return new ShardCommits(
        history.after(afterVersion),
        history.lastCommit(),
        history.truncatedThrough(),
        catalog.layout().epoch(),
        settled.floor(),
        unstaged.after(shard, afterVersion));
  }

  public Outcome execute(Command command) {
    return switch (command) {
      case Command.Commit commit ->
          once(commit.record().id(), () -> commit(commit, MAX_CONTENT_BYTES));
      case Command.EarlierCommit(Command.Commit commit) ->
          once(commit.record().id(), () -> commit(commit, Long.MAX_VALUE));
      case Command.Abort(WriteId id) ->
          once(id, () -> abort(id, new Refused(Reason.ABORTED, "the write was given up")));
      case Command.Amend(WriteId id, Change change) -> once(id, () -> amend(id, change));
      case Command.Recall(String key) -> Objects.requireNonNullElse(recall(key), DONE);
      case Command.Incarnate incarnate -> incarnate(incarnate);
      case Command.Applied(Command.Holder replica, long version) -> applied(replica, version);
      case Command.Restore restore -> restore(restore);
      case Command.RestorePart part -> restore(part);
      case Command.Settled(int shard, long from, long through) -> settled(shard, from, through);
      case Command.Tick _ -> {
        settled.tick(catalog.version());
        yield DONE;
      }
      case Command.Open(Layout layout) -> {
        if (catalog.version() == 0 && catalog.layout().epoch() == 0) {
          catalog = Catalog.of(layout);
          followLayout();
        }
        yield DONE;
      }
    };
  }

  private Outcome once(WriteId id, Supplier<Outcome> firstTime) {
    Outcome earlier = settled.outcome(id);
    if (earlier != null) {
      return earlier;
    }
    return id.begin() > catalog.version()
        ? new Refused(Reason.EXPIRED, "the ledger has lost the version that the write began at")
        : firstTime.get();
  }

  private @Nullable Outcome recall(String key) {
    Outcome earlier = settled.outcome(key);
    if (!(earlier instanceof Outcome.Duplicate(long version, _))) {
      return earlier;
    }
    return new Outcome.Duplicate(
        version,
        catalog.layout().shards().stream()
            .filter(shard -> histories.get(shard.id()).isUnconfirmed(shard, version, version))
            .map(Shard::id)
            .toList());
  }

  private Outcome commit(Command.Commit commit, long mostContentBytes) {
    CommitRecord record = commit.record();
    Outcome earlier = recall(commit.idempotencyKey());
    if (earlier != null) {
      return earlier;
    }
    if (commit.homeless().stream().anyMatch(graph -> catalog.home(graph) >= 0)) {
      return new Refused(Reason.GRAPH_HOME, "a graph that the write names has just been made");
    }
    if (catalog.hasWithdrawn(record)) {
      return new Refused(Reason.GRAPH_HOME, "a store of the write has just been emptied");
    }
    if (!isWellFormed(record, catalog.layout()) || commit.epoch() > catalog.layout().epoch()) {
      return invalid("the commit names a shard, store or epoch that does not exist");
    }
    List<List<Long>> holders = new ArrayList<>();
    for (int id : record.shards()) {
      Shard shard = catalog.layout().shard(id);
      if (shard.retired() || shard.epoch() > commit.epoch()) {
        return new Refused(Reason.STALE_EPOCH, describe(shard) + " has moved");
      }
      holders.add(currentHolders(shard, commit.holders()));
      if (!commit.isUnstaged() && holders.getLast().size() < shard.majority()) {
        return new Refused(
            Reason.STALE_HOLDERS, "no majority of " + describe(shard) + " holds the write");
      }
      if (histories.get(id).size() >= MAX_UNAPPLIED_COMMITS
          || (commit.isUnstaged() && !unstaged.hasRoom(id))) {
        return abort(
            record.id(),
            new Refused(Reason.NOT_SETTLED, describe(shard) + " is far behind in applying writes"));
      }
    }
    ReadSet reads = commit.reads();
    if (reads != null && recent.changed(reads)) {
      return new Refused(Reason.READ_CHANGED, "what the update read has changed");
    }
    Catalog next;
    try {
      next = catalog.apply(record);
    } catch (HindsightException conflict) {
      return new Refused(Reason.GRAPH_HOME, conflict.getMessage());
    }
    if (next.homes().listed().size()
        > Math.max(GraphHomes.MAX_LISTED, catalog.homes().listed().size())) {
      return abort(
          record.id(),
          invalid(
              "a cluster has at most %,d graphs whose names share no prefix"
                  .formatted(GraphHomes.MAX_LISTED)));
    }
    if (next.contentBytes() > Math.max(mostContentBytes, catalog.contentBytes())) {
      return abort(
          record.id(),
          invalid(
              "the names of a cluster's graphs and predicates, with their statistics, take at most "
                  + (mostContentBytes >> 20)
                  + " MiB"));
    }
    advanceTo(next);
    long version = catalog.version();
    List<Long> previous = new ArrayList<>();
    for (int i = 0; i < record.shards().length; i++) {
      previous.add(histories.get(record.shards()[i]).append(version, record.id(), holders.get(i)));
      if (commit.isUnstaged()) {
        unstaged.add(catalog.layout().shard(record.shards()[i]), version, record);
      }
    }
    recent.add(version, record);
    settled.committed(record.id(), commit.idempotencyKey(), version);
    return new Outcome.Committed(version, previous);
  }

  private List<Long> currentHolders(Shard shard, List<Command.Holder> claimed) {
    List<Long> incarnations = new ArrayList<>(shard.voters().size());
    for (Command.Holder holder : claimed) {
      if (holder.shard() == shard.id()
          && shard.voters().contains(holder.node())
          && histories.get(shard.id()).isCurrent(holder)
          && !incarnations.contains(holder.incarnation())) {
        incarnations.add(holder.incarnation());
      }
    }
    return incarnations;
  }

  private static boolean isWellFormed(CommitRecord record, Layout layout) {
    int before = -1;
    for (int shard : record.shards()) {
      if (shard <= before || shard >= layout.shards().size()) {
        return false;
      }
      before = shard;
    }
    int stores = layout.stores().size();
    return record.graphs().stream().allMatch(home -> home.store() < stores)
        && record.effects().stream().allMatch(effect -> effect.store() < stores);
  }

  /** For refusals that might not hold for a late copy of the command. */
  private Outcome abort(WriteId id, Refused refusal) {
    settled.aborted(id, catalog.version());
    return refusal;
  }

  private Outcome amend(WriteId id, Change change) {
    if (change instanceof CommitRecord) {
      return invalid("a write needs holders");
    }
    if (change instanceof Change.Setting(String key, String value)
        && key.length() + value.length() > MAX_SETTING_CHARACTERS) {
      return invalid("a setting has at most " + MAX_SETTING_CHARACTERS + " characters");
    }
    Catalog next;
    try {
      next = catalog.apply(change);
    } catch (HindsightException impossible) {
      return abort(id, invalid(impossible.getMessage()));
    }
    if (next.settings().size() > MAX_SETTINGS) {
      return abort(id, invalid("a cluster has at most " + MAX_SETTINGS + " settings"));
    }
    for (Shard old : catalog.layout().shards()) {
      Shard moved = next.layout().shard(old.id());
      if (moved.epoch() != old.epoch()
          && !histories
              .get(old.id())
              .isSafeWith(old, moved.voters(), version -> unstaged.awaitsVoters(old, version))) {
        return abort(
            id,
            new Refused(
                Reason.NOT_SETTLED,
                "too few of " + moved.voters() + " hold all of " + describe(old) + " yet"));
      }
    }
    if (change instanceof LayoutChange.DropStore) {
      recent.changeEverything(next.version());
    }
    advanceTo(next);
    followLayout();
    settled.committed(id, "", catalog.version());
    return new Outcome.Committed(catalog.version(), List.of());
  }

  private void advanceTo(Catalog next) {
    if (next.homes().hasGrownFrom(catalog.homes())) {
      recent.addGraph(next.version());
    }
    catalog = next;
  }

  private void followLayout() {
    for (Shard shard : catalog.layout().shards()) {
      if (shard.id() == histories.size()) {
        histories.add(new ShardHistory(shard.bornVersion()));
      }
      histories.get(shard.id()).keepOnly(shard.nodes());
      if (shard.isDropped()) {
        unstaged.release(shard.id(), Long.MAX_VALUE);
      }
    }
  }

  private Outcome incarnate(Command.Incarnate command) {
    if (!exists(command.shard())
        || !catalog.layout().shard(command.shard()).nodes().contains(command.node())) {
      return invalid(command.node() + " does not hold shard " + command.shard());
    }
    ShardHistory history = histories.get(command.shard());
    long incarnation = history.incarnate(command.node(), command.nonce(), ++lastIncarnation);
    return incarnation == 0
        ? superseded(command.node())
        : new Outcome.Incarnation(incarnation, history.lastCommit(), settled.floor());
  }

  private Outcome applied(Command.Holder replica, long version) {
    if (!exists(replica.shard()) || !histories.get(replica.shard()).isCurrent(replica)) {
      return superseded(replica.node());
    }
    if (version > histories.get(replica.shard()).lastCommit()) {
      histories.get(replica.shard()).ahead().add(replica.node());
      return invalid(
          replica.node() + " has applied version " + version + ", which the ledger lacks");
    }
    Shard shard = catalog.layout().shard(replica.shard());
    ShardHistory history = histories.get(shard.id());
    history.applied(shard, replica.node(), version);
    unstaged.release(shard.id(), history.appliedByMajority(shard));
    return DONE;
  }

  private Outcome settled(int asker, long from, long through) {
    return through > catalog.version()
            || catalog.layout().shards().stream()
                .anyMatch(
                    shard ->
                        shard.id() != asker
                            && !shard.retired()
                            && histories.get(shard.id()).isUnconfirmed(shard, from, through))
        ? new Refused(Reason.NOT_SETTLED, "some shard has yet to apply one of those commits")
        : DONE;
  }

  private Outcome restore(Command.RestorePart part) {
    if (part.nonce() == lastRestoreNonce) {
      return DONE;
    }
    if (!restoreParts.add(part)) {
      return invalid("another rebuild is under way");
    }
    return part.last() ? restore(restoreParts.whole()) : DONE;
  }

  private Outcome restore(Command.Restore restore) {
    if (restore.nonce() == lastRestoreNonce) {
      return DONE;
    }
    Layout layout =
        restore.layout().epoch() > catalog.layout().epoch() ? restore.layout() : catalog.layout();
    if (!isWellFormed(restore.contents(), layout)
        || layout.shards().size() < histories.size()
        || restore.contents().shards().length > 0
        || restore.tails().stream().anyMatch(tail -> tail.shard() >= layout.shards().size())) {
      return invalid("the replicas name a shard or store that the ledger lacks");
    }
    try {
      catalog = catalog.relaid(layout).apply(recounting(restore.contents()));
    } catch (HindsightException conflict) {
      return invalid(conflict.getMessage());
    }
    if (!restore.settings().isEmpty()) {
      catalog = catalog.withOnly(restore.settings());
    }
    followLayout();
    Map<Integer, Long> lastCommits = new HashMap<>();
    for (Command.Tail tail : restore.tails()) {
      ShardHistory history = histories.get(tail.shard());
      history.extend(tail);
      history.keepOnly(List.of());
      lastCommits.put(tail.shard(), history.lastCommit());
    }
    long highest =
        histories.stream().map(ShardHistory::lastCommit).reduce(catalog.version() - 1, Math::max);
    catalog = catalog.skippedTo(highest + RESTORE_GAP, lastCommits);
    // Incarnations rise far more slowly than versions skip, even if every member was lost.
    lastIncarnation = Math.max(lastIncarnation + RESTORE_GAP, catalog.version());
    lastRestoreNonce = restore.nonce();
    restoreParts.clear();
    restore.keys().forEach(used -> settled.used(used.key(), used.version()));
    settled.raiseFloor(catalog.version());
    recent.changeEverything(catalog.version());
    return DONE;
  }

  /** The replicas' counts take the place of the catalog's, which keeps what it knows of degrees. */
  private CommitRecord recounting(CommitRecord contents) {
    List<CommitRecord.Effect> effects = new ArrayList<>();
    for (CommitRecord.Effect effect : contents.effects()) {
      long counted = requireNonNullElse(effect.loaded(), Counts.NONE).triples();
      long known = catalog.counts(effect.store(), effect.predicate()).triples();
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

  private boolean exists(int shard) {
    return shard >= 0 && shard < histories.size();
  }

  private String describe(Shard shard) {
    return "shard " + shard.id() + " of store " + catalog.layout().store(shard.store()).name();
  }

  private static Refused invalid(String message) {
    return new Refused(Reason.INVALID, message);
  }

  private static Refused superseded(String node) {
    return new Refused(Reason.STALE_HOLDERS, "this incarnation of " + node + " is over");
  }

  /** The encoding runs to the end of its input, so nothing may follow it. */
  public void encode(Encoder out) {
    catalog.encode(out);
    histories.forEach(history -> history.encode(out));
    settled.encode(out);
    recent.encode(out);
    out.number(lastIncarnation).fixed(lastRestoreNonce);
    for (int shard = 0; shard < histories.size(); shard++) {
      for (String node : histories.get(shard).ahead()) {
        out.number(shard).string(node);
      }
    }
    unstaged.encode(out.number(histories.size()));
    restoreParts.encode(out);
  }

  public static LedgerState decode(Decoder in) {
    LedgerState state = new LedgerState(Layout.EMPTY);
    state.catalog = Catalog.decode(in);
    state.catalog.layout().shards().forEach(_ -> state.histories.add(ShardHistory.decode(in)));
    state.settled = SettledWrites.decode(in);
    state.recent = RecentWrites.decode(in);
    state.lastIncarnation = in.number();
    state.lastRestoreNonce = in.fixed();
    // A number past the last shard ends the replicas that are ahead. Earlier formats end there.
    while (in.hasMore()) {
      int shard = in.below(state.histories.size() + 1);
      if (shard < state.histories.size()) {
        state.histories.get(shard).ahead().add(in.string());
      } else {
        state.unstaged = UnstagedWrites.decode(in);
        state.restoreParts = in.hasMore() ? RestoreParts.decode(in) : state.restoreParts;
      }
    }
    return state;
  }
}
