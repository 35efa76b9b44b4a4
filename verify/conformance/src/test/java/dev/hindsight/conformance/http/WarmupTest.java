package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Folders;
import dev.hindsight.gateway.warmup.Warmup;
import dev.hindsight.gateway.warmup.WarmupSettings;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.deploy.Authority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a gateway keeps of its queries, and what replaying them does and does not do. */
class WarmupTest {
  private static final int HISTORY = 1000;
  private static final String SECRET = "urn:secret-of-a-client";

  @TempDir Path folder;
  private SmallCluster cluster;

  @BeforeEach
  void start() {
    cluster = new SmallCluster(folder);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private static void fill(Client gateway) {
    String triples =
        IntStream.range(0, 300)
            .mapToObj(
                it -> "<urn:s%d> <urn:p> <urn:s%d> ; <urn:name> 'n%d' .".formatted(it, it / 3, it))
            .collect(Collectors.joining("\n"));
    gateway.update("INSERT DATA { GRAPH <urn:store:a> { " + triples + " } }").ok();
  }

  private static void makeHistory(Client gateway) {
    for (int i = 0; i < HISTORY; i++) {
      gateway.rows(
          "SELECT ?o { <urn:s%d> <urn:p> ?o FILTER(?o != <%s>) }".formatted(i % 300, SECRET));
    }
  }

  private Path sampleOf(String gateway) {
    return folder.resolve(gateway).resolve("queries");
  }

  private boolean hasSecret(String gateway) {
    try {
      return Files.readString(sampleOf(gateway), ISO_8859_1).contains(SECRET);
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static List<String> counters(Client gateway) {
    return gateway
        .get("/metrics")
        .body()
        .lines()
        .filter(
            line ->
                line.matches(
                    "hindsight_(answers|samples|shapes|result_cache|view|client|forwards).*"
                        + "|hindsight_request.*sparql.*"))
        .toList();
  }

  /** Has the newest gateway warm up until it has replayed some queries. */
  private void replay(boolean ownMachine, long queries) {
    try (Warmup warmup =
        cluster.newestGateway().warmUp(new WarmupSettings(ownMachine, 1, () -> false))) {
      await(() -> warmup.replayed() >= queries);
    }
  }

  @Test
  void aRestartedGatewayReplaysItsHistoryBeforeItIsReadyAndNobodyHearsOfIt() throws Exception {
    AtomicInteger calls = new AtomicInteger();
    HttpServer endpoint =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    endpoint.createContext(
        "/",
        exchange -> {
          calls.incrementAndGet();
          exchange.getResponseHeaders().add("Content-Type", "application/sparql-results+json");
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write("{\"head\":{\"vars\":[]},\"results\":{\"bindings\":[]}}".getBytes(ISO_8859_1));
          exchange.close();
        });
    endpoint.start();
    try {
      String address = "http://127.0.0.1:" + endpoint.getAddress().getPort();
      Client first = cluster.gatewayCalling("g", address);
      fill(first);
      first.rows("SELECT * { SERVICE SILENT <" + address + "/> { ?s ?p ?o } }");
      first.rows("SELECT * { SERVICE <" + address + "/> { ?s ?p ?o } }");
      makeHistory(first);
      cluster.stopGateways();
      int realCalls = calls.get();
      assertTrue(realCalls >= 2);
      assertTrue(hasSecret("g"));

      Client second = cluster.gatewayCalling("g", address);
      List<String> before = counters(second);
      String audit = cluster.auditText();
      long version = cluster.ledger().snapshot().join().version();
      try (Warmup warmup =
          cluster.newestGateway().warmUp(new WarmupSettings(false, 1, () -> false))) {
        assertEquals("503 NOT_READY", second.get("/ready").problem());
        await(() -> warmup.replayed() > HISTORY + 100 && second.get("/ready").status() == 200);
      }
      assertEquals(realCalls, calls.get());
      assertEquals(before, counters(second));
      assertEquals(audit, cluster.auditText());
      assertEquals(version, cluster.ledger().snapshot().join().version());
    } finally {
      endpoint.stop(0);
    }
  }

  @Test
  void aGatewayWithAnEmptyOrDamagedDiskTakesAnothersHistory() throws Exception {
    List<String> names = List.of("old", "new");
    Client old = cluster.gatewayAmong("old", names);
    fill(old);
    makeHistory(old);
    Files.writeString(Folders.create(folder.resolve("new")).resolve("queries"), "damaged");
    cluster.gatewayAmong("new", names);
    replay(false, 100);
    await(() -> hasSecret("new"));
  }

  @Test
  void aGatewayReplaysOverTlsWhatCallersWithTokensHaveSent() throws Exception {
    List<String> names = List.of("old", "new");
    Client old = cluster.unreadyGatewayAmong("old", names, "root").token("root");
    await(() -> old.get("/ready").status() == 200);
    fill(old);
    makeHistory(old);
    Secrets secrets = new Secrets(Folders.create(folder.resolve("secrets")));
    Authority.create(new Secrets(Folders.create(folder.resolve("authority"))))
        .issue("new", List.of("gateway.example"), secrets);
    cluster.https = secrets::https;
    cluster.unreadyGatewayAmong("new", names, "root");

    replay(true, 300);

    await(() -> hasSecret("new"));
    assertFalse(cluster.auditText().contains("/sparql"), cluster.auditText());
  }

  @Test
  void replayedSearchesAreNotCounted() {
    Client gateway = cluster.gatewayAmong("g", List.of("g"));
    fill(gateway);
    int sent = 0;
    while (sent < HISTORY || searches(gateway).endsWith(" 0")) {
      String search =
          "SELECT ?s { ?s <http://jena.apache.org/text#query> (<urn:name> 'n%d') FILTER(?s != <urn:x%d>) }"
              .formatted(sent % 300, sent);
      assertEquals(1, gateway.rows(search).size());
      sent++;
    }
    String before = searches(gateway);

    replay(true, 300);

    assertEquals(before, searches(gateway));
  }

  private static String searches(Client gateway) {
    return gateway
        .get("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("hindsight_text_index_searches_total "))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aGatewayWithNoHistoryMakesUpQueriesAndIsHeldBackOnlyOnItsOwnMachine() {
    Client gateway = cluster.gateway();
    fill(gateway);
    try (Warmup warmup =
        cluster.newestGateway().warmUp(new WarmupSettings(false, 1, () -> false))) {
      await(() -> gateway.get("/ready").status() == 200);
      assertFalse(warmup.holdsBack());
    }
    replay(true, 300);
  }

  @Test
  void keepsNoTextThatCouldQuoteADroppedStore() {
    Client gateway = cluster.gatewayAmong("g", List.of("g"));
    fill(gateway);
    makeHistory(gateway);
    await(() -> hasSecret("g"));
    cluster.ledger().amend(new LayoutChange.DropStore("b")).join();
    await(() -> !hasSecret("g"));
  }

  @Test
  void keepsNoTextThatCouldQuoteAStoreThatIsNotCopied() throws Exception {
    Client gateway = cluster.gatewayNotCopying("b");
    fill(gateway);
    makeHistory(gateway);
    gateway
        .get("/sparql?store=a&query=" + Client.encode("ASK { ?s ?p <%s> }".formatted(SECRET)))
        .ok();
    cluster.stopGateways();
    List<String> saved =
        Folders.list(folder).stream()
            .map(each -> each.getFileName().toString())
            .filter(name -> Files.exists(sampleOf(name)))
            .toList();
    assertEquals(1, saved.size());
    assertFalse(hasSecret(saved.getFirst()));
  }
}
