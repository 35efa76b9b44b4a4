package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Folders;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After a forced start one token works, and the operator has it. */
@Timeout(500)
class RebuildTokensTest {
  /** That node never runs. */
  private static final String FORCED = "--without=node-2";

  private static final String NODE = "node-1";

  @TempDir Path folder;
  private Path out;
  private Machines machines;

  @BeforeEach
  void start() throws IOException {
    int port = TestCluster.freePorts();
    out = folder.resolve("out");
    succeeds(
        "cluster",
        "init",
        "--hosts=" + Files.writeString(folder.resolve("hosts"), "127.0.0.1\n"),
        "--out=" + out,
        "--replicas=1",
        "--shards=1",
        "--port=" + port,
        "--node-port=" + (port + 4));
    machines = Machines.running(folder, out);
    succeeds("cluster", "add-node", "--dir", out, "--host=127.0.0.1:" + (port + 8));
    Shell write =
        call(new Secrets(out).rootToken(), NODE, "update", "INSERT DATA { [] <urn:p> 1 }");
    assertEquals(0, write.status(), write.error());
  }

  @AfterEach
  void stop() {
    machines.close();
  }

  /** Stops every node, and starts the member alone. */
  private void loseLedger() throws IOException {
    machines.close();
    Folders.delete(folder.resolve(NODE).resolve("data/ledger"));
    machines.start(NODE);
    awaitAnswer(NODE);
  }

  private void awaitAnswer(String node) throws IOException {
    try (AdminClient operator = LocalCluster.open(out).connect()) {
      assertTrue(
          Polling.await(Duration.ofMinutes(2), () -> operator.report(node).state().answers()));
    }
  }

  private Shell call(String token, String gateway, String command, String argument)
      throws IOException {
    return Shell.run(
        command,
        argument,
        "--url=https://" + LocalCluster.open(out).config().node(gateway).httpAddress(),
        "--authority=" + new Secrets(out).authority(),
        "--token-file=" + Files.writeString(folder.resolve("token"), token));
  }

  private boolean works(String token, String gateway) throws IOException {
    Shell shell = call(token, gateway, "token", "list");
    assertTrue(shell.status() == 0 || shell.error().contains("UNAUTHENTICATED"), shell.error());
    return shell.status() == 0;
  }

  private void addGateway(String name, String token) throws IOException {
    int port = TestCluster.freePorts();
    succeeds(
        "cluster", "add-gateway", "--dir", out, "--host=127.0.0.1:" + port, "--port", port + 1);
    Files.writeString(new Secrets(out).issuedTo(name).adminToken(), token);
  }

  @Test
  void itEndsTheRootTokensOfGatewaysThatDoNotAnswer() throws IOException {
    addGateway("gateway-1", "only-on-its-machine");
    machines.startOnItsOwnFiles("gateway-1");
    machines.awaitReady();
    Files.delete(new Secrets(out).issuedTo("gateway-1").adminToken());
    assertTrue(works("only-on-its-machine", "gateway-1"));
    addGateway("gateway-2", "only-in-the-operators-folder");
    loseLedger();

    String printed =
        succeeds("cluster", "ledger-rebuild", FORCED, "--dir", out).lines().toList().getLast();

    Folders.delete(folder.resolve("gateway-1/data"));
    machines.start("gateway-1");
    machines.startOnItsOwnFiles("gateway-2");
    machines.awaitReady();
    assertEquals(
        List.of(true, false, false),
        List.of(
            works(printed, "gateway-1"),
            works("only-on-its-machine", "gateway-1"),
            works("only-in-the-operators-folder", "gateway-2")));
  }

  @Test
  void itWaitsForAGatewayThatAnswersLate() throws Exception {
    addGateway("gateway-1", "never-noted");
    machines.close();
    machines.startOnItsOwnFiles("gateway-1");
    Files.delete(new Secrets(out).issuedTo("gateway-1").adminToken());
    awaitAnswer("gateway-1");

    machines.signal("gateway-1", "-STOP");
    machines.start(NODE);
    var rebuild =
        CompletableFuture.runAsync(
            () -> succeeds("cluster", "ledger-rebuild", FORCED, "--dir", out));
    Fiber.sleepNanos(14_000_000_000L);
    machines.signal("gateway-1", "-CONT");
    rebuild.join();

    machines.awaitReady();
    assertFalse(works("never-noted", "gateway-1"));
  }

  @Test
  void twoAtOnceTakeTurns() throws Exception {
    loseLedger();
    List<Process> commands = new ArrayList<>();
    try (FileChannel lock = FileChannel.open(out.resolve("ledger.lock"), CREATE, WRITE);
        FileLock _ = lock.lock()) {
      for (int started = 0; started < 2; started++) {
        commands.add(Machines.program("cluster", "ledger-rebuild", FORCED, "--dir=" + out).start());
      }
      assertFalse(commands.getFirst().waitFor(Duration.ofSeconds(15)));
      assertFalse(Files.exists(out.resolve("rebuild.token")));
    } finally {
      commands.forEach(command -> command.onExit().join());
    }
    machines.awaitReady();
    List<Boolean> working = new ArrayList<>();
    for (Process command : commands) {
      List<String> said = command.inputReader(UTF_8).readAllLines();
      assertEquals(0, command.exitValue(), said.toString());
      working.add(works(said.getLast(), NODE));
    }
    assertEquals(List.of(false, true), working.stream().sorted().toList());
    assertFalse(Files.exists(out.resolve("rebuild.token")));
  }

  @Test
  void theTokenOfOneThatCouldNotPrintItIsKeptButNotUsedAgain() throws IOException {
    loseLedger();
    Shell.interruptAtOutput("cluster", "ledger-rebuild", FORCED, "--dir", out);
    machines.awaitReady();
    failsWith("no store", "cluster", "ledger-waive", "none", "--dir", out);
    String kept = Files.readAllLines(out.resolve("rebuild.token")).getLast();
    assertTrue(works(kept, NODE));

    loseLedger();
    String printed =
        succeeds("cluster", "ledger-rebuild", FORCED, "--dir", out).lines().toList().getLast();
    machines.awaitReady();
    assertTrue(works(printed, NODE));
    assertFalse(works(kept, NODE));

    Shell.interruptAtOutput("cluster", "ledger-rebuild", FORCED, "--dir", out);
    String handedOver =
        succeeds("cluster", "ledger-rebuild", "--dir", out).lines().toList().getLast();
    assertEquals(List.of(true, false), List.of(works(handedOver, NODE), works(printed, NODE)));
  }
}
