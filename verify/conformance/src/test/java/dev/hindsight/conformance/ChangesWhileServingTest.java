package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Runs every change under a client that checks each of its writes with a read. */
class ChangesWhileServingTest {
  private static final String COUNT = "SELECT (COUNT(*) AS ?n) { ?s <urn:p> ?o }";

  private static long count(GatewayClient client) throws IOException {
    return client
        .json(client.request("/sparql", "query", COUNT, "cache", "off"))
        .at("/results/bindings/0/n/value")
        .asLong(-1);
  }

  private static long writeAndRead(URI gateway, AtomicBoolean stop) {
    try (GatewayClient client = new GatewayClient(gateway.toString(), null, null)) {
      long written = 0;
      while (!stop.get()) {
        String update =
            "INSERT DATA { GRAPH <urn:store:a> { <urn:s%d> <urn:p> 1 } }".formatted(written);
        client.json(
            client
                .request("/update")
                .header("Content-Type", "application/sparql-update")
                .POST(HttpRequest.BodyPublishers.ofString(update)));
        assertEquals(++written, count(client));
      }
      return written;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void noChangeFailsARequestOrLosesAWrite() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores", "a", "--nodes", "3", "--gateways", "1")) {
      AtomicBoolean stop = new AtomicBoolean();
      CompletableFuture<Long> client =
          CompletableFuture.supplyAsync(
              () -> writeAndRead(cluster.gateway(), stop), Thread::startVirtualThread);
      try {
        cluster.command("add-node");
        cluster.command("add-store", "b", "--replicas", "1", "--on", "node-4");
        cluster.command("add-mirror", "a=b");
        cluster.command("split", "a");
        cluster.command("drop-mirror", "a=b");
        cluster.command("add-replica", "a", "--shard", "1", "--on", "node-4", "--read-only");
        cluster.command("drain", "node-1", "--on", "node-4");
        cluster.command("restart", "node-2");
        cluster.local().process("node-3").kill();
        cluster.command("replace", "node-3");
        cluster.command("add-gateway");
      } finally {
        stop.set(true);
      }
      long written = client.join();
      assertTrue(written > 0);
      try (GatewayClient first =
          new GatewayClient(
              cluster.local().config().gateways().getFirst().toString(), null, null)) {
        assertEquals(
            cluster.local().config().gateways().stream().map(URI::toString).toList(),
            first
                .json(first.request("/stores"))
                .get("gateways")
                .valueStream()
                .map(JsonNode::asText)
                .toList());
      }

      cluster.command("down");
      cluster.command("up");
      URI added = cluster.local().config().gateways().getLast();
      try (GatewayClient reader = new GatewayClient(added.toString(), null, null)) {
        assertEquals(written, count(reader));
      }
    }
  }
}
