package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the folders of clusters that each release left when it was killed under 24 writers. Never
 * rewrite one. Its {@code writes.txt} has each write's number, and its version or, if it got no
 * answer, a dash.
 */
@Timeout(180)
class KilledClustersTest {

  @ParameterizedTest
  @ValueSource(strings = {"format-1", "format-3", "format-4"})
  void everyWriteIsWholeOrAbsentAndAppliesOnce(String format) throws IOException {
    try (TestCluster cluster =
        TestCluster.reopen(Path.of("src/test/old-clusters", format + "-killed.zip"))) {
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
