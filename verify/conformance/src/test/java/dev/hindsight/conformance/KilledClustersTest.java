package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the folders of clusters that each release left when it was killed or stopped under 24
 * writers. Never rewrite one. Its {@code writes.txt} has each write's number, and its version or,
 * if it got no answer, a dash.
 */
@Timeout(180)
class KilledClustersTest {

  @ParameterizedTest
  @ValueSource(strings = {"format-1", "format-3", "format-4"})
  void everyWriteIsWholeOrAbsentAndAppliesOnce(String format) throws IOException {
    try (TestCluster cluster = reopen(format + "-killed")) {
      assertWhole(cluster);
    }
  }

  /**
   * Three members and three replicas, with tokens and a named graph from before the writers. Those
   * of 0.5.0 are at level 2, and their logs have a rollback and a replay too.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.1.0-killed",
        "0.1.0-stopped",
        "0.2.0-killed",
        "0.2.0-stopped",
        "format-5-killed",
        "0.3.0-killed",
        "0.3.0-stopped",
        "0.4.0-killed",
        "0.4.0-stopped",
        "0.5.0-killed",
        "0.5.0-stopped"
      })
  void membersWhoseLogsDifferKeepEveryWriteTokenAndHome(String sample) throws IOException {
    try (TestCluster cluster = reopen(sample)) {
      assertWhole(cluster);
      Endpoint gateway = new Endpoint(cluster.gateway());
      String tokens = gateway.send("GET", "/tokens", new byte[0]).succeeded().text();
      assertTrue(tokens.contains("\"kept\"") && !tokens.contains("\"revoked\""), tokens);
      gateway.update("INSERT DATA { GRAPH <urn:homed> { <urn:x> <urn:new> 2 } }", "").succeeded();
      String predicates = gateway.send("GET", "/predicates", new byte[0]).succeeded().text();
      assertTrue(predicates.indexOf("urn:new") > predicates.indexOf("\"b\""), predicates);
    }
  }

  /** Two nodes were put back and went on. The third still has the write that they lost. */
  @Test
  void aCommitThatTheEarlierLedgerWentOnWithoutStaysOut() throws IOException {
    try (TestCluster cluster = reopen("0.3.0-dropped-commit")) {
      assertWhole(cluster);
      Path aside = cluster.local().folder().resolve("nodes/node-3/replica/aside");
      assertEquals(2, Folders.list(aside).size());
    }
  }

  private static TestCluster reopen(String sample) throws IOException {
    return TestCluster.reopen(Path.of("src/test/old-clusters", sample + ".zip"));
  }

  private static void assertWhole(TestCluster cluster) throws IOException {
    Endpoint gateway = new Endpoint(cluster.gateway());
    List<String[]> writes =
        Files.readAllLines(cluster.local().folder().resolve("writes.txt")).stream()
            .map(line -> line.split(" ", 2))
            .toList();
    List<String> found = subjects(gateway, "a");
    assertEquals(found, subjects(gateway, "b"));

    for (String[] write : writes) {
      String version = repeat(gateway, write[0]);
      if (!write[1].equals("-")) {
        assertTrue(found.contains("urn:w:" + write[0]), write[0]);
        assertEquals(write[1], version);
      }
    }
    List<String> all = writes.stream().map(write -> "urn:w:" + write[0]).sorted().toList();
    assertEquals(all, subjects(gateway, "a"));
    assertEquals(all, subjects(gateway, "b"));
  }

  /** A write that applied twice has two blank nodes, and so two rows. */
  private static List<String> subjects(Endpoint gateway, String store) {
    return gateway
        .query("SELECT ?s { GRAPH <urn:store:" + store + "> { ?s <urn:p> ?o } }", "", "text/csv")
        .succeeded()
        .text()
        .lines()
        .skip(1)
        .sorted()
        .toList();
  }

  private static String repeat(Endpoint gateway, String number) {
    String text =
        "INSERT DATA { GRAPH <urn:store:a> { <urn:w:%1$s> <urn:p> [] } GRAPH <urn:store:b> { <urn:w:%1$s> <urn:p> [] } }"
            .formatted(number);
    return gateway
        .send(
            "POST",
            "/update",
            text.getBytes(UTF_8),
            "Content-Type",
            "application/sparql-update",
            "Idempotency-Key",
            "w" + number)
        .succeeded()
        .header("Hindsight-Version");
  }
}
