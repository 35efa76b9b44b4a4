package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.ledger.keeper.Replicas;
import dev.hindsight.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The ledger's real state machine, without Raft or keepers. It answers at once, and remembers every
 * commit.
 */
final class MemoryLedger implements LedgerClient {
  /** The ids of the commits that were offered while it had no leader. */
  final List<WriteId> turnedAway = new CopyOnWriteArrayList<>();

  /** So many more commits find no leader. */
  final AtomicInteger leaderlessOffers = new AtomicInteger();

  /** Every store holds the commits up to this version, and passes no barrier that is past it. */
  volatile long heldVersion = Long.MAX_VALUE;

  final AtomicInteger barriers = new AtomicInteger();

  /** Whether a wait of over a second for a new layout never ends, as at a paused member. */
  volatile boolean holdsLongPolls;

  final AtomicInteger heldPolls = new AtomicInteger();

  /** By node. */
  final Map<String, Replicas> recipients = new ConcurrentHashMap<>();

  private final LedgerState state;
  private long index;
  private final Map<Integer, List<Link>> chains = new HashMap<>();
  private CompletableFuture<Layout> nextLayout = new CompletableFuture<>();

  MemoryLedger(Layout layout) {
    state = new LedgerState(layout);
  }

  /** A shard's commits, truncated ones too. */
  synchronized List<Link> chain(int shard) {
    return List.copyOf(chains.getOrDefault(shard, List.of()));
  }

  @Override
  public CompletableFuture<Catalog> snapshot() {
    return CompletableFuture.completedFuture(latest());
  }

  @Override
  public synchronized Catalog latest() {
    return state.catalog();
  }

  @Override
  public synchronized CompletableFuture<Outcome> submit(Command command) {
    if (command instanceof Command.Commit commit && leaderlessOffers.getAndDecrement() > 0) {
      turnedAway.add(commit.record().id());
      return CompletableFuture.failedFuture(
          new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "nobody leads the ledger"));
    }
    if (command instanceof Command.Barrier
        && barriers.incrementAndGet() > 0
        && latest().version() > heldVersion) {
      return CompletableFuture.completedFuture(new Outcome.Unheld("its keepers are behind"));
    }
    Outcome outcome = state.execute(command, ++index);
    if (command instanceof Command.Commit commit && outcome instanceof Outcome.Committed done) {
      for (int i = 0; i < done.previous().size(); i++) {
        int shard = commit.record().shards()[i];
        Link link = new Link(done.version(), done.previous().get(i), commit.record().id());
        chains.computeIfAbsent(shard, _ -> new ArrayList<>()).add(link);
        deliver(new Delivery.Item(shard, link, commit.record().carried()));
      }
    }
    state
        .membership()
        .candidates()
        .keySet()
        .forEach(node -> state.execute(new Command.CaughtUp(node), ++index));
    state
        .membership()
        .handovers()
        .forEach(
            (store, open) -> state.execute(new Command.HandedOver(store, open.index()), ++index));
    if (command instanceof Command.Amend) {
      nextLayout.complete(latest().layout());
      nextLayout = new CompletableFuture<>();
    }
    return CompletableFuture.completedFuture(outcome);
  }

  private void deliver(Delivery.Item item) {
    Shard shard = latest().layout().shard(item.shard());
    recipients.forEach(
        (node, replicas) -> {
          if (item.link().version() <= heldVersion || shard.isMirror(node)) {
            CompletableFuture.runAsync(
                () -> replicas.deliver(new Delivery(0, Delivery.Way.DIRECT, List.of(item))));
          }
        });
  }

  @Override
  public synchronized CompletableFuture<ShardCommits> commits(
      int shard, long after, long epoch, long waitMillis) {
    ShardCommits all = state.commits(shard, after);
    return CompletableFuture.completedFuture(
        new ShardCommits(
            all.links(),
            all.lastCommit(),
            all.truncatedThrough(),
            all.layoutEpoch(),
            all.floor(),
            Math.min(heldVersion, latest().version()),
            all.history(),
            all.carried()));
  }

  @Override
  public synchronized CompletableFuture<Layout> layout(long knownEpoch, long waitMillis) {
    if (holdsLongPolls && waitMillis > 1_000) {
      heldPolls.incrementAndGet();
      return new CompletableFuture<>();
    }
    Layout layout = latest().layout();
    return layout.epoch() > knownEpoch
        ? CompletableFuture.completedFuture(layout)
        : nextLayout.copy().completeOnTimeout(layout, waitMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public CompletableFuture<byte[]> keys(long version) {
    throw new UnsupportedOperationException("only backups ask");
  }

  @Override
  public void listen(CommitListener listener) {
    throw new UnsupportedOperationException("writers and replicas do not listen");
  }

  @Override
  public void close() {}
}
