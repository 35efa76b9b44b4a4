package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a shard's commits in order, and fetches what is missing: links and unstaged batches from
 * the ledger, other batches and older history from peers, and a whole copy when the peers have
 * forgotten that history.
 *
 * <p>A gap is normally closed by a hint that is already on its way. So nothing is fetched for a
 * moment, unless someone is waiting. Every method runs on the replica's {@link Serial}.
 */
final class ShardCatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCatchUp.class);

  /** How long a gap gets to close by itself: a millisecond for each ten copies in the cluster. */
  private static final long LEAST_GRACE_MILLIS = 25;

  private static final long MOST_GRACE_MILLIS = 50;
  private static final long LAST_RETRY_MILLIS = 500;
  private static final long PULL_MILLIS = 5_000;

  /** The member that is asked may itself be a moment behind the reader who is waiting. */
  private static final long LEDGER_WAIT_MILLIS = 100;

  private final Surroundings world;
  private final ShardDisk disk;
  private final Backlog backlog;
  private final Serial serial;
  private final Runnable onProgress;
  private final int shardId;
  private final Set<String> pulling = new HashSet<>();
  private final Set<ShardCommits.Gap> gaps = new HashSet<>();

  /** The versions that the ledger is known to have passed since the shard's last commit. */
  private ShardCommits.Gap passed = new ShardCommits.Gap(0, 0);

  /** That of the ledger's last answer. Only notices of this era are believed. */
  private long era;

  /** An answer to a question from before the last roll call may be of a lost history. */
  private int rollCalls;

  /** From a roll call until the ledger has answered, nobody else is believed. */
  private boolean doubting;

  private Layout layout;
  private List<String> peers = List.of();
  private int peerTurn;
  private int birthTurn;
  private long truncatedThrough;
  private long forgottenAfter = -1;
  private int copiesInCluster;
  private long mayHurryAtMillis = Long.MIN_VALUE;
  private long retryMillis;
  private boolean knowsGaps;
  private boolean askingLedger;
  private boolean diskBusy;
  private boolean resting;
  private boolean retryDue;
  private boolean ledgerSeemsBehind;
  private boolean stopped;

  ShardCatchUp(
      Surroundings world,
      Layout layout,
      int shardId,
      ShardDisk disk,
      Backlog backlog,
      Serial serial,
      Runnable onProgress) {
    this.world = world;
    this.layout = layout;
    this.shardId = shardId;
    this.disk = disk;
    this.backlog = backlog;
    this.serial = serial;
    this.onProgress = onProgress;
    place(layout);
    retryMillis = graceMillis();
  }

  void place(Layout next) {
    layout = next;
    copiesInCluster = next.shards().stream().mapToInt(shard -> shard.nodes().size()).sum();
    peers = new ArrayList<>(next.shard(shardId).nodes());
    peers.remove(world.network().self());
    peers = List.copyOf(peers);
    backlog.heardOf(next.shard(shardId).bornVersion());
  }

  List<String> peers() {
    return peers;
  }

  /** Whether the last member that was asked lacked a commit that had been applied here. */
  boolean ledgerSeemsBehind() {
    return ledgerSeemsBehind;
  }

  void stop() {
    stopped = true;
  }

  void doubt() {
    rollCalls++;
    doubting = true;
  }

  boolean isDoubting() {
    return doubting;
  }

  /** Takes the ledger's word on the shard's last commit, and on a version that it has reached. */
  void endsAt(long lastCommit, long reached) {
    backlog.heardOf(lastCommit);
    if (reached > passed.through()) {
      passed = new ShardCommits.Gap(lastCommit, reached - 1);
    }
  }

  void hear(ReplicaRequest.Notice notice) {
    if (doubting || notice.era() != era) {
      askLedger(LEDGER_WAIT_MILLIS, true);
    } else {
      backlog.learn(notice.link(), backlog.isFull() ? null : notice.batch());
      advance(false);
    }
  }

  /** Applies all that can be applied, and sees to it that the rest is fetched. */
  void advance(boolean urgent) {
    long before = backlog.applied();
    for (Commit commit; mayWork() && (commit = backlog.next()) != null; ) {
      apply(commit);
    }
    if (backlog.applied() > before) {
      progressed();
    }
    if (!backlog.isBehind()) {
      return;
    }
    if (urgent && mayWork()) {
      fetch();
    }
    retryLater();
  }

  /**
   * Whether a reader may have a gap fetched before its hint is due. Each copy allows that once in
   * as many milliseconds as there are copies, so the ledger is asked 1,000 times a second at most.
   */
  boolean mayHurry() {
    long nowMillis = world.timers().nowMillis();
    if (nowMillis < mayHurryAtMillis) {
      return false;
    }
    mayHurryAtMillis = nowMillis + copiesInCluster;
    return true;
  }

  private long graceMillis() {
    return Math.clamp(copiesInCluster / 10, LEAST_GRACE_MILLIS, MOST_GRACE_MILLIS);
  }

  private boolean mayWork() {
    return !diskBusy && !resting && !stopped;
  }

  private void progressed() {
    retryMillis = graceMillis();
    onProgress.run();
  }

  private void apply(Commit commit) {
    CompletableFuture<Void> applying = disk.apply(commit, peers);
    if (applying.isDone() && !applying.isCompletedExceptionally()) {
      backlog.applied(commit.link());
      return;
    }
    await(
        applying,
        () -> backlog.applied(commit.link()),
        failure -> {
          // Peers that have dropped a load's files hold its quads in their data.
          if (failure.code() == ErrorCode.NOT_FOUND && !peers.isEmpty()) {
            copy(nextPeer(), shardId, commit.link().version());
          }
        });
  }

  private void copy(String node, int source, long leastVersion) {
    await(disk.copy(node, source, leastVersion), () -> backlog.jump(disk.applied()), _ -> {});
  }

  private void await(
      CompletableFuture<Void> work, Runnable success, Consumer<HindsightException> otherwise) {
    diskBusy = true;
    serial.when(
        work,
        _ -> {
          diskBusy = false;
          resting = false;
          success.run();
          progressed();
          advance(true);
        },
        failure -> {
          LOG.debug("shard {} stays behind for now: {}", shardId, failure.getMessage());
          diskBusy = false;
          resting = true;
          if (!stopped) {
            otherwise.accept(failure);
          }
          retryLater();
        });
  }

  private void fetch() {
    Shard shard = layout.shard(shardId);
    if (doubting) {
      askLedger(0, true);
    } else if (backlog.applied() < shard.bornVersion() && shard.parent() != Shard.NO_PARENT) {
      inherit(shard);
    } else if (backlog.knowsNextLink() || backlog.applied() < truncatedThrough) {
      askPeer();
    } else {
      askLedger(LEDGER_WAIT_MILLIS, true);
    }
  }

  private void retryLater() {
    if (retryDue || stopped) {
      return;
    }
    retryDue = true;
    long before = backlog.applied();
    world.timers().after(retryMillis, () -> serial.execute(() -> retry(before)));
  }

  private void retry(long appliedBefore) {
    retryDue = false;
    resting = false;
    boolean stuck = backlog.isBehind() && backlog.applied() == appliedBefore && mayWork();
    if (stuck) {
      retryMillis = Math.min(LAST_RETRY_MILLIS, 2 * retryMillis);
    }
    advance(stuck);
    if (!stuck || !backlog.isBehind() || !mayWork()) {
      return;
    }
    if (backlog.knowsNextLink()) {
      // If the write was not staged, only the ledger's members may have its batch.
      askLedger(0, true);
    } else {
      // Whoever was asked first may be paused.
      askLedger(LEDGER_WAIT_MILLIS, true);
      askPeer();
    }
  }

  /** Finds the era, commits whose hints were lost, and batches that can never commit. */
  void poll() {
    askLedger(0, false);
  }

  private void askLedger(long waitMillis, boolean urgent) {
    if (askingLedger && urgent) {
      return;
    }
    askingLedger |= urgent;
    long after = backlog.applied();
    int rollCallsBefore = rollCalls;
    serial.when(
        world.ledger().commits(shardId, after, Long.MAX_VALUE, waitMillis),
        state -> {
          askingLedger &= !urgent;
          if (rollCalls != rollCallsBefore) {
            return;
          }
          doubting = false;
          era = state.era();
          gaps.addAll(state.gaps());
          knowsGaps = true;
          ledgerSeemsBehind = state.lastCommit() < after;
          boolean news = !state.links().isEmpty() || state.truncatedThrough() > truncatedThrough;
          truncatedThrough = Math.max(truncatedThrough, state.truncatedThrough());
          endsAt(state.lastCommit(), state.floor());
          state.links().forEach(link -> backlog.learn(link, carriedBatch(state, link)));
          advance(urgent && news);
          if (!stopped) {
            backlog.dropOrphans(state);
          }
        },
        _ -> askingLedger &= !urgent);
  }

  private @Nullable WritePart carriedBatch(ShardCommits state, ShardCommits.Link link) {
    byte[] carried = state.carried().get(link.id());
    return carried == null ? null : ShardBatch.partOf(shardId, ShardBatch.decode(carried));
  }

  private String nextPeer() {
    return peers.get(Math.floorMod(peerTurn++, peers.size()));
  }

  private void askPeer() {
    for (int tried = 0; !doubting && tried < peers.size(); tried++) {
      String peer = nextPeer();
      if (pulling.add(peer)) {
        long after = backlog.applied();
        int rollCallsBefore = rollCalls;
        byte[] request = new ReplicaRequest.Pull(after, backlog.wanted()).encode(shardId);
        serial.when(
            world
                .network()
                .call(peer, Service.REPLICA, request, PULL_MILLIS)
                .thenApply(Pulled::decode),
            answer -> {
              pulling.remove(peer);
              if (rollCalls == rollCallsBefore) {
                pulled(peer, after, answer);
              }
            },
            _ -> pulling.remove(peer));
        return;
      }
    }
  }

  private void pulled(String peer, long after, Pulled answer) {
    if (!knowsGaps || isDropped(answer.applied())) {
      return;
    }
    backlog.heardOf(answer.applied());
    answer.commits().stream()
        .filter(commit -> !isDropped(commit.link().version()))
        .forEach(commit -> backlog.learn(commit.link(), commit.batch()));
    if (backlog.applied() == after) {
      answer.staged().forEach(staged -> backlog.hold(staged.id(), staged.batch()));
    }
    boolean helped = backlog.next() != null || backlog.applied() > after;
    if (helped) {
      peerTurn = peers.indexOf(peer);
    } else if (answer.applied() > after && mayWork()) {
      // A copy is costly, so one more peer is asked for the history first.
      if (forgottenAfter == after) {
        copy(peer, shardId, answer.applied());
      }
      forgottenAfter = after;
    }
    advance(helped);
  }

  /** Whether only a peer that missed a skip has such a commit. */
  private boolean isDropped(long commit) {
    return passed.holds(commit) || gaps.stream().anyMatch(gap -> gap.holds(commit));
  }

  /** Starts a shard that was split off: from its parent, here if possible, or from a peer. */
  private void inherit(Shard shard) {
    int turn = birthTurn++;
    if (turn % 2 == 1 && !peers.isEmpty()) {
      copy(nextPeer(), shardId, shard.bornVersion());
    } else {
      List<String> nodes = layout.shard(shard.parent()).nodes();
      int here = nodes.indexOf(world.network().self());
      copy(
          nodes.get(Math.floorMod(here + turn / 2, nodes.size())),
          shard.parent(),
          shard.bornVersion());
    }
  }
}
