package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Folders;
import dev.hindsight.node.config.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A root token that was put in place of the first, and then revoked, on a deployment with TLS. */
@Timeout(500)
class RevokedRootTest {
  private static final List<String> NODES = List.of("node-1", "node-2", "node-3");
  private static final String ROOT = "the-second-root-token";

  @TempDir Path folder;

  @Test
  void itStaysEndedWhenTheLedgerIsLostAndOnlyAForcedStartEndsTheOthers() throws IOException {
    int port = TestCluster.freePorts();
    String hosts = "127.0.0.1:%d\n".repeat(3).formatted(port + 4, port + 5, port + 6);
    succeeds(
        "cluster",
        "init",
        "--hosts=" + Files.writeString(folder.resolve("hosts"), hosts),
        "--out=" + out(),
        "--shards=1",
        "--gateways=1",
        "--port=" + port);
    String first = new Secrets(out()).rootToken();
    try (Machines machines = Machines.running(folder, out())) {
      machines.close();
      Files.writeString(folder.resolve("node-1/admin.token"), ROOT + "\n");
      for (String node : NODES) {
        machines.start(node);
      }
      machines.awaitReady();
      String boss =
          succeeds(as(ROOT, "token", "create", "boss", "--admin=*"))
              .replaceAll("(?s).*?(hs_[\\w-]+).*", "$1");
      succeeds(as(boss, "token", "revoke", "root"));
      assertEquals(List.of(boss), working(first, ROOT, boss));

      assertFalse(rebuild(machines, NODES).contains("hs_"));
      assertEquals(List.of(boss), working(first, ROOT, boss));

      String printed = rebuild(machines, NODES.subList(0, 2)).lines().toList().getLast();
      assertEquals(List.of(printed), working(first, ROOT, boss, printed));

      rebuild(machines, NODES);
      assertEquals(List.of(printed), working(first, ROOT, boss, printed));
    }
  }

  private Path out() {
    return folder.resolve("out");
  }

  /** Every node dies and loses its ledger, and these come back. Gives what the command prints. */
  private String rebuild(Machines machines, List<String> back) throws IOException {
    machines.close();
    List<Object> command = new ArrayList<>(List.of("cluster", "ledger-rebuild", "--dir", out()));
    for (String node : NODES) {
      Folders.delete(folder.resolve(node).resolve("data/ledger"));
      if (back.contains(node)) {
        machines.start(node);
      } else {
        command.add("--without=" + node);
      }
    }
    machines.await(back, report -> report.state().answers());
    String said = succeeds(command.toArray());
    machines.await(back, report -> report.state().isReady());
    return said;
  }

  private Object[] as(String token, String... command) throws IOException {
    List<Object> all = new ArrayList<>(List.of(command));
    all.add("--url=https://" + LocalCluster.open(out()).config().node("node-1").httpAddress());
    all.add("--authority=" + new Secrets(out()).authority());
    all.add("--token-file=" + Files.writeString(folder.resolve("token"), token));
    return all.toArray();
  }

  private List<String> working(String... tokens) throws IOException {
    List<String> working = new ArrayList<>();
    for (String token : tokens) {
      Shell shell = Shell.run(as(token, "token", "list"));
      if (shell.status() == 0) {
        working.add(token);
      } else {
        assertTrue(shell.error().contains("UNAUTHENTICATED"), shell.error());
      }
    }
    return working;
  }
}
