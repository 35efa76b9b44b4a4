package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.http.MockServer;
import dev.hindsight.core.LeakCheck;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No number of requests that are within every limit exhausts a gateway's heap. */
class GatewayMemoryTest {
  private static final String LONG = "urn:" + "x".repeat(100) + ":";
  private static final String INSERT =
      "PREFIX : <http://example.org/drugs/vocabulary/> INSERT DATA { %s }";
  private static final String N_TRIPLES = "application/n-triples";

  private final List<Socket> sockets = new ArrayList<>();
  private SmallHeaps heaps;

  @BeforeEach
  void start() throws IOException {
    heaps = new SmallHeaps(320, 500);
  }

  @AfterEach
  void stop() throws Exception {
    try (SmallHeaps _ = heaps) {
      hangUp();
      LeakCheck.awaitAtMost(2 << 20, () -> (long) heldBytes());
    }
  }

  private double heldBytes() {
    String name = "hindsight_memory_held_bytes ";
    return heaps
        .endpoint
        .send("GET", "/metrics", new byte[0])
        .text()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .findAny()
        .orElseThrow();
  }

  /** Each of many readers gets the whole answer, or a refusal. */
  private void readTogether(int readers, String path, int lines) throws InterruptedException {
    IntFunction<Endpoint.Reply> read = _ -> heaps.endpoint.send("GET", path, new byte[0]);
    Endpoint.Reply alone = heaps.patiently(read);
    assertEquals(lines, alone.text().lines().filter(line -> line.contains("<urn:p>")).count());
    heaps
        .together(readers, read)
        .forEach(reply -> assertArrayEquals(alone.response().body(), reply.response().body()));
  }

  @Test
  void readersOfChangesWithLongLiteralsAreAnsweredOrRefused() throws InterruptedException {
    heaps.load(1, _ -> "<urn:s> <urn:p> \"%s\" .".formatted("x".repeat(12 << 20)));
    readTogether(24, "/changes?since=0", 1);
  }

  /** Each has links of its own to read, and there is room for only one of them at a time. */
  @Test
  void queriesThatReadManyLinksDoNotWaitForEachOthersMemory() {
    heaps.load(
        200_000,
        i -> "<urn:a:%1$d> <http://www.w3.org/2002/07/owl#sameAs> <urn:b:%1$d> .".formatted(i));
    String query = "SELECT ?o { <urn:b:5> ?p ?o }";
    IntFunction<Endpoint.Reply> ask =
        team -> {
          Endpoint.Reply reply =
              heaps.endpoint.query(
                  query, "timeout=200&sameAs=urn:store:main&sameAs=urn:team:" + team, Endpoint.TSV);
          assertFalse(reply.text().contains("has waited for others"), reply.text());
          return reply;
        };
    List<Endpoint.Reply> answers = heaps.together(4, ask);
    assertFalse(answers.isEmpty());
    answers.forEach(answer -> heaps.assertRows(1, answer));
  }

  /** A graph this small is listed in each shard's commit, in a fraction of its size as objects. */
  @Test
  void readersOfChangesThatStallInALargeWriteAreAnsweredOrRefused() throws IOException {
    heaps.cluster.command("split", "main");
    heaps.cluster.command("split", "main");
    String quads =
        SmallHeaps.joined(200_000, i -> "<s:%1$d> <p:> <o:%1$d> <g:%2$d> .".formatted(i, i % 4));
    String loaded =
        heaps
            .endpoint
            .send("POST", "/load?format=nq", quads.getBytes(UTF_8))
            .succeeded()
            .header("Hindsight-Version");
    for (int graph = 0; graph < 4; graph++) {
      heaps.endpoint.update("DROP GRAPH <g:" + graph + ">", "").succeeded();
    }
    URI base = heaps.endpoint.base();
    for (int reader = 0; reader < 80; reader++) {
      Socket socket = new Socket();
      sockets.add(socket);
      socket.setReceiveBufferSize(4096);
      socket.connect(new InetSocketAddress(base.getHost(), base.getPort()));
      String request =
          "GET /changes?since=%s HTTP/1.1\r\nHost: localhost\r\nUser-Agent: reader-%d\r\n\r\n"
              .formatted(loaded, reader);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      String status = new String(socket.getInputStream().readNBytes(12), UTF_8);
      assertTrue(status.matches("HTTP/1.1 (200|429)"), status);
    }
  }

  private void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** Sends a query, reads only as far as its status, and keeps the connection. */
  private void askAndStall(String query) throws IOException {
    askAndStall(query, 1);
  }

  private void askAndStall(String query, int times) throws IOException {
    sendAndStall(headOf(query).repeat(times));
  }

  private void sendAndStall(String requests) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(300_000);
    socket.connect(new InetSocketAddress("127.0.0.1", heaps.endpoint.base().getPort()));
    socket.getOutputStream().write(requests.getBytes(US_ASCII));
    String status = new String(socket.getInputStream().readNBytes(12), US_ASCII);
    assertTrue(status.matches("HTTP/1.1 (200|429)"), status);
  }

  private static String headOf(String query) {
    return "GET /sparql?query=%s HTTP/1.1\r\nHost: localhost\r\n\r\n"
        .formatted(Endpoint.encode(query));
  }

  private void loadThings(int count) {
    heaps.load(count, i -> "<%s%d> <urn:in> <%sgroup%d> .".formatted(LONG, i, LONG, i % 1000));
  }

  @Test
  void aLongConstructHasEachTripleOnce() {
    loadThings(100_000);
    String query = "CONSTRUCT { ?s <urn:in> ?g . ?g a <urn:Group> } { ?s <urn:in> ?g }";
    List<String> lines =
        heaps.endpoint.query(query, "", N_TRIPLES).succeeded().text().lines().toList();
    assertEquals(101_000, lines.size());
    assertEquals(101_000, lines.stream().distinct().count());
  }

  @Test
  void oneClientsHundredsOfStalledDownloadsRefuseNoOtherAnswer() throws IOException {
    loadThings(100_000);
    for (int i = 0; i < 250; i++) {
      askAndStall("SELECT * { ?s ?p ?o }");
    }
    assertEquals(
        200, heaps.endpoint.query("SELECT * { ?s ?p ?o }", "timeout=20", Endpoint.TSV).status());
  }

  @Test
  void manyClientsStalledDownloadsLeaveRoomForALargeSort() throws Exception {
    String query = "SELECT * { ?s ?p ?o }";
    heaps.load(8_000, i -> "<urn:s%d> <urn:p> \"%d%s\" .".formatted(i, i, "x".repeat(900)));
    for (int i = 0; i < 80; i++) {
      sendAndStall(headOf(query).replace("Host:", "User-Agent: client" + i + "\r\nHost:"));
    }

    LeakCheck.awaitAtMost(90 << 20, () -> (long) heldBytes());
    heaps.assertRows(8_000, heaps.patiently(_ -> heaps.select(query + " ORDER BY UCASE(?o)")));
  }

  @Test
  void oneClientsUnreadAnswersRefuseNoOtherAnswer() throws IOException {
    String query = "SELECT * { ?s ?p ?o }";
    heaps.load(900, i -> "<urn:s%d> <urn:p> \"%s\" .".formatted(i, "x".repeat(900)));
    // Each connection asks for more than the system's own buffers take.
    for (int i = 0; i < 400; i++) {
      askAndStall(query, 8);
    }

    heaps.assertRows(900, heaps.select(query));
  }

  @Test
  void longSolutionsOfAServiceAtOnceAreTakenOrRefused() throws Exception {
    byte[] body =
        "{\"results\": {\"bindings\": [{\"o\": {\"type\": \"literal\", \"value\": \"%s\"}}]}}"
            .formatted("A".repeat(10_000_000))
            .getBytes(US_ASCII);
    try (MockServer site =
        MockServer.start(
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
              }
            })) {
      heaps.cluster.command("set", "--allow-address", site.address());
      String query =
          "SELECT (STRLEN(?o) AS ?n) { SERVICE <%s> { ?s ?p ?o } }".formatted(site.address());
      heaps.together(24, _ -> heaps.select(query)).forEach(reply -> heaps.assertRows(1, reply));

      assertTrue(heaps.patiently(_ -> heaps.select(query)).text().contains("10000000"));
      assertEquals(2, heaps.together(2, _ -> heaps.select(query)).size());
    }
  }

  @Test
  void twoLargeInsertsAtOnceAreAppliedAndRefuseNoLongAnswer() throws Exception {
    heaps.load(2000, i -> "<urn:s%d> <urn:long> \"%s\" .".formatted(i, "x".repeat(1000)));
    CountDownLatch inserts = new CountDownLatch(2);

    List<Endpoint.Reply> replies =
        heaps.together(
            3,
            client -> {
              if (client == 2) {
                Endpoint.Reply answer;
                do {
                  answer = heaps.select("SELECT * { ?s <urn:long> ?o }").succeeded();
                } while (inserts.getCount() > 0);
                return answer;
              }
              try {
                IntFunction<String> triple = i -> ":s%d_%d :p :object%d .".formatted(client, i, i);
                return heaps.endpoint.update(
                    INSERT.formatted(SmallHeaps.joined(160_000, triple)), "");
              } finally {
                inserts.countDown();
              }
            });

    assertEquals(3, replies.size());
  }

  @Test
  void joinsWithAServiceThatNeverAnswersWaitOrAreRefused() throws Exception {
    loadThings(20_000);
    try (ServerSocket silent = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
      String address = "http://127.0.0.1:" + silent.getLocalPort() + "/";
      heaps.cluster.command("set", "--allow-address", address);
      String query = "SELECT * { ?s <urn:in> ?g SERVICE <%s> { ?s ?p ?o } }".formatted(address);
      for (int i = 0; i < 400; i++) {
        sockets.add(new Socket("127.0.0.1", heaps.endpoint.base().getPort()));
        sockets.getLast().getOutputStream().write(headOf(query).getBytes(US_ASCII));
        Thread.sleep(50);
      }

      heaps.assertRows(20_000, heaps.patiently(_ -> heaps.select("SELECT * { ?s <urn:in> ?g }")));
    }
  }

  @Test
  void idleConnectionsDoNotKeepTheirLongUrls() throws Exception {
    for (int i = 0; i < 500; i++) {
      askAndStall("ASK {} #" + "x".repeat(600_000));
    }
    heaps.patiently(_ -> heaps.select("SELECT * {}"));
  }

  @Test
  void largeInsertsAtOnceAreAppliedOrRefused() throws Exception {
    int applied =
        heaps
            .together(
                24,
                client ->
                    heaps.endpoint.update(
                        INSERT.formatted(
                            SmallHeaps.joined(
                                60_000, i -> ":s%d_%d :p :o%d .".formatted(client, i, i))),
                        ""))
            .size();
    heaps.assertRows(
        applied,
        heaps.patiently(
            _ -> heaps.select("SELECT ?s { ?s ?p <http://example.org/drugs/vocabulary/o7> }")));
    heaps.patiently(
        _ ->
            heaps.endpoint.update(
                INSERT.formatted(SmallHeaps.joined(60_000, ":t :p %d ."::formatted)), ""));
  }

  @Test
  void largeDescriptionsAtOnceAreAnsweredOrRefused() throws Exception {
    loadThings(200_000);
    String query = "DESCRIBE ?s { ?s <urn:in> ?g }";
    heaps
        .together(10, _ -> heaps.endpoint.query(query, "", N_TRIPLES))
        .forEach(reply -> assertEquals(200_000, reply.text().lines().count()));
    heaps.patiently(_ -> heaps.endpoint.query(query, "", N_TRIPLES));
  }

  @Test
  void loadsOfLongLiteralsAtOnceAreTakenOrRefusedAndTheirRowsStream() throws Exception {
    String bases = "ACGT".repeat(2_500_000);
    IntFunction<Endpoint.Reply> load =
        client ->
            heaps.endpoint.send(
                "POST",
                "/load?format=nt",
                SmallHeaps.joined(
                        8,
                        i -> "<urn:g%d> <urn:bases> \"%s%d_%d\" .".formatted(i, bases, client, i))
                    .getBytes(US_ASCII));
    heaps.together(4, load);
    for (int client = 0; client < 4; client++) {
      int again = client;
      heaps.patiently(_ -> load.apply(again));
    }
    // The answer is as large as the heap.
    heaps.assertRows(32, heaps.patiently(_ -> heaps.select("SELECT ?o { ?g <urn:bases> ?o }")));
  }

  @Test
  void stalledDownloadsOfGraphsGiveTheirMemoryBack() throws Exception {
    loadThings(150_000);
    for (int i = 0; i < 120; i++) {
      askAndStall("CONSTRUCT WHERE { ?s <urn:in> ?g }");
    }
    hangUp();
    heaps.assertRows(150_000, heaps.patiently(_ -> heaps.select("SELECT * { ?s <urn:in> ?g }")));
  }
}
