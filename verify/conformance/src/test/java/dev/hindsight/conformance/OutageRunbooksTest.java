package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbooks for gateways and the ledger. After each, the whole export is compared. */
@Timeout(400)
class OutageRunbooksTest {
  private static final String STEPS = "What to do";
  private static final List<String> ACKNOWLEDGED = new ArrayList<>();

  private static TestCluster cluster;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.up("--stores=drugs,genes", "--planners=1");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  @Timeout(200)
  void everyWriteIsThere() {
    cluster.command("up");
    assertEquals(
        ACKNOWLEDGED.stream().distinct().sorted().toList(),
        succeeds("export", "--url", cluster.gateway()).lines().sorted().toList());
  }

  private Runbook page(String name) {
    return new Runbook(
        name,
        cluster.gateway().toString(),
        folder,
        Map.of(
            "my-cluster",
            cluster.local().folder(),
            "http://127.0.0.1:7071",
            cluster.local().config().gateways().get(1)));
  }

  private static void besideWrites(IORunnable steps) throws IOException {
    SteadyWriter writer =
        new SteadyWriter(new Endpoint(cluster.local().config().gateways().get(1)));
    try (writer) {
      steps.run();
    }
    ACKNOWLEDGED.addAll(writer.acknowledged());
  }

  private static void writeAGene() {
    String triple = "<urn:gene:%d> <urn:p> <urn:o>".formatted(ACKNOWLEDGED.size());
    new Endpoint(cluster.gateway())
        .update("INSERT DATA { GRAPH <urn:store:genes> { " + triple + " } }", "")
        .succeeded();
    ACKNOWLEDGED.add(triple + " <urn:store:genes> .");
  }

  private static List<String> nodes(String pattern) {
    return cluster.local().names().stream().filter(name -> name.matches(pattern)).toList();
  }

  @Test
  void deadGateway() throws IOException {
    cluster.command("stop", "gateway-1");
    besideWrites(() -> page("dead-gateway.md").run(STEPS));
  }

  @Test
  void ledgerMajorityLost() throws IOException {
    besideWrites(
        () -> {
          cluster.wipe("ledger-1");
          cluster.wipe("ledger-2");
          page("ledger-majority-lost.md").run(STEPS);
        });
  }

  @Test
  void powerCut() throws IOException {
    writeAGene();
    cluster.signal("", "-KILL");
    cluster.command("down");
    page("power-cut.md").run(STEPS);
  }

  @Test
  void forcedStart() throws IOException {
    writeAGene();
    cluster.command("down");
    nodes("(?!genes-s0-r3).*").forEach(node -> cluster.command("start", node));
    page("forced-start.md").run(STEPS, line -> line.contains("--without"));
  }

  @Test
  void fencedStore() throws IOException {
    nodes("drugs-.*").forEach(node -> cluster.command("stop", node));
    writeAGene();
    cluster.command("down");
    for (String member : nodes("ledger-.*")) {
      cluster.wipe(member);
    }
    nodes("(ledger|drugs)-.*").forEach(node -> cluster.command("start", node));
    page("forced-start.md").run(STEPS, line -> line.contains("ledger-waive"));
    cluster.command("up");
    page("fenced-store.md").run(STEPS, line -> line.contains("cluster salvage"));
  }

  @Test
  void overloadAndSlowQuery() throws IOException {
    Files.writeString(folder.resolve("slow.rq"), "SELECT * { ?s ?p ?o }");
    besideWrites(
        () -> {
          page("overload.md").run(STEPS);
          page("slow-query.md").run(STEPS, line -> !line.contains("cancel"));
        });
  }
}
