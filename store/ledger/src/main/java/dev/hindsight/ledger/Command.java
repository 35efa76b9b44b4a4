package dev.hindsight.ledger;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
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
   * @param holders none for an {@linkplain #isUnstaged unstaged} write, which may also give {@link
   *     Outcome.Delivered}
   * @param reads what must not have changed, for a conditional update
   * @param idempotencyKey the client's key, then optionally a space and a fingerprint of the
   *     request; or the empty string. A known key with another fingerprint is refused as {@code
   *     INVALID}
   * @param homeless graphs that the write took to have no home; refused as {@code GRAPH_HOME} if
   *     one has
   */
  record Commit(
      CommitRecord record,
      long epoch,
      List<Holder> holders,
      @Nullable ReadSet reads,
      String idempotencyKey,
      List<Term> homeless)
      implements Command {
    /** Parts a key from another, under which an earlier try may have been recorded. */
    public static final String ALIAS = "|";

    /** A key and then its {@linkplain #ALIAS alias}, each with the fingerprint. */
    public static List<String> formsOf(String key) {
      int alias = key.indexOf(ALIAS);
      int end = key.indexOf(' ');
      return alias < 0 || alias > end
          ? List.of(key)
          : List.of(key.substring(0, alias) + key.substring(end), key.substring(alias + 1));
    }

    public Commit(
        CommitRecord record,
        long epoch,
        List<Holder> holders,
        @Nullable ReadSet reads,
        String idempotencyKey) {
      this(record, epoch, holders, reads, idempotencyKey, List.of());
    }

    /** Whether no replica holds the write yet, and its record carries every shard's batch. */
    public boolean isUnstaged() {
      return holders.isEmpty() && record.carried().length > 0;
    }
  }

  /**
   * A commit as versions before the limit on the catalog's bytes logged it. It is exempt, or
   * replaying their log could refuse what they acknowledged.
   */
  record EarlierCommit(Commit commit) implements Command {}

  /**
   * Gives what a commit with this key would give if the key is known, else {@link Outcome.Done}.
   */
  record Recall(String idempotencyKey) implements Command {}

  /**
   * Settles a write whose outcome is unknown: {@link Outcome.Committed} if it has committed, else a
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
   * needs their records. Refused as {@code STALE_HOLDERS} if the incarnation is over. Each report
   * is a Raft write: send about one a second at most, and none when nothing changed.
   */
  record Applied(Holder replica, long version) implements Command {}

  /**
   * Changes the layout or a setting. Gives {@link Outcome.Committed}, or a refusal as {@code
   * INVALID} or {@code NOT_SETTLED}.
   */
  record Amend(WriteId id, Change change) implements Command {}

  /**
   * Gives {@link Outcome.Done} if a majority of every shard but this one has reported applying its
   * commits from one version through another, and else a refusal as {@code NOT_SETTLED}.
   */
  record Settled(int shard, long from, long through) implements Command {}

  /** Lets time pass, so that the floor rises. The leader sends one every ten seconds. */
  record Tick() implements Command {}

  /** Gives a new ledger its first layout, and does nothing to an old one. Members send it. */
  record Open(Layout layout) implements Command {}

  /**
   * Begins an {@linkplain Eras era}, once for each name. The leader sends it after a cold start.
   */
  record Begin(long era) implements Command {}

  /**
   * Skips the versions that a replica which missed the roll call may have, unless the era is over
   * or has given one out. Members send it.
   */
  record Skip(long era) implements Command {}

  /** If the node knows more than the ledger does, the ledger stops until it is rebuilt. */
  record Objection(String node, Testimony testimony) implements Command {}

  /**
   * Goes on from a log that may lack commits, in a new era. Only an operator sends it.
   *
   * @param waived the names of stores that are not waited for: see {@link Waivers}
   */
  record Resume(long era, List<String> waived) implements Command {}

  /**
   * Holds the staged writes that a waived store may have committed, before their shards go on.
   * Members send it.
   *
   * @param readmitted the mask of the waived stores that have confirmed the ledger, whose waivers
   *     end
   */
  record Proceed(long readmitted, List<Hold> holds) implements Command {}

  /** The end of a waiver, as format 4 logged it. */
  record Readmit(int store) implements Command {}

  /**
   * Takes over the keys of a {@link KeyTable}, whose writes have been restored. It takes a version.
   */
  record Remember(byte[] keys) implements Command {}

  /** Says, by shard, a commit that a majority of its voters has synced. Writers send it. */
  record Confirmed(Map<Integer, Long> commits) implements Command {}

  /**
   * Goes on with what the replicas know, after commits were lost. Only an operator sends it.
   *
   * @param nonce random, so that it takes effect once
   * @param layout the newest that any replica knows; taken if it is newer than the ledger's
   * @param contents a superset of the graphs, predicates and namespaces that lost commits added,
   *     with the counts of all that replicas hold
   * @param settings if there are any, they take the place of all the ledger's
   * @param keys of commits that may have been lost, oldest first
   * @param renewal null in the logs of format 3 and before
   */
  record Restore(
      long nonce,
      Layout layout,
      List<Tail> tails,
      CommitRecord contents,
      List<Change.Setting> settings,
      List<UsedKey> keys,
      @Nullable Renewal renewal)
      implements Command {}

  /**
   * How a rebuilt ledger begins.
   *
   * @param mark its era and its least version. The replicas have noted it, so no later rebuild
   *     comes to the same versions
   * @param keys those of a {@link KeyTable}
   * @param drops by shard, the version that dropped it, where that is known
   * @param epoch of the layout in the newest dossier, or 0 in the logs of format 5 and before. A
   *     rebuild skips it, so it tells a surviving log that has missed one
   */
  record Renewal(
      Mark mark, Map<Integer, Long> drops, List<String> waived, byte[] keys, long epoch) {
    public Renewal(Mark mark, Map<Integer, Long> drops, List<String> waived, byte[] keys) {
      this(mark, drops, waived, keys, 0);
    }
  }

  /**
   * A slice of an encoded {@link Restore}, which may be too long for one command. They are sent in
   * order, and only the last has an effect.
   */
  record RestorePart(long nonce, int index, boolean last, byte[] bytes) implements Command {}

  /**
   * An idempotency key as in {@link Commit}, and the version that its write got.
   *
   * @param stores the mask of those that the write is known to have changed
   */
  record UsedKey(String key, long version, long stores) {
    public UsedKey(String key, long version) {
      this(key, version, 0);
    }

    public void encode(Encoder out) {
      out.string(key).number(version).fixed(stores);
    }

    public static UsedKey decode(Decoder in) {
      return new UsedKey(in.string(), in.number(), in.fixed());
    }

    /** As formats before 5 have it. */
    public static UsedKey decodeBare(Decoder in) {
      return new UsedKey(in.string(), in.number());
    }
  }

  /** The end of a shard's history as its replicas know it: a version applied, then more commits. */
  record Tail(int shard, long base, List<ShardCommits.Link> links) {}
}
