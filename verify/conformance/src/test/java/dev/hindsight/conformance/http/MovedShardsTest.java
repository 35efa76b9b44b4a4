package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.Client.encode;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A shard moves from node b to node a, after a request has taken its snapshot. */
@Timeout(120)
class MovedShardsTest {
  private static final int SHARD = 1;
  private static final String VALUES =
      "/sparql?format=csv&copies=off&cache=off&timeout=100&query="
          + encode("SELECT ?o { <urn:s> <urn:p> ?o } ORDER BY ?o");

  private final CompletableFuture<Boolean> asked = new CompletableFuture<>();
  private volatile CompletableFuture<Boolean> released = CompletableFuture.completedFuture(true);
  private volatile long oldestVersion;
  private SmallCluster cluster;
  private LedgerClient ledger;
  private Client client;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster =
        new SmallCluster(
            folder,
            List.of(),
            Layout.EMPTY
                .with(new LayoutChange.AddStore("a", List.of(List.of("a"))))
                .with(new LayoutChange.AddStore("b", List.of(List.of("b")))));
    cluster.toShards =
        real ->
            (shard, history, version, lastCommit) -> {
              if (version < oldestVersion) {
                return CompletableFuture.failedFuture(
                    new HindsightException(ErrorCode.VERSION_GONE, "it was copied later"));
              }
              if (!released.isDone()) {
                asked.complete(true);
              }
              return released.thenCompose(_ -> real.open(shard, history, version, lastCommit));
            };
    SmallCluster.NODES.forEach(cluster::startReplica);
    cluster.awaitLedger();
    ledger = cluster.ledger();
    client = cluster.gateway();
    add(1);
  }

  @AfterEach
  void stop() throws Exception {
    released.complete(true);
    cluster.close();
  }

  private long add(int value) {
    String text = "INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> " + value + " } }";
    return Long.parseLong(client.update(text).ok().header("Hindsight-Version"));
  }

  private CompletableFuture<Client.Reply> held(Supplier<Client.Reply> request) {
    released = new CompletableFuture<>();
    var reply = CompletableFuture.supplyAsync(request, Thread::startVirtualThread);
    asked.join();
    return reply;
  }

  private void move() {
    for (LayoutChange step :
        List.of(
            new LayoutChange.AddFollower(SHARD, "a"),
            new LayoutChange.AddVoter(SHARD, "a"),
            new LayoutChange.DropNode(SHARD, "b"))) {
      SmallCluster.await(() -> ledger.amend(step).handle((_, failure) -> failure == null).join());
    }
    SmallCluster.await(() -> cluster.shardsOn("b").isEmpty());
  }

  private static List<String> values(Client.Reply reply) {
    return reply.ok().body().lines().skip(1).toList();
  }

  @Test
  void aQueryFollowsItsShardAndKeepsItsVersion() {
    String version = client.get(VALUES).header("Hindsight-Version");
    var query = held(() -> client.get(VALUES + "&version=" + version));
    move();
    released.complete(true);

    assertEquals(List.of("1"), values(query.join()));
  }

  @Test
  void aQueryFollowsItsShardFromANodeThatIsGone() {
    var query = held(() -> client.get(VALUES));
    move();
    cluster.stopReplica("b");
    released.complete(true);

    assertEquals(List.of("1"), values(query.join()));
  }

  @Test
  void aQueryBeginsAgainIfTheNewReplicaNeverHadItsVersion() {
    var query = held(() -> client.get(VALUES));
    oldestVersion = add(2);
    move();
    released.complete(true);

    assertEquals(List.of("1", "2"), values(query.join()));
  }

  @Test
  void anUpdateFollowsTheShardThatItReads() {
    var update =
        held(
            () ->
                client.update(
                    "WITH <urn:store:b> INSERT { <urn:s> <urn:p> ?next }"
                        + " WHERE { <urn:s> <urn:p> ?o BIND(?o + 1 AS ?next) }"));
    move();
    released.complete(true);

    update.join().ok();
    assertEquals(List.of("1", "2"), values(client.get(VALUES)));
  }
}
