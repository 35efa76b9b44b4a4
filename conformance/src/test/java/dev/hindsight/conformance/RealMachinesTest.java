package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.Main;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.cli.local.Operator;
import dev.hindsight.cli.local.Patience;
import dev.hindsight.cli.node.NodeReport;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code cluster init} writes, run by {@code hindsight node} as on real machines. */
class RealMachinesTest {
  private final List<Process> nodes = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  private void startOnItsOwnFiles(Path out, String name) throws IOException {
    Path machine = Files.createDirectory(folder.resolve(name));
    for (Path file : Folders.list(out.resolve("nodes").resolve(name))) {
      Files.copy(file, machine.resolve(file.getFileName()));
    }
    Files.copy(out.resolve("cluster.json"), machine.resolve("cluster.json"));
    start(name);
  }

  private void start(String name) throws IOException {
    Path machine = folder.resolve(name);
    nodes.add(
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "node",
                "--config=" + machine.resolve("cluster.json"),
                "--name=" + name,
                "--data=" + machine.resolve("data"),
                "--loops=1")
            .redirectErrorStream(true)
            .redirectOutput(machine.resolve("log").toFile())
            .start());
  }

  private String tokenFile(String token) throws IOException {
    return "--token-file=" + Files.writeString(Files.createTempFile(folder, "token", ""), token);
  }

  private void awaitReady(Path out) throws IOException {
    await(out, report -> report.state().isReady());
  }

  private void await(Path out, Predicate<NodeReport> wanted) throws IOException {
    LocalCluster cluster = LocalCluster.open(out);
    try (Operator operator = cluster.connect()) {
      assertTrue(
          Patience.await(
              Duration.ofMinutes(3),
              () -> operator.reports(cluster.names()).values().stream().allMatch(wanted)));
    }
  }

  @Test
  void nodesAndClientsUseTheGeneratedCredentials() throws IOException {
    int port = TestCluster.freePorts();
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1\n");
    Path out = folder.resolve("out");
    succeeds(
        "cluster",
        "init",
        "--hosts",
        hosts,
        "--out",
        out,
        "--stores",
        "a,b",
        "--replicas",
        1,
        "--port",
        port,
        "--node-port",
        port + 1);
    startOnItsOwnFiles(out, "node-1");
    awaitReady(out);
    String url = "--url=https://127.0.0.1:" + port;
    String trust = "--authority=" + out.resolve("authority.pem");
    String admin = "--token-file=" + out.resolve("admin.token");
    String insert = "INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }";
    String ask = "ASK { ?s ?p ?o }";

    failsWith("--authority", "query", url, admin, ask);
    failsWith("UNAUTHENTICATED", "query", url, trust, ask);
    succeeds("update", url, trust, admin, insert);
    String token = succeeds("token", "create", "ann", "--read", "a", url, trust, admin);
    String ann = tokenFile(token);
    assertEquals("false\n", succeeds("query", url, trust, ann, ask));
    failsWith("FORBIDDEN", "update", url, trust, ann, insert);
    succeeds("token", "revoke", "ann", url, trust, admin);
    failsWith("UNAUTHENTICATED", "query", url, trust, ann, ask);

    succeeds("cluster", "add-node", "--dir", out, "--host", "127.0.0.1:" + (port + 2));
    startOnItsOwnFiles(out, "node-2");
    awaitReady(out);
    succeeds("cluster", "drain", "node-1", "--dir", out);
    assertEquals("true\n", succeeds("query", url, trust, admin, "--cache", "off", ask));

    String heir = tokenFile(succeeds("token", "create", "heir", "--admin", "*", url, trust, admin));
    succeeds("token", "revoke", "root", url, trust, heir);
    stop();
    Folders.delete(folder.resolve("node-1/data/ledger"));
    start("node-1");
    start("node-2");
    await(out, report -> report.state().answers());
    String rebuilt =
        tokenFile(succeeds("cluster", "ledger-rebuild", "--dir", out).lines().toList().getLast());
    awaitReady(out);
    // The gateway may hear where node-2 is a moment after it hears what node-2 holds.
    assertTrue(
        Patience.await(
            Duration.ofMinutes(1),
            () -> Shell.run("query", url, trust, rebuilt, ask).out().equals("true\n")));
    succeeds("token", "create", "ann", "--read", "a", url, trust, rebuilt);
    failsWith("UNAUTHENTICATED", "query", url, trust, admin, ask);
    failsWith("UNAUTHENTICATED", "query", url, trust, heir, ask);
  }
}
