package dev.hindsight.ledger.raft;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One member's view of who should lead. Raft alone keeps a leader that is too slow to be of use,
 * and drops one that is merely starting.
 *
 * <p>A member's lag is the longer of its waits for its disk and for a majority's replies. It gives
 * way only to one that has done far better for ten seconds, so what slows all members moves nothing
 * and the post cannot bounce back. Where even those that answer are slow, as on machines short of
 * CPU, silence is borne for longer, since an election would be slower still. No clock or I/O;
 * thread-safe.
 */
final class Succession {
  static final long TICK_MILLIS = 100;

  /** With its slack, the longest that it keeps from standing, whatever the others say. */
  static final long PATIENCE_MILLIS = 2_000;

  /** The same while a rival is being elected on slow disks. */
  private static final long SLOW_ELECTION_MILLIS = 10_000;

  /** A write takes about four times the leader's lag. */
  private static final long LATE_MILLIS = 150;

  private static final int TIMES_BETTER = 4;

  /** Lag is the median of so many ticks, so one slow sync or a pause of this process is not lag. */
  private static final int LAG_TICKS = 7;

  private static final int REMEMBERED_TICKS = 100;
  private static final long PRESENT_MILLIS = 3 * TICK_MILLIS;
  private static final long UNREACHABLE_MILLIS = 10_000;

  /** Silence is borne for this many times a slow answer's wait, up to a limit. */
  private static final int SLACK_PER_WAIT = 8;

  static final long MOST_SLACK_MILLIS = 2_500;

  /** A pause of this process makes fewer ticks than this look slow. */
  private static final int SLOW_TICKS = 3;

  /** Writes wait while a successor catches up. */
  private static final int MAX_ENTRIES_BEHIND = 16;

  /** A member, this one too, as it answers this one. */
  private static final class Peer {
    final String name;
    boolean awaited;
    long askedMillis;
    long heardMillis;
    long roundTripMillis;
    boolean straggles;
    @Nullable Health health;

    Peer(String name) {
      this.name = name;
    }

    long waitMillis(long nowMillis) {
      return Math.max(roundTripMillis, awaited ? nowMillis - askedMillis : 0);
    }
  }

  private static final Comparator<Peer> BY_ROUND_TRIP =
      Comparator.comparingLong(peer -> peer.roundTripMillis);

  private record Rival(String name, Health health) {}

  private final Map<String, Peer> peers = new HashMap<>();
  private final Peer self;
  private final List<Peer> others;
  private final int majority;
  private final long[] waits = new long[LAG_TICKS];
  private final long[] ownWaits = new long[LAG_TICKS];
  private final long[] lags = new long[REMEMBERED_TICKS];
  private final long[] answeredWaits = new long[REMEMBERED_TICKS];
  private long slackMillis;
  private long ticks;

  Succession(String selfName, List<String> names) {
    names.forEach(name -> peers.put(name, new Peer(name)));
    self = peer(selfName);
    others = names.stream().map(this::peer).filter(peer -> peer != self).toList();
    majority = names.size() / 2 + 1;
  }

  private Peer peer(String name) {
    return requireNonNull(peers.get(name));
  }

  /** Gives false if that member has yet to answer the last question. */
  synchronized boolean ask(String name, long nowMillis) {
    Peer peer = peer(name);
    if (peer.awaited) {
      return false;
    }
    peer.awaited = true;
    peer.askedMillis = nowMillis;
    return true;
  }

  /** Takes null if the question failed. */
  synchronized void hear(String name, @Nullable Health health, long nowMillis) {
    Peer peer = peer(name);
    peer.awaited = false;
    peer.heardMillis = nowMillis;
    peer.roundTripMillis = health == null ? UNREACHABLE_MILLIS : nowMillis - peer.askedMillis;
    peer.health = health;
  }

  synchronized void tick(long diskWaitMillis, long nowMillis) {
    long majorityWaitMillis =
        others.stream()
            .mapToLong(peer -> peer.waitMillis(nowMillis))
            .sorted()
            .limit(majority - 1)
            .max()
            .orElse(0);
    others.forEach(
        peer ->
            peer.straggles = peer.waitMillis(nowMillis) > 2 * majorityWaitMillis + PRESENT_MILLIS);
    ticks++;
    waits[(int) (ticks % LAG_TICKS)] = Math.max(diskWaitMillis, majorityWaitMillis);
    ownWaits[(int) (ticks % LAG_TICKS)] = self.waitMillis(nowMillis);
    lags[(int) (ticks % REMEMBERED_TICKS)] = median(waits);
    answeredWaits[(int) (ticks % REMEMBERED_TICKS)] = answeredWaitMillis();
    long[] sorted = answeredWaits.clone();
    Arrays.sort(sorted);
    long slowMillis = sorted[sorted.length - SLOW_TICKS];
    slackMillis = Math.clamp(SLACK_PER_WAIT * slowMillis - PRESENT_MILLIS, 0, MOST_SLACK_MILLIS);
  }

  /** How long the last answers of a majority took. One that is silent says nothing of that. */
  private long answeredWaitMillis() {
    return Stream.concat(Stream.of(self), others.stream().sorted(BY_ROUND_TRIP).limit(majority - 1))
        .filter(peer -> peer.health != null)
        .mapToLong(peer -> peer.roundTripMillis)
        .max()
        .orElse(0);
  }

  synchronized long lagMillis() {
    return lags[(int) (ticks % REMEMBERED_TICKS)];
  }

  synchronized long worstLagMillis() {
    return Arrays.stream(lags).max().orElseThrow();
  }

  /** To whom a leader that has committed this entry should hand over, if anyone. */
  synchronized Optional<String> successor(long committedIndex) {
    return betterThan(lagMillis(), committedIndex);
  }

  /**
   * Whether it should leave an election to others for now: a leader still answers, though it sends
   * nothing, or a majority without this member can elect a far better one.
   *
   * @param quietMillis since it last heard from a leader or saw a term begin
   */
  synchronized boolean holdsBack(long term, long committedIndex, long quietMillis, long nowMillis) {
    return quietMillis < PATIENCE_MILLIS + slackMillis
        && (betterThan(worstLagMillis(), committedIndex).isPresent()
            || others.stream()
                .map(peer -> present(peer, nowMillis))
                .anyMatch(health -> health != null && health.ledTerm() >= Math.max(1, term)));
  }

  /**
   * Whether it should leave an election to a rival that only waits for disks. A new term would have
   * them all begin again. Of two such, the first by name goes on.
   */
  synchronized boolean awaitsRival(boolean beingElected, long quietMillis, long nowMillis) {
    return quietMillis < SLOW_ELECTION_MILLIS
        && others.stream()
            .filter(peer -> !beingElected || peer.name.compareTo(self.name) < 0)
            .map(peer -> present(peer, nowMillis))
            .anyMatch(health -> health != null && health.beingElected());
  }

  synchronized boolean isWorking(String name, long nowMillis) {
    Health health = present(peer(name), nowMillis);
    return health != null && (health.working() || slackMillis > 0);
  }

  private @Nullable Health present(Peer peer, long nowMillis) {
    return nowMillis - peer.heardMillis <= PRESENT_MILLIS + slackMillis ? peer.health : null;
  }

  private Optional<String> betterThan(long lagMillis, long committedIndex) {
    long goodMillis = lagMillis / TIMES_BETTER;
    // A member that is slow to answer even itself is short of CPU, as the next leader would be.
    if (lagMillis < LATE_MILLIS || median(ownWaits) > goodMillis) {
      return Optional.empty();
    }
    List<Rival> voters =
        others.stream()
            .filter(peer -> !peer.straggles)
            .flatMap(
                peer -> Optional.ofNullable(peer.health).map(v -> new Rival(peer.name, v)).stream())
            .filter(rival -> rival.health.votes() && rival.health.lagMillis() <= goodMillis)
            .toList();
    return voters.stream()
        .filter(_ -> voters.size() >= majority)
        .filter(rival -> rival.health.worstLagMillis() <= goodMillis)
        .filter(rival -> rival.health.logIndex() + MAX_ENTRIES_BEHIND >= committedIndex)
        .min(Comparator.comparingLong(rival -> rival.health.worstLagMillis()))
        .map(Rival::name);
  }

  private static long median(long[] values) {
    long[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }
}
