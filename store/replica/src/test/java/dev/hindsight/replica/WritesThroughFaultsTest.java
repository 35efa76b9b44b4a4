package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.ReadsChanged;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.WritePart;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes to a store whose nodes move, pause, or hold what a dead gateway left. */
class WritesThroughFaultsTest {
  private static final int SHARD = 2;
  private static final List<Quad> QUADS = quads(RIGHT, 0, 100);

  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void start() {
    cluster = new LocalCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private BulkLoad load() {
    BulkLoad load = cluster.writer.beginLoad(Write.EMPTY).join();
    try (LoadInput loadInput = load.inserter()) {
      QUADS.forEach(loadInput::add);
    }
    return load;
  }

  private void moveToOtherNodes() {
    for (String old : VOTERS) {
      String heir = "after-" + old;
      cluster.start(heir);
      cluster.amend(new LayoutChange.AddFollower(SHARD, heir));
      cluster.content(heir);
      cluster.amend(new LayoutChange.AddVoter(SHARD, heir));
      cluster.amend(new LayoutChange.DropNode(SHARD, old));
    }
    VOTERS.forEach(cluster::stop);
  }

  @Test
  void aLoadFollowsItsShardToOtherNodes() {
    BulkLoad load = load();
    moveToOtherNodes();

    Fiber.await(load.commit());

    assertEquals(Set.copyOf(QUADS), cluster.content("after-a"));
  }

  @Test
  void filesThatOnlyFormerNodesGotAreSentAgain() {
    BulkLoad load = load();
    cluster.write(insert(QUADS.subList(0, 1)));
    ReadSet outdated = new ReadSet(0, List.of(Region.of(null, null, null)));
    assertThrows(
        ReadsChanged.class,
        () -> Fiber.await(load.commit(Write.EMPTY.withReads(outdated), 60_000)));
    moveToOtherNodes();

    Fiber.await(load.commit());

    assertEquals(Set.copyOf(QUADS), cluster.content("after-a"));
  }

  @Test
  void aLoadWaitsForItsStoreForMoreThanTenSeconds() {
    BulkLoad load = load();
    cluster.stop("a");
    cluster.stop("b");
    CompletableFuture<Long> committed = load.commit();
    Fiber.sleepNanos(TimeUnit.SECONDS.toNanos(12));
    assertFalse(committed.isDone());

    cluster.start("a");

    Fiber.await(committed);
    assertEquals(Set.copyOf(QUADS), cluster.content("a"));
  }

  /** Each used to wait two seconds, and there are more than a gateway runs at once. */
  @Test
  void loadsDoNotWaitForASilentVoter() {
    cluster.stop("a");
    cluster.networks.start("a").serve(Service.REPLICA, _ -> new CompletableFuture<>());
    long quickestNanos = Long.MAX_VALUE;
    for (int i = 0; i < 70; i++) {
      long beganNanos = System.nanoTime();
      Fiber.await(load().commit());
      quickestNanos = Math.min(quickestNanos, System.nanoTime() - beganNanos);
    }

    assertTrue(quickestNanos < TimeUnit.SECONDS.toNanos(2), quickestNanos + " ns");
  }

  @Test
  void whatADeadGatewayStagedMakesRoomForOtherWrites() {
    Fiber.await(cluster.ledger.amend(new Change.Setting("any", "set")));
    Network dead = cluster.networks.start("dead");
    WritePart large = new WritePart(new byte[2 << 20], List.of(), List.of());
    long version = cluster.ledger.latest().version();
    for (int i = 0; i < 8; i++) {
      byte[] stage = new ReplicaRequest.Stage(0, new WriteId(version, 7, i), large).encode(SHARD);
      VOTERS.forEach(node -> Fiber.await(dead.call(node, Service.REPLICA, stage, 60_000)));
    }
    Fiber.sleepNanos(TimeUnit.SECONDS.toNanos(6));

    cluster.write(insert(QUADS));

    assertEquals(Set.copyOf(QUADS), cluster.content("a"));
    Command late = new Command.Amend(new WriteId(version, 7, 0), new Change.Setting("any", "late"));
    assertInstanceOf(Outcome.Refused.class, cluster.ledger.submit(late).join());
  }
}
