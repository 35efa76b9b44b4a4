package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.ledger.KeyTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that is in a backup is not applied again after a restore. */
class BackupKeysTest {

  private static void write(TestCluster cluster, int number, String... stores) {
    send(cluster, number, stores).succeeded();
  }

  private static Endpoint.Reply send(TestCluster cluster, int number, String... stores) {
    String quads =
        Stream.of(stores)
            .map(store -> "GRAPH <urn:store:%s> { <urn:w:%d> <urn:p> [] }".formatted(store, number))
            .collect(Collectors.joining(" "));
    return new Endpoint(cluster.gateway())
        .send(
            "POST",
            "/update",
            ("INSERT DATA { " + quads + " }").getBytes(UTF_8),
            "Content-Type",
            "application/sparql-update",
            "Idempotency-Key",
            "w" + number);
  }

  private static long quads(TestCluster cluster) {
    return succeeds("export", "--url=" + cluster.gateway()).lines().count();
  }

  /** Those of releases have most of their writes as changes, and that of 0.5.0 an origin. */
  @ParameterizedTest
  @ValueSource(strings = {"format-3", "0.4.0", "0.5.0"})
  void aKeptBackupIsRestoredWithItsKeys(String sample) throws IOException {
    try (TestCluster fresh = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + fresh.gateway();
      succeeds("restore", url, Path.of("src/test/old-backups", sample));
      write(fresh, 7, "a", "b");
      assertEquals(40, quads(fresh));
      assertTrue(succeeds("stores", url).contains("urn:doc:"));
      String stores = new Endpoint(fresh.gateway()).send("GET", "/stores", new byte[0]).text();
      assertEquals(sample.equals("0.5.0"), stores.contains("\"noCopy\":true"), stores);
    }
  }

  /** Both are of one cluster of 0.3.0. That of format 5 has store b alone. */
  @Test
  void keptBackupsOfFormatsFourAndFiveAreRestoredWithTheStoresOfTheirKeys() throws IOException {
    try (TestCluster fresh = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + fresh.gateway();
      succeeds("restore", url, "--store=b", Path.of("src/test/old-backups/format-5"));
      assertEquals(21, quads(fresh));
      assertEquals(400, send(fresh, 7, "a", "b").status());

      succeeds("restore", url, "--store=a", Path.of("src/test/old-backups/format-4"));
      write(fresh, 7, "a", "b");
      assertEquals(42, quads(fresh));
      assertTrue(succeeds("export", url).contains("<urn:doc:of-a>"));
    }
  }

  @Test
  void oneStoreIsRestoredWithItsOwnKeysAlone(@TempDir Path folder) throws IOException {
    try (TestCluster old = TestCluster.up("--stores=a,b,c", "--nodes=1", "--replicas=1")) {
      write(old, 1, "a");
      write(old, 2, "b");
      write(old, 3, "c");
      succeeds("backup", "--url=" + old.gateway(), folder.resolve("all"));
      succeeds("backup", "--url=" + old.gateway(), "--store=b", folder.resolve("b"));
    }
    try (TestCluster fresh = TestCluster.up("--stores=a,b,c", "--nodes=1", "--replicas=1")) {
      succeeds("restore", "--url=" + fresh.gateway(), "--store=a", folder.resolve("all"));
      succeeds("restore", "--url=" + fresh.gateway(), "--store=b", folder.resolve("b"));
      write(fresh, 1, "a");
      write(fresh, 2, "b");
      assertEquals(2, quads(fresh));
      write(fresh, 3, "c");
      assertEquals(3, quads(fresh));
    }
  }

  @Test
  void aRepeatIsNotAcknowledgedUntilAllItsStoresAreRestored(@TempDir Path folder)
      throws IOException {
    try (TestCluster old = TestCluster.up("--stores=a,b,c", "--nodes=1", "--replicas=1")) {
      write(old, 1, "a", "b", "c");
      succeeds("backup", "--url=" + old.gateway(), "--store=a", folder.resolve("a"));
      succeeds("backup", "--url=" + old.gateway(), folder.resolve("all"));
    }
    try (TestCluster fresh = TestCluster.up("--stores=a,b,c", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + fresh.gateway();
      succeeds("restore", url, "--store=a", folder.resolve("a"));
      assertEquals(400, send(fresh, 1, "a", "b", "c").status());
      succeeds("restore", url, "--store=b", folder.resolve("all"));
      String refusal = send(fresh, 1, "a", "b", "c").text();
      assertTrue(refusal.contains("changed 3 stores, and was restored in only 2"), refusal);
      succeeds("restore", url, "--store=c", folder.resolve("all"));
      write(fresh, 1, "a", "b", "c");
      assertEquals(3, quads(fresh));
      succeeds("backup", url, folder.resolve("again"));
    }
    try (TestCluster last = TestCluster.up("--stores=a,b,c", "--nodes=1", "--replicas=1")) {
      succeeds("restore", "--url=" + last.gateway(), folder.resolve("again"));
      write(last, 1, "a", "b", "c");
      assertEquals(3, quads(last));
    }
  }

  /** Those of a backup of format 3 have none, like those from before an upgrade. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysWhoseStoresAreNotKnownGoWithEveryStore(boolean savedAgain, @TempDir Path folder)
      throws IOException {
    Path old = Path.of("src/test/old-backups/format-3");
    if (savedAgain) {
      try (TestCluster first = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
        String url = "--url=" + first.gateway();
        succeeds("restore", url, old);
        succeeds("backup", url, "--store=a", folder.resolve("a"));
        succeeds("backup", url, "--store=b", folder.resolve("b"));
      }
    }
    try (TestCluster fresh = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + fresh.gateway();
      succeeds("restore", url, "--store=a", savedAgain ? folder.resolve("a") : old);
      assertEquals(400, send(fresh, 7, "a", "b").status());
      succeeds("restore", url, "--store=b", savedAgain ? folder.resolve("b") : old);
      write(fresh, 7, "a", "b");
      assertEquals(40, quads(fresh));
    }
  }

  /** A restore is a later write, which a repeat must not undo. */
  @Test
  void aWriteThatARestoreHasReplacedIsNotAppliedAgain(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + cluster.gateway();
      write(cluster, 1, "b");
      succeeds("backup", url, "--store=b", folder.resolve("b"));
      write(cluster, 2, "b");
      succeeds("restore", url, "--store=b", folder.resolve("b"));
      write(cluster, 1, "b");
      assertEquals(400, send(cluster, 2, "b").status());
      assertEquals(1, quads(cluster));
    }
  }

  @Test
  void restoredKeysPushOutNoneOfTheClustersOwn(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      write(cluster, 1, "b");
      Random random = new Random(1);
      byte[] keys = new byte[16_384 * KeyTable.BARE_KEY_BYTES];
      for (int part = 0; part < 16; part++) {
        random.nextBytes(keys);
        new Endpoint(cluster.gateway())
            .send("POST", "/keys?store=a", keys, "Content-Type", "application/octet-stream")
            .succeeded();
      }
      write(cluster, 2, "b");
      write(cluster, 1, "b");
      assertEquals(2, quads(cluster));

      succeeds("backup", "--url=" + cluster.gateway(), folder.resolve("all"));
    }
    try (TestCluster fresh = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      succeeds("restore", "--url=" + fresh.gateway(), folder.resolve("all"));
      write(fresh, 1, "b");
      assertEquals(2, quads(fresh));
    }
  }

  @Test
  void aRestoreThatWasCutOffAfterItsDataIsFinishedByAnother() throws IOException {
    Path backup = Path.of("src/test/old-backups/format-3");
    try (TestCluster fresh = TestCluster.up("--stores=a,b", "--nodes=1", "--replicas=1")) {
      String url = "--url=" + fresh.gateway();
      new Endpoint(fresh.gateway())
          .load("format=nq&keep-labels=true", Files.readAllBytes(backup.resolve("data.nq.gz")));
      succeeds("restore", url, backup);
      write(fresh, 7, "a", "b");
      assertEquals(40, quads(fresh));
      succeeds("restore", url, backup);
      assertEquals(40, quads(fresh));
      write(fresh, 1000, "a");
      Shell.failsWith("not empty", "restore", url, backup);
    }
  }
}
