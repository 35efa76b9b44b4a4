package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URI;
import java.util.List;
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
    assertHolds("/data?graph=" + client.url() + GRAPH, FIRST);
    assertEquals(200, client.send("PUT", GRAPH, TURTLE, SECOND).status());
    assertHolds(GRAPH, SECOND);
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
}
