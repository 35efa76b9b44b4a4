package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.local.NodeProcess;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with one replica and no serving copy, whose nodes exit if they run out of memory. */
final class SmallHeaps implements AutoCloseable {
  final TestCluster cluster;
  final Endpoint endpoint;

  SmallHeaps(int gatewayMib, int replicaMib) throws IOException {
    this("-Xmx" + gatewayMib + "m", replicaMib);
  }

  SmallHeaps(String gatewayOptions, int replicaMib) throws IOException {
    cluster =
        TestCluster.up(
            "--gateways=1",
            "--ledgers=1",
            "--planners=1",
            "--replicas=1",
            "--copy-memory=0",
            "--loops=gateway=4",
            "--java-options=gateway=" + gatewayOptions,
            "--java-options=replica=-Xmx" + replicaMib + "m");
    endpoint = new Endpoint(cluster.gateway());
  }

  void load(int count, IntFunction<String> statement) {
    endpoint.load("format=nt", joined(count, statement).getBytes(UTF_8));
  }

  static String joined(int count, IntFunction<String> statement) {
    return IntStream.range(0, count).mapToObj(statement).collect(Collectors.joining("\n"));
  }

  Endpoint.Reply select(String query) {
    return endpoint.query(query, "timeout=280", Endpoint.TSV);
  }

  /** Sends requests at once. Each must succeed or be refused for now. Gives the successes. */
  List<Endpoint.Reply> together(int clients, IntFunction<Endpoint.Reply> request) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Endpoint.Reply>> replies =
          IntStream.range(0, clients)
              .mapToObj(i -> CompletableFuture.supplyAsync(() -> request.apply(i), threads))
              .toList();
      return replies.stream()
          .map(CompletableFuture::join)
          .filter(reply -> reply.status() != 429)
          .map(Endpoint.Reply::succeeded)
          .toList();
    }
  }

  /** Repeats a request for as long as it is refused for now, as a client would. */
  Endpoint.Reply patiently(IntFunction<Endpoint.Reply> request) throws InterruptedException {
    for (int attempt = 0; ; attempt++) {
      Endpoint.Reply reply = request.apply(attempt);
      if (reply.status() != 429 || attempt == 120) {
        return reply.succeeded();
      }
      Thread.sleep(500);
    }
  }

  void assertRows(long expected, Endpoint.Reply table) {
    assertEquals(expected, table.succeeded().text().lines().count() - 1);
  }

  @Override
  public void close() {
    try (cluster) {
      for (String name : cluster.local().names()) {
        NodeProcess node = cluster.local().process(name);
        assertTrue(node.find().isPresent(), () -> name + " has died:\n" + NodeLogs.end(node.log()));
      }
    }
  }
}
