package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The release's configurations under load, in the real programs. It takes minutes, so it runs only
 * with {@code -Dbalancers=true}.
 */
@EnabledIfSystemProperty(named = "balancers", matches = "true")
class BalancersTest {
  private static final int CLIENTS = 8;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicLong names = new AtomicLong();
  private final AtomicLong rounds = new AtomicLong();
  private volatile boolean stopped;

  @TempDir Path folder;

  /** Writes a triple and reads it back, with no retry. */
  private void keepAsking(GatewayClient client) {
    while (!stopped) {
      String triple = "<urn:s%d> <urn:p> 1".formatted(names.incrementAndGet());
      try {
        client.json(post(client, "update", "INSERT DATA { " + triple + " }"));
        if (!client
            .json(post(client, "query", "ASK { " + triple + " }"))
            .get("boolean")
            .asBoolean()) {
          failures.add("lost " + triple);
        }
        rounds.incrementAndGet();
      } catch (IOException | HindsightException failure) {
        failures.add(failure.getMessage());
      }
    }
  }

  private static HttpRequest.Builder post(GatewayClient client, String kind, String text) {
    return client
        .request("/sparql")
        .header("Content-Type", "application/sparql-" + kind)
        .POST(HttpRequest.BodyPublishers.ofString(text));
  }

  private void awaitTraffic() {
    long before = rounds.get();
    assertTrue(Polling.await(PATIENCE, () -> rounds.get() > before + 1000), failures::toString);
  }

  private Process startBalancer(String program, int port, ClusterConfig config, Secrets secrets)
      throws IOException {
    Secrets named = secrets.issuedTo(config.namesWith(Role.GATEWAY).getFirst());
    Path both =
        Files.writeString(
            folder.resolve("both.pem"),
            Files.readString(named.certificate()) + Files.readString(named.key()));
    boolean nginx = program.equals("nginx");
    String text =
        Files.readString(Path.of("../packaging/balancers", nginx ? "nginx.conf" : "haproxy.cfg"))
            .replaceAll("/etc/\\w+/sparql.example.(pem|key)", both.toString())
            .replaceAll("/etc/\\w+/authority.pem", secrets.authority().toString())
            .replaceFirst("(listen |bind ):?443", "$1" + "127.0.0.1:" + port)
            .replace("db1:7070", config.gateways().getFirst().getAuthority())
            .replace("db2:7070", config.gateways().getLast().getAuthority());
    String file =
        Files.writeString(
                folder.resolve("balancer.conf"),
                nginx
                    ? "daemon off; master_process off; pid pid; events {} http { access_log off; %s }"
                        .formatted(text)
                    : text)
            .toString();
    return new ProcessBuilder(
            nginx
                ? List.of("nginx", "-p", folder.toString(), "-e", "stderr", "-c", file)
                : List.of("haproxy", "-f", file))
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("balancer.log").toFile())
        .start();
  }

  /** Restarts every node, and does a service manager's part. */
  private static void restartAll(Path out, ClusterConfig config, Machines machines)
      throws IOException {
    var restart = CompletableFuture.runAsync(() -> succeeds("cluster", "restart", "--dir", out));
    for (var node : config.nodes()) {
      CompletableFuture.anyOf(restart, machines.process(node.name()).onExit()).join();
      machines.start(node.name());
    }
    restart.join();
  }

  @ParameterizedTest
  @ValueSource(strings = {"haproxy", "nginx"})
  void aRollingRestartFailsNoRequestAndAKillOnlyThoseInFlight(String program) throws IOException {
    int port = TestCluster.freePorts();
    Path out = folder.resolve("out");
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1\n".repeat(3));
    succeeds(
        "cluster",
        "init",
        "--hosts=" + hosts,
        "--out=" + out,
        "--stores=a",
        "--port=" + (port + 1),
        "--node-port=" + (port + 4),
        "--balancer=sparql.example",
        "--balancer=localhost",
        "--trust-proxy=127.0.0.1");
    ClusterConfig config = LocalCluster.open(out).config();
    Secrets secrets = new Secrets(out);
    try (Machines machines = new Machines(folder, out);
        GatewayClient client =
            new GatewayClient(
                "https://localhost:" + port, secrets.rootToken(), secrets.authority())) {
      for (var node : config.nodes()) {
        machines.startOnItsOwnFiles(node.name());
      }
      machines.awaitReady();
      Process balancer = startBalancer(program, port, config, secrets);
      try {
        Object[] probe = {
          "query",
          "--url=https://localhost:" + port,
          "--authority=" + secrets.authority(),
          "--token-file=" + secrets.adminToken(),
          "ASK {}"
        };
        assertTrue(Polling.await(PATIENCE, () -> Shell.run(probe).status() == 0));
        Stream.generate(() -> Thread.ofPlatform().daemon().unstarted(() -> keepAsking(client)))
            .limit(CLIENTS)
            .forEach(Thread::start);
        awaitTraffic();
        restartAll(out, config, machines);
        awaitTraffic();
        assertEquals(List.of(), List.copyOf(failures));

        machines.process(config.namesWith(Role.GATEWAY).getFirst()).destroyForcibly();
        awaitTraffic();
        System.out.printf("%s: %d rounds; the kill failed %s%n", program, rounds.get(), failures);
        assertTrue(failures.size() <= CLIENTS, failures::toString);
        // On a connection that has been used before, HAProxy closes it too, and sends no status.
        String told = program.equals("nginx") ? ".*status 502" : ".*(status 502|received no bytes)";
        assertTrue(failures.stream().allMatch(each -> each.matches(told)), failures::toString);
      } finally {
        stopped = true;
        balancer.destroyForcibly();
      }
    }
  }
}
