package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Folders;
import dev.hindsight.node.config.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code cluster salvage} on a deployment, which has TLS and tokens. */
@Timeout(500)
class SalvageCommandTest {
  private static final String VALUES = "SELECT ?o { GRAPH ?g { ?s <urn:p> ?o } } ORDER BY ?o";

  @TempDir Path folder;
  private Path out;
  private Machines machines;
  private String token;

  /** The first node has the gateway and store b. The second has the ledger and store a. */
  @BeforeEach
  void start() throws IOException {
    int port = TestCluster.freePorts();
    out = folder.resolve("out");
    String hosts = "127.0.0.1:%d\n127.0.0.1:%d\n".formatted(port + 4, port + 5);
    succeeds(
        "cluster",
        "init",
        "--hosts=" + Files.writeString(folder.resolve("hosts"), hosts),
        "--out=" + out,
        "--stores=a,b",
        "--replicas=1",
        "--shards=1",
        "--ledgers=1",
        "--gateways=1",
        "--port=" + port);
    machines = Machines.running(folder, out);
    token = new Secrets(out).rootToken();
  }

  @AfterEach
  void stop() {
    machines.close();
  }

  private Object[] client(String command, String text) throws IOException {
    return new Object[] {
      command,
      text,
      "--url=https://" + LocalCluster.open(out).config().node("node-1").httpAddress(),
      "--authority=" + new Secrets(out).authority(),
      "--token-file=" + Files.writeString(folder.resolve("token"), token)
    };
  }

  @ParameterizedTest
  @CsvSource({"--load, ?o \"1\" \"3\" \"4\"", "--discard, ?o \"1\""})
  void itListsAWriteThatItWouldTearAndGoesOnAsItIsTold(String choice, String values)
      throws IOException {
    succeeds(client("update", "INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> '1' } }"));
    machines.close();
    Path data = folder.resolve("node-2/data");
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve("old").resolve(data.relativize(file)));
      }
    }
    machines.start("node-1");
    machines.start("node-2");
    machines.awaitReady();
    succeeds(
        client(
            "update",
            "INSERT DATA { <urn:s> <urn:p> '2' GRAPH <urn:store:b> { [] <urn:p> '3', '4' } }"));
    machines.close();
    Folders.delete(data);
    Files.move(folder.resolve("old"), data);
    machines.start("node-2");
    token = succeeds("cluster", "ledger-waive", "b", "--dir", out).lines().toList().getLast();
    machines.start("node-1");
    machines.await(report -> report.state().answers());

    Shell asked = Shell.run("cluster", "salvage", "b", "--dir", out);
    assertEquals(1, asked.status());
    assertTrue(asked.out().contains("to a and b"), asked::toString);
    assertTrue(asked.error().matches("(?s).*--load.*--discard.*"), asked::toString);
    failsWith("cluster salvage b", client("query", VALUES));
    String said = succeeds("cluster", "salvage", "b", choice, "--dir", out);

    machines.awaitReady();
    assertEquals(values, succeeds(client("query", VALUES)).strip().replace('\n', ' '));
    for (String line : said.lines().filter(each -> each.contains("hindsight load")).toList()) {
      succeeds(client("load", line.replace("hindsight load", "").strip()));
    }
    assertEquals(
        "?o \"1\" \"3\" \"4\"", succeeds(client("query", VALUES)).strip().replace('\n', ' '));
    assertTrue(succeeds("cluster", "salvage", "b", "--dir", out).contains("not fenced"));
    failsWith("no store c", "cluster", "salvage", "c", "--dir", out);
    failsWith("a store's name", "cluster", "salvage", "../b", "--dir", out);
  }
}
