package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.HttpServer;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.wire.Loops;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release's configurations under load, in the real programs, both in front of one cluster. */
class BalancersTest {
  private static final int CLIENTS = 8;
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration LONGEST_STALL = Duration.ofSeconds(30);

  private final List<Clients> groups = new ArrayList<>();
  private final List<Balancer> balancers = new ArrayList<>();
  private final AtomicLong names = new AtomicLong();
  private volatile boolean stopped;

  @TempDir Path folder;

  /** Clients of one balancer. */
  private record Clients(
      String name, GatewayClient client, Queue<String> failures, AtomicLong rounds) {
    JsonNode post(String kind, String text) throws IOException {
      return client.json(
          client
              .request("/sparql")
              .header("Content-Type", "application/sparql-" + kind)
              .POST(HttpRequest.BodyPublishers.ofString(text)));
    }
  }

  @AfterEach
  void stop() {
    stopped = true;
    groups.forEach(group -> group.client.close());
    balancers.forEach(Balancer::close);
  }

  /** Writes a triple and reads it back, with no retry. */
  private void keepAsking(Clients group) {
    while (!stopped) {
      String triple = "<urn:s%d> <urn:p> 1".formatted(names.incrementAndGet());
      try {
        group.post("update", "INSERT DATA { " + triple + " }");
        if (!group.post("query", "ASK { " + triple + " }").get("boolean").asBoolean()) {
          group.failures.add("lost " + triple);
        }
        group.rounds.incrementAndGet();
      } catch (IOException | HindsightException failure) {
        group.failures.add(failure.getMessage());
      }
    }
  }

  private void startClients(String name, int port, Secrets secrets) throws IOException {
    String url = "https://localhost:" + port;
    Object[] probe = {
      "query",
      "--url=" + url,
      "--authority=" + secrets.authority(),
      "--token-file=" + secrets.adminToken(),
      "ASK {}"
    };
    assertTrue(Polling.await(PATIENCE, () -> Shell.run(probe).status() == 0));
    Clients group =
        new Clients(
            name,
            new GatewayClient(url, secrets.rootToken(), secrets.authority()),
            new ConcurrentLinkedQueue<>(),
            new AtomicLong());
    groups.add(group);
    for (int client = 0; client < CLIENTS; client++) {
      Thread.ofPlatform().daemon().start(() -> keepAsking(group));
    }
  }

  /** Waits for a thousand more rounds of each group, for as long as they keep coming. */
  private void awaitTraffic() {
    long[] before = groups.stream().mapToLong(group -> group.rounds.get()).toArray();
    for (int at = 0; at < before.length; at++) {
      Clients group = groups.get(at);
      long enough = before[at] + 1000;
      while (group.rounds.get() <= enough) {
        long done = group.rounds.get();
        assertTrue(Polling.await(LONGEST_STALL, () -> group.rounds.get() > done), group::toString);
      }
    }
  }

  private Balancer startBalancer(String program, int port, ClusterConfig config, Secrets secrets)
      throws IOException {
    Secrets named = secrets.issuedTo(config.namesWith(Role.GATEWAY).getFirst());
    Path both =
        Files.writeString(
            folder.resolve(program + ".pem"),
            Files.readString(named.certificate()) + Files.readString(named.key()));
    return new Balancer(
        program,
        folder,
        port,
        text ->
            text.replaceAll("/etc/\\w+/sparql.example.(pem|key)", both.toString())
                .replaceAll("/etc/\\w+/authority.pem", secrets.authority().toString())
                .replace("db1:7070", config.gateways().getFirst().getAuthority())
                .replace("db2:7070", config.gateways().getLast().getAuthority()));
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

  @Test
  void aRollingRestartFailsNoRequestAndAKillOnlyThoseInFlight() throws IOException {
    Programs.require("haproxy");
    Programs.require("nginx");
    int port = TestCluster.freePorts();
    Path out = init(port);
    ClusterConfig config = LocalCluster.open(out).config();
    Secrets secrets = new Secrets(out);
    try (Machines machines = new Machines(folder, out)) {
      for (var node : config.nodes()) {
        machines.startOnItsOwnFiles(node.name());
      }
      machines.awaitReady();
      int nginx = port + 8;
      balancers.add(startBalancer("haproxy", port, config, secrets));
      balancers.add(startBalancer("nginx", nginx, config, secrets));
      startClients("nginx", nginx, secrets);
      startClients("haproxy", port, secrets);
      awaitTraffic();
      restartAll(out, config, machines);
      awaitTraffic();
      groups.forEach(group -> assertEquals(List.of(), List.copyOf(group.failures), group.name));

      machines.process(config.namesWith(Role.GATEWAY).getFirst()).destroyForcibly();
      awaitTraffic();
      for (Clients group : groups) {
        String outcome =
            "%s: %s rounds; the kill failed %s".formatted(group.name, group.rounds, group.failures);
        System.out.println(outcome);
        assertTrue(group.failures.size() <= CLIENTS, outcome);
        assertTrue(group.failures.stream().allMatch(each -> each.contains("status 502:")), outcome);
      }
    }
  }

  private Path init(int port) throws IOException {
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
    return out;
  }

  /** Each of the two gateways answers with its number. */
  @Test
  void nginxPostsNothingToAGatewayThatIsCutOff() throws Exception {
    Programs.require("nginx");
    int port = TestCluster.freePorts();
    Path out = init(port);
    ClusterConfig config = LocalCluster.open(out).config();
    Secrets secrets = new Secrets(out);
    Secrets own = secrets.issuedTo(config.namesWith(Role.GATEWAY).getFirst());
    SslContext tls =
        SslContextBuilder.forServer(own.certificate().toFile(), own.key().toFile()).build();
    EventLoopGroup loops = Loops.create("test", 1);
    IntFunction<HttpServer> gateway =
        at ->
            new HttpServer(
                new InetSocketAddress("127.0.0.1", config.gateways().get(at).getPort()),
                loops,
                tls,
                exchange -> exchange.response().json(200, at));
    try (HttpServer first = gateway.apply(0);
        HttpServer last = gateway.apply(2);
        var _ = startBalancer("nginx", port, config, secrets);
        GatewayClient client =
            new GatewayClient("https://localhost:" + port, null, secrets.authority());
        GatewayClient direct =
            new GatewayClient(config.gateways().getFirst().toString(), null, secrets.authority())) {
      awaitAnswers(client, Set.of("0", "2"));
      Supplier<CompletableFuture<?>> failing =
          () -> CompletableFuture.failedFuture(new IOException());
      first.balancers().probe(failing);
      awaitAnswers(client, Set.of("2"));
      assertEquals("0", answerTo(direct));
      last.balancers().probe(failing);
      awaitAnswers(client, Set.of("NOT_READY"));
      first.balancers().probe(() -> CompletableFuture.completedFuture(true));
      awaitAnswers(client, Set.of("0"));

      AtomicBoolean warming = new AtomicBoolean(true);
      last.balancers().turnAwayWhile(warming::get);
      last.balancers().probe(() -> CompletableFuture.completedFuture(true));
      first.balancers().probe(failing);
      awaitAnswers(client, Set.of("NOT_READY"));
      warming.set(false);
      awaitAnswers(client, Set.of("2"));
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static void awaitAnswers(GatewayClient client, Set<String> wanted) {
    assertTrue(
        Polling.await(
            Duration.ofSeconds(30),
            () ->
                wanted.equals(
                    Stream.generate(() -> answerTo(client)).limit(20).collect(Collectors.toSet()))),
        wanted::toString);
  }

  private static String answerTo(GatewayClient client) {
    try {
      return client
          .json(client.request("/sparql").POST(HttpRequest.BodyPublishers.ofString("ASK {}")))
          .asText();
    } catch (HindsightException refusal) {
      return refusal.code().name();
    } catch (IOException failure) {
      return failure.toString();
    }
  }
}
