package dev.hindsight.node.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.Settings;
import dev.hindsight.node.config.Topology;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
  private static final Address ANY_PORT = Address.parse("127.0.0.1:0");

  @TempDir Path folder;

  private ClusterConfig deploy(String name) throws IOException {
    return Deployment.create(
        folder.resolve(name),
        Topology.of(List.of("a"), 1, 3, 2),
        Settings.DEFAULT,
        Host.parse("127.0.0.1\n127.0.0.1\n127.0.0.1\n", 7170),
        7070);
  }

  private NettyNetwork join(ClusterConfig config, String deployment, String holder, String name) {
    NettyNetwork network =
        new Secrets(folder.resolve(deployment)).issuedTo(holder).connect(config, name, 1);
    network.serve(Service.NODE, CompletableFuture::completedFuture);
    return network;
  }

  private static boolean reaches(NettyNetwork from, NettyNetwork to) {
    from.locate(to.self(), to.listen(ANY_PORT));
    return from.call(to.self(), Service.NODE, new byte[100_000], 60_000)
        .handle((reply, failure) -> failure == null && reply.length == 100_000)
        .join();
  }

  @Test
  void hostsFileTakesCommentsPortsZonesAndRepeats() {
    assertEquals(
        List.of(
            new Host("db1", 7170, "east"),
            new Host("db1", 7171, "db1"),
            new Host("[::1]", 9000, "west")),
        Host.parse("# machines\r\ndb1 east\r\n\r\ndb1\r\n[::1]:9000\twest # spare\r\n", 7170));
    assertEquals(
        List.of(new Host("a", 1, "east", 8), new Host("b", 1, "b", 2)),
        Host.parse("a east cores=8\nb cores=2\n", 1));
    for (String line : List.of("a cores=0", "a cores=x", "a cores=8 east", "a b c cores=8")) {
      assertThrows(HindsightException.class, () -> Host.parse(line, 1), line);
    }
    assertEquals(
        "line 2 of the hosts file is not HOST[:PORT] [ZONE] [cores=N]",
        assertThrows(HindsightException.class, () -> Host.parse("a\nhttp://b\n", 1)).getMessage());
  }

  @Test
  void onlyHoldersOfTheClustersCertificatesCanTalk() throws IOException {
    ClusterConfig config = deploy("ours");
    deploy("theirs");
    Secrets theirs = new Secrets(folder.resolve("theirs")).issuedTo("node-3");
    Files.writeString(
        theirs.authority(), Files.readString(new Secrets(folder.resolve("ours")).authority()));
    try (NettyNetwork one = join(config, "ours", "node-1", "node-1");
        NettyNetwork two = join(config, "ours", "node-2", "node-2");
        NettyNetwork misnamed = join(config, "ours", "node-2", "node-3");
        NettyNetwork foreign = join(config, "theirs", "node-3", "node-3");
        NettyNetwork plain = new NettyNetwork(config.id(), "node-3", 1, null)) {
      assertTrue(reaches(one, two));
      assertFalse(reaches(one, misnamed));
      assertFalse(reaches(two, foreign));
      assertFalse(reaches(foreign, one));
      assertFalse(reaches(plain, one));
    }
  }

  @Test
  void nodesGetNeitherTheAuthoritysKeyNorATokenTheyDoNotNeed() throws IOException {
    ClusterConfig config = deploy("ours");
    assertEquals(2, Set.copyOf(config.gateways()).size());
    for (NodeConfig node : config.nodes()) {
      Secrets own = new Secrets(folder.resolve("ours")).issuedTo(node.name());
      assertFalse(Files.exists(own.authorityKey()));
      assertEquals(node.has(Role.GATEWAY), Files.exists(own.adminToken()));
    }
    assertThrows(HindsightException.class, () -> deploy("ours"));
  }

  @Test
  void aRenewalPostponesTheEndAndRenewedNodesTalkWithTheOthers() throws Exception {
    ClusterConfig config = deploy("ours");
    Secrets operator = new Secrets(folder.resolve("ours"));
    Instant end = Authority.firstEnd(operator);
    Thread.sleep(1100); // Certificates count whole seconds.
    Deployment.renew(operator.folder(), config, List.of("node-1"));
    assertTrue(Authority.firstEnd(operator).isAfter(end));
    assertTrue(Authority.firstEnd(operator.issuedTo("node-1")).isAfter(end));
    try (NettyNetwork one = join(config, "ours", "node-1", "node-1");
        NettyNetwork two = join(config, "ours", "node-2", "node-2")) {
      assertTrue(reaches(one, two));
      assertTrue(reaches(two, one));
    }
  }

  @Test
  void aHostThatNoUrlCanNameIsRefused() {
    for (String host : List.of("db_1", "db..example", "db-")) {
      String refusal =
          assertThrows(HindsightException.class, () -> Host.parse(host, 7170)).getMessage();
      assertTrue(refusal.contains("'" + host + "' in a URL"), refusal);
    }
  }
}
