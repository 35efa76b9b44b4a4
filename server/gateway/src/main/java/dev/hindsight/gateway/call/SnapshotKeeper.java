package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.time.Duration;
import java.util.List;

/**
 * Reminds replicas of the versions that long requests read. All of them hear it, since any may have
 * to carry on for another. A version lasts a minute from the last reminder, so one that a dead
 * gateway read ends by itself.
 */
public final class SnapshotKeeper {
  public static final Duration ROUND = Duration.ofSeconds(10);

  private SnapshotKeeper() {}

  /** One round. It does not block. */
  public static void remind(Network network, RunningCalls running) {
    List<Catalog> snapshots = running.snapshotsReadFor(ROUND);
    List<Long> versions = snapshots.stream().map(Catalog::version).distinct().toList();
    byte[] request = new ReplicaRequest.KeepVersions(versions).encode(0);
    snapshots.stream()
        .map(Catalog::layout)
        .distinct()
        .flatMap(layout -> layout.shards().stream())
        .filter(shard -> !shard.retired())
        .flatMap(shard -> shard.nodes().stream())
        .distinct()
        .forEach(node -> network.tell(node, Service.REPLICA, request));
  }
}
