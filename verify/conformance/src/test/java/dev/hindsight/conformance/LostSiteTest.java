package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.config.ConfigJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills both followers again and again under load, and then every process of the primary. */
@Timeout(300)
class LostSiteTest {
  private static final int CLIENTS = 4;

  @TempDir Path folder;

  /** For each client, the versions of its writes. It stops at its first failure. */
  private final List<List<Long>> acknowledged =
      Stream.<List<Long>>generate(CopyOnWriteArrayList::new).limit(CLIENTS).toList();

  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stopFollowers() {
    started.forEach(LostSiteTest::kill);
  }

  private static void kill(Process process) {
    process.destroyForcibly().onExit().join();
  }

  private Process follow(String command, TestCluster cluster) throws IOException {
    started.add(
        Shell.start(
            folder, command, "--follow", "--url=" + cluster.gateway(), folder.resolve("saved")));
    return started.getLast();
  }

  /** Moves the client's counter in one store, and leaves a new blank node in the other. */
  private static Endpoint.Reply write(Endpoint to, int client, int number) {
    String update =
        """
        DELETE DATA { GRAPH <urn:store:a> { <urn:c%1$d> <urn:at> "%2$d" } };
        INSERT DATA { GRAPH <urn:store:a> { <urn:c%1$d> <urn:at> "%3$d" } GRAPH <urn:store:b> { [] <urn:c%1$d> "%3$d" }
          GRAPH <urn:g:%4$d> { <urn:c%1$d> <urn:in> "%3$d" } }"""
            .formatted(client, number - 1, number, number / 50);
    return to.send(
        "POST",
        "/update",
        update.getBytes(UTF_8),
        "Content-Type",
        "application/sparql-update",
        "Idempotency-Key",
        client + "-" + number);
  }

  private static List<String> after(List<Integer> writes) {
    List<String> quads = new ArrayList<>();
    for (int client = 0; client < CLIENTS; client++) {
      quads.add(
          "<urn:c%d> <urn:at> \"%d\" <urn:store:a> .".formatted(client, writes.get(client) - 1));
      for (int number = 0; number < writes.get(client); number++) {
        quads.add("[] <urn:c%d> \"%d\" <urn:store:b> .".formatted(client, number));
        quads.add("<urn:c%d> <urn:in> \"%d\" <urn:g:%d> .".formatted(client, number, number / 50));
      }
    }
    return quads.stream().sorted().toList();
  }

  private static List<String> quads(TestCluster cluster) {
    return succeeds("export", "--url=" + cluster.gateway())
        .lines()
        .map(quad -> quad.replaceFirst("^_:\\S+", "[]"))
        .sorted()
        .toList();
  }

  private static long through(Endpoint standby) throws IOException {
    return ConfigJson.MAPPER
        .readTree(standby.send("GET", "/standby", new byte[0]).succeeded().text())
        .path("through")
        .asLong(-1);
  }

  private void awaitProgress(Endpoint standby, Process... followers) throws Exception {
    for (long before = through(standby); through(standby) == before; Thread.sleep(50)) {
      assertTrue(
          Stream.of(followers).allMatch(Process::isAlive), Files.readString(folder.resolve("log")));
    }
  }

  @Test
  void theStandbyHoldsAnExactPrefixAndTakesWritesWithinAMinute() throws Exception {
    Random random = new Random(Long.getLong("seed", 1));
    try (ExecutorService clients = Executors.newFixedThreadPool(CLIENTS);
        TestCluster primary = TestCluster.up("--stores=a,b", "--nodes=3", "--gateways=1");
        TestCluster standby =
            TestCluster.up("--stores=b,a", "--nodes=1", "--replicas=1", "--shards=2")) {
      Endpoint first = new Endpoint(primary.gateway());
      Endpoint second = new Endpoint(standby.gateway());
      List<CompletableFuture<Void>> load =
          IntStream.range(0, CLIENTS)
              .mapToObj(
                  client ->
                      CompletableFuture.runAsync(
                          () -> {
                            for (List<Long> versions = acknowledged.get(client); ; ) {
                              versions.add(
                                  Long.parseLong(
                                      write(first, client, versions.size())
                                          .succeeded()
                                          .header("Hindsight-Version")));
                            }
                          },
                          clients))
              .toList();
      succeeds("backup", "--url=" + primary.gateway(), folder.resolve("saved"));
      Process saver = follow("backup", primary);
      Process follower = follow("restore", standby);
      for (int round = 0; round < 6; round++) {
        awaitProgress(second, saver, follower);
        Thread.sleep(random.nextInt(1000));
        kill(round % 2 == 0 ? follower : saver);
        assertEquals(409, write(second, CLIENTS, 0).status());
        follower = follower.isAlive() ? follower : follow("restore", standby);
        saver = saver.isAlive() ? saver : follow("backup", primary);
      }
      awaitProgress(second, saver, follower);
      awaitProgress(second, saver, follower);
      assertTrue(load.stream().noneMatch(CompletableFuture::isDone));

      primary.signal("", "-KILL");
      kill(saver);
      long lostNanos = System.nanoTime();
      String said = succeeds("promote", "--url=" + standby.gateway(), folder.resolve("saved"));
      succeeds(
          "update",
          "--url=" + standby.gateway(),
          "DELETE DATA { GRAPH <urn:store:a> { <urn:s> <urn:p> 1 } }");
      assertTrue(System.nanoTime() - lostNanos < TimeUnit.MINUTES.toNanos(1));
      assertEquals(0, follower.waitFor());
      load.forEach(client -> assertThrows(CompletionException.class, client::join));

      long through = through(second);
      assertTrue(said.contains("through version " + through + ","), said);
      assertTrue(
          succeeds("restore", "--list", folder.resolve("saved")).contains(" to " + through + " "));
      List<String> held = quads(standby);
      List<Integer> writes = new ArrayList<>();
      for (List<Long> versions : acknowledged) {
        int within = (int) versions.stream().filter(version -> version <= through).count();
        // Only the write whose answer was lost may be in the prefix or not.
        boolean unanswered =
            within == versions.size()
                && held.contains(
                    "[] <urn:c%d> \"%d\" <urn:store:b> .".formatted(writes.size(), within));
        writes.add(within + (unanswered ? 1 : 0));
      }
      assertEquals(after(writes), held);
      for (int client = 0; client < CLIENTS; client++) {
        for (int number = 0; number <= writes.get(client); number++) {
          write(second, client, number).succeeded();
        }
      }
      assertEquals(
          after(writes.stream().map(count -> count + 1).toList()),
          quads(standby),
          "each repeat applies once");
    }
  }
}
