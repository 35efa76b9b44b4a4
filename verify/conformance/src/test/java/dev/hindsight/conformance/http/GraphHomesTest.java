package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.cli.Main;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    return version(
        client.send(
            "POST",
            "/load?store=b&replace=true&restore=" + quads.isEmpty(),
            "application/n-quads",
            quads));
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

  @Test
  void aClaimThatIsRepeatedUnderItsKeyDoesNotBringBackAReleasedPrefix() {
    Client keyed = client.with("Idempotency-Key", "claim");
    keyed.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    client.update("DROP ALL").ok();
    keyed.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    client.send("POST", "/claim?store=a&prefix=urn:doc:").ok();
    assertEquals(400, keyed.send("POST", "/claim?store=b&prefix=urn:other:").status());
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

  /** Release 0.2.0 could give up a store's prefix and keep its graphs. */
  private void losePrefixesOfB() {
    LedgerClient ledger = cluster.ledger();
    Catalog catalog = ledger.snapshot().join();
    CommitRecord record =
        CommitRecord.builder().empty(1).build(new WriteId(catalog.version(), 7, 7));
    Command commit = new Command.Commit(record, catalog.layout().epoch(), List.of(), null, "");
    assertInstanceOf(Outcome.Committed.class, ledger.submit(commit).join());
  }

  @Test
  void graphsThatAnEarlierReleaseLeftWithoutAHomeComeBackAtTheNextStart() throws Exception {
    claim();
    insert(client, "", "urn:doc:1").ok();
    insert(client, "", "urn:doc:2").ok();
    losePrefixesOfB();
    assertEquals(404, client.get("/data?graph=urn:doc:1").status());
    client.update("INSERT DATA { GRAPH <urn:doc:2> { <urn:later> <urn:p> <urn:o> } }").ok();
    assertEquals(1, quadsOf(client, "a"));
    cluster.close();
    cluster = new SmallCluster(folder.resolve("cluster"));
    client = cluster.unreadyGateway(null, List.of(), List.of());
    SmallCluster.await(
        () -> {
          int status = client.get("/data?graph=urn:doc:1").status();
          assertNotEquals(404, status);
          return status == 200;
        });
    assertEquals(List.of(0L, 3L), List.of(quadsOf(client, "a"), quadsOf(client, "b")));
    assertEquals(1, client.rows("SELECT * { GRAPH <urn:doc:1> { ?s ?p ?o } }").size());
    assertEquals(2, client.rows("SELECT * { GRAPH <urn:doc:2> { ?s ?p ?o } }").size());
    client.update("DROP GRAPH <urn:doc:1> ; DROP GRAPH <urn:doc:2>").ok();
    assertEquals(List.of(), client.quads());
    assertFalse(cluster.ledger().snapshot().join().mayHoldStrays(1));
  }

  private void restart() throws Exception {
    cluster.close();
    start();
  }

  @Test
  void takingAStrayBackLeavesTheOtherGraphsOfThatStoreTheirHome() throws Exception {
    insert(client, "", "urn:lab:old").ok();
    LedgerClient ledger = cluster.ledger();
    ledger.amend(new LayoutChange.AddStore("lab", List.of(List.of("b")))).join();
    client.send("POST", "/claim?store=lab&prefix=urn:lab:").ok();
    client.send("POST", "/claim?store=a&prefix=urn:main:").ok();
    claim();
    insert(client, "", "urn:doc:1").ok();
    losePrefixesOfB();
    insert(client, "", "urn:doc:1").ok();
    restart();
    assertEquals(List.of("urn:s"), client.rows("SELECT ?s { GRAPH <urn:lab:old> { ?s ?p ?o } }"));
  }

  @Test
  void aStrayWhoseNameAThirdStoreHasFilledGetsAnotherAndKeepsItsReaders() throws Exception {
    cluster.ledger().amend(new LayoutChange.AddStore("lab", List.of(List.of("b")))).join();
    claim();
    insert(client, "", "urn:doc:1").ok();
    insert(client, "", "urn:doc:2").ok();
    losePrefixesOfB();
    client
        .send("POST", "/load?store=lab&graph=urn:doc:1", "text/turtle", "<urn:lab> <urn:p> 1 .")
        .ok();
    restart();
    assertEquals(List.of(2L, 1L), List.of(quadsOf(client, "b"), quadsOf(client, "lab")));
    assertEquals(
        List.of("urn:doc:1,urn:lab", "urn:doc:2,urn:s", "urn:recovered:b:urn%3Adoc%3A1,urn:s"),
        client.rows("SELECT ?g ?s { GRAPH ?g { ?s ?p ?o } }"));
    replaceB("<urn:new> <urn:p> <urn:o> .");
    assertEquals(2, client.quads().size());
  }

  @Test
  void aRollbackDoesNotRenameAGraphWhoseNameAnOperatorTook() {
    long good = version(insert(client, "store=b", "urn:g"));
    List<String> before = client.quads();
    replaceB("<urn:new> <urn:p> <urn:o> .");
    client.send("POST", "/claim?store=a&take=true", "text/plain", "urn:g").ok();
    assertEquals("409 CONFLICT", client.send("POST", "/rollback?store=b&to=" + good).problem());
    client.send("POST", "/claim?store=b&take=true", "text/plain", "urn:g").ok();
    client.send("POST", "/rollback?store=b&to=" + good).ok();
    assertEquals(before, client.quads());
  }

  @Test
  void aStoreThatGaveAStrayBackCanBeRolledBackToBeforeThat() throws Exception {
    claim();
    insert(client, "", "urn:doc:1").ok();
    losePrefixesOfB();
    insert(client, "", "urn:kept").ok();
    long good = version(insert(client, "", "urn:doc:1"));
    client.send("POST", "/load?store=a", "text/turtle", OnSmallCluster.numbered(3000)).ok();
    restart();
    client.send("POST", "/rollback?store=a&to=" + good).ok();
    assertEquals(List.of("urn:doc:1", "urn:kept", "urn:recovered:a:urn%3Adoc%3A1"), graphs());
    assertEquals(List.of(2L, 1L), List.of(quadsOf(client, "a"), quadsOf(client, "b")));
  }

  @Test
  void soCanOneWhoseStrayGotAnotherName() throws Exception {
    cluster.ledger().amend(new LayoutChange.AddStore("lab", List.of(List.of("b")))).join();
    claim();
    insert(client, "", "urn:doc:1").ok();
    losePrefixesOfB();
    long good = version(insert(client, "store=lab", "urn:doc:1"));
    client.send("POST", "/load?store=b", "text/turtle", OnSmallCluster.numbered(3000)).ok();
    restart();
    client.send("POST", "/rollback?store=b&to=" + good).ok();
    assertEquals(List.of("urn:doc:1", "urn:recovered:b:urn%3Adoc%3A1"), graphs());
    assertEquals(List.of(1L, 1L), List.of(quadsOf(client, "b"), quadsOf(client, "lab")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierVersionHasAGraphThatHasSinceLostItsHome(boolean takenByAnother) {
    claim();
    String then = "version=" + version(insert(client, "", "urn:doc:1"));
    List<String> reads =
        Stream.concat(
                Stream.of("/data?graph=urn:doc:1&", "/data?"),
                Stream.of(
                        "SELECT * { GRAPH ?g {} }",
                        "SELECT * { GRAPH <urn:doc:1> { ?s ?p ?o } }",
                        "SELECT * { VALUES ?g { <urn:doc:1> } GRAPH ?g { ?s ?p ?o } }",
                        "SELECT * FROM <urn:doc:1> { ?s ?p ?o }")
                    .map(
                        query ->
                            "/sparql?cache=off&query=" + URLEncoder.encode(query, UTF_8) + "&"))
            .toList();
    List<String> answers = reads.stream().map(path -> client.get(path + then).ok().body()).toList();

    replaceB("<urn:other> <urn:p> <urn:o> .");
    if (takenByAnother) {
      client.update("INSERT DATA { GRAPH <urn:doc:1> { <urn:later> <urn:p> 1 } }").ok();
    }

    assertEquals(answers, reads.stream().map(path -> client.get(path + then).ok().body()).toList());
  }

  @Test
  void aRepeatOfALoadThatCouldNoLongerApplyGetsItsVersion() {
    assertRepeatAfterAMoveHasTheSame("version");
  }

  @Test
  void andItsCounts() {
    assertRepeatAfterAMoveHasTheSame("triples");
  }

  @ParameterizedTest
  @CsvSource({"format=nq&replace=true,''", "format=patch,A"})
  void soDoesThatOfAReplacementOrAPatch(String how, String row) {
    claim();
    Client keyed = client.with("Idempotency-Key", "tonight");
    String path = "/load?store=b&" + how;
    String quads =
        OnSmallCluster.numbered(3000)
            .lines()
            .map(line -> row + " " + line.replace(" .", " <urn:doc:1> .\n"))
            .collect(Collectors.joining());
    Client.Reply first = keyed.send("POST", path, "text/plain", quads).ok();
    replaceB("<urn:s> <urn:p> <urn:o> .");
    client.send("POST", "/claim?store=a&prefix=urn:doc:").ok();

    assertEquals(first.json(), keyed.send("POST", path, "text/plain", quads).ok().json());
    assertEquals(400, keyed.send("POST", path, "text/plain", quads + "\n").status());
    assertEquals(1, client.quads().size());
  }

  private void assertRepeatAfterAMoveHasTheSame(String field) {
    claim();
    Client keyed = client.with("Idempotency-Key", "tonight");
    String quads = OnSmallCluster.numbered(3000).replace(" .", " <urn:doc:1> .");
    Client.Reply first = keyed.send("POST", "/load?store=b", "application/n-quads", quads).ok();
    replaceB("<urn:s> <urn:p> <urn:o> .");
    client.send("POST", "/claim?store=a&prefix=urn:doc:").ok();
    Client.Reply again = keyed.send("POST", "/load?store=b", "application/n-quads", quads).ok();
    assertEquals(first.json().get(field), again.json().get(field));
  }

  @Test
  void anUpsertIntoThousandsOfNewGraphsIsNoConflict() {
    String quads =
        IntStream.range(0, 6000)
            .mapToObj("GRAPH <urn:wide:%040d> { <urn:s> <urn:p> # }"::formatted)
            .collect(Collectors.joining(" "));
    client
        .update(
            "DELETE DATA {%s}; INSERT DATA {%s}"
                .formatted(quads.replace("#", "1"), quads.replace("#", "2")))
        .ok();
    assertEquals(6000, client.quads().size());
  }

  @Test
  void aWideLoadThatIsRefusedGivesNoGraphAHome() {
    assertRefusedLoadLeavesNoHome(6000, "urn:wide:");
  }

  /** Their names do not fit in one entry of the ledger. */
  @Test
  void norDoesOneWithMoreThanNineMebibytesOfNewNames() {
    assertRefusedLoadLeavesNoHome(6000, "urn:" + "wide".repeat(450));
  }

  private void assertRefusedLoadLeavesNoHome(int graphs, String prefix) {
    Client keyed = client.with("Idempotency-Key", "used");
    keyed.update("INSERT DATA { <urn:a> <urn:p> 1 }").ok();
    int before = cluster.ledger().snapshot().join().homes().listed().size();
    String quads =
        IntStream.range(0, graphs)
            .mapToObj(i -> "<urn:s> <urn:p> <urn:o> <%s%040d> .\n".formatted(prefix, i))
            .collect(Collectors.joining());
    assertEquals(400, keyed.send("POST", "/load?store=b", "application/n-quads", quads).status());
    assertEquals(before, cluster.ledger().snapshot().join().homes().listed().size());

    client.send("POST", "/load?store=a", "application/n-quads", quads).ok();
    assertEquals(before + graphs, cluster.ledger().snapshot().join().homes().listed().size());
    assertEquals(graphs + 1, client.quads().size());
  }

  @Test
  void onlyARollbackThatIsAppliedClaimsItsPrefixAgain() {
    claim();
    long good = version(insert(client, "", "urn:doc:1"));
    replaceB("<urn:wrong> <urn:p> <urn:o> .");
    Client keyed = client.with("Idempotency-Key", "used");
    keyed.update("INSERT DATA { <urn:a> <urn:p> 1 }").ok();
    assertEquals(400, keyed.send("POST", "/rollback?store=b&to=" + good).status());
    assertEquals("[]", client.get("/stores").json().at("/stores/1/prefixes").toString());
    client.send("POST", "/rollback?store=b&to=" + good).ok();
    assertEquals(1, client.get("/stores").json().at("/stores/1/prefixes").size());
  }

  @Test
  void aGraphThatWasMadeAgainElsewhereStillStopsARollback() {
    claim();
    long good = version(insert(client, "", "urn:doc:1"));
    replaceB("<urn:wrong> <urn:p> <urn:o> .");
    insert(client, "", "urn:doc:1").ok();
    assertEquals(409, client.send("POST", "/rollback?store=b&to=" + good).status());
  }

  private List<String> graphs() {
    return client.rows("SELECT ?g { GRAPH ?g { ?s ?p ?o } }");
  }

  @Test
  void otherStoresAreServedWhileOneCannotBeSearched() {
    cluster.ledger().amend(new LayoutChange.AddStore("lab", List.of(List.of("a")))).join();
    claim();
    insert(client, "", "urn:doc:1").ok();
    insert(client, "", "urn:doc:2").ok();
    losePrefixesOfB();
    insert(client, "", "urn:doc:2").ok();
    insert(client, "store=lab", "urn:lab").ok();
    cluster.networks.stop("b");
    Client later = cluster.unreadyGateway(null, List.of(), List.of());
    later.get("/data?store=a").ok();
    later.get("/data?graph=urn:lab").ok();
    later.update("INSERT DATA { <urn:a> <urn:q> 1 . GRAPH <urn:lab> { <urn:b> <urn:q> 2 } }").ok();
    assertEquals(List.of("urn:a", "urn:b"), later.rows("SELECT ?s { ?s <urn:q> ?o }"));
    assertEquals(2, quadsOf(later, "lab"));

    for (String graph : List.of("urn:doc:1", "urn:doc:2")) {
      String ask = Client.encode("ASK { GRAPH <" + graph + "> { ?s ?p ?o } }");
      for (Client.Reply refusal :
          List.of(
              later.get("/sparql?query=" + ask),
              later.get("/data?graph=" + graph),
              later.send("HEAD", "/data?graph=" + graph),
              later.send("DELETE", "/data?graph=" + graph),
              later.send("PUT", "/data?graph=" + graph, "text/turtle", "<urn:a> <urn:q> 1 ."),
              later.send("POST", "/load?graph=" + graph, "text/turtle", "<urn:a> <urn:q> 1 ."),
              later.update("DROP GRAPH <" + graph + ">"),
              later.update("DROP SILENT GRAPH <" + graph + ">"),
              later.update("DELETE DATA { GRAPH <" + graph + "> { <urn:s> <urn:p> <urn:o> } }"),
              later.send("POST", "/claim?store=lab&prefix=urn:doc:"),
              insert(later, "", graph))) {
        assertEquals(503, refusal.status(), refusal::body);
      }
    }
  }

  @Test
  void whileAnotherStoreIsWaivedOnlyNamesLikeTheStraysAreRefused() {
    LedgerClient ledger = cluster.ledger();
    claim();
    insert(client, "", "urn:doc:1").ok();
    losePrefixesOfB();
    client.quads();
    insert(client, "", "urn:doc:1").ok();
    insert(client, "", "urn:other").ok();
    cluster.startReplica("c");
    ledger.amend(new LayoutChange.AddStore("gone", List.of(List.of("c")))).join();
    cluster.networks.stop("c");
    cluster.waive("gone");

    Client later = cluster.unreadyGateway(null, List.of(), List.of());

    later.get("/data?graph=urn:other").ok();
    insert(later, "", "urn:other").ok();
    assertEquals("503 NOT_READY", later.get("/data?graph=urn:doc:1").problem());
    assertEquals(503, later.get("/data?graph=urn:unknown").status());
    ledger.amend(new LayoutChange.DropStore("gone")).join();
    SmallCluster.await(() -> later.get("/data?graph=urn:doc:1").status() == 200);
  }

  @Test
  void aGatewayThatWaitsForAStoreToSearchSaysWhich() throws Exception {
    claim();
    insert(client, "", "urn:doc:1").ok();
    losePrefixesOfB();
    cluster.networks.stop("b");
    Client later = cluster.unreadyGateway(null, List.of(), List.of());
    long start = ScaledTime.nanos();
    try (var _ = ScaledTime.hurry(10)) {
      do {
        Client.Reply refusal = later.get("/data?graph=urn:doc:1");
        assertEquals("503 NOT_READY", refusal.problem());
        assertTrue(refusal.body().contains("store b"), refusal.body());
      } while (ScaledTime.nanos() - start < 61_000_000_000L);
    }
    assertEquals(503, later.get("/ready").status());
    later.get("/ready?stores=any").ok();
  }

  @Test
  void aRollbackBringsBackAPrefixThatAWrongReplacementGaveUp() {
    claim();
    long good = version(insert(client, "", "urn:doc:1"));
    replaceB("<urn:wrong> <urn:p> <urn:o> .");
    client.send("POST", "/rollback?store=b&to=" + good).ok();
    insert(client, "", "urn:doc:2").ok();
    assertEquals(2, quadsOf(client, "b"));
  }

  @Test
  void aLimitedTokensDeleteGivesNoNameAHome() {
    Client guarded = cluster.gateway("root-secret", List.of(), List.of());
    Client root = guarded.token("root-secret");
    String order = "{\"name\": \"ann\", \"write\": [\"a\"]}";
    Client ann = guarded.token(root.issue(order));
    ann.update("DROP SILENT GRAPH <urn:g> ; DELETE DATA { GRAPH <urn:h> { <urn:s> <urn:p> 1 } }")
        .ok();
    insert(root, "store=b", "urn:g").ok();
    insert(root, "store=b", "urn:h").ok();
    assertEquals(2, quadsOf(root, "b"));
  }

  @Test
  void whatWasKeptOutlastsASplitAndAMoveOfEveryReplica() {
    client.send("POST", "/load?store=b", "text/turtle", OnSmallCluster.numbered(3000)).ok();
    long bad = replaceB("<urn:wrong> <urn:p> <urn:o> .");
    LedgerClient ledger = cluster.ledger();
    ledger.amend(new LayoutChange.SplitShard(2)).join();
    amendOnceSafe(ledger, new LayoutChange.AddVoter(3, "a"));
    amendOnceSafe(ledger, new LayoutChange.DropNode(3, "b"));
    SmallCluster.await(() -> client.get("/ready").status() == 200);
    client.send("POST", "/rollback?store=b&to=" + (bad - 1)).ok();
    assertEquals(3000, quadsOf(client, "b"));
  }

  private static void amendOnceSafe(LedgerClient ledger, LayoutChange change) {
    SmallCluster.await(() -> ledger.amend(change).handle((_, failure) -> failure == null).join());
  }

  @Test
  void theListOfStoresHasEveryGraphThatWasAcknowledged() {
    // A node that never answers makes each round of probes last.
    cluster.networks.start("mute").serve(Service.REPLICA, _ -> new CompletableFuture<>());
    cluster.ledger().amend(new LayoutChange.AddFollower(0, "mute")).join();
    for (int round = 0; round < 3; round++) {
      CompletableFuture<?> earlier =
          CompletableFuture.runAsync(() -> client.get("/stores"), Thread.ofVirtual()::start);
      insert(client, "store=b", "urn:first" + round).ok();
      insert(client, "store=b", "urn:last" + round).ok();
      assertTrue(client.get("/stores").ok().body().contains("urn:last" + round));
      earlier.join();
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
  void aStoreIsNotRestoredOverAGraphThatTheBackupGivesToAnother() throws Exception {
    insert(client, "", "urn:g").ok();
    assertEquals(0, run(client.url(), "backup", folder.resolve("saved")));
    try (SmallCluster second = new SmallCluster(folder.resolve("second"))) {
      Client target = second.gateway();
      insert(target, "store=b", "urn:g").ok();
      assertNotEquals(0, run(target.url(), "restore", "--store", "b", folder.resolve("saved")));
      assertEquals(1, quadsOf(target, "b"));
    }
  }

  @Test
  void storesAreRestoredOneByOneWithTheirPrefixes() throws Exception {
    insert(client, "", "urn:doc:ofA").ok();
    claim();
    insert(client, "", "urn:doc:ofB").ok();
    client
        .send("POST", "/update?store=b", "application/sparql-update", "CREATE GRAPH <urn:empty>")
        .ok();
    assertEquals(0, run(client.url(), "backup", folder.resolve("saved")));
    try (SmallCluster second = new SmallCluster(folder.resolve("second"))) {
      Client target = second.gateway();
      for (String store : List.of("b", "a")) {
        assertEquals(0, run(target.url(), "restore", "--store", store, folder.resolve("saved")));
      }
      insert(target, "", "urn:doc:later").ok();
      insert(target, "", "urn:empty").ok();
      assertEquals(List.of(1L, 3L), List.of(quadsOf(target, "a"), quadsOf(target, "b")));
    }
  }

  @Test
  void backupsOfSingleStoresAreRestoredThoughEachHasAGraphUnderTheOthersPrefix() throws Exception {
    insert(client, "store=a", "urn:doc:ofA").ok();
    insert(client, "store=b", "urn:note:ofB").ok();
    client.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    client.send("POST", "/claim?store=a&prefix=urn:note:").ok();
    insert(client, "", "urn:doc:ofB").ok();
    try (SmallCluster second = new SmallCluster(folder.resolve("second"))) {
      Client target = second.gateway();
      for (String store : List.of("b", "a")) {
        Path saved = folder.resolve("saved-" + store);
        assertEquals(0, run(client.url(), "backup", "--store", store, saved));
        assertEquals(0, run(target.url(), "restore", "--store", store, saved));
      }
      insert(target, "", "urn:doc:later").ok();
      assertEquals(List.of(1L, 3L), List.of(quadsOf(target, "a"), quadsOf(target, "b")));
    }
  }

  @Test
  void soAreThoseOfATokenThatCannotSeeTheOthersGraph() throws Exception {
    insert(client, "store=a", "urn:doc:ofA").ok();
    client.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    insert(client, "", "urn:doc:ofB").ok();
    Client root = cluster.gateway("root", List.of(), List.of()).token("root");
    try (SmallCluster second = new SmallCluster(folder.resolve("second"))) {
      Client target = second.gateway();
      List<Integer> statuses = new ArrayList<>();
      for (String store : List.of("b", "a")) {
        String order = "{\"name\": \"of-%1$s\", \"read\": [\"%1$s\"]}".formatted(store);
        String secret =
            root.send("POST", "/tokens", "application/json", order).json().get("token").asText();
        Path token = Files.writeString(folder.resolve("token"), secret);
        Path saved = folder.resolve("saved-" + store);
        statuses.add(run(root.url(), "backup", "--token-file", token, "--store", store, saved));
        statuses.add(run(target.url(), "restore", "--store", store, saved));
      }
      assertEquals(List.of(0, 0, 0, 0), statuses);
      insert(target, "", "urn:doc:later").ok();
      assertEquals(List.of(1L, 2L), List.of(quadsOf(target, "a"), quadsOf(target, "b")));
    }
  }

  @Test
  void aBackupStartsAgainIfAStoreIsDroppedWhileItsDataIsOnTheWay() throws IOException {
    insert(client, "", "urn:open").ok();
    insert(client, "store=b", "urn:secret").ok();
    AtomicBoolean dropped = new AtomicBoolean();
    backUpThrough(
        exchange -> {
          if (isExport(exchange) && !dropped.getAndSet(true)) {
            cluster.ledger().amend(new LayoutChange.DropStore("b")).join();
          }
          return true;
        });
    client.update("DROP ALL").ok();
    assertEquals(0, run(client.url(), "restore", folder.resolve("saved")));
    assertEquals(List.of("s,p,o,open"), client.quads());
  }

  @Test
  void aBackupOutlastsRequestsThatGetNoAnswer() throws IOException {
    AtomicInteger requests = new AtomicInteger();
    // The HTTP client itself sends a request twice.
    backUpThrough(_ -> !Set.of(1, 2, 4, 5).contains(requests.getAndIncrement()));
  }

  private static boolean isExport(HttpExchange exchange) {
    return exchange.getRequestURI().getPath().equals("/data");
  }

  /** The link asks, once it has the gateway's answer, whether to pass it on or to hang up. */
  private void backUpThrough(Predicate<HttpExchange> passes) throws IOException {
    HttpServer link =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    link.createContext(
        "/",
        exchange -> {
          Client.Reply reply = client.get(exchange.getRequestURI().toString());
          if (!passes.test(exchange)) {
            throw new IOException("the link is down");
          }
          if (isExport(exchange)) {
            exchange
                .getResponseHeaders()
                .set("Hindsight-Version", reply.header("Hindsight-Version"));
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
  }
}
