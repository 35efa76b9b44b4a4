package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.sun.net.httpserver.HttpServer;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.cli.Main;
import dev.hindsight.ledger.LedgerClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Graphs keep their stores through replacements, drops, backups and old catalogs. */
@Timeout(180)
class GraphHomesTest {
  @TempDir Path folder;
  private SmallCluster cluster;
  private Client client;

  @BeforeEach
  void start() {
    cluster = new SmallCluster(folder.resolve("cluster"));
    client = cluster.gateway();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private static Client.Reply insert(Client to, String parameters, String graph) {
    return to.send(
        "POST",
        "/update?" + parameters,
        "application/sparql-update",
        "INSERT DATA { GRAPH <" + graph + "> { <urn:s> <urn:p> <urn:o> } }");
  }

  private long replaceB(String quads) {
    return version(client.send("POST", "/load?store=b&replace=true", "application/n-quads", quads));
  }

  private static long version(Client.Reply reply) {
    return reply.ok().json().path("version").asLong();
  }

  private static long quadsOf(Client at, String store) {
    return at.get("/data?only-store=" + store).ok().body().lines().count();
  }

  private static int run(String url, Object... arguments) {
    return Main.run(
        Stream.concat(Stream.of(arguments), Stream.of("--url", url))
            .map(Object::toString)
            .toArray(String[]::new));
  }

  private void claim() {
    client.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6000})
  void aPrefixThatIsStillUsedOutlastsAReplacementAndARollback(int predicates) {
    claim();
    String quads =
        IntStream.range(0, predicates)
            .mapToObj(
                "<urn:s> <http://example.org/vocabulary/measurement/p%d> <urn:o> <urn:doc:1> .\n"
                    ::formatted)
            .collect(Collectors.joining());
    long version = replaceB(quads);
    assertEquals(predicates, client.rows("SELECT * { GRAPH <urn:doc:1> { ?s ?p ?o } }").size());
    client.send("POST", "/rollback?store=b&to=" + version).ok();
    insert(client, "", "urn:doc:2").ok();
    client.update("DROP GRAPH <urn:doc:1>").ok();
    assertEquals(List.of("s,p,o,doc:2"), client.quads());
    assertEquals(1, quadsOf(client, "b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "store=a"})
  void aPrefixThatWasGivenUpIsFreeAtOnce(String parameters) {
    claim();
    insert(client, "", "urn:doc:old").ok();
    replaceB("");
    insert(client, parameters, "urn:doc:new").ok();
    assertEquals(1, quadsOf(client, "a"));
  }

  @Test
  void aGatewayThatLastSawAStoreAsDroppedStillDropsItsGraph() {
    Client other = cluster.gatewayNotCopying("b");
    LedgerClient ledger = cluster.ledger();
    insert(client, "store=b", "urn:g").ok();
    ledger.amend(new LayoutChange.DropStore("b")).join();
    assertEquals(List.of(), other.quads());
    other.update("INSERT DATA { <urn:a> <urn:p> <urn:o> }").ok();
    ledger.amend(new LayoutChange.AddStore("b", List.of(List.of("b")))).join();
    SmallCluster.await(() -> insert(client, "store=b", "urn:g").status() == 200);
    other.update("DROP GRAPH <urn:g>").ok();
    assertEquals(List.of("a,p,o,store:a"), client.quads());
  }

  @Test
  void clearingOrAddingThousandsOfTriplesCanBeRolledBackAfterARestart() throws Exception {
    String many = OnSmallCluster.numbered(3000);
    long inserted = version(client.update("INSERT DATA { GRAPH <urn:big> { " + many + " } }"));
    long put =
        version(client.send("PUT", "/data?graph=urn:big", "text/turtle", "<urn:a> <urn:p> 1 ."));
    client.send("POST", "/load?graph=urn:big", "text/turtle", many).ok();
    long dropped = version(client.update("DROP GRAPH <urn:big>"));
    client.send("POST", "/load?store=a", "text/turtle", many).ok();
    cluster.close();
    start();
    // Each rollback is a bulk write too, and pushes out the oldest.
    for (long[] kept : new long[][] {{inserted, 0}, {put, 3000}, {dropped, 3001}}) {
      client.send("POST", "/rollback?store=a&to=" + (kept[0] - 1)).ok();
      assertEquals(kept[1], quadsOf(client, "a"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreRefusesAGraphWhoseNameIsOfAnotherStore(boolean underPrefix) throws Exception {
    if (underPrefix) {
      claim();
    }
    insert(client, "store=b", "urn:doc:1").ok();
    assertEquals(0, run(client.url(), "backup", folder.resolve("saved")));
    try (SmallCluster second = new SmallCluster(folder.resolve("second"))) {
      Client target = second.gateway();
      insert(target, "", "urn:doc:1").ok();
      target.update("DROP ALL").ok();
      assertNotEquals(0, run(target.url(), "restore", folder.resolve("saved")));
      assertEquals(List.of(), target.quads());
    }
  }

  @Test
  void storesAreRestoredOneByOneWithTheirPrefixes() throws Exception {
    insert(client, "", "urn:doc:ofA").ok();
    claim();
    insert(client, "", "urn:doc:ofB").ok();
    assertEquals(0, run(client.url(), "backup", folder.resolve("saved")));
    try (SmallCluster second = new SmallCluster(folder.resolve("second"))) {
      Client target = second.gateway();
      for (String store : List.of("b", "a")) {
        assertEquals(0, run(target.url(), "restore", "--store", store, folder.resolve("saved")));
      }
      insert(target, "", "urn:doc:later").ok();
      assertEquals(List.of(1L, 2L), List.of(quadsOf(target, "a"), quadsOf(target, "b")));
    }
  }

  @Test
  void aBackupStartsAgainIfAStoreIsDroppedWhileItsDataIsOnTheWay() throws IOException {
    insert(client, "", "urn:open").ok();
    insert(client, "store=b", "urn:secret").ok();
    AtomicBoolean dropped = new AtomicBoolean();
    HttpServer link =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    link.createContext(
        "/",
        exchange -> {
          Client.Reply reply = client.get(exchange.getRequestURI().toString());
          if (exchange.getRequestURI().getPath().equals("/data")) {
            exchange
                .getResponseHeaders()
                .set("Hindsight-Version", reply.header("Hindsight-Version"));
            if (!dropped.getAndSet(true)) {
              cluster.ledger().amend(new LayoutChange.DropStore("b")).join();
            }
          }
          byte[] body = reply.body().getBytes(UTF_8);
          exchange.sendResponseHeaders(reply.status(), body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    link.start();
    try {
      String url = "http://127.0.0.1:" + link.getAddress().getPort();
      assertEquals(0, run(url, "backup", folder.resolve("saved")));
    } finally {
      link.stop(0);
    }
    client.update("DROP ALL").ok();
    assertEquals(0, run(client.url(), "restore", folder.resolve("saved")));
    assertEquals(List.of("s,p,o,open"), client.quads());
  }
}
