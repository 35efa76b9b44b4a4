package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Folders;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clusters of processes that lose their power, and more. */
@Timeout(400)
class ColdStartsTest {
  private static final String VALUES = "SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o";
  private static final String WRITE =
      "INSERT DATA { <urn:s> <urn:p> 'a' GRAPH <urn:store:b> { <urn:s> <urn:p> 'b' } GRAPH <urn:store:c> { <urn:s> <urn:p> 'c' } }";
  private static final String ALL = "?o\n\"a\"\n\"b\"\n\"c\"\n";

  @TempDir Path folder;

  /** What a command prints the first time that it succeeds. */
  private static String firstAnswer(Object... command) {
    AtomicReference<Shell> last = new AtomicReference<>();
    assertTrue(
        Polling.await(
            Duration.ofMinutes(2), () -> last.updateAndGet(_ -> Shell.run(command)).status() == 0),
        () -> last.get().error());
    return last.get().out();
  }

  @Test
  void afterAPowerCutItStartsByItselfWithOneOfThreeStoresDead() throws IOException {
    try (TestCluster cluster =
        TestCluster.up("--stores=a,b,c", "--replicas=1", "--gateways=1", "--planners=1")) {
      LocalCluster local = cluster.local();
      String url = "--url=" + cluster.gateway();
      succeeds("update", url, WRITE);
      local.names().forEach(node -> local.process(node).kill());
      local.names().stream()
          .filter(node -> !node.startsWith("c-"))
          .forEach(node -> cluster.command("start", node));

      assertEquals(
          "?o\n\"a\"\n\"b\"\n",
          firstAnswer(
              "query", url, VALUES.replace("{", "FROM <urn:store:a> FROM <urn:store:b> {")));
      succeeds("update", url, "INSERT DATA { GRAPH <urn:new> { <urn:s> <urn:p> 'd' } }");
      Endpoint.Reply refusal =
          new Endpoint(cluster.gateway()).query(VALUES, "copies=off", Endpoint.TSV);
      assertTrue(refusal.status() == 503 && refusal.text().contains("store c"), refusal::text);

      cluster.command("up");
      assertEquals(ALL + "\"d\"\n", succeeds("query", url, VALUES));
    }
  }

  /**
   * Three machines in three zones, each with a member of the ledger and a replica of each store.
   */
  private Path init() throws IOException {
    int port = TestCluster.freePorts();
    Path hosts =
        Files.writeString(
            folder.resolve("hosts"), "127.0.0.1 east\n127.0.0.1 west\n127.0.0.1 north\n");
    Path out = folder.resolve("out");
    succeeds(
        "cluster",
        "init",
        "--hosts=" + hosts,
        "--out=" + out,
        "--stores=a,b,c",
        "--shards=1",
        "--port=" + port,
        "--node-port=" + (port + 4));
    return out;
  }

  private Object[] asking(Path out, String token, String... command) throws IOException {
    return Stream.concat(
            Stream.of(command),
            Stream.of(
                "--url=" + LocalCluster.open(out).config().gateways().getFirst(),
                "--authority=" + new Secrets(out).authority(),
                "--token-file=" + Files.writeString(folder.resolve("token"), token)))
        .toArray();
  }

  @Test
  void afterTheLossOfEveryLedgerDiskItStartsByItselfWithItsTokens() throws IOException {
    Path out = init();
    try (Machines machines = Machines.running(folder, out)) {
      String root = new Secrets(out).rootToken();
      String heir = succeeds(asking(out, root, "token", "create", "heir", "--admin=*"));
      String ann = succeeds(asking(out, root, "token", "create", "ann", "--read=*"));
      succeeds(asking(out, heir, "update", WRITE));
      succeeds(asking(out, heir, "token", "revoke", "root"));
      succeeds(asking(out, heir, "token", "revoke", "ann"));
      machines.close();
      for (String node : LocalCluster.open(out).names()) {
        Folders.delete(folder.resolve(node).resolve("data/ledger"));
        machines.start(node);
      }

      assertEquals(ALL, firstAnswer(asking(out, heir, "query", VALUES)));
      failsWith("UNAUTHENTICATED", asking(out, root, "query", VALUES));
      failsWith("UNAUTHENTICATED", asking(out, ann, "query", VALUES));
    }
  }

  @Test
  void aZoneThatStaysDarkIsExcusedByNameAndLaterRejoins() throws IOException {
    Path out = init();
    try (Machines machines = Machines.running(folder, out)) {
      String root = new Secrets(out).rootToken();
      succeeds(asking(out, root, "update", WRITE));
      machines.close();
      machines.start("node-1");
      machines.start("node-2");

      failsWith("no node or zone", "cluster", "ledger-rebuild", "--without=south", "--dir", out);
      String said = succeeds("cluster", "ledger-rebuild", "--without=north", "--dir", out);
      assertTrue(said.contains("may lack acknowledged writes until it hears from node-3"), said);
      String heir = said.lines().toList().getLast();
      assertEquals(ALL, firstAnswer(asking(out, heir, "query", VALUES)));
      failsWith("UNAUTHENTICATED", asking(out, root, "query", VALUES));

      machines.start("node-3");
      machines.awaitReady();
    }
  }
}
