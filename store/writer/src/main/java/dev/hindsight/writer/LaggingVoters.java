package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Clock;
import dev.hindsight.core.Decoder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Keeps loads to the pace of a shard's slowest voter. A commit needs only a majority, so the others
 * could fall behind without bound, and the shard would then have no voter to spare. Only a voter
 * that serves and gets ahead is waited for. For any thread.
 */
final class LaggingVoters {
  private static final long ANSWER_MILLIS = 1_000;
  private static final long PAUSE_MILLIS = 100;

  private record Voter(String node, int shard) {}

  /** The last commit that a voter has applied, and when it was first seen to lag there. */
  private record Progress(long applied, long sinceMillis) {}

  private final Map<Voter, Progress> lagging = new ConcurrentHashMap<>();
  private final Network network;
  private final Clock timers;
  private final SlowVoters slowVoters;

  LaggingVoters(Network network, Clock timers, SlowVoters slowVoters) {
    this.network = network;
    this.timers = timers;
    this.slowVoters = slowVoters;
  }

  /**
   * Completes once the voters of some shards have applied what a catalog has, or are no longer
   * worth waiting for. It never fails.
   */
  CompletableFuture<Void> await(
      Catalog catalog, Collection<Shard> shards, BooleanSupplier mayWait) {
    return CompletableFuture.allOf(
        shards.stream()
            .flatMap(shard -> shard.voters().stream().map(node -> new Voter(node, shard.id())))
            .filter(
                voter -> catalog.lastCommit(voter.shard) > 0 && !slowVoters.isSilent(voter.node))
            .map(
                voter -> {
                  CompletableFuture<Boolean> over = new CompletableFuture<>();
                  probe(voter, catalog.lastCommit(voter.shard), mayWait, over);
                  return over;
                })
            .toArray(CompletableFuture<?>[]::new));
  }

  private void probe(
      Voter voter, long commit, BooleanSupplier mayWait, CompletableFuture<Boolean> over) {
    network
        .call(
            voter.node,
            Service.REPLICA,
            new ReplicaRequest.Probe().encode(voter.shard),
            ANSWER_MILLIS)
        .thenApply(reply -> isCatchingUp(voter, new Decoder(reply).number(), commit))
        .whenComplete(
            (catchingUp, failure) -> {
              if (failure == null && catchingUp && mayWait.getAsBoolean()) {
                timers.afterMillis(PAUSE_MILLIS, () -> probe(voter, commit, mayWait, over));
              } else {
                over.complete(true);
              }
            });
  }

  /** One that is stuck holds loads up once, and not again until it has moved. */
  private boolean isCatchingUp(Voter voter, long applied, long commit) {
    if (applied >= commit) {
      lagging.computeIfPresent(voter, (_, known) -> known.applied == applied ? known : null);
      return false;
    }
    long nowMillis = timers.nowMillis();
    Progress progress =
        lagging.merge(
            voter,
            new Progress(applied, nowMillis),
            (known, seen) -> known.applied == applied ? known : seen);
    return nowMillis - progress.sinceMillis < BulkLoad.PATIENCE_MILLIS;
  }
}
