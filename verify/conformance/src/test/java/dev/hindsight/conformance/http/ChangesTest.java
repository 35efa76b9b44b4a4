package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Folders;
import dev.hindsight.wire.Fiber;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.rdfpatch.RDFPatchOps;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.LabelToNode;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The change stream, as Jena's own reader applies it to an export. */
class ChangesTest extends OnSmallCluster {
  /** An export, kept up by the change stream. */
  private static final class Follower {
    private final Client client;
    private final DatasetGraph data;
    private long version;

    Follower(Client client) {
      this.client = client;
      Client.Reply export = client.get("/data").ok();
      version = versionOf(export);
      data = DatasetGraphFactory.createTxnMem();
      data.executeWrite(
          () ->
              RDFParser.fromString(export.body(), Lang.NQUADS)
                  .labelToNode(LabelToNode.createUseLabelAsGiven())
                  .checking(false)
                  .parse(data));
    }

    void catchUp() {
      catchUp(client);
    }

    void catchUp(Client through) {
      Client.Reply stream = through.get("/changes?end-mark=true&since=" + version).ok();
      RDFPatchOps.applyChange(data, new ByteArrayInputStream(stream.body().getBytes(UTF_8)));
      version = versionOf(stream);
      assertTrue(stream.body().endsWith("# End of changes through version " + version + ".\n"));
      assertEquals(
          new Follower(through).data.stream().collect(Collectors.toSet()),
          data.stream().collect(Collectors.toSet()));
    }
  }

  private static long versionOf(Client.Reply reply) {
    return Long.parseLong(reply.ok().header("Hindsight-Version"));
  }

  private static long now(Client client) {
    return versionOf(client.query("ASK {}"));
  }

  private static List<String> lines(Client client, String parameters) {
    return client
        .get("/changes?" + parameters)
        .ok()
        .body()
        .lines()
        .filter(line -> !line.startsWith("H time "))
        .toList();
  }

  private static long post(Client client, String target, String quads) {
    return versionOf(client.send("POST", target, "application/n-quads", quads));
  }

  private static void writeInEveryWay(Client client, Runnable after) {
    Consumer<String> update =
        text -> {
          client.update(text).ok();
          after.run();
        };
    update.accept(
        "INSERT DATA { _:x <urn:p> 'a\\nb\\\\é'@en, 01, _:y . GRAPH <urn:store:b> { _:x <urn:p> _:y . <urn:s> <urn:p> 1 } <urn:s> <urn:p> 1 }");
    update.accept("DELETE DATA { <urn:s> <urn:p> 1 }");
    update.accept("INSERT DATA { GRAPH <urn:staged> {" + numbered(6000) + "} }");
    update.accept("COPY <urn:store:b> TO <urn:copied>; MOVE <urn:copied> TO <urn:moved>");
    post(client, "/load?store=b", numbered(30_000) + "_:x <urn:p> _:y _:g .");
    after.run();
    post(client, "/load?store=b&delete=true", numbered(50));
    long replaced =
        post(client, "/load?store=b&replace=true", numbered(100) + "_:x <urn:q> _:y <urn:new> .");
    after.run();
    client.send("POST", "/rollback?store=b&to=" + (replaced - 1)).ok();
    client.send("PUT", "/data?graph=urn:staged", "text/turtle", "[] <urn:p> (1 2) .").ok();
    update.accept(
        "DELETE { GRAPH ?g { ?s ?p ?o } } INSERT { GRAPH ?g { ?o ?p [] } } WHERE { GRAPH ?g { ?s ?p ?o FILTER isBlank(?o) } }");
    update.accept("DROP GRAPH <urn:store:b>");
  }

  @Test
  void everyKindOfWriteIsReplayedAtOnceOrLater() {
    Follower late = new Follower(client);
    Follower prompt = new Follower(client);
    writeInEveryWay(client, prompt::catchUp);
    late.catchUp();
    client.update("DROP ALL").ok();
    late.catchUp();
  }

  @Test
  void aStoreThatMayNotBeCopiedIsReplayedAfterASplitAndARestart(@TempDir Path folder)
      throws Exception {
    Follower follower;
    try (SmallCluster first = new SmallCluster(folder)) {
      Client own = first.gatewayNotCopying("b");
      follower = new Follower(own);
      writeInEveryWay(own, () -> {});
      first.ledger().amend(new LayoutChange.SplitShard(2)).join();
      SmallCluster.await(() -> own.get("/ready").status() == 200);
      own.update("INSERT DATA { GRAPH <urn:store:b> {" + numbered(20) + "} }").ok();
    }
    try (SmallCluster again = new SmallCluster(folder)) {
      follower.catchUp(again.gatewayNotCopying("b"));
    }
  }

  @Test
  void theFeedAndARollbackWaitForTheHalvesOfASplit(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client through = own.gatewayNotCopying("b");
      long since = now(through);
      long loaded = post(through, "/load?store=b", numbered(50));
      List<String> expected = lines(through, "since=" + since).stream().sorted().toList();
      post(through, "/load?store=b&replace=true", numbered(5));
      own.ledger().amend(new LayoutChange.SplitShard(2)).join();
      assertAll(
          () ->
              assertEquals(
                  expected,
                  lines(through, "since=" + since + "&until=" + loaded).stream().sorted().toList()),
          () -> {
            own.ledger().amend(new LayoutChange.SplitShard(3)).join();
            through.send("POST", "/rollback?store=b&to=" + loaded).ok();
            assertEquals(50, new Follower(through).data.stream().count());
          });
    }
  }

  @Test
  void moreReadersOfALoadThanAReplicaServesAtOnceTakeTurns() throws IOException {
    long since = now(client);
    long loaded =
        post(
            client,
            "/load?store=b",
            IntStream.range(0, 3_000)
                .mapToObj(i -> "<urn:s%d> <urn:p> \"%s\" .\n".formatted(i, "x".repeat(4_000)))
                .collect(Collectors.joining()));
    String target = "/changes?since=" + since + "&until=" + loaded;
    long length = client.get(target).ok().body().length();
    var asked =
        Stream.generate(
                () ->
                    Client.HTTP.sendAsync(
                        client.request("GET", target, new byte[0]),
                        HttpResponse.BodyHandlers.ofInputStream()))
            .limit(40)
            .toList();
    for (var answer : asked.stream().map(CompletableFuture::join).toList()) {
      try (InputStream body = answer.body()) {
        assertEquals(200, answer.statusCode());
        assertEquals(length, body.transferTo(OutputStream.nullOutputStream()));
      }
    }
  }

  @Test
  void aWriteHasItsTimeStoresHomesAndKey() {
    long since = now(client);
    Instant before = Instant.ofEpochMilli(System.currentTimeMillis());
    long written =
        versionOf(
            client
                .with("Idempotency-Key", "k")
                .update("INSERT DATA { GRAPH <urn:home> { <urn:s> <urn:p> 'o' } }"));
    Instant after = Instant.now();
    long claimed = versionOf(client.send("POST", "/claim?store=b&prefix=urn:doc:"));
    byte[] keys =
        Base64.getDecoder()
            .decode(client.get("/keys?version=" + written).json().path("keys").asText());
    String key =
        Base64.getEncoder().encodeToString(Arrays.copyOfRange(keys, keys.length - 32, keys.length));
    assertEquals(
        List.of(
            "H version " + written + " .",
            "H store \"a\" .",
            "H graph <urn:home> .",
            "H key \"" + key + "\" .",
            "TX .",
            "A <urn:s> <urn:p> \"o\" <urn:home> .",
            "TC .",
            "H version " + claimed + " .",
            "H store \"b\" .",
            "H prefix \"urn:doc:\" .",
            "TX .",
            "TC ."),
        lines(client, "since=" + since));
    Client.Reply first = client.get("/changes?since=" + since + "&until=" + written);
    assertEquals(written, versionOf(first));
    assertEquals(8, first.body().lines().count());
    Instant time = Instant.parse(first.body().split("\"", -1)[1]);
    assertTrue(!time.isBefore(before) && !time.isAfter(after), time.toString());

    client.update("DROP ALL").ok();
    assertTrue(lines(client, "since=" + claimed).contains("H released \"urn:doc:\" ."));
  }

  @Test
  void aTokenGetsOnlyItsStores(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client open = own.gateway("secret", List.of(), List.of());
      Client root = open.token("secret");
      Client reader = open.token(root.issue("{\"name\": \"r\", \"read\": [\"b\"]}"));
      root.with("Idempotency-Key", "1")
          .update("INSERT DATA { GRAPH <urn:hidden> { <urn:s> <urn:p> 'a' } }")
          .ok();
      root.with("Idempotency-Key", "2").update("DELETE WHERE { ?s <urn:none> ?o }").ok();
      long both =
          versionOf(
              root.update(
                  "INSERT DATA { <urn:s> <urn:p> 'a' GRAPH <urn:store:b> { <urn:s> <urn:p> 'b' } }"));
      List<String> expected =
          List.of(
              "H version " + both + " .",
              "H store \"b\" .",
              "TX .",
              "A <urn:s> <urn:p> \"b\" <urn:store:b> .",
              "TC .");
      assertEquals(expected, lines(reader, "since=0"));
      assertEquals(expected, lines(root, "store=b&since=" + (both - 1)));
      assertEquals(
          2, lines(root, "since=0").stream().filter(line -> line.startsWith("H key")).count());
      assertEquals("403 FORBIDDEN", reader.get("/changes?since=0&store=a").problem());
      assertEquals("403 FORBIDDEN", reader.get("/changes?since=0&store=c").problem());
      assertEquals("401 UNAUTHENTICATED", open.get("/changes?since=0").problem());

      own.ledger().amend(new LayoutChange.DropStore("b")).join();
      assertEquals("503 VERSION_GONE", reader.get("/changes?since=" + both).problem());
      assertEquals("503 VERSION_GONE", reader.get("/changes?store=b&since=" + both).problem());
      long added = own.ledger().amend(new LayoutChange.AddStore("b", List.of(List.of("b")))).join();
      SmallCluster.await(() -> open.get("/ready").status() == 200);

      var waiting =
          CompletableFuture.supplyAsync(() -> reader.get("/changes?wait=60&since=" + added));
      SmallCluster.await(() -> root.get("/queries").body().contains("/changes"));
      root.send("DELETE", "/tokens/r").ok();
      root.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 'later' } }").ok();
      assertEquals("401 UNAUTHENTICATED", waiting.join().problem());
    }
  }

  @Test
  void aReaderWaitsForAWriteToItsStore() {
    long since = now(client);
    assertEquals(List.of(), lines(client, "wait=0.2&since=" + since));
    var waiting =
        CompletableFuture.supplyAsync(() -> lines(client, "wait=100&store=b&since=" + since));
    SmallCluster.await(() -> client.get("/queries").body().contains("wait=100"));
    client.update("INSERT DATA { GRAPH <urn:elsewhere> { <urn:s> <urn:p> 'a' } }").ok();
    Fiber.sleepNanos(300_000_000);
    client.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:p> 'b' } }").ok();
    assertTrue(waiting.join().contains("A <urn:s> <urn:p> \"b\" <urn:store:b> ."));
  }

  @Test
  void badParametersAreRefused() {
    for (String bad :
        List.of(
            "",
            "since=",
            "since=-1",
            "since=99999999",
            "since=1&until=0",
            "since=0&wait=x",
            "since=0&graph=urn:g")) {
      assertEquals("400 BAD_REQUEST", client.get("/changes?" + bad).problem(), bad);
    }
    assertEquals("400 UNKNOWN_STORE", client.get("/changes?since=0&store=c").problem());
  }

  @Test
  void aGapADropAndAForcedStartAreErrors(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client gateway = own.gateway();
      post(gateway, "/load?store=b", numbered(12_000));
      long replaced = post(gateway, "/load?store=b&replace=true", numbered(5));
      own.stopReplica("b");
      Folders.delete(folder.resolve("b/shard-3/changes-0"));
      own.startReplica("b");
      SmallCluster.await(() -> gateway.get("/ready").status() == 200);
      gateway.update("CLEAR ALL").ok();
      Client.Reply gap = gateway.get("/changes?since=0");
      assertEquals("503 VERSION_GONE", gap.problem());
      assertNull(gap.header("Hindsight-Version"));
      assertEquals(
          5,
          lines(gateway, "since=" + replaced).stream()
              .filter(line -> line.startsWith("D "))
              .count());

      long dropped = own.ledger().amend(new LayoutChange.DropStore("b")).join();
      assertEquals("503 VERSION_GONE", gateway.get("/changes?since=" + (dropped - 1)).problem());
      assertEquals(
          "503 VERSION_GONE", gateway.get("/changes?store=b&since=" + (dropped - 1)).problem());
      gateway.get("/changes?since=0&store=a").ok();
      gateway.get("/changes?since=" + dropped).ok();

      own.ledger().amend(new LayoutChange.AddStore("b", List.of(List.of("b")))).join();
      SmallCluster.await(() -> gateway.get("/ready").status() == 200);
      long last = now(gateway);
      own.stopReplica("b");
      own.waive("b");
      Client after = own.partlyReadyGateway();
      assertEquals("503 VERSION_GONE", after.get("/changes?store=a&since=" + last).problem());
      assertEquals("503 STORE_UNREACHABLE", after.get("/changes?since=" + now(after)).problem());
    }
  }
}
