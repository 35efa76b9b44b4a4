package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.gateway.http.Exchange;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.junit.jupiter.api.Test;

/** The steps of the W3C's prose tests of the Graph Store Protocol, with data of our own. */
class GraphStoreTest extends OnSmallCluster {
  private static final String TURTLE = "text/turtle; charset=utf-8";
  private static final String GRAPH = "/data/drug/1.ttl";
  private static final String FIRST = "<urn:d> <urn:dose> [ <urn:mg> 5 ] .";
  private static final String SECOND = "<urn:d> <urn:dose> [ <urn:mg> 10 ] .";

  @Test
  void putMakesAGraphAndThenReplacesIt() {
    assertEquals(201, client.send("PUT", GRAPH, TURTLE, FIRST).status());
    assertHolds("/data?graph=" + SmallCluster.GRAPH_BASE + GRAPH, FIRST);
    assertEquals(200, client.send("PUT", GRAPH, TURTLE, SECOND).status());
    assertHolds(GRAPH, SECOND);
  }

  /** Sends the path's bytes as they are, and gives the status. */
  private int putUnescaped(String path) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", URI.create(client.url()).getPort())) {
      String request =
          "PUT %s HTTP/1.0\r\nContent-Type: text/turtle\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(path, FIRST.length(), FIRST);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), 9, 3, UTF_8));
    }
  }

  @Test
  void everySpellingOfAPathNamesOneGraph() throws IOException {
    assertEquals(201, client.send("PUT", "/data/caf%c3%a9%7e", TURTLE, FIRST).status());
    assertEquals(200, putUnescaped("/data/café~"));
    assertEquals(200, client.send("PUT", "/data/%63af%C3%A9~", TURTLE, SECOND).status());
    assertHolds("/data/caf%c3%A9%7E", SECOND);
    assertEquals(
        List.of(SmallCluster.GRAPH_BASE + "/data/caf%C3%A9~"),
        client.rows("SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }"));
    client.send("PUT", "/data/a%2fb", TURTLE, FIRST).ok();
    assertEquals(404, client.get("/data/a/b").status());
  }

  @Test
  void aNewGraphHasTheSpellingThatHasAHomeOrElseItsRequests() {
    String data = SmallCluster.GRAPH_BASE + "/data/";
    client.send("POST", "/claim?store=b&prefix=" + Client.encode(data + "sant%c3%a9/")).ok();
    for (String path : List.of("sant%c3%a9/1", "sant%C3%A9/2", "%c3%a9t%c3%a9")) {
      assertEquals(201, client.send("PUT", "/data/" + path, TURTLE, FIRST).status());
    }
    assertEquals(
        List.of(data + "%c3%a9t%c3%a9", data + "sant%c3%a9/1", data + "sant%c3%a9/2"),
        client.rows("SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } } ORDER BY ?g"));
    assertHolds("/data/%C3%A9t%C3%A9", FIRST);
  }

  @Test
  void firstWritesThatOverlapInTwoSpellingsMakeOneGraph() throws IOException {
    String late = "<urn:s> <urn:p> <urn:late> .";
    try (Socket socket = new Socket("127.0.0.1", URI.create(client.url()).getPort())) {
      String head =
          "POST /data/caf%c3%a9 HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/turtle\r\n"
              + "Expect: 100-continue\r\nContent-Length: "
              + late.length();
      socket.getOutputStream().write((head + "\r\n\r\n").getBytes(UTF_8));
      BufferedReader replies =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertEquals("HTTP/1.1 100 Continue", replies.readLine());
      assertEquals("", replies.readLine());

      client.send("POST", "/data/caf%C3%A9", TURTLE, "<urn:s> <urn:p> <urn:early> .").ok();
      socket.getOutputStream().write(late.getBytes(UTF_8));

      if (replies.readLine().startsWith("HTTP/1.1 503")) {
        client.send("POST", "/data/caf%c3%a9", TURTLE, late).ok();
      }
    }
    assertHolds("/data/caf%c3%a9", "<urn:s> <urn:p> <urn:early>, <urn:late> .");
    assertEquals(1, client.rows("SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }").size());
  }

  @Test
  void aGraphThatWasStoredUnderAnotherSpellingIsStillFound() {
    String named = "/data?graph=" + Client.encode(SmallCluster.GRAPH_BASE + "/data/");
    for (String old : List.of("th%c3%a9~", "thÃ©~", "th%C3%A9%7E")) {
      client.send("PUT", named + Client.encode(old), TURTLE, FIRST).ok();
      assertEquals(200, client.send("PUT", "/data/th%C3%A9~", TURTLE, SECOND).status(), old);
      assertHolds(named + Client.encode(old), SECOND);
      client.send("DELETE", "/data/th%C3%A9~").ok();
    }
    client.send("PUT", named + Client.encode("th%c3%a9"), TURTLE, FIRST).ok();
    client.send("PUT", named + Client.encode("th%C3%A9"), TURTLE, SECOND).ok();
    assertHolds("/data/th%c3%a9", FIRST);
    assertHolds("/data/th%C3%A9", SECOND);
  }

  @Test
  void aClientThatKnowsOneAddressCanPostADataset() {
    client.send("POST", "/sparql", "application/n-quads", "<urn:s> <urn:p> <urn:o> <urn:g> .").ok();
    client.send("POST", "/sparql", "application/trig", "<urn:h> { <urn:s> <urn:p> <urn:o> }").ok();
    assertEquals(List.of("s,p,o,g", "s,p,o,h"), client.quads());
    assertEquals(415, client.send("POST", "/sparql", TURTLE, FIRST).status());
  }

  @Test
  void aKeyedRepeatOfAPutHasTheFirstOnesStatus() {
    Client keyed = client.with("Idempotency-Key", "makes the graph");
    keyed.send("PUT", GRAPH, TURTLE, FIRST).ok();
    assertEquals(201, keyed.send("PUT", GRAPH, TURTLE, FIRST).status());
    assertEquals(400, keyed.send("PUT", GRAPH, TURTLE, SECOND).status());

    Client later = client.with("Idempotency-Key", "finds the graph");
    Client.Reply first = later.send("POST", GRAPH, TURTLE, SECOND);
    client.send("DELETE", GRAPH).ok();
    Client.Reply again = later.send("POST", GRAPH, TURTLE, SECOND);
    assertEquals(List.of(200, 200), List.of(first.status(), again.status()));
    assertEquals(first.json(), again.json());
    assertEquals(404, client.get(GRAPH).status());
  }

  @Test
  void aConditionalOrPartialWriteChangesNothing() {
    client.send("PUT", GRAPH, TURTLE, FIRST).ok();
    for (Client odd :
        List.of(
            client.with("If-None-Match", "*"),
            client.with("If-Match", "\"old\""),
            client.with("Content-Range", "bytes 5-9/10"))) {
      assertEquals("400 UNSUPPORTED", odd.send("PUT", GRAPH, TURTLE, SECOND).problem());
      assertEquals("400 UNSUPPORTED", odd.send("DELETE", GRAPH).problem());
    }
    assertHolds(GRAPH, FIRST);
  }

  @Test
  void aPathIsOneGraphUnderEveryHost() {
    Client renamed = new Client(client.url().replace("127.0.0.1", "localhost"), List.of());
    assertEquals(201, client.send("PUT", GRAPH, TURTLE, "<> <urn:p> 1 .").status());
    assertEquals(200, renamed.send("PUT", GRAPH, TURTLE, "<> <urn:p> 2 .").status());
    String name = SmallCluster.GRAPH_BASE + GRAPH;
    assertEquals(List.of(name + ",p,2," + name), client.quads());
  }

  @Test
  void aGraphThatIsNamedAfterTheHostIsStillFoundByItsPath() {
    String byName = "/data?graph=" + client.url() + GRAPH;
    client.send("PUT", byName, TURTLE, FIRST).ok();
    assertEquals(200, client.send("PUT", GRAPH, TURTLE, SECOND).status());
    assertHolds(byName, SECOND);
  }

  @Test
  void putRefusesABodyThatIsNotThatOneGraph() {
    String target = "/data?store=a";
    client.send("PUT", target, TURTLE, FIRST).ok();
    String page = "<html>\n<body>Bad Gateway</body>\n</html>\n";
    for (Client.Reply reply :
        List.of(
            client.send("PUT", target, "application/n-quads", "<urn:s> <urn:p> <urn:o> <urn:g> ."),
            client.send("PUT", target, "application/trig", "<urn:g> { <urn:s> <urn:p> 1 }"),
            client.send(
                "PUT",
                target,
                "application/ld+json",
                "{\"@id\": \"urn:g\", \"@graph\": {\"@id\": \"urn:s\", \"urn:p\": 1}}"),
            client.send("PUT", target + "&skip-bad=true", "application/n-triples", page),
            client.send("POST", "/load?skip-bad=true", "application/n-quads", page),
            client.send("PUT", target, "application/rdf+xml", page),
            client.send(
                "PUT", target + "&base=http://x/", "application/xml", "<Error><Code/></Error>"),
            client.send("PUT", target, "application/json", "{\"error\": \"no\"}"),
            client.send("PUT", target, "multipart/form-data; boundary=cut", "--cut--\r\n"))) {
      assertEquals(400, reply.status(), reply.body());
    }
    assertHolds(target, FIRST);
    client.send("PUT", target, "application/trig", "<urn:store:a> {" + SECOND + "}").ok();
    assertHolds(target, SECOND);
  }

  @Test
  void aWriteRefusesByNameWhatItWouldNotHeed() {
    client.send("PUT", GRAPH, TURTLE, FIRST).ok();
    String update = "INSERT DATA { <urn:s> <urn:p> 1 }";
    String type = "application/sparql-update";
    Map.of(
            "'append'", client.send("POST", "/load?append=false", TURTLE, SECOND),
            "'Store'", client.send("POST", "/data?Store=b", TURTLE, SECOND),
            "'delete'", client.send("PUT", GRAPH + "?delete=true", TURTLE, ""),
            "'dry-run'", client.send("DELETE", GRAPH + "?dry-run"),
            "'graph'", client.send("POST", "/update?graph=urn:g", type, update),
            "default-graph-uri",
                client.send("POST", "/update?default-graph-uri=urn:g", type, update),
            "'stor'", client.send("POST", "/sparql", Exchange.FORM, "stor=b&update=CLEAR+ALL"),
            "If-Match", client.with("If-Match", "*").update(update),
            "'read'", client.send("POST", "/tokens?read=a", "application/json", "{}"))
        .forEach(
            (name, reply) -> {
              assertEquals(400, reply.status(), name);
              assertTrue(reply.body().contains(name), reply.body());
            });
    assertEquals(2, client.quads().size());
    client.send("POST", "/update?&format=json&default-graph-uri=", type, update).ok();
    client.get("/sparql?query=ASK%7B%7D&client=any").ok();
  }

  @Test
  void aRequestThatMayMeanSomethingElseDestroysNothing() {
    client.send("PUT", "/data?graph=urn:g", TURTLE, FIRST).ok();
    client.send("PUT", "/data?default", TURTLE, SECOND).ok();
    List<String> before = client.quads();
    assertEquals(400, client.send("DELETE", "/data?graph=urn:g", TURTLE, SECOND).status());
    assertEquals(400, client.send("DELETE", "/data?default=false").status());
    assertEquals(409, client.send("DELETE", "/data?graph=urn:g&store=b").status());
    assertEquals(
        400, client.send("PUT", "/data?default", "application/ld+json", "[\"error\"]").status());
    Client overriding = client.with("X-HTTP-Method-Override", "DELETE");
    assertEquals(400, overriding.send("POST", "/data?default", TURTLE, FIRST).status());
    Client.Reply joined =
        client.update(
            "DELETE { ?s ?p ?o } INSERT { ?s ?p ?new } WHERE { ?s ?p ?o BIND(?o + ' mg' AS ?new) }");
    assertTrue(joined.body().contains("use CONCAT()"), joined.body());
    assertEquals(before, client.quads());
  }

  @Test
  void putReplacesTheDefaultGraph() {
    assertEquals(200, client.send("PUT", "/data?default", TURTLE, FIRST).status());
    assertHolds("/data?default", FIRST);
  }

  @Test
  void deleteRemovesAGraphOnce() {
    client.send("PUT", GRAPH, TURTLE, FIRST).ok();
    assertEquals(200, client.send("DELETE", GRAPH).status());
    assertEquals(404, client.get(GRAPH).status());
    assertEquals(404, client.send("DELETE", GRAPH).status());
  }

  @Test
  void postAddsAFileOrEachPartOfAForm() {
    client.send("PUT", GRAPH, TURTLE, FIRST).ok();
    assertEquals(200, client.send("POST", GRAPH, TURTLE, SECOND).status());
    assertHolds(GRAPH, FIRST + SECOND);
    String part =
        "--cut\r\nContent-Disposition: form-data; name=\"f\"; filename=\"f.ttl\"\r\nContent-Type: "
            + TURTLE
            + "\r\n\r\n";
    String brand = "<urn:d> <urn:brand> 'Aspro' .";
    String form = "<urn:d> <urn:form> 'tablet' .";
    String body = part + brand + "\r\n" + part + form + "\r\n--cut--\r\n";
    assertEquals(
        200, client.send("POST", GRAPH, "multipart/form-data; boundary=cut", body).status());
    assertHolds(GRAPH, FIRST + SECOND + brand + form);
  }

  @Test
  void postToTheStoreMakesAGraphThatAnEmptyPostLeavesAlone() {
    Client.Reply made = client.send("POST", "/data", TURTLE, FIRST);
    assertEquals(201, made.status());
    String path = URI.create(made.header("Location")).getPath();
    assertHolds(path, FIRST);
    client.send("POST", path, TURTLE, "").ok();
    assertHolds(path, FIRST);
  }

  @Test
  void headSaysWhetherAGraphExists() {
    assertEquals(404, client.send("HEAD", GRAPH).status());
    client.send("PUT", GRAPH, TURTLE, FIRST).ok();
    Client.Reply head = client.with("Accept", "text/turtle").send("HEAD", GRAPH);
    assertEquals(200, head.status());
    assertEquals(TURTLE, head.header("Content-Type"));
    assertEquals("", head.body());
  }

  private void assertHolds(String target, String turtle) {
    Client.Reply reply = client.with("Accept", "text/turtle").get(target).ok();
    assertEquals(TURTLE, reply.header("Content-Type"));
    assertTrue(
        RDFParser.fromString(turtle, Lang.TURTLE)
            .toGraph()
            .isIsomorphicWith(RDFParser.fromString(reply.body(), Lang.TURTLE).toGraph()),
        reply.body());
  }

  @Test
  void aPostOfQuadsMakesNoGraphOfItsOwnHoweverTheirSyntaxIsStated() {
    String quads = "<urn:x> <urn:p> <urn:y> <urn:g> .\n<urn:x> <urn:p> <urn:z> .\n";
    for (String stated : List.of("format=nq", "name=all.nq")) {
      Client.Reply reply = client.send("POST", "/data?" + stated, "text/plain", quads);
      assertEquals(200, reply.status());
      assertNull(reply.header("Location"));
      assertEquals(List.of("x,p,y,g", "x,p,z,store:a"), client.quads());
    }
    assertEquals(
        201, client.send("POST", "/data?format=nt", "application/n-quads", numbered(1)).status());
  }

  @Test
  void norDoesAFileOfQuadsInAForm() {
    String type = "multipart/form-data; boundary=cut";
    String part =
        "--cut\r\nContent-Disposition: form-data; name=\"f\"; filename=\"%s\"\r\n\r\n%s\r\n";
    String quads =
        part.formatted("all.nq", "<urn:x> <urn:p> <urn:y> <urn:g> .\n<urn:x> <urn:p> <urn:z> .\n");
    Client.Reply reply = client.send("POST", "/data", type, quads + "--cut--\r\n");
    assertEquals(200, reply.status());
    assertNull(reply.header("Location"));
    assertEquals(List.of("x,p,y,g", "x,p,z,store:a"), client.quads());

    String triples = part.formatted("one.ttl", FIRST);
    for (String both : List.of(quads + triples, triples + quads)) {
      reply = client.send("POST", "/data", type, both + "--cut--\r\n");
      assertEquals(201, reply.status());
      assertHolds(URI.create(reply.header("Location")).getPath(), FIRST);
    }
  }
}
