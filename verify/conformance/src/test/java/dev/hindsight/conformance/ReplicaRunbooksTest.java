package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.wire.Fiber;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbooks for one store's replicas, while another store takes writes. */
@Timeout(400)
class ReplicaRunbooksTest {
  private static final String GENE = "<urn:s> <urn:p> \"saved\" <urn:store:genes> .";

  @TempDir Path folder;

  /** How many rollback states and large changes a node has. */
  private static long historyOf(TestCluster cluster, String node) {
    return foldersIn(cluster.local().process(node).folder().resolve("replica").toFile(), "shard-.*")
        .flatMap(shard -> foldersIn(shard, "kept|changes-.*"))
        .flatMap(kind -> foldersIn(kind, "[\\d-]+"))
        .count();
  }

  private static Stream<File> foldersIn(File parent, String names) {
    return Stream.of(parent.listFiles(each -> each.isDirectory() && each.getName().matches(names)));
  }

  @Test
  void aWipedReplicaALostStoreAndAFullDiskCostNothingThatWasBackedUp() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=drugs", "--nodes=1", "--replicas=1")) {
      String url = cluster.gateway().toString();
      cluster.command("add-store", "genes", "--replicas=3");
      Endpoint gateway = new Endpoint(cluster.gateway());
      gateway
          .update("INSERT DATA { GRAPH <urn:store:genes> { <urn:s> <urn:p> 'saved' } }", "")
          .succeeded();
      String version = succeeds("backup", "--url", url, folder.resolve("saved")).split(" ", -1)[2];
      Map<String, ?> own =
          Map.of(
              "my-cluster",
              cluster.local().folder(),
              "--to 4",
              "--to " + version,
              "$KEEP",
              1_000_000);
      Runbook deadReplica = new Runbook("dead-replica.md", url, folder, own);
      SteadyWriter writer = new SteadyWriter(gateway);
      try (writer) {
        cluster.wipe("genes-s0-r1");
        deadReplica.run("What to do");
        // Its first step needs some holder of the data, so the other disks are lost only by the
        // drop.
        deadReplica.run("If every replica lost its disk");
        // The restore has left a state and a change.
        while (historyOf(cluster, "genes-s0-r2") < 2) {
          Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
        new Runbook("full-disk.md", url, folder, own).run("What to do");
        assertEquals(0, historyOf(cluster, "genes-s0-r2"));
      }
      assertEquals(
          Stream.concat(Stream.of(GENE), writer.acknowledged().stream()).sorted().toList(),
          succeeds("export", "--url", url).lines().sorted().toList());
    }
  }
}
