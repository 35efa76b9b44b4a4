package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.PullResponse;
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
 * <p>Commits normally come as deliveries, in order, so a gap among those is fetched at once. Unless
 * it is a mirror, it applies only what the store is known to hold. Every method runs on the
 * replica's {@link SerialExecutor}.
 */
final class ShardCatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCatchUp.class);

  /** What it tells its replica. */
  interface Listener {
    void progressed();

    /** Returns whether an answer of the ledger is of the replica's own history. */
    boolean believes(ShardCommits answer);

    void orphaned(WriteId id);
  }

  /** How long a commit that a reader has seen gets to be delivered. */
  private static final long FIRST_RETRY_MILLIS = 20;

  /** What the ledger counts for a write beyond its bytes. */
  private static final int CARRIED_OVERHEAD_BYTES = 128;

  private static final long LAST_RETRY_MILLIS = 500;
  private static final long PULL_MILLIS = 5_000;

  /** The member that is asked may itself be a moment behind the reader who is waiting. */
  private static final long LEDGER_WAIT_MILLIS = 100;

  private final ReplicaContext world;
  private final ShardDisk disk;
  private final PendingCommits pendingCommits;
  private final SerialExecutor serial;
  private final Listener listener;
  private final long history;
  private final int shardId;
  private final Set<String> pulling = new HashSet<>();
  private Layout layout;
  private List<String> peers = List.of();
  private int peerTurn;
  private int birthTurn;
  private long truncatedThrough;
  private long forgottenAfter = -1;
  private long retryMillis = FIRST_RETRY_MILLIS;
  private long carriedBytes;
  private boolean askingLedger;
  private boolean diskBusy;
  private boolean resting;
  private boolean retryDue;
  private boolean stopped;

  ShardCatchUp(
      ReplicaContext world,
      Layout layout,
      int shardId,
      long history,
      ShardDisk disk,
      PendingCommits pendingCommits,
      SerialExecutor serial,
      Listener listener) {
    this.world = world;
    this.layout = layout;
    this.shardId = shardId;
    this.disk = disk;
    this.pendingCommits = pendingCommits;
    this.serial = serial;
    this.listener = listener;
    this.history = history;
    place(layout);
  }

  void place(Layout next) {
    layout = next;
    peers = new ArrayList<>(next.shard(shardId).nodes());
    peers.remove(world.network().self());
    peers = List.copyOf(peers);
    pendingCommits.heardOf(next.shard(shardId).bornVersion());
  }

  List<String> peers() {
    return peers;
  }

  /** The room that all the writes which it has heard of took in the ledger. */
  long carriedBytes() {
    return carriedBytes;
  }

  /** Whether it is at work on a commit or a copy that takes a while. */
  boolean isBusy() {
    return diskBusy;
  }

  void stop() {
    stopped = true;
  }

  void take(List<Delivery.Item> delivered) {
    for (Delivery.Item item : delivered) {
      ShardCommits.Link link = item.link();
      boolean hasRoom = !pendingCommits.isFull() || link.previous() == pendingCommits.applied();
      pendingCommits.learn(link, hasRoom ? batchIn(item.carried()) : null);
      pendingCommits.allow(link.version());
    }
    applyAll();
    advance(pendingCommits.applied() < delivered.getLast().link().version());
  }

  private void applyAll() {
    long before = pendingCommits.applied();
    for (Commit commit; mayWork() && (commit = pendingCommits.next()) != null; ) {
      apply(commit);
    }
    if (pendingCommits.applied() > before) {
      progressed();
    }
  }

  /** Applies all that can be applied, and sees to it that the rest is fetched. */
  void advance(boolean urgent) {
    applyAll();
    if (!pendingCommits.isBehind()) {
      return;
    }
    if (urgent && mayWork()) {
      fetch();
    }
    retryLater();
  }

  private boolean mayWork() {
    return !diskBusy && !resting && !stopped;
  }

  private void progressed() {
    retryMillis = FIRST_RETRY_MILLIS;
    listener.progressed();
  }

  private void apply(Commit commit) {
    CompletableFuture<Void> applying = disk.apply(commit, peers);
    if (applying.isDone() && !applying.isCompletedExceptionally()) {
      pendingCommits.applied(commit.link());
      return;
    }
    await(
        applying,
        () -> pendingCommits.applied(commit.link()),
        failure -> {
          // Peers that have dropped a load's files hold its quads in their data.
          if (failure.code() == ErrorCode.NOT_FOUND && !peers.isEmpty()) {
            copy(nextPeer(), shardId, commit.link().version());
          }
        });
  }

  private void copy(String node, int source, long leastVersion) {
    ReplicaRequest.Borrow request =
        new ReplicaRequest.Borrow(history, leastVersion, pendingCommits.allowed());
    await(disk.copy(node, source, request), () -> pendingCommits.jump(disk.applied()), _ -> {});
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
          LOG.debug("shard id {} stays behind for now: {}", shardId, failure.getMessage());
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
    if (pendingCommits.applied() < shard.bornVersion() && shard.parent() != Shard.NO_PARENT) {
      inherit(shard);
    } else if (pendingCommits.knowsNextLink() || pendingCommits.applied() < truncatedThrough) {
      askPeer();
      if (pendingCommits.awaitsHolding()) {
        // Peers that get batches may not have heard it either.
        askLedger(LEDGER_WAIT_MILLIS, true);
      }
    } else {
      askLedger(LEDGER_WAIT_MILLIS, true);
    }
  }

  private void retryLater() {
    if (retryDue || stopped) {
      return;
    }
    retryDue = true;
    long before = pendingCommits.applied();
    world.timers().afterMillis(retryMillis, () -> serial.execute(() -> retry(before)));
  }

  private void retry(long appliedBefore) {
    retryDue = false;
    resting = false;
    boolean stuck =
        pendingCommits.isBehind() && pendingCommits.applied() == appliedBefore && mayWork();
    if (stuck) {
      retryMillis = Math.min(LAST_RETRY_MILLIS, 2 * retryMillis);
    }
    advance(stuck);
    if (!stuck || !pendingCommits.isBehind() || !mayWork()) {
      return;
    }
    // Whoever was asked first may be paused, or lack it.
    askLedger(LEDGER_WAIT_MILLIS, true);
    if (!pendingCommits.knowsNextLink()) {
      askPeer();
    }
  }

  /** Finds commits whose deliveries were lost, and batches that can never commit. */
  void poll() {
    askLedger(0, false);
  }

  private void askLedger(long waitMillis, boolean urgent) {
    if (askingLedger && urgent) {
      return;
    }
    askingLedger |= urgent;
    long after = pendingCommits.applied();
    serial.when(
        world.ledger().commits(shardId, after, Long.MAX_VALUE, waitMillis),
        state -> {
          askingLedger &= !urgent;
          if (stopped || !listener.believes(state)) {
            return;
          }
          boolean knewNext = pendingCommits.knowsNextLink();
          boolean truncated = state.truncatedThrough() > truncatedThrough;
          truncatedThrough = Math.max(truncatedThrough, state.truncatedThrough());
          pendingCommits.heardOf(state.lastCommit());
          pendingCommits.allow(state.held());
          state
              .links()
              .forEach(link -> pendingCommits.learn(link, batchIn(state.carried().get(link.id()))));
          advance(
              urgent
                  && (truncated
                      || pendingCommits.applied() > after
                      || (!knewNext && pendingCommits.knowsNextLink())
                      || pendingCommits.next() != null));
          pendingCommits.orphans(state).forEach(listener::orphaned);
        },
        _ -> askingLedger &= !urgent);
  }

  private @Nullable WritePart batchIn(byte @Nullable [] carried) {
    if (carried == null) {
      return null;
    }
    carriedBytes += CARRIED_OVERHEAD_BYTES + carried.length;
    return ShardBatch.partOf(shardId, carried);
  }

  private String nextPeer() {
    return peers.get(Math.floorMod(peerTurn++, peers.size()));
  }

  private void askPeer() {
    for (int tried = 0; tried < peers.size(); tried++) {
      String peer = nextPeer();
      if (pulling.add(peer)) {
        long after = pendingCommits.applied();
        byte[] request =
            new ReplicaRequest.Pull(history, after, pendingCommits.wanted()).encode(shardId);
        serial.when(
            world
                .network()
                .call(peer, Service.REPLICA, request, PULL_MILLIS)
                .thenApply(PullResponse::decode),
            answer -> {
              pulling.remove(peer);
              if (!stopped) {
                pulled(peer, after, answer);
              }
            },
            _ -> pulling.remove(peer));
        return;
      }
    }
  }

  private void pulled(String peer, long after, PullResponse answer) {
    pendingCommits.heardOf(answer.applied());
    if (!answer.mirror()) {
      pendingCommits.allow(answer.applied());
    }
    answer.commits().forEach(commit -> pendingCommits.learn(commit.link(), commit.batch()));
    if (pendingCommits.applied() == after) {
      answer.staged().forEach(staged -> pendingCommits.hold(staged.id(), staged.batch()));
    }
    boolean helped = pendingCommits.next() != null || pendingCommits.applied() > after;
    if (helped) {
      peerTurn = peers.indexOf(peer);
    } else if (answer.applied() > after && answer.commits().isEmpty() && mayWork()) {
      // A copy is costly, so one more peer is asked for the history first.
      if (forgottenAfter == after) {
        copy(peer, shardId, answer.applied());
      }
      forgottenAfter = after;
    }
    advance(helped);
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
