package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Moves;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.cli.Main;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.sharding.MoveSteps;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command has done all that it reports. */
@Timeout(400)
class OperatorCommandsTest {
  private static Shard shardOf(String store, TestCluster cluster) throws IOException {
    try (AdminClient operator = cluster.local().connect()) {
      Layout layout = operator.layout();
      return layout.shardsOf(layout.store(store).id()).getFirst();
    }
  }

  private static List<String> followers(String store, TestCluster cluster) throws IOException {
    return shardOf(store, cluster).followers().stream().map(each -> each.node()).toList();
  }

  @Test
  void mirrorsAndReadOnlyReplicasMoveWithADrain() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      cluster.command("add-node");
      cluster.command("add-store", "b", "--replicas=1", "--on=node-2");
      cluster.command("add-mirror", "a=b");
      cluster.command("drain", "node-2", "--on=node-3");
      assertEquals(List.of("node-3"), followers("a", cluster));
      cluster.command("drop-mirror", "a=b");
      assertEquals(List.of(), followers("a", cluster));

      cluster.command("add-replica", "a", "--on=node-2", "--read-only");
      cluster.command("drain", "node-2", "--on=node-3");
      assertEquals(List.of("node-3"), followers("a", cluster));
    }
  }

  @Test
  void aMirrorGetsItsCopyOnceItsStoreOrAnotherMirrorLeavesTheNode() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      cluster.command("add-store", "b", "--replicas=1", "--on=node-2");
      cluster.command("add-store", "c", "--replicas=1", "--on=node-2");
      cluster.command("add-mirror", "a=c");
      cluster.command("add-mirror", "a=b");
      cluster.command("drop-mirror", "a=c");
      assertEquals(List.of("node-2"), followers("a", cluster));

      cluster.command("add-replica", "a", "--on=node-2");
      cluster.command("drop-replica", "a", "--on=node-2");
      assertEquals(List.of("node-2"), followers("a", cluster));
    }
  }

  @Test
  void aNodeIsRemovedOnlyOnceItHasHandedTheLogOver() throws Exception {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      cluster.command("add-store", "b", "--replicas=2", "--on=node-1,node-2");
      cluster.command("stop", "node-2");
      try (AdminClient operator = cluster.local().connect()) {
        operator
            .ledger()
            .amend(new LayoutChange.DropNode(shardOf("b", cluster).id(), "node-2"))
            .join();
      }
      var removal = CompletableFuture.runAsync(() -> cluster.command("remove-node", "node-2"));
      assertThrows(TimeoutException.class, () -> removal.get(2, TimeUnit.SECONDS));
      cluster.local().start("node-2");
      removal.join();
    }
  }

  @Test
  void aChangeThatTooFewStoresCanKeepAddsNoNode() throws IOException {
    try (TestCluster cluster =
        TestCluster.up(
            "--stores=a", "--replicas=1", "--ledgers=1", "--gateways=1", "--planners=1")) {
      cluster.command("stop", "a-s0-r1");
      List<String> before = cluster.local().names();
      failsWith("store a", "cluster", "add-store", "b", "--dir", cluster.local().folder());
      assertEquals(before, cluster.local().names());
    }
  }

  @Test
  void aDrainVoidsTheStepsChosenBeforeItAndLeavesNoMarkIfItIsRefused() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      failsWith(
          "no other node",
          "cluster",
          "drain",
          "node-1",
          "--on=node-1",
          "--dir",
          cluster.local().folder());
      try (AdminClient operator = cluster.local().connect()) {
        Catalog before = operator.ledger().snapshot().join();
        LayoutChange step =
            new MoveSteps(before, true)
                .begin(new Moves.Move(0, "node-1", "node-2", false, "a full disk"));
        cluster.command("drain", "node-2");
        assertAll(
            () -> assertFalse(new ShardingSettings(before).isDrained("node-1")),
            () ->
                assertThrows(
                    HindsightException.class, () -> Fiber.await(operator.ledger().amend(step))));
      }
    }
  }

  /** Its output fails just when it tells of the new voter. */
  private static void interruptDrain(TestCluster cluster) {
    Shell.interruptAtOutput(
        "cluster", "drain", "node-2", "--on=node-3,node-4", "--dir", cluster.local().folder());
  }

  @Test
  void aDrainWhoseTargetDiedGoesOnWithAnother() throws Exception {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      for (int added = 0; added < 4; added++) {
        cluster.command("add-node");
      }
      cluster.command("add-store", "b", "--replicas=3", "--on=node-1,node-2,node-5");
      interruptDrain(cluster);
      cluster.local().process("node-3").kill();
      cluster.command("drain", "node-2", "--on=node-4");
      assertEquals(List.of("node-1", "node-5", "node-4"), shardOf("b", cluster).voters());
    }
  }

  @Test
  void aDrainThatIsRunAgainCountsNoVoterThatAnotherDrainMade() throws Exception {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      for (int added = 0; added < 4; added++) {
        cluster.command("add-node");
      }
      cluster.command("add-store", "b", "--replicas=3", "--on=node-1,node-2,node-5");
      // As a drain of node-2 leaves things if it is killed while node-3 copies.
      try (AdminClient operator = cluster.local().connect()) {
        Moves.Move move =
            new Moves.Move(shardOf("b", cluster).id(), "node-2", "node-3", false, "a drain");
        operator
            .ledger()
            .amend(new MoveSteps(operator.ledger().snapshot().join(), false).begin(move))
            .join();
      }
      cluster.command("drain", "node-5", "--on=node-3");
      cluster.command("drain", "node-2", "--on=node-3,node-4");
      assertEquals(List.of("node-1", "node-3", "node-4"), shardOf("b", cluster).voters());
    }
  }

  @Test
  void theLastGatewayStaysThoughAnotherCommandRemovedTheOtherMeanwhile() throws Exception {
    try (TestCluster cluster =
        TestCluster.up("--replicas=1", "--ledgers=1", "--gateways=2", "--planners=1")) {
      LocalCluster asOpenedBefore = cluster.local();
      cluster.command("remove-node", "gateway-1");
      assertThrows(
          RuntimeException.class,
          () ->
              asOpenedBefore.reconfigure(
                  present ->
                      present.withNodes(
                          present.nodes().stream()
                              .filter(node -> !node.has(Role.GATEWAY))
                              .toList())));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainThatWasInterruptedEndsWithAsManyVotersAsItBeganWith(boolean split) throws Exception {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      cluster.command("add-node");
      cluster.command("add-node");
      cluster.command("add-store", "b", "--replicas=1", "--on=node-2");
      interruptDrain(cluster);
      assertEquals(2, shardOf("b", cluster).voters().size());
      if (split) {
        cluster.command("split", "b");
      }
      cluster.command("drain", "node-2", "--on=node-3,node-4");
      assertEquals(1, shardOf("b", cluster).voters().size());
    }
  }

  @Test
  void aDrainDoesNotRefillANodeThatWasDrained(@TempDir Path folder) throws IOException {
    Path out = init(folder, 3, "--replicas=1", "--shards=3");
    try (Machines _ = Machines.running(folder, out)) {
      succeeds("cluster", "drain", "node-2", "--dir", out);
      succeeds("cluster", "drain", "node-3", "--dir", out);
      try (AdminClient operator = LocalCluster.open(out).connect()) {
        assertEquals(3, operator.layout().shardsOn("node-1").size());
      }
    }
  }

  @Test
  void aMirrorOutlastsATimeOnItsOwnStoresNode() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      for (int added = 0; added < 3; added++) {
        cluster.command("add-node");
      }
      cluster.command("add-store", "host", "--replicas=1", "--on=node-2");
      cluster.command("add-store", "genes", "--replicas=1", "--on=node-3");
      cluster.command("add-mirror", "genes=host");
      cluster.command("drain", "node-2", "--on=node-3");
      cluster.command("add-replica", "host", "--on=node-4");
      assertEquals(List.of("node-4"), followers("genes", cluster));
    }
  }

  @Test
  void anAddedNodeIsNeverNamedAfterANodeThatItsFolderLacks(@TempDir Path folder) throws Exception {
    Path out = init(folder, 1, "--replicas=1", "--shards=1");
    try (Machines _ = Machines.running(folder, out)) {
      int port = TestCluster.freePorts();
      String older = Files.readString(out.resolve("cluster.json"));
      succeeds("cluster", "add-node", "--dir", out, "--host=127.0.0.1:" + port);
      String first = LocalCluster.open(out).names().getLast();
      Files.writeString(out.resolve("cluster.json"), older);
      Folders.delete(out.resolve("nodes").resolve(first));

      Shell.failsWith(first, "cluster", "add-node", "--dir", out, "--host=127.0.0.1:" + port);
      succeeds("cluster", "add-node", "--dir", out, "--host=127.0.0.1:" + (port + 1));
      assertFalse(LocalCluster.open(out).names().contains(first));
    }
  }

  @Test
  void aReplacementThatRunsIsNotReplacedFromAnOlderFolder(@TempDir Path folder) throws Exception {
    Path out = init(folder, 1, "--replicas=1", "--shards=1");
    try (Machines machines = Machines.running(folder, out)) {
      int port = TestCluster.freePorts();
      succeeds("cluster", "add-node", "--dir", out, "--host=127.0.0.1:" + port);
      String name = LocalCluster.open(out).names().getLast();
      String older = Files.readString(out.resolve("cluster.json"));
      succeeds("cluster", "replace", name, "--dir", out, "--host=127.0.0.1:" + (port + 1));
      machines.startOnItsOwnFiles(name);
      machines.awaitReady();
      Files.writeString(out.resolve("cluster.json"), older);

      Shell.failsWith(
          "still running",
          "cluster",
          "replace",
          name,
          "--dir",
          out,
          "--host=127.0.0.1:" + (port + 2));
    }
  }

  @Test
  void commandsSideBySideAddANodeEach(@TempDir Path folder) throws Exception {
    Path out = init(folder, 3, "--replicas=1", "--shards=1");
    try (Machines _ = Machines.running(folder, out)) {
      int port = TestCluster.freePorts();
      List<Process> commands = new ArrayList<>();
      try (FileChannel lock = FileChannel.open(out.resolve("cluster.lock"), CREATE, WRITE);
          FileLock _ = lock.lock()) {
        for (int host = 0; host < 2; host++) {
          commands.add(
              Machines.program(
                      "cluster", "add-node", "--dir=" + out, "--host=127.0.0.1:" + (port + host))
                  .redirectOutput(folder.resolve("said-" + host).toFile())
                  .start());
        }
        Fiber.sleepNanos(10_000_000_000L);
      }
      for (Process command : commands) {
        assertEquals(0, command.waitFor());
      }
      assertEquals(5, LocalCluster.open(out).names().size());
    }
  }

  @Test
  void aNodeIsNotRemovedAndGivenAReplicaSideBySide(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      Path dir = cluster.local().folder();
      List<Process> commands = new ArrayList<>();
      try (FileChannel lock = FileChannel.open(dir.resolve("cluster.lock"), CREATE, WRITE);
          FileLock _ = lock.lock()) {
        for (String command : List.of("remove-node node-2", "add-replica a --on=node-2")) {
          commands.add(
              Machines.program(("cluster " + command + " --dir=" + dir).split(" "))
                  .redirectOutput(folder.resolve("said-" + commands.size()).toFile())
                  .start());
          commands.getLast().waitFor(Duration.ofSeconds(8));
        }
      }
      assertEquals(1, commands.getFirst().waitFor() + commands.getLast().waitFor());
      assertEquals(
          cluster.local().names().contains("node-2"),
          shardOf("a", cluster).nodes().contains("node-2"));
    }
  }

  @Test
  void aLongCommandKeepsWhatAnotherSetMeanwhile() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      LocalCluster asOpenedBefore = cluster.local();
      cluster.command("set", "--no-copy=a");
      asOpenedBefore.addNode("node-", Role.REPLICA);
      assertEquals(List.of("a"), cluster.local().config().settings().noCopy());
    }
  }

  @Test
  void theLastRunningGatewayIsNotRestarted() throws IOException {
    try (TestCluster cluster =
        TestCluster.up("--replicas=1", "--ledgers=1", "--gateways=2", "--planners=1")) {
      LocalCluster local = cluster.local();
      local.process(local.config().namesWith(Role.GATEWAY).getLast()).kill();
      failsWith("no other gateway", "cluster", "restart", "gateway-1", "--dir", local.folder());
    }
  }

  private static Path init(Path folder, int machines, String replicas, String shards)
      throws IOException {
    return init(folder, "127.0.0.1\n".repeat(machines), replicas, shards);
  }

  private static Path init(Path folder, String lines, String replicas, String shards)
      throws IOException {
    int port = TestCluster.freePorts();
    Path out = folder.resolve("out");
    Path hosts = Files.writeString(folder.resolve("hosts"), lines);
    succeeds(
        "cluster",
        "init",
        "--hosts=" + hosts,
        "--out=" + out,
        replicas,
        shards,
        "--port=" + port,
        "--node-port=" + (port + 4));
    return out;
  }

  @Test
  void aNewGatewayDoesNotGetARootTokenThatWasReplaced(@TempDir Path folder) throws IOException {
    Path out = init(folder, 1, "--replicas=1", "--shards=1");
    Secrets operator = new Secrets(out);
    String name = LocalCluster.open(out).names().getFirst();
    Files.writeString(operator.issuedTo(name).adminToken(), "the-present-token");
    try (Machines machines = Machines.running(folder, out)) {
      succeeds(
          "cluster", "add-gateway", "--dir", out, "--host=127.0.0.1:" + TestCluster.freePorts());
      assertNotEquals(operator.rootToken(), operator.issuedTo("gateway-1").rootToken());

      // Nor one that no gateway can judge, here since they show another authority's certificate.
      Path other = Files.createDirectory(folder.resolve("other"));
      Secrets stranger = new Secrets(init(other, 1, "--replicas=1", "--shards=1"));
      Path machine = folder.resolve(name);
      Secrets foreign = stranger.issuedTo(name);
      Files.copy(foreign.certificate(), machine.resolve("https-certificate.pem"));
      Files.copy(foreign.key(), machine.resolve("https-key.pem"));
      machines.process(name).destroyForcibly().onExit().join();
      machines.start(name);
      try (AdminClient admin = LocalCluster.open(out).connect()) {
        assertTrue(
            Polling.await(Duration.ofMinutes(2), () -> admin.report(name).state().isReady()));
      }
      String host = "--host=127.0.0.1:" + TestCluster.freePorts();
      succeeds("cluster", "add-gateway", "--dir", out, host);
      assertNotEquals(operator.rootToken(), operator.issuedTo("gateway-2").rootToken());
    }
  }

  @Test
  void revokingRootEndsTheTokenOfAGatewayThatHasNeverRun(@TempDir Path folder) throws IOException {
    Path out = init(folder, 1, "--replicas=1", "--shards=1");
    Secrets operator = new Secrets(out);
    Path present = operator.issuedTo("node-1").adminToken();
    Files.writeString(present, "the-present-token");
    try (Machines machines = Machines.running(folder, out)) {
      int port = TestCluster.freePorts();
      succeeds(
          "cluster", "add-gateway", "--dir", out, "--host=127.0.0.1:" + port, "--port", port + 1);
      List<URI> gateways = LocalCluster.open(out).config().gateways();
      String first = "--url=" + gateways.getFirst();
      String trust = "--authority=" + operator.authority();
      String made =
          succeeds("token", "create", "heir", "--admin=*", first, trust, "--token-file=" + present);
      Path heir =
          Files.writeString(folder.resolve("heir"), made.replaceFirst("(?s).*(hs_\\w+).*", "$1"));
      succeeds("token", "revoke", "root", first, trust, "--token-file=" + heir);
      machines.startOnItsOwnFiles("gateway-1");
      machines.awaitReady();
      String own = "--token-file=" + operator.issuedTo("gateway-1").adminToken();
      failsWith("UNAUTHENTICATED", "query", "--url=" + gateways.getLast(), trust, own, "ASK {}");
    }
  }

  @Test
  void aShardIsSplitWhileAnotherIsDownButNotHalfOfAStore() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      cluster.command("add-store", "b", "--replicas=1", "--shards=2", "--on=node-1,node-2");
      cluster.local().process("node-2").kill();
      failsWith("node-2", "cluster", "split", "b", "--dir", cluster.local().folder());
      assertEquals(Shard.NO_PARENT, shardOf("b", cluster).parent());
      cluster.command("split", "b", "--shard=0");
    }
  }

  @Test
  void newCertificatesLeaveAGatewaysRootTokenAlone(@TempDir Path folder) throws IOException {
    Path out = init(folder, 1, "--replicas=1", "--shards=1");
    Secrets own = new Secrets(out).issuedTo("node-1");
    Files.writeString(own.adminToken(), "the-present-token");
    String certificate = Files.readString(own.certificate());
    succeeds("cluster", "renew", "--dir", out);
    assertNotEquals(certificate, Files.readString(own.certificate()));
    assertEquals("the-present-token", own.rootToken());
  }

  @Test
  void aReplacementKeepsTheZoneAndThePorts(@TempDir Path folder) throws IOException {
    Path out =
        init(
            folder,
            "127.0.0.1 east\n127.0.0.1 west\n127.0.0.1 north",
            "--replicas=3",
            "--shards=1");
    try (Machines machines = Machines.running(folder, out)) {
      NodeConfig former = LocalCluster.open(out).config().node("node-2");
      machines.process("node-2").destroyForcibly().onExit().join();
      succeeds("cluster", "replace", "node-2", "--dir", out, "--host=localhost");
      NodeConfig next = LocalCluster.open(out).config().node("node-2");
      assertEquals("west", next.zone());
      assertEquals(former.address().replace("127.0.0.1", "localhost"), next.address());
      assertEquals(former.httpAddress().port(), next.httpAddress().port());
    }
  }

  @Test
  void aStoreThatIsDownIsNotReportedAsSplit() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      cluster.command("add-store", "b", "--replicas=1", "--on=node-2");
      cluster.command("split", "b");
      cluster.local().process("node-2").kill();
      failsWith("node-2", "cluster", "split", "b", "--dir", cluster.local().folder());
      try (AdminClient operator = cluster.local().connect()) {
        Layout layout = operator.layout();
        assertEquals(2, layout.shardsOf(layout.store("b").id()).size());
      }
    }
  }

  @Test
  void aPausedNodeIsNotTakenForRestarted(@TempDir Path folder) throws Exception {
    Path out = init(folder, 3, "--replicas=3", "--shards=1");
    try (Machines machines = Machines.running(folder, out)) {
      Process old = machines.process("node-1");
      machines.signal("node-1", "-STOP");
      var restart =
          CompletableFuture.runAsync(() -> succeeds("cluster", "restart", "node-1", "--dir", out));
      Fiber.sleepNanos(12_000_000_000L);
      machines.signal("node-1", "-CONT");
      CompletableFuture.anyOf(restart, old.onExit()).join();
      assertFalse(old.isAlive());
      machines.start("node-1");
      restart.join();
    }
  }

  @Test
  void aReplicaThatIsDroppedWhileItCatchesUpIsNotWaitedFor() throws Exception {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      cluster.command("add-node");
      cluster.command("add-store", "b", "--replicas=1", "--on=node-2");
      new Endpoint(cluster.gateway())
          .load("format=nt&store=b&replace=true", "<urn:s> <urn:p> <urn:o> .".getBytes(UTF_8));
      cluster.command("stop", "node-2");
      String folder = "--dir=" + cluster.local().folder();
      CompletableFuture<Integer> adding =
          CompletableFuture.supplyAsync(
              () -> Main.run("cluster", "add-replica", folder, "b", "--on=node-1"));
      while (!adding.isDone() && followers("b", cluster).isEmpty()) {
        Thread.sleep(50);
      }
      cluster.command("drop-replica", "b", "--on=node-1");
      assertEquals(1, adding.get(1, TimeUnit.MINUTES));
    }
  }
}
