package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import dev.hindsight.node.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes a cluster to the {@link NextRelease}, while clients read each write back elsewhere. */
class RollingUpgradeTest {
  private static final List<String> NODES = List.of("node-1", "node-2", "node-3");

  @TempDir Path build;
  @TempDir Path copies;

  /** As at a balancer, a gateway is taken out before it stops. No request is ever sent twice. */
  private final List<Endpoint> inService = new ArrayList<>();

  private final ReadWriteLock balancer = new ReentrantReadWriteLock(true);
  private final AtomicLong written = new AtomicLong();
  private volatile boolean stopped;
  private CompletableFuture<?>[] clients;
  private TestCluster cluster;
  private NextRelease next;

  @Test
  void noRequestFailsAndOnlyFinishingEndsTheWayBack() throws IOException {
    next = NextRelease.buildIn(build);
    try (TestCluster started = TestCluster.up("--stores", "a", "--nodes", "3", "--gateways", "3")) {
      cluster = started;
      NODES.forEach(node -> inService.add(gatewayOf(node)));
      clients =
          IntStream.range(0, 3)
              .mapToObj(
                  client ->
                      CompletableFuture.runAsync(
                          () -> writeAndRead(client), Thread::startVirtualThread))
              .toArray(CompletableFuture<?>[]::new);
      try {
        mixReleases();
        finishWhileANodeIsDown();
      } finally {
        stopped = true;
      }
      CompletableFuture.allOf(clients).join();
      startCold();
      forceAStartFromLogsThatLackTheRise();
    }
  }

  private void mixReleases() throws IOException {
    assertHas("at level 4, the highest", next.succeeds(cluster, "upgrade", "--finish"));
    for (String node : NODES) {
      stop(node);
      TestFolders.copy(folderOf(node), copies.resolve(node));
      next.succeeds(cluster, "up");
      serveFrom(node);
    }
    String shown = next.succeeds(cluster, "upgrade");
    assertEquals(3, shown.lines().filter(line -> line.contains("levels 2 to 5")).count(), shown);
    assertHas("at level 4. --finish raises it to 5", shown);
    cluster.command("split", "a");

    stop("node-3");
    cluster.command("up");
    serveFrom("node-3");
    assertHas("node-3 needs the new release", next.run(cluster, "upgrade", "--finish").error());
    assertFalse(logs().contains(NextRelease.MESSAGE_SEEN));
  }

  private void finishWhileANodeIsDown() throws IOException {
    stop("node-3");
    assertHas("node-3 does not answer", next.run(cluster, "upgrade", "--finish").error());
    assertHas(
        "now at level 5", next.succeeds(cluster, "upgrade", "--finish", "--without", "node-3"));
    assertOldReleaseIsRefused("node-3");
    Shell.failsWith("operator is refused", "cluster", "status", "--dir", cluster.local().folder());

    next.succeeds(cluster, "up");
    serveFrom("node-3");
    assertHas(NextRelease.RULE, next.run(cluster, "split", "a").error());
    assertHas(NextRelease.MESSAGE_SEEN, logs());
  }

  private void startCold() throws IOException {
    NODES.forEach(node -> cluster.local().process(node).kill());
    assertOldReleaseIsRefused("node-3");
    next.succeeds(cluster, "up");
    assertHas("at level 5", next.succeeds(cluster, "upgrade"));
    assertEquals(written.get(), count(gatewayOf("node-1"), "?p"));
    Path notes = folderOf("node-1").resolve("replica/keeper/notes");
    assertEquals(
        ErrorCode.TOO_NEW,
        assertThrows(
                HindsightException.class, () -> new SealedFile("hindsight-keeper", 1).read(notes))
            .code());
  }

  /** Only one node's note is left to say that the level has risen. */
  private void forceAStartFromLogsThatLackTheRise() throws IOException {
    NODES.forEach(node -> cluster.local().process(node).kill());
    Files.copy(
        folderOf("node-3").resolve("level"),
        copies.resolve("node-3/level"),
        StandardCopyOption.REPLACE_EXISTING);
    for (String node : List.of("node-2", "node-3")) {
      Folders.delete(folderOf(node));
      TestFolders.copy(copies.resolve(node), folderOf(node));
      next.succeeds(cluster, "start", node);
    }
    Shell forced = next.run(cluster, "ledger-rebuild", "--without", "node-1");
    // The last copy was taken under load, so its gateway may know a commit that its keeper lacks.
    if (forced.error().contains("the commits that node-3 has seen")) {
      forced = next.run(cluster, "ledger-rebuild", "--without", "node-1", "--without", "node-3");
    }
    assertEquals(0, forced.status(), forced.error());
    assertHas("token", forced.out());
    assertHas("at level 5", next.succeeds(cluster, "upgrade"));
  }

  private void assertOldReleaseIsRefused(String node) throws IOException {
    Map<Path, String> before = contentOf(folderOf(node));
    Shell.failsWith(
        node + " is refused: the cluster is at level 5",
        "cluster",
        "start",
        node,
        "--dir",
        cluster.local().folder());
    assertEquals(before, contentOf(folderOf(node)));
  }

  private static Map<Path, String> contentOf(Path folder) throws IOException {
    Map<Path, String> content = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        int bytes = Files.isRegularFile(path) ? Arrays.hashCode(Files.readAllBytes(path)) : 0;
        content.put(path, Files.getLastModifiedTime(path) + " " + bytes);
      }
    }
    return content;
  }

  private void writeAndRead(int client) {
    String predicate = "<urn:p" + client + ">";
    for (int own = 1; !stopped; own++) {
      balancer.readLock().lock();
      try {
        inService
            .get(own % inService.size())
            .update(
                "INSERT DATA { GRAPH <urn:store:a> { <urn:s%d> %s 1 } }".formatted(own, predicate),
                "")
            .succeeded();
        assertEquals(own, count(inService.get((own + 1) % inService.size()), predicate));
        written.incrementAndGet();
      } finally {
        balancer.readLock().unlock();
      }
      // Nodes that start need some of a small machine's time too.
      LockSupport.parkNanos(20_000_000);
    }
  }

  private static long count(Endpoint gateway, String predicate) {
    String query = "SELECT (COUNT(*) AS ?n) { ?s " + predicate + " ?o }";
    return Long.parseLong(
        gateway.query(query, "", "text/csv").succeeded().text().lines().toList().getLast());
  }

  private void stop(String node) {
    balance(() -> inService.remove(gatewayOf(node)));
    cluster.command("stop", node);
  }

  private void serveFrom(String node) {
    balance(() -> inService.add(gatewayOf(node)));
    long goal = written.get() + 30;
    CompletableFuture<Object> failure = CompletableFuture.anyOf(clients);
    assertTrue(
        Polling.await(Duration.ofMinutes(2), () -> failure.isDone() || written.get() >= goal));
    failure.getNow(null);
  }

  private void balance(Runnable change) {
    balancer.writeLock().lock();
    try {
      change.run();
    } finally {
      balancer.writeLock().unlock();
    }
  }

  private Endpoint gatewayOf(String node) {
    return new Endpoint(URI.create("http://" + cluster.local().config().node(node).httpAddress()));
  }

  private Path folderOf(String node) {
    return cluster.local().process(node).folder();
  }

  private String logs() throws IOException {
    StringBuilder all = new StringBuilder();
    for (String node : NODES) {
      all.append(Files.readString(cluster.local().process(node).log()));
    }
    return all.toString();
  }

  private static void assertHas(String words, String text) {
    assertTrue(text.contains(words), text);
  }
}
