package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.ShardCommits.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** One shard's untruncated commits, and which of its replicas hold them. */
public final class ShardHistory {
  public static final int LINKS_PER_REPLY = 4096;

  /** How many commits that a majority has applied are kept for the replicas that have not. */
  static final int KEPT_FOR_STRAGGLERS = 4096;

  private static final int REMEMBERED_NONCES = 8;

  /** {@code holders} are the incarnations that had staged it. */
  private record Commit(Link link, long[] holders) {
    Commit(Link link, List<Long> holders) {
      this(link, holders.stream().mapToLong(Long::longValue).toArray());
    }

    boolean isHeldBy(Life life) {
      return life.applied >= link.version()
          || Arrays.stream(holders).anyMatch(holder -> holder == life.incarnation);
    }
  }

  /** A replica's current life. {@code nonces} are those of its last few starts, newest first. */
  private record Life(long incarnation, long applied, List<Long> nonces) {}

  private static final Life UNBORN = new Life(0, 0, List.of());

  private final ArrayDeque<Commit> commits = new ArrayDeque<>();
  private final Map<String, Life> lives = new TreeMap<>();

  private long truncatedThrough;
  private long confirmed;

  public ShardHistory(long truncatedThrough) {
    this.truncatedThrough = truncatedThrough;
  }

  public long truncatedThrough() {
    return truncatedThrough;
  }

  public long lastCommit() {
    return commits.isEmpty() ? truncatedThrough : commits.getLast().link.version();
  }

  int size() {
    return commits.size();
  }

  /** Returns the commit before it. */
  public long append(long version, WriteId id, List<Long> holders) {
    long previous = lastCommit();
    commits.add(new Commit(new Link(version, previous, id), holders));
    return previous;
  }

  public Stream<Link> links() {
    return commits.stream().map(Commit::link);
  }

  List<Link> after(long version) {
    if (version < truncatedThrough) {
      return List.of();
    }
    List<Link> newestFirst = new ArrayList<>();
    for (Commit commit : commits.reversed()) {
      if (commit.link.version() <= version) {
        break;
      }
      newestFirst.add(commit.link);
    }
    return List.copyOf(
        newestFirst.reversed().subList(0, Math.min(LINKS_PER_REPLY, newestFirst.size())));
  }

  boolean isCurrent(Command.Holder holder) {
    return holder.incarnation() != 0 && life(holder.node()).incarnation == holder.incarnation();
  }

  /** Returns the node's incarnation under this nonce, or 0 if that life is already over. */
  long incarnate(String node, long nonce, long unused) {
    Life old = life(node);
    int age = old.nonces.indexOf(nonce);
    if (age >= 0) {
      return age == 0 ? old.incarnation : 0;
    }
    lives.put(
        node,
        new Life(
            unused,
            0,
            Stream.concat(Stream.of(nonce), old.nonces.stream())
                .limit(REMEMBERED_NONCES)
                .toList()));
    return unused;
  }

  public void keepOnly(List<String> nodes) {
    lives.keySet().retainAll(nodes);
  }

  void applied(Shard shard, String node, long version) {
    Life old = life(node);
    lives.put(node, new Life(old.incarnation, Math.max(old.applied, version), old.nonces));

    long byMajority = appliedByMajority(shard);
    confirm(byMajority);
    long byAll = shard.nodes().stream().mapToLong(any -> life(any).applied).min().orElseThrow();
    while (!commits.isEmpty()
        && commits.getFirst().link.version()
            <= (commits.size() > KEPT_FOR_STRAGGLERS ? byMajority : byAll)) {
      truncatedThrough = commits.removeFirst().link.version();
    }
  }

  /** The last commit that a majority is known to have synced. Restarts do not lower it. */
  public long confirmed() {
    return confirmed;
  }

  public void confirm(long commit) {
    confirmed = Math.max(confirmed, Math.min(commit, lastCommit()));
  }

  long appliedByMajority(Shard shard) {
    long[] byVoters =
        shard.voters().stream().mapToLong(voter -> life(voter).applied).sorted().toArray();
    return byVoters[byVoters.length - shard.majority()];
  }

  /**
   * Whether one of these versions is a commit of this shard that no majority has reported applying.
   * A dropped shard has none.
   */
  boolean isUnconfirmed(Shard shard, long from, long through) {
    if (shard.voters().isEmpty()) {
      return false;
    }
    long least = Math.max(from, appliedByMajority(shard) + 1);
    return least <= through
        && commits.reversed().stream()
            .map(Commit::link)
            .takeWhile(link -> link.version() >= least)
            .anyMatch(link -> link.version() <= through);
  }

  /**
   * Whether every commit would outlive the loss of any minority of these voters.
   *
   * @param unstaged the commits that the ledger holds, and that a majority of the shard's present
   *     voters syncs before they are acknowledged
   */
  boolean isSafeWith(Shard shard, List<String> voters, LongPredicate unstaged) {
    List<Life> candidates = voters.stream().map(this::life).toList();
    int minority = (voters.size() - 1) / 2;
    long leaving = shard.voters().stream().filter(voter -> !voters.contains(voter)).count();
    boolean majoritiesOverlap = shard.majority() - leaving > minority;
    return candidates.stream().filter(life -> life.applied >= truncatedThrough).count() > minority
        && commits.stream()
            .filter(commit -> !(majoritiesOverlap && unstaged.test(commit.link.version())))
            .allMatch(commit -> candidates.stream().filter(commit::isHeldBy).count() > minority);
  }

  private Life life(String node) {
    return lives.getOrDefault(node, UNBORN);
  }

  void encode(Encoder out) {
    out.number(truncatedThrough)
        .list(
            commits,
            (_, commit) -> {
              Codec.link(out, commit.link);
              Arrays.stream(commit.holders).forEach(out.number(commit.holders.length)::number);
            });
    out.number(lives.size());
    lives.forEach(
        (node, life) ->
            out.string(node)
                .number(life.incarnation)
                .number(life.applied)
                .list(life.nonces, Encoder::fixed));
  }

  public static ShardHistory decode(Decoder in) {
    ShardHistory history = new ShardHistory(in.number());
    history.commits.addAll(in.list(_ -> new Commit(Codec.link(in), in.list(Decoder::number))));
    for (int left = in.count(); left > 0; left--) {
      history.lives.put(in.string(), new Life(in.number(), in.number(), in.list(Decoder::fixed)));
    }
    return history;
  }
}
