package dev.hindsight.ledger;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.log.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request to the ledger's state machine. Sending one twice does no harm. */
public sealed interface Command {
  /** A replica that has synced a batch, under the incarnation that it had then. */
  record Holder(int shard, String node, long incarnation) {}

  /**
   * Commits a write. Gives {@link Outcome.Committed}, {@link Outcome.Duplicate} or {@link
   * Outcome.Refused}. After a refusal for stale holders the same id may be sent with new ones.
   *
   * @param epoch of the layout by which the write was split and staged
   * @param holders none for an {@linkplain #isUnstaged unstaged} write, which mostly gives {@link
   *     Outcome.Delivered}
   * @param reads what must not have changed, for a conditional update
   * @param idempotencyKey the client's key, then optionally a space and a fingerprint of the
   *     request; or the empty string. A known key with another fingerprint is refused as {@code
   *     INVALID}
   * @param homeless graphs that the write took to have no home; refused as {@code GRAPH_HOME} if
   *     one has
   * @param claimed the graphs of a load that lie under its new claims, or null if any may
   */
  record Commit(
      CommitRecord record,
      long epoch,
      List<Holder> holders,
      @Nullable ReadSet reads,
      String idempotencyKey,
      List<Term> homeless,
      UnplacedDeletes unplaced,
      @Nullable NameFilter claimed)
      implements Command {
    /** Parts a key from others, under which an earlier try may have been recorded. */
    public static final String ALIAS = "|";

    /** A key and then its {@linkplain #ALIAS aliases}, each with the fingerprint. */
    public static List<String> formsOf(String key) {
      List<String> forms = new ArrayList<>(2);
      int end = key.indexOf(' ');
      int start = 0;
      for (int at; (at = key.indexOf(ALIAS, start)) >= 0 && at < end; start = at + 1) {
        forms.add(key.substring(start, at) + key.substring(end));
      }
      forms.add(key.substring(start));
      return forms;
    }

    public Commit(
        CommitRecord record,
        long epoch,
        List<Holder> holders,
        @Nullable ReadSet reads,
        String idempotencyKey) {
      this(record, epoch, holders, reads, idempotencyKey, List.of(), UnplacedDeletes.NONE, null);
    }

    /** Whether no replica holds the write yet, and its record carries every shard's batch. */
    public boolean isUnstaged() {
      return holders.isEmpty() && record.carried().length > 0;
    }
  }

  /**
   * Gives what a commit with this key would give if the key is known, else {@link Outcome.Done}.
   */
  record Recall(String idempotencyKey) implements Command {}

  /**
   * Decides a write whose outcome is unknown: {@link Outcome.Committed} if it has committed, else a
   * refusal as {@code ABORTED}, after which it never will (or {@code EXPIRED}).
   */
  record Abort(WriteId id) implements Command {}

  /**
   * Starts a new life of a voter or follower, which voids what it has staged and reported. Gives
   * {@link Outcome.Incarnation}.
   *
   * @param nonce random, so that a late copy of this command does not end the life it started
   */
  record Incarnate(int shard, String node, long nonce) implements Command {}

  /**
   * Reports that a replica has durably applied its shard's commits up to a version, and no longer
   * needs their records. Refused as {@code STALE_HOLDERS} if the incarnation is over.
   */
  record Applied(Holder replica, long version) implements Command {}

  /**
   * Changes the layout, the level or a setting. Gives {@link Outcome.Committed}, or a refusal as
   * {@code INVALID}, {@code NOT_SETTLED} or {@code KEEPERS_CHANGING}.
   *
   * @param idempotencyKey as a {@link Commit}'s, so it may give {@link Outcome.Duplicate}. It is
   *     empty below level 4
   */
  record Amend(WriteId id, Change change, String idempotencyKey) implements Command {
    public Amend(WriteId id, Change change) {
      this(id, change, "");
    }
  }

  /**
   * Gives {@link Outcome.Done} once a store holds all that was executed before, and else {@link
   * Outcome.Unheld}. A replica asks before it deletes anything on the ledger's word.
   */
  record Barrier(int store) implements Command {}

  /**
   * The same for a dropped shard. Gives {@link Outcome.Done} if the keepers that its store had then
   * have held the drop, and else a refusal. Those of a later store of that name cannot stand in.
   */
  record DropBarrier(int shard) implements Command {}

  /**
   * Takes over the keys of a {@link KeyTable}, whose writes have been restored. It takes a version.
   */
  record Remember(byte[] keys) implements Command {}

  /** From level 2. Takes over a backup's expired keys, so that their repeats are refused. */
  record Expire(byte[] hashes) implements Command {}

  /** From level 2. Lists a gateway among those that cold starts and leases go by. */
  record Register(String gateway) implements Command {}

  /**
   * An operator's decision on a fenced store. Gives {@link Outcome.Committed} or a refusal.
   *
   * @param logs the fenced logs that were looked at. Their entries fence the store no more
   * @param replace true gives the store new, empty shards, and ends the fence with the next write
   *     that replaces all of it. False ends it at once, without the writes that were left behind
   * @param epoch of the layout that was looked at. It is refused if the store's shards are newer
   * @param export which of this history's writes the store will still have, if it is replaced
   */
  record Salvage(
      WriteId id, int store, List<Lineage> logs, boolean replace, long epoch, Coverage export)
      implements Command {
    /** One that undoes no write, whatever the layout. */
    public Salvage(WriteId id, int store, List<Lineage> logs, boolean replace) {
      this(id, store, logs, replace, Long.MAX_VALUE, Coverage.ALL);
    }
  }

  // The others are the members' own.

  /** Lets time pass, so that the floor rises. The leader sends one every ten seconds. */
  record Tick() implements Command {}

  /**
   * The first entry of an era, which a cold start makes.
   *
   * @param level the highest that any node which was heard knows, though its entry may be lost
   */
  record Begin(long era, int level, @Nullable Fork fork) implements Command {}

  /**
   * What a forced start changes.
   *
   * @param roster the stores by which it settles, and all before it
   * @param waived by store, each set of keepers that must be heard before it rejoins
   * @param settings they take the place of those that a lost entry may have changed
   */
  record Fork(
      Ancestry ancestry,
      Roster roster,
      Map<Integer, List<List<String>>> waived,
      List<Change.Setting> settings) {}

  /** A node that is to become a keeper has the whole log. */
  record CaughtUp(String node) implements Command {}

  /** A store's old and new keepers hold the entry at this index, which changed them. */
  record HandedOver(int store, long index) implements Command {}

  /** A waived store has been sealed and heard, and counts again. */
  record Rejoin(int store) implements Command {}

  /**
   * Takes a store out of service.
   *
   * @param lost one of its entries that this history lacks, or none if its keepers are empty
   * @param minority whether replacing a minority of its keepers would end that
   */
  record Fence(int store, Position lost, boolean minority) implements Command {}

  /** The mask of the stores whose data, homes or nodes it may change. */
  default long stores(Layout layout) {
    return switch (this) {
      case Commit commit -> layout.storesOf(commit.record.shards()) | commit.record.homeStores();
      case Amend(_, LayoutChange change, _) -> change.stores(layout);
      case Barrier(int store) -> 1L << store;
      case Salvage salvage -> 1L << salvage.store;
      default -> 0;
    };
  }

  /** Whether it may change the {@link Roster}. */
  default boolean reconfigures() {
    return this instanceof Amend(_, LayoutChange _, _)
        || this instanceof Begin
        || this instanceof Rejoin;
  }
}
