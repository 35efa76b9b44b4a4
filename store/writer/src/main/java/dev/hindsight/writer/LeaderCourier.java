package dev.hindsight.writer;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.member.Courier;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.Timers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The ledger leader's way to deliver unstaged writes: notices to all their replicas, and one
 * request to confirm for each shard. Thread-safe.
 */
public final class LeaderCourier implements Courier {
  /**
   * An entry costs the leader up to two packets for each node. With more nodes than this it leaves
   * them to the gateways, which send more packets but are many.
   */
  private static final int MOST_NODES_PER_CORE = 16;

  /** So much longer than until spares are asked, it keeps a gateway waiting for a shard. */
  private static final long EXTRA_WAIT_MILLIS = 100;

  private static final long LEAST_SPARE_MILLIS = 15;
  private static final long ANSWER_MILLIS = 2_000;

  private record Census(long epoch, long nodes) {}

  private final Network network;
  private final Timers timers;
  private final int mostNodes;
  private final Laggards laggards = new Laggards();
  private volatile Census census = new Census(-1, 0);

  public LeaderCourier(Network network) {
    this(network, Timers.SYSTEM, MOST_NODES_PER_CORE * Runtime.getRuntime().availableProcessors());
  }

  /** It delivers nothing in a cluster with over {@code mostNodes} replica nodes. */
  public LeaderCourier(Network network, Timers timers, int mostNodes) {
    this.network = network;
    this.timers = timers;
    this.mostNodes = mostNodes;
  }

  @Override
  public List<CompletableFuture<Outcome>> deliver(Layout layout, List<Parcel> parcels) {
    if (nodesOf(layout) > mostNodes) {
      return NONE.deliver(layout, parcels);
    }
    Map<Integer, Long> lastCommits = new HashMap<>();
    for (Parcel parcel : parcels) {
      announce(network, layout, parcel);
      for (int shard : parcel.record().shards()) {
        lastCommits.put(shard, parcel.commit().version());
      }
    }
    Map<Integer, CompletableFuture<Boolean>> confirmed = new HashMap<>();
    lastCommits.forEach((shard, version) -> confirmed.put(shard, confirm(layout, shard, version)));
    Runnable cancel =
        timers.after(
            laggards.patienceMillis() + EXTRA_WAIT_MILLIS,
            () -> confirmed.values().forEach(shard -> shard.complete(false)));
    CompletableFuture.allOf(confirmed.values().toArray(CompletableFuture<?>[]::new))
        .thenRun(cancel);
    return parcels.stream().map(parcel -> outcome(parcel, confirmed)).toList();
  }

  private long nodesOf(Layout layout) {
    Census known = census;
    if (known.epoch != layout.epoch()) {
      known =
          new Census(
              layout.epoch(),
              layout.shards().stream().flatMap(shard -> shard.nodes().stream()).distinct().count());
      census = known;
    }
    return known.nodes;
  }

  /** Gives every replica of an unstaged write its commit and its batch. */
  static void announce(Network network, Layout layout, Parcel parcel) {
    CommitRecord record = parcel.record();
    List<ShardBatch> batches = ShardBatch.decode(record.carried());
    List<Long> previous = parcel.commit().previous();
    // With no links to pass on, replicas hear of the commit from the ledger.
    for (int i = 0; i < previous.size(); i++) {
      int shard = record.shards()[i];
      Link link = new Link(parcel.commit().version(), previous.get(i), record.id());
      byte[] notice =
          new ReplicaRequest.Notice(link, ShardBatch.partOf(shard, batches), parcel.era())
              .encode(shard);
      layout.shard(shard).nodes().forEach(node -> network.tell(node, Service.REPLICA, notice));
    }
  }

  private CompletableFuture<Boolean> confirm(Layout layout, int shard, long version) {
    long beganMillis = timers.nowMillis();
    Majorities majority =
        new Majorities(
            network,
            timers,
            layout,
            List.of(
                Majorities.Vote.toConfirm(
                    layout.shard(shard), laggards, new ReplicaRequest.Confirm(version, false))),
            new Majorities.Limits(beganMillis, ANSWER_MILLIS, false));
    return majority
        .start(Math.max(LEAST_SPARE_MILLIS, laggards.patienceMillis()))
        .thenRun(
            () -> {
              laggards.staged(timers.nowMillis() - beganMillis);
              majority.overtaken().forEach(laggards::note);
            })
        .handle((_, failure) -> failure == null);
  }

  private static CompletableFuture<Outcome> outcome(
      Parcel parcel, Map<Integer, CompletableFuture<Boolean>> confirmed) {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (int shard : parcel.record().shards()) {
      all = all.thenCombine(requireNonNull(confirmed.get(shard)), Boolean::logicalAnd);
    }
    return all.thenApply(
        done -> done ? new Outcome.Delivered(parcel.commit().version()) : parcel.commit());
  }
}
