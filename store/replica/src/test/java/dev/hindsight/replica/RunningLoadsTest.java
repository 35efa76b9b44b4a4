package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Folders;
import dev.hindsight.storage.SegmentBuilder;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of a running load go with their shard, even if its gateway has not kept them. */
class RunningLoadsTest {
  private static final int SHARD = 2;

  @TempDir Path folder;
  private LocalCluster cluster;
  private Network gateway;
  private SegmentFile file;
  private byte[] content;

  @BeforeEach
  void upload() throws IOException {
    cluster = new LocalCluster(folder);
    cluster.write(LocalCluster.insert(quads(RIGHT, 0, 10)));
    gateway = cluster.networks.start("loader");
    SegmentBuilder builder = new SegmentBuilder(folder, 1 << 20);
    quads(RIGHT, 10, 100).forEach(builder::add);
    Path path = builder.finish().files().getFirst();
    file = SegmentFile.of(7, 0, path);
    content = Files.readAllBytes(path);
    VOTERS.forEach(node -> ask(node, new ReplicaRequest.Upload(file, 0, content)));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private byte[] ask(String node, ReplicaRequest request) {
    return Fiber.await(gateway.call(node, Service.REPLICA, request.encode(SHARD), 60_000));
  }

  private void assertHasTheFile(String node) {
    String load = "shard-%d/loads/%016x/0".formatted(SHARD, file.load());
    assertEquals(content.length, cluster.folderOf(node).resolve(load).toFile().length(), node);
  }

  @Test
  void votersThatAreEmptiedInTurnFetchThem() throws IOException {
    for (String node : VOTERS) {
      cluster.stop(node);
      Folders.delete(cluster.folderOf(node));
      cluster.start(node);
      await(() -> cluster.serves(node));
    }

    VOTERS.forEach(this::assertHasTheFile);
  }

  @Test
  void nodesThatTakeTheShardOverFetchThem() {
    List<String> heirs = List.of("d", "e", "f");
    for (int i = 0; i < heirs.size(); i++) {
      cluster.start(heirs.get(i));
      cluster.amend(new LayoutChange.AddFollower(SHARD, heirs.get(i)));
      cluster.content(heirs.get(i));
      cluster.amend(new LayoutChange.AddVoter(SHARD, heirs.get(i)));
      cluster.amend(new LayoutChange.DropNode(SHARD, VOTERS.get(i)));
    }

    heirs.forEach(this::assertHasTheFile);
  }
}
