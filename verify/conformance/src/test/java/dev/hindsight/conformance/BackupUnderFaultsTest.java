package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.config.ConfigJson;
import dev.hindsight.node.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Backups of two stores too large for any buffer, while both are written to. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BackupUnderFaultsTest {
  private static final int STORE_TRIPLES = 150_000;
  private static final long PATIENCE_NANOS = 60_000_000_000L;

  /** Each acknowledged quad, with the version that added it. */
  private final Map<String, Long> written = new ConcurrentHashMap<>();

  private final AtomicInteger names = new AtomicInteger();
  private TestCluster cluster;

  @TempDir Path folder;

  @BeforeAll
  void start() throws IOException {
    cluster = TestCluster.up("--stores=a,b", "--nodes=3", "--gateways=1");
    write(STORE_TRIPLES);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  /** Adds so many quads to each store, in one write. */
  private void write(int count) {
    int name = names.incrementAndGet();
    List<String> quads =
        IntStream.range(0, 2 * count)
            .mapToObj(
                i ->
                    "<urn:write:%d:%d> <urn:p> \"%040d\" <urn:store:%s> ."
                        .formatted(name, i, i, i < count ? "a" : "b"))
            .toList();
    byte[] body = String.join("\n", quads).getBytes(UTF_8);
    Endpoint.Reply reply;
    long start = System.nanoTime();
    do {
      reply =
          new Endpoint(cluster.gateway())
              .send("POST", "/load?format=nq", body, "Idempotency-Key", "write-" + name);
    } while (reply.status() == 503 && System.nanoTime() - start < PATIENCE_NANOS);
    long version = Long.parseLong(reply.succeeded().header("Hindsight-Version"));
    quads.forEach(quad -> written.put(quad, version));
  }

  /** A node that has started counts as failed until it is ready. */
  private void bringBack(String node) {
    cluster.command("start", node);
    cluster.command("up");
  }

  private Shell backUpUnderWrites(BooleanSupplier midway) throws IOException {
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (!done.get()) {
                write(1);
              }
            });
    try (Relay relay = new Relay(cluster.gateway(), midway)) {
      Shell backup = Shell.run("backup", "--url=" + relay.url(), folder);
      assertEquals(0, backup.status(), backup.error());
      return backup;
    } finally {
      done.set(true);
      writer.join();
    }
  }

  private void assertHoldsExactlyItsVersion(String quads) throws IOException {
    long version =
        ConfigJson.MAPPER.readTree(folder.resolve("backup.json").toFile()).get("version").asLong();
    List<String> expected =
        written.keySet().stream().filter(quad -> written.get(quad) <= version).sorted().toList();
    assertTrue(expected.size() < written.size(), "writes went on after the backup's version");
    assertArrayEquals(expected.toArray(), quads.lines().sorted().toArray());
  }

  private String saved() throws IOException {
    try (var data =
        new java.util.zip.GZIPInputStream(Files.newInputStream(folder.resolve("data.nq.gz")))) {
      return new String(data.readAllBytes(), UTF_8);
    }
  }

  @Test
  void aBackupOutlivesTheVersionsThatReplicasKeep() throws IOException {
    Shell backup =
        backUpUnderWrites(
            () -> {
              // Each bulk load is a flush, and a version lasts for 32.
              IntStream.range(0, 40).forEach(_ -> write(1100));
              return true;
            });

    assertEquals("", backup.error());
    assertHoldsExactlyItsVersion(saved());
  }

  @Test
  void aBrokenTransferStartsAgainAndIsNoBackupMeanwhile() throws IOException {
    List<Path> midway = new ArrayList<>();
    Shell backup =
        backUpUnderWrites(
            () -> {
              Stream.of(folder.toFile().list()).sorted().map(Path::of).forEach(midway::add);
              return false;
            });

    assertEquals(List.of(Path.of("data.nq.gz"), Path.of("lock")), midway);
    assertTrue(backup.error().contains("Starting again"), backup.error());
    assertHoldsExactlyItsVersion(saved());
    Files.delete(folder.resolve("SHA256SUMS"));
    failsWith("not a finished backup", "restore", "--url=" + cluster.gateway(), folder);
  }

  @Test
  void aBackupUnderKilledReplicasRestoresToExactlyItsVersion() throws IOException {
    List<String> victims =
        cluster.local().config().nodes().stream()
            .filter(node -> !node.roles().contains(Role.GATEWAY))
            .map(node -> node.name())
            .toList();
    assertEquals(2, victims.size());
    backUpUnderWrites(
        () -> {
          cluster.local().process(victims.getFirst()).kill();
          write(1);
          bringBack(victims.getFirst());
          cluster.local().process(victims.getLast()).kill();
          write(1);
          return true;
        });
    bringBack(victims.getLast());

    try (TestCluster fresh =
        TestCluster.up("--stores=b,a", "--nodes=1", "--replicas=1", "--shards=2")) {
      succeeds("restore", "--url=" + fresh.gateway(), folder);
      assertHoldsExactlyItsVersion(succeeds("export", "--url=" + fresh.gateway()));
    }
  }
}
