package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitNotes;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.UnplacedDeletes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's state machine. It has no clock, randomness or I/O: the same commands in the same
 * order give the same outcomes and the same bytes. For one thread at a time.
 */
public final class LedgerState {
  /** Of the log and the snapshots. */
  public static final int FORMAT = 7;

  private static final Outcome DONE = new Outcome.Done();

  /** Of each kind. Entries wait while they are gathered. */
  private static final int NOTES_PER_REPLY = 4096;

  private final StateTables tables;
  private final Handovers handovers;
  private final WriteRules rules;
  private final Recovery recovery;

  public LedgerState(Layout layout) {
    this(StateTables.of(layout));
  }

  public LedgerState(StateTables tables) {
    this.tables = tables;
    handovers = new Handovers(tables);
    rules = new WriteRules(tables, handovers);
    recovery = new Recovery(tables, handovers);
  }

  public Catalog catalog() {
    return tables.catalog;
  }

  public KeeperMembership membership() {
    return tables.membership;
  }

  /** Write ids that began below this version are refused. */
  public long floor() {
    return tables.settled.floor();
  }

  /** What a commit with this key would give, or null if the key is not known. */
  public @Nullable Outcome recall(String key) {
    return rules.recall(key);
  }

  /** The idempotency keys of the writes up to a version, as a {@link KeyTable} for a backup. */
  public byte[] keysToSave(long version) {
    return tables.settled.keys.keysToSave(version);
  }

  /** Those that are too old for {@link #keysToSave}, as {@link Command.Expire} takes them. */
  public byte[] expiredKeysToSave(long version) {
    return tables.settled.keys.expiredKeysToSave(version);
  }

  /** Hears the time of an entry that has just been executed, and the version before it. */
  void stamp(long versionBefore, long millis) {
    tables.settled.keys.followLevel(catalog().level());
    tables.settled.keys.setClock(millis);
    tables.times.add(versionBefore, catalog().version(), millis);
    tables.homeChanges.dropWhile(version -> !tables.times.covers(version - 1));
    tables.unplaced.dropWhile(version -> !tables.times.covers(version - 1));
  }

  private void requireChanges(long history, long after) {
    if (history != catalog().timeline().name()
        || !tables.times.covers(after)
        || !tables.homeChanges.covers(after)) {
      throw new HindsightException(
          ErrorCode.VERSION_GONE, "the ledger does not have the changes after version " + after);
    }
  }

  /** Of the writes in a range that is not empty. It may fail as {@code VERSION_GONE}. */
  public UnplacedDeletes.Recalled unplacedDeletes(
      long history, int store, long after, long through) {
    requireChanges(history, after);
    return tables.unplaced.between(store, after, through);
  }

  /** Of the first versions in a range that is not empty. It may fail as {@code VERSION_GONE}. */
  public CommitNotes notes(long history, long after, long through) {
    requireChanges(history, after);
    long limit =
        Math.min(
            tables.homeChanges.limit(after, through, NOTES_PER_REPLY),
            tables.settled.keys.keyLimit(after, NOTES_PER_REPLY));
    List<CommitNotes.Time> times = tables.times.between(after, limit, NOTES_PER_REPLY);
    long end = times.getLast().through();
    return new CommitNotes(
        end,
        times,
        tables.homeChanges.between(after, end),
        tables.settled.keys.keysBetween(after, end));
  }

  /**
   * While any store is out of service, staged batches are kept: they may belong to its lost writes.
   */
  public ShardCommits commits(int shard, long afterVersion) {
    if (!tables.shards.has(shard)) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "there is no shard id " + shard);
    }
    ShardHistory history = tables.shards.get(shard);
    return new ShardCommits(
        history.after(afterVersion),
        history.lastCommit(),
        history.truncatedThrough(),
        catalog().layout().epoch(),
        catalog().outages().stores() == 0 ? floor() : 0,
        history.confirmed(),
        catalog().timeline().name(),
        tables.shards.unstaged.after(shard, afterVersion));
  }

  /** The shard's last commit that a majority of its voters is known to have synced. */
  public long confirmed(int shard) {
    return tables.shards.get(shard).confirmed();
  }

  /** Runs one command of the entry with this index. */
  public Outcome execute(Command command, long index) {
    // To go on by an earlier level's rules would make this member differ from the others.
    Release.OWN.requireKnownLevel("this node", catalog().level());
    tables.index = index;
    tables.settled.keys.followLevel(catalog().level());
    return switch (command) {
      case Command.Commit commit ->
          rules.explain(
              commit, rules.once(commit.record().id(), () -> rules.settle(commit, commit(commit))));
      case Command.Abort(WriteId id) ->
          rules.once(
              id,
              () ->
                  rules.abort(
                      id, new Outcome.Refused(Outcome.Reason.ABORTED, "the write was given up")));
      case Command.Amend amend -> rules.once(amend.id(), () -> rules.amend(amend));
      case Command.Salvage salvage -> rules.once(salvage.id(), () -> recovery.salvage(salvage));
      case Command.Recall(String key) -> requireNonNullElse(recall(key), DONE);
      case Command.Remember(byte[] keys) -> rules.remember(keys);
      case Command.Incarnate incarnate -> incarnate(incarnate);
      case Command.Applied(Command.Holder replica, long version) ->
          tables.shards.applied(catalog().layout(), replica, version);
      case Command.Expire(byte[] hashes) ->
          done(() -> tables.settled.keys.expired.takeOver(hashes));
      case Command.Register(String gateway) -> done(() -> recovery.register(gateway));
      case Command.Barrier _ -> DONE;
      case Command.DropBarrier(int shard) ->
          membership()
              .objectionToDeleting(shard)
              .<Outcome>map(Outcome.Refused::invalid)
              .orElse(DONE);
      case Command.Tick _ -> done(this::tick);
      case Command.Begin begin -> done(() -> recovery.begin(begin));
      case Command.CaughtUp(String node) -> done(() -> handovers.caughtUp(node));
      case Command.HandedOver(int store, long change) ->
          done(() -> handovers.complete(store, change));
      case Command.Rejoin(int store) -> done(() -> recovery.rejoin(store));
      case Command.Fence fence -> done(() -> recovery.fence(fence));
    };
  }

  private Outcome commit(Command.Commit commit) {
    ReadSet reads = commit.reads();
    return reads == null || reads.settingsHoldIn(catalog())
        ? rules.commit(commit, Catalog.MAX_CONTENT_BYTES)
        : new Outcome.Refused(Outcome.Reason.READ_CHANGED, "the writer's rights have changed");
  }

  private static Outcome done(Runnable effect) {
    effect.run();
    return DONE;
  }

  private void tick() {
    tables.settled.tick(catalog().version());
    handovers.tick();
  }

  private Outcome incarnate(Command.Incarnate command) {
    if (!tables.shards.has(command.shard())
        || !catalog().layout().shard(command.shard()).nodes().contains(command.node())) {
      return Outcome.Refused.invalid(command.node() + " does not hold shard id " + command.shard());
    }
    int store = catalog().layout().shard(command.shard()).store();
    return catalog().outages().covers(store) && !tables.isSalvaging(store)
        ? tables.outage(Outcome.Reason.NOT_SETTLED, store)
        : tables.shards.incarnate(command, catalog().timeline());
  }

  public void encode(Encoder out) {
    tables.catalog.encode(out);
    tables.shards.encode(out);
    tables.settled.encode(out);
    tables.settled.keys.encodeStores(out);
    tables.recent.encode(out);
    tables.membership.encode(out);
    if (catalog().level() >= Release.SECOND_LEVEL) {
      tables.recent.encodeByStore(out);
      out.list(tables.membership.gateways(), Encoder::string);
    }
    if (catalog().level() >= Release.THIRD_LEVEL) {
      tables.settled.keys.encodeDates(out);
    }
    tables.times.encode(out);
    tables.homeChanges.encode(out);

    tables.settled.keys.expired.encode(out);
    if (!tables.unplaced.isUnused()) {
      if (tables.settled.keys.expired.isEmpty()) {
        // An empty list may be left out only at the end.
        out.number(0);
      }
      tables.unplaced.encode(out);
    }
  }

  public static LedgerState decode(Decoder in) {
    Catalog catalog = Catalog.decode(in);
    ShardHistories shards = ShardHistories.decode(in);
    SettledWrites settled = SettledWrites.decode(in);
    settled.keys.decodeStores(in);
    StateTables tables =
        new StateTables(
            catalog, shards, settled, RecentWrites.decode(in), KeeperMembership.decode(in));
    if (catalog.level() >= Release.SECOND_LEVEL) {
      tables.recent.decodeByStore(in);
      tables.membership =
          tables.membership.with(read -> read.gateways.addAll(in.list(Decoder::string)));
    }
    if (catalog.level() >= Release.THIRD_LEVEL) {
      settled.keys.decodeDates(in);
    }
    if (in.hasMore()) {
      tables.times.decode(in);
      tables.homeChanges.decode(in);
      tables.settled.keys.expired.decode(in);
    }
    if (in.hasMore()) {
      tables.unplaced.decode(in);
    }
    if (in.hasMore()) {
      throw Decoder.malformed("the ledger's state goes on past its end");
    }
    return new LedgerState(tables);
  }
}
