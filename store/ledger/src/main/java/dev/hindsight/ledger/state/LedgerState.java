package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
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

  private final Books books;
  private final Handovers handovers;
  private final WriteRules rules;
  private final Recovery recovery;

  public LedgerState(Layout layout) {
    this(Books.of(layout));
  }

  LedgerState(Books books) {
    this.books = books;
    handovers = new Handovers(books);
    rules = new WriteRules(books, handovers);
    recovery = new Recovery(books, handovers);
  }

  public Catalog catalog() {
    return books.catalog;
  }

  public Keeping keeping() {
    return books.keeping;
  }

  /** Write ids that began below this version are refused. */
  public long floor() {
    return books.settled.floor();
  }

  /** What a commit with this key would give, or null if the key is not known. */
  public @Nullable Outcome recall(String key) {
    return rules.recall(key);
  }

  /** The idempotency keys of the writes up to a version, as a {@link KeyTable} for a backup. */
  public byte[] keysToSave(long version) {
    return books.settled.keysToSave(version);
  }

  /** Those that are too old for {@link #keysToSave}, as {@link Command.Expire} takes them. */
  public byte[] expiredKeysToSave(long version) {
    return books.settled.expiredKeysToSave(version);
  }

  /** Hears the time of an entry that has just been executed, and the version before it. */
  void stamp(long versionBefore, long millis) {
    books.settled.followLevel(catalog().level());
    books.settled.setClock(millis);
    books.times.add(versionBefore, catalog().version(), millis);
    books.homeChanges.dropWhile(version -> !books.times.covers(version - 1));
    books.unplaced.dropWhile(version -> !books.times.covers(version - 1));
  }

  private void requireChanges(long history, long after) {
    if (history != catalog().history().name()
        || !books.times.covers(after)
        || !books.homeChanges.covers(after)) {
      throw new HindsightException(
          ErrorCode.VERSION_GONE, "the ledger does not have the changes after version " + after);
    }
  }

  /** Of the writes in a range that is not empty. It may fail as {@code VERSION_GONE}. */
  public UnplacedDeletes.Recalled unplacedDeletes(
      long history, int store, long after, long through) {
    requireChanges(history, after);
    return books.unplaced.between(store, after, through);
  }

  /** Of the first versions in a range that is not empty. It may fail as {@code VERSION_GONE}. */
  public CommitNotes notes(long history, long after, long through) {
    requireChanges(history, after);
    long limit =
        Math.min(
            books.homeChanges.limit(after, through, NOTES_PER_REPLY),
            books.settled.keyLimit(after, NOTES_PER_REPLY));
    List<CommitNotes.Time> times = books.times.between(after, limit, NOTES_PER_REPLY);
    long end = times.getLast().through();
    return new CommitNotes(
        end, times, books.homeChanges.between(after, end), books.settled.keysBetween(after, end));
  }

  /**
   * While any store is out of service, staged batches are kept: they may belong to its lost writes.
   */
  public ShardCommits commits(int shard, long afterVersion) {
    if (!books.shards.has(shard)) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "there is no shard id " + shard);
    }
    ShardHistory history = books.shards.get(shard);
    return new ShardCommits(
        history.after(afterVersion),
        history.lastCommit(),
        history.truncatedThrough(),
        catalog().layout().epoch(),
        catalog().outages().stores() == 0 ? floor() : 0,
        history.confirmed(),
        catalog().history().name(),
        books.shards.unstaged.after(shard, afterVersion));
  }

  /** The shard's last commit that a majority of its voters is known to have synced. */
  public long confirmed(int shard) {
    return books.shards.get(shard).confirmed();
  }

  /** Runs one command of the entry with this index. */
  public Outcome execute(Command command, long index) {
    // To go on by an earlier level's rules would make this member differ from the others.
    Release.OWN.requireKnownLevel("this node", catalog().level());
    books.index = index;
    books.settled.followLevel(catalog().level());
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
      case Command.Amend(WriteId id, Change change) ->
          rules.once(id, () -> rules.amend(id, change));
      case Command.Salvage salvage -> rules.once(salvage.id(), () -> recovery.salvage(salvage));
      case Command.Recall(String key) -> requireNonNullElse(recall(key), DONE);
      case Command.Remember(byte[] keys) -> rules.remember(keys);
      case Command.Incarnate incarnate -> incarnate(incarnate);
      case Command.Applied(Command.Holder replica, long version) ->
          books.shards.applied(catalog().layout(), replica, version);
      case Command.Expire(byte[] hashes) -> done(() -> books.settled.expired.takeOver(hashes));
      case Command.Register(String gateway) -> done(() -> recovery.register(gateway));
      case Command.Barrier _ -> DONE;
      case Command.DropBarrier(int shard) ->
          keeping().objectionToDeleting(shard).<Outcome>map(Outcome.Refused::invalid).orElse(DONE);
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
    books.settled.tick(catalog().version());
    handovers.tick();
  }

  private Outcome incarnate(Command.Incarnate command) {
    if (!books.shards.has(command.shard())
        || !catalog().layout().shard(command.shard()).nodes().contains(command.node())) {
      return Outcome.Refused.invalid(command.node() + " does not hold shard id " + command.shard());
    }
    int store = catalog().layout().shard(command.shard()).store();
    return catalog().outages().covers(store) && !books.isSalvaging(store)
        ? books.outage(Outcome.Reason.NOT_SETTLED, store)
        : books.shards.incarnate(command, catalog().history());
  }

  public void encode(Encoder out) {
    books.catalog.encode(out);
    books.shards.encode(out);
    books.settled.encode(out);
    books.settled.encodeStores(out);
    books.recent.encode(out);
    books.keeping.encode(out);
    if (catalog().level() >= Release.SECOND_LEVEL) {
      books.recent.encodeByStore(out);
      out.list(books.keeping.gateways(), Encoder::string);
    }
    if (catalog().level() >= Release.THIRD_LEVEL) {
      books.settled.encodeDates(out);
    }
    books.times.encode(out);
    books.homeChanges.encode(out);

    books.settled.expired.encode(out);
    if (!books.unplaced.isUnused()) {
      if (books.settled.expired.isEmpty()) {
        // An empty list may be left out only at the end.
        out.number(0);
      }
      books.unplaced.encode(out);
    }
  }

  public static LedgerState decode(Decoder in) {
    Catalog catalog = Catalog.decode(in);
    ShardHistories shards = ShardHistories.decode(in);
    SettledWrites settled = SettledWrites.decode(in);
    settled.decodeStores(in);
    Books books = new Books(catalog, shards, settled, RecentWrites.decode(in), Keeping.decode(in));
    if (catalog.level() >= Release.SECOND_LEVEL) {
      books.recent.decodeByStore(in);
      books.keeping = books.keeping.with(read -> read.gateways.addAll(in.list(Decoder::string)));
    }
    if (catalog.level() >= Release.THIRD_LEVEL) {
      settled.decodeDates(in);
    }
    if (in.hasMore()) {
      books.times.decode(in);
      books.homeChanges.decode(in);
      books.settled.expired.decode(in);
    }
    if (in.hasMore()) {
      books.unplaced.decode(in);
    }
    if (in.hasMore()) {
      throw Decoder.malformed("the ledger's state goes on past its end");
    }
    return new LedgerState(books);
  }
}
