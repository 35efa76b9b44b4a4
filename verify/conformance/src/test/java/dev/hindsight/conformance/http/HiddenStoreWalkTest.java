package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.Main;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.routes.Endpoint;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two clusters are written equally often, and differ only in what the {@code --no-copy} store b
 * holds. A token that administers store a gets the same replies from both, at every endpoint.
 */
@Timeout(180)
class HiddenStoreWalkTest {
  private static final String SECRET = "planted-secret";

  /** What differs between any two clusters, or any two runs. */
  private static final String BY_CHANCE =
      "\"(seconds|start|ended|token|id|time|eras?|digest|salts|millis|\\w*Millis|(?!work)\\w*Micros)\":(\"[^\"]*\"|[-.\\dE]+|\\{[^}]*})"
          + "|H (era|time) \\S+";

  @TempDir Path folder;
  private MockSource source;
  private Site poor;
  private Site rich;

  private final class Site {
    final Path home;
    final SmallCluster cluster;
    final Client root;
    final Client tenant;
    final String secret;
    volatile HindsightException ledgersRefusal;

    Site(String name) {
      home = folder.resolve(name);
      cluster = new SmallCluster(home);
      cluster.toLedger = this::refusing;
      Client nobody =
          cluster.gateways(List.of("gateway"), "root", List.of(source.address())).getFirst();
      root = nobody.token("root");
      secret = root.issue("{\"name\": \"tenant\", \"admin\": [\"a\"]}");
      tenant = nobody.token(secret);
      root.send("POST", "/claim/no-copy", "text/plain", "b").ok();
      root.send(
              "PUT",
              "/api/named",
              "application/sparql-query",
              "SELECT ?o { ?s <urn:p> ?o } ORDER BY ?o")
          .ok();
      root.send(
              "PUT",
              "/sources/b",
              "application/json",
              "{\"dump\": \"%s%s.ttl\"}".formatted(source.address(), name))
          .ok();
      root.send("DELETE", "/sources/b").ok();
    }

    private Network refusing(Network network) {
      return new ForwardingNetwork(network) {
        @Override
        public CompletableFuture<byte[]> call(
            String node, Service service, byte[] request, long millis) {
          HindsightException refusal = ledgersRefusal;
          return refusal == null
              ? network.call(node, service, request, millis)
              : CompletableFuture.failedFuture(refusal);
        }
      };
    }

    /** Replies say whether a copy serves. This runs no query, which others would count. */
    void awaitCopy() throws InterruptedException {
      SampleRequest explain = SampleRequest.of(Endpoint.EXPLAIN, "");
      while (!explain.sendTo(tenant).ok().json().at("/served/by").asText().equals("copy")) {
        Thread.sleep(20);
      }
    }

    long write(Client caller, String store, String update) {
      return OnTwoClusters.version(
          caller.send(
              "POST",
              "/update" + (store.isEmpty() ? "" : "?store=" + store),
              "application/sparql-update",
              update));
    }
  }

  @BeforeEach
  void start() throws IOException {
    source = new MockSource();
    poor = new Site("poor");
    rich = new Site("rich");
    for (Site site : List.of(poor, rich)) {
      site.write(
          site.tenant,
          "a",
          "INSERT DATA { <urn:s> <urn:p> 1 . GRAPH <urn:own> { <urn:s> <urn:p> 2 } }");
    }
    poor.write(poor.root, "b", "INSERT DATA { <urn:t> <urn:q> 0 }");
    rich.write(
        rich.root,
        "b",
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    "GRAPH <urn:planted-graph:%2$d> { <urn:s> <urn:p> '%1$s' ; <urn:%1$s> %2$d }"
                        .formatted(SECRET, i))
            .collect(Collectors.joining(" ", "INSERT DATA { <urn:s> <urn:p> 'flu' ", "}")));
  }

  @AfterEach
  void stop() throws Exception {
    source.close();
    poor.cluster.close();
    rich.cluster.close();
  }

  private Stream<SampleRequest> everyEndpoint() {
    return Stream.of(Endpoint.values())
        .map(each -> SampleRequest.of(each, source.address() + "dump.ttl"));
  }

  private static SampleRequest get(String target) {
    return new SampleRequest("GET", target, "", "");
  }

  private static String shown(Client.Reply reply) {
    return reply.status()
        + " "
        + reply.header("Hindsight-Version")
        + " "
        + reply.body().replaceAll(BY_CHANCE, "_");
  }

  private void assertAlike(Stream<SampleRequest> requests) {
    List<Executable> checks = new ArrayList<>();
    requests.forEach(
        request -> {
          String expected = shown(request.sendTo(poor.tenant));
          String actual = shown(request.sendTo(rich.tenant));
          checks.add(() -> assertEquals(expected, actual, request.target()));
        });
    assertAll(checks);
  }

  @Test
  void everyEndpointGivesTheSameReplyAndNoOtherDiskHasTheStoresData() throws Exception {
    poor.awaitCopy();
    rich.awaitCopy();
    assertAlike(everyEndpoint());

    Path backup = folder.resolve("backup");
    Path token = Files.writeString(folder.resolve("token"), rich.secret);
    assertEquals(
        0,
        Main.run(
            "backup",
            backup.toString(),
            "--store=a",
            "--url=" + rich.tenant.url(),
            "--token-file=" + token));
    rich.cluster.stopGateways();
    assertTrue(holding(rich.home.resolve("b"), SECRET).size() > 0, "the search finds nothing");
    assertEquals(List.of(), outsideTheStore(SECRET));
    // The audit log may name graphs.
    assertEquals(List.of(rich.cluster.auditFile()), outsideTheStore("planted-graph"));
    assertEquals(List.of(token), holding(folder, rich.secret));
  }

  private List<Path> outsideTheStore(String text) throws IOException {
    return holding(folder, text).stream()
        .filter(file -> !file.startsWith(rich.home.resolve("b")))
        .toList();
  }

  private static List<Path> holding(Path top, String text) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> all = Files.walk(top)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          found.add(file);
        }
      }
    } catch (NoSuchFileException | UncheckedIOException _) {
      // A running replica has moved a file, so its new place is searched too.
      return holding(top, text);
    }
    return found;
  }

  /** It has the random ids of named queries, so it is compared within one cluster. */
  @Test
  void theDigestOfTheSettingsDoesNotFollowAHiddenStore() {
    String before = rich.tenant.get("/settings").ok().json().required("digest").asText();

    rich.write(rich.root, "b", "INSERT DATA { GRAPH <urn:more> { <urn:s> <urn:p> 4 } }");
    SampleRequest.of(Endpoint.SET_SOURCE, source.address() + "dump.ttl").sendTo(rich.root).ok();

    assertEquals(before, rich.tenant.get("/settings").ok().json().required("digest").asText());
  }

  @Test
  void anAnalysisCountsNoHiddenGraphOrMatch() {
    assertAlike(
        Stream.of(
                "SELECT ?g { GRAPH ?g {} }",
                "SELECT * { GRAPH ?g { ?s <urn:p> ?o } }",
                "DESCRIBE <urn:s>")
            .map(query -> get("/explain?analyze=true&copies=off&query=" + Client.encode(query))));
  }

  @Test
  void theHistoryShowsCpuTimeOnlyToAReaderOfEveryStore() {
    rich.tenant.get("/api/named").ok();

    assertFalse(rich.tenant.get("/history/named").ok().body().contains("Cpu"));
    assertTrue(rich.root.get("/history/named").ok().json().findValue("meanCpuMillis").isNumber());
  }

  @Test
  void missedByConfirmsNoGuessAtAHiddenDeleteAndSaysThatItDoesNotKnow() {
    String guesses = "DATA { <urn:s> <urn:p> 'flu', 'gout' }";
    long added = 0;
    for (Site site : List.of(poor, rich)) {
      added = site.write(site.tenant, "a", "INSERT " + guesses);
      site.write(site.tenant, "a", "DELETE " + guesses);
    }
    poor.write(poor.root, "", "DELETE DATA { <urn:t> <urn:q> 0 }");
    long last = rich.write(rich.root, "", "DELETE DATA { <urn:s> <urn:p> 'flu' }");
    SampleRequest request =
        get(
            "/changes?store=a&since=%d&until=%d&missed-by=%d-%d"
                .formatted(added, added + 1, added + 1, last));

    assertAlike(Stream.of(request));
    assertTrue(request.sendTo(rich.tenant).ok().body().contains("H unrecorded"));
    assertTrue(request.sendTo(rich.root).ok().body().contains("flu"));
  }

  @Test
  void aLedgerThatWaitsNamesItsStoreAtNoEndpoint() {
    source.turtle = "<urn:s> <urn:p> 3 .";
    source.answers =
        answer -> {
          rich.ledgersRefusal =
              new HindsightException(
                  ErrorCode.STORE_UNREACHABLE,
                  "the ledger has started again, and is waiting for store "
                      + SECRET
                      + " to be heard");
          return answer;
        };
    try {
      Client.Reply underWay =
          rich.tenant.update("LOAD <%sdump.ttl> INTO GRAPH <urn:new>".formatted(source.address()));
      assertEquals(503, underWay.status());
      assertFalse(underWay.body().contains(SECRET), underWay.body());
      assertTrue(rich.root.query("ASK {}").body().contains(SECRET));
      everyEndpoint()
          .map(request -> request.sendTo(rich.tenant).body())
          .forEach(body -> assertFalse(body.contains(SECRET), body));
    } finally {
      rich.ledgersRefusal = null;
    }
  }
}
