package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.replica.folder.LogEntry;
import dev.hindsight.replica.folder.PullResponse;
import dev.hindsight.replica.folder.ShardFolders;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica acts only on entries of its own history that its store holds. */
class HeldEntriesTest {
  private static final int SHARD = 2;

  @TempDir Path folder;
  private LocalCluster cluster;
  private Network caller;

  @BeforeEach
  void start() {
    cluster = new LocalCluster(folder, _ -> true);
    caller = cluster.networks.start("caller");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private byte[] ask(String node, ReplicaRequest request) {
    return Fiber.await(caller.call(node, Service.REPLICA, request.encode(SHARD), 60_000));
  }

  private long appliedBy(String node) {
    return new Decoder(ask(node, new ReplicaRequest.Probe())).number();
  }

  private List<LogEntry> logOf(String node) {
    List<LogEntry> entries = new ArrayList<>();
    try {
      new ShardFolders(cluster.folderOf(node)).of(SHARD).readLog(entries::add);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return entries;
  }

  @Test
  void aConditionalWriteToTwoStoresIsNotStaged() {
    List<Quad> both =
        Stream.concat(quads(LEFT, 0, 9).stream(), quads(RIGHT, 0, 9).stream()).toList();
    cluster.write(insert(both).withReads(new ReadSet(0, List.of(Region.of(null, null, null)))));

    List<LogEntry> logged = VOTERS.stream().flatMap(node -> logOf(node).stream()).toList();
    assertTrue(logged.size() >= 2 && logged.stream().allMatch(LogEntry.Applied.class::isInstance));
    assertEquals(Set.copyOf(both), cluster.content("c"));
  }

  @Test
  void onlyAMirrorAppliesWhatTheStoreDoesNotHoldAndNoVoterTakesItFromThere() {
    cluster.start("mirror");
    cluster.amend(new LayoutChange.AddMirrorReplica(SHARD, "mirror", 0));
    long held = cluster.ledger.latest().version();
    cluster.ledger.heldVersion = held;

    HindsightException failure =
        assertThrows(HindsightException.class, () -> cluster.write(insert(quads(RIGHT, 0, 3))));

    assertEquals(ErrorCode.WRITE_OUTCOME_UNKNOWN, failure.code());
    assertTrue(failure.getMessage().contains("store right"), failure.getMessage());
    assertEquals(Set.copyOf(quads(RIGHT, 0, 3)), cluster.content("mirror"));
    VOTERS.forEach(voter -> assertEquals(0, appliedBy(voter)));
    assertThrows(
        HindsightException.class, () -> ask("mirror", new ReplicaRequest.Borrow(0, 0, held)));
    cluster.ledger.heldVersion = Long.MAX_VALUE;
    assertEquals(Set.copyOf(quads(RIGHT, 0, 3)), cluster.content("a"));
  }

  @Test
  void aDiscardedBatchStaysUntilABarrierHasPassed() {
    cluster.ledger.heldVersion = -1;
    WriteId id = new WriteId(0, 7, 7);
    BooleanSupplier isStaged =
        () ->
            !PullResponse.decode(ask("a", new ReplicaRequest.Pull(0, 0, List.of(id))))
                .staged()
                .isEmpty();
    ask("a", new ReplicaRequest.Stage(0, id, new WritePart(new byte[3], List.of(), List.of())));

    ask("a", new ReplicaRequest.Discard(0, id));

    await(() -> cluster.ledger.barriers.get() > 1 || !isStaged.getAsBoolean());
    assertTrue(isStaged.getAsBoolean());
    cluster.ledger.heldVersion = Long.MAX_VALUE;
    await(() -> !isStaged.getAsBoolean());
  }

  @Test
  void aMovedShardsFolderStaysUntilABarrierHasPassed() {
    Path moved = cluster.folderOf("a").resolve("shard-" + SHARD);
    cluster.ledger.heldVersion = 0;

    cluster.amend(new LayoutChange.DropNode(SHARD, "a"));

    await(
        () -> {
          cluster.amend(new LayoutChange.SetAddress("any", ""));
          return cluster.ledger.barriers.get() > 1 || !Files.exists(moved);
        });
    assertTrue(Files.exists(moved));
    cluster.ledger.heldVersion = Long.MAX_VALUE;
    cluster.amend(new LayoutChange.SetAddress("any", ""));
    await(() -> !Files.exists(moved));
  }

  @Test
  void requestsOfAnotherHistoryAreRefused() {
    WriteId id = new WriteId(0, 7, 7);
    for (ReplicaRequest request :
        List.of(
            new ReplicaRequest.Stage(9, id, new WritePart(new byte[3], List.of(), List.of())),
            new ReplicaRequest.Confirm(9, 0),
            new ReplicaRequest.Discard(9, id),
            new ReplicaRequest.Pull(9, 0, List.of()),
            new ReplicaRequest.Borrow(9, 0, 0),
            new ReplicaRequest.ReadKept(9, 1, 0, 0, 0),
            new ReplicaRequest.Count(9, 0, 0, List.of()))) {
      await(() -> cluster.serves("a"));
      String refusal = assertThrows(HindsightException.class, () -> ask("a", request)).getMessage();
      assertTrue(refusal.contains("another history"), refusal);
    }
  }
}
