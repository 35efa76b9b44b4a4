package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Folders;
import dev.hindsight.wire.Fiber;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbooks for one store's replicas, while another store takes writes. */
@Timeout(400)
class ReplicaRunbooksTest {
  private static final String GENE = "<urn:s> <urn:p> \"saved\" <urn:store:genes> .";

  @TempDir Path folder;

  private static void wipe(TestCluster cluster, String node) throws IOException {
    cluster.command("stop", node);
    Folders.delete(cluster.local().process(node).folder());
  }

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

  /** Sends each write until it is acknowledged, and gives their quads. */
  private static List<String> write(Endpoint gateway, AtomicBoolean done) {
    List<String> quads = new ArrayList<>();
    for (boolean sure = true; !sure || !done.get(); ) {
      String triple = "<urn:s> <urn:p> \"%d\"".formatted(quads.size());
      sure = gateway.update("INSERT DATA { " + triple + " }", "").status() == 200;
      if (sure) {
        quads.add(triple + " <urn:store:drugs> .");
      }
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(100));
    }
    return quads;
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
      AtomicBoolean done = new AtomicBoolean();
      CompletableFuture<List<String>> written =
          CompletableFuture.supplyAsync(() -> write(gateway, done), Thread::startVirtualThread);
      try {
        wipe(cluster, "genes-s0-r1");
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
      } finally {
        done.set(true);
      }
      assertEquals(
          Stream.concat(Stream.of(GENE), written.join().stream()).sorted().toList(),
          succeeds("export", "--url", url).lines().sorted().toList());
    }
  }
}
