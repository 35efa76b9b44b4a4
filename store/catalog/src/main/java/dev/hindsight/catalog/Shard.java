package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The subjects of one store whose {@link #keyOf key} is in {@code [fromKey, toKey)}, and their
 * nodes.
 *
 * @param voters the nodes of which a majority must hold each write
 * @param followers read-only replicas, which never hold up a write
 * @param epoch the layout epoch in which the voters last changed; older writes are refused
 * @param parent the shard that this one was split from, or {@link #NO_PARENT}. It starts with the
 *     parent's final content in its range, and its chain of commits starts at the parent's last,
 *     {@code bornVersion}
 * @param retired whether it has been split or dropped: it takes no more writes and is in no store's
 *     list
 */
public record Shard(
    int id,
    int store,
    long fromKey,
    long toKey,
    List<String> voters,
    List<Follower> followers,
    long epoch,
    int parent,
    long bornVersion,
    boolean retired) {
  public static final int NO_PARENT = -1;
  public static final long KEY_COUNT = 1L << 32;
  private static final long SALVAGED_EPOCH = Long.MAX_VALUE;

  /** A read-only replica. It is a mirror if {@code hostStore} is not the shard's own store. */
  public record Follower(String node, int hostStore) {}

  /** The upper 32 bits of a subject's {@code Term.hash}. */
  public static long keyOf(long subjectHash) {
    return subjectHash >>> 32;
  }

  public boolean owns(long subjectHash) {
    return keyOf(subjectHash) >= fromKey && keyOf(subjectHash) < toKey;
  }

  Shard dropped() {
    return new Shard(
        id, store, fromKey, toKey, List.of(), List.of(), epoch, parent, bornVersion, true);
  }

  Shard salvaged() {
    return dropped().placed(List.of(), List.of(), SALVAGED_EPOCH);
  }

  /** Whether a salvage dropped it, and gave its store another. Its files are then never deleted. */
  public boolean isSalvaged() {
    return epoch == SALVAGED_EPOCH;
  }

  /** Whether its store was dropped. That counts as its last commit. */
  public boolean isDropped() {
    return voters.isEmpty();
  }

  public int majority() {
    return voters.size() / 2 + 1;
  }

  Shard bornAt(long version) {
    return new Shard(id, store, fromKey, toKey, voters, followers, epoch, parent, version, retired);
  }

  /** Whether a node has this shard on behalf of another store. */
  public boolean isMirror(String node) {
    return followers.stream()
        .anyMatch(follower -> follower.hostStore() != store && follower.node().equals(node));
  }

  /** Voters, then followers. */
  public List<String> nodes() {
    return Stream.concat(voters.stream(), followers.stream().map(Follower::node)).toList();
  }

  Shard placed(List<String> newVoters, List<Follower> newFollowers, long newEpoch) {
    return new Shard(
        id,
        store,
        fromKey,
        toKey,
        List.copyOf(newVoters),
        List.copyOf(newFollowers),
        newEpoch,
        parent,
        bornVersion,
        retired);
  }

  void encode(Encoder out) {
    out.number(id).number(store).number(fromKey).number(toKey).list(voters, Encoder::string);
    out.list(followers, (_, follower) -> out.string(follower.node()).number(follower.hostStore()));
    out.number(epoch).signed(parent).number(bornVersion).bool(retired);
  }

  static Shard decode(Decoder in) {
    return new Shard(
        in.natural(),
        in.below(Store.MAX_STORES),
        in.number(),
        in.number(),
        in.list(Decoder::string),
        in.list(_ -> new Follower(in.string(), in.below(Store.MAX_STORES))),
        in.number(),
        (int) in.signed(),
        in.number(),
        in.bool());
  }
}
