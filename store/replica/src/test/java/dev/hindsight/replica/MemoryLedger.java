package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The ledger's real state machine, without Raft. It answers at once, and remembers every commit.
 */
final class MemoryLedger implements LedgerClient {
  /** The ids of the commits that were offered while it had no leader. */
  final List<WriteId> turnedAway = new CopyOnWriteArrayList<>();

  /** So many more commits find no leader. */
  final AtomicInteger leaderlessOffers = new AtomicInteger();

  private final LedgerState state;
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
    Outcome outcome = state.execute(command);
    if (command instanceof Command.Commit commit && outcome instanceof Outcome.Committed done) {
      for (int i = 0; i < done.previous().size(); i++) {
        chains
            .computeIfAbsent(commit.record().shards()[i], _ -> new ArrayList<>())
            .add(new Link(done.version(), done.previous().get(i), commit.record().id()));
      }
    }
    if (command instanceof Command.Amend) {
      nextLayout.complete(latest().layout());
      nextLayout = new CompletableFuture<>();
    }
    return CompletableFuture.completedFuture(outcome);
  }

  @Override
  public synchronized CompletableFuture<ShardCommits> commits(
      int shard, long after, long epoch, long waitMillis) {
    return CompletableFuture.completedFuture(state.commits(shard, after));
  }

  @Override
  public synchronized CompletableFuture<Layout> layout(long knownEpoch, long waitMillis) {
    Layout layout = latest().layout();
    return layout.epoch() > knownEpoch
        ? CompletableFuture.completedFuture(layout)
        : nextLayout.copy().completeOnTimeout(layout, waitMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public synchronized CompletableFuture<Dossier> dossier(Dossier.Request request) {
    return CompletableFuture.completedFuture(state.dossier(request).get());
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
