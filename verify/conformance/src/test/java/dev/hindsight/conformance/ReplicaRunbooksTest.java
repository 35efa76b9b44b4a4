package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbooks for one store's replicas, while another store takes writes. */
@Timeout(400)
class ReplicaRunbooksTest {
  private static final String GENE = "<urn:s> <urn:p> \"saved\" <urn:store:genes> .";

  @TempDir Path folder;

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
          Map.of("my-cluster", cluster.local().folder(), "--to 4", "--to " + version);
      Runbook deadReplica = new Runbook("dead-replica.md", url, folder, own);
      SteadyWriter writer = new SteadyWriter(gateway);
      try (writer) {
        cluster.wipe("genes-s0-r1");
        deadReplica.run("What to do");
        // Its first step needs some holder of the data, so the other disks are lost only by the
        // drop.
        deadReplica.run("If every replica lost its disk");
        new Runbook("full-disk.md", url, folder, own).run("What to do");
      }
      assertEquals(
          Stream.concat(Stream.of(GENE), writer.acknowledged().stream()).sorted().toList(),
          succeeds("export", "--url", url).lines().sorted().toList());
    }
  }
}
