package dev.hindsight.ledger.leader;

import dev.hindsight.catalog.Layout;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.protocol.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back the answer to an executed write until each store that it names holds it, and a
 * majority of each of its shards has it on disk. Other commands share that answer, so it waits only
 * a moment. After that the writer asks the shards itself.
 */
final class Acknowledgements {
  private static final long PATIENCE_MICROS = 100_000;

  private record Replica(String node, int shard) {}

  /**
   * @param stores the mask of those that must hold the entry at the index
   * @param shards those of which a majority must have the version
   */
  private record Wait(
      long index,
      long stores,
      long version,
      int[] shards,
      long deadlineMicros,
      CompletableFuture<Boolean> met) {}

  /** The versions that nodes which are not sent the log have synced. */
  private final Map<Replica, Long> synced = new HashMap<>();

  /** By shard, the last version that was found to be safe. */
  private final Map<Integer, Long> confirmed = new HashMap<>();

  private final Scheduler home;
  private final FailureDetector failureDetector;
  private final LogReplicator replicator;
  private List<Wait> waits = new ArrayList<>();

  Acknowledgements(Scheduler home, FailureDetector failureDetector, LogReplicator replicator) {
    this.home = home;
    this.failureDetector = failureDetector;
    this.replicator = replicator;
  }

  void synced(String node, int shard, long version) {
    synced.merge(new Replica(node, shard), version, Math::max);
  }

  /** Gives the outcome as it may be told. */
  CompletableFuture<Outcome> release(Command command, Proposer.Result result, Layout layout) {
    Outcome outcome =
        result.outcome() instanceof Outcome.Duplicate first
            ? lessConfirmed(first)
            : result.outcome();
    if (outcome instanceof Outcome.Refused
        || !(command instanceof Command.Commit || command instanceof Command.Barrier)) {
      return CompletableFuture.completedFuture(outcome);
    }
    int[] written =
        command instanceof Command.Commit commit ? commit.record().shards() : new int[0];
    // Whoever asks a store's shards learns that it holds the write. Only the leader can for others.
    long unwritten = command.stores(layout) & ~layout.storesOf(written);
    long version =
        command instanceof Command.Commit commit
                && commit.isUnstaged()
                && outcome instanceof Outcome.Committed made
            ? made.version()
            : 0;
    Wait wait =
        new Wait(
            result.index(),
            version == 0 ? unwritten : unwritten | layout.storesOf(written),
            version,
            version == 0 ? new int[0] : written,
            home.nowMicros() + PATIENCE_MICROS,
            new CompletableFuture<>());
    weigh(wait, layout);
    return wait.met.thenApply(
        met -> {
          if (met) {
            return version == 0 ? outcome : new Outcome.Delivered(version);
          }
          int store = firstLacking(unwritten, result.index(), layout);
          return store < 0
              ? outcome
              : new Outcome.Unheld(
                  CommandGate.unreachable(layout, layout.shardsOf(store).getFirst()));
        });
  }

  Outcome.Duplicate lessConfirmed(Outcome.Duplicate first) {
    return new Outcome.Duplicate(
        first.version(),
        first.unconfirmedShards().stream()
            .filter(shard -> confirmed.getOrDefault(shard, 0L) < first.version())
            .toList());
  }

  void advance(Layout layout) {
    if (!waits.isEmpty()) {
      List<Wait> open = waits;
      waits = new ArrayList<>();
      open.forEach(wait -> weigh(wait, layout));
    }
  }

  private void weigh(Wait wait, Layout layout) {
    boolean met = firstLacking(wait.stores, wait.index, layout) < 0;
    for (int shard : wait.shards) {
      met =
          met
              && Roster.isMajority(
                  layout.shard(shard).voters(),
                  voter ->
                      (replicator.reached(voter) >= wait.index
                              && failureDetector.serves(voter, shard))
                          || synced.getOrDefault(new Replica(voter, shard), 0L) >= wait.version);
    }
    if (met) {
      Arrays.stream(wait.shards).forEach(shard -> confirmed.merge(shard, wait.version, Math::max));
    }
    if (met || home.nowMicros() >= wait.deadlineMicros) {
      wait.met.complete(met);
    } else {
      waits.add(wait);
    }
  }

  /** A live store that does not hold an entry, or -1. */
  private int firstLacking(long stores, long index, Layout layout) {
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      int store = Long.numberOfTrailingZeros(rest);
      if (replicator.held(store) < index && !Roster.keepersOf(layout, store).isEmpty()) {
        return store;
      }
    }
    return -1;
  }

  void close() {
    waits.forEach(wait -> wait.met.complete(false));
  }
}
