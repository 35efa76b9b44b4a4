package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Decay;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.history.RealTime;
import dev.hindsight.faults.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Faults that bring short-lived files into use, and damage them meanwhile. */
record FileFaults(Operator operator, Workload workload, Status status, SplittableRandom random) {
  private static final Duration DECAY = Duration.ofSeconds(15);
  private static final List<String> ROLES =
      List.of("replica", "replica", "gateway", "gateway", "ledger", "planner");

  /** Damages every kind of file on a node while loads pass through it, and replicas are added. */
  void decay() throws IOException, InterruptedException {
    String node = Choices.any(status.withRole(Choices.any(ROLES, random)), random);
    Cluster cluster = operator.cluster();
    operator.victims().add(node);
    int gateway = Math.max(0, status.withRole("gateway").indexOf(node));
    int meanwhile = random.nextInt(5);
    if (meanwhile == 0) {
      operator.log().accept(Fault.EMPTY_DISK.label() + " " + node);
      operator.kill(node);
      cluster.files(node).empty();
      cluster.start(List.of(node));
    }
    long end = RealTime.nanos() + DECAY.toNanos();
    Decay decay = new Decay(cluster, node, random.split());
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<Map<String, Integer>> hits = thread.submit(decay::run);
      try {
        if (meanwhile == 1) {
          new ShardChanges(operator, status, random).addReadOnly();
        } else if (meanwhile == 2) {
          // A clean stop writes snapshots, and the start reads them.
          operator.run("stop", node);
          cluster.start(List.of(node));
        }
        while (RealTime.nanos() < end) {
          workload.transfers().load(gateway);
          Thread.sleep(400);
        }
      } finally {
        decay.stop();
      }
      operator.log().accept(Fault.DECAY.label() + " " + node + " " + hits.get());
    } catch (ExecutionException failure) {
      throw new IllegalStateException(failure);
    }
    Thread.sleep(Duration.ofSeconds(3));
    if (!cluster.isRunning(node)) {
      throw new IOException(node + " stopped unasked");
    }
    // Only a start shows from outside that the node has found all damage and caught up.
    operator.kill(node);
    cluster.start(List.of(node));
  }

  /**
   * Kills a replica while long answers stream. One gateway's notes on them may be damaged first.
   */
  void loseReplicaAmidAnswers() throws IOException, InterruptedException {
    String store = workload.requests().stores().getFirst();
    List<Status.Shard> shards =
        status.shards().stream().filter(shard -> shard.store().equals(store)).toList();
    String voter = Choices.any(status.voters(Choices.any(shards, random)), random);
    String gateway = Choices.any(status.withRole("gateway"), random);
    boolean damages = random.nextBoolean();
    workload
        .transfers()
        .readThrough(
            () -> {
              String detail = "";
              if (damages) {
                operator.victims().add(gateway);
                Decay decay = new Decay(operator.cluster(), gateway, random.split());
                detail = " after damage to " + gateway + " " + decay.hitNameless();
              }
              operator.log().accept(Fault.MID_ANSWER.label() + " " + voter + detail);
              operator.kill(voter);
            });
    operator.cluster().start(List.of(voter));
  }
}
