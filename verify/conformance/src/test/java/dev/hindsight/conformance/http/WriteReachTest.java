package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write reaches only the data that it names, and heeds or refuses each parameter. */
class WriteReachTest extends OnSmallCluster {
  private static final String TRIPLE = "<urn:s> <urn:p> <urn:o> .";
  private static final List<String> BOTH = List.of("s,p,o,inA", "s,p,o,inB");

  private Client.Reply update(String parameters, String text) {
    return client.send("POST", "/update?" + parameters, "application/sparql-update", text);
  }

  private static String insert(String graph) {
    return "INSERT DATA { GRAPH <%s> { %s } }".formatted(graph, TRIPLE);
  }

  @BeforeEach
  void fill() {
    update("store=a", insert("urn:inA")).ok();
    update("store=b", insert("urn:inB")).ok();
  }

  @ParameterizedTest
  @ValueSource(strings = {"file:/home/ann/a.owl", "file:a", "http://e/a/../b", "http://e/100%"})
  void aBaseKeepsItsSpelling(String base) {
    String prologue = "BASE <" + base + "> ";
    client.update("INSERT DATA { <" + base + "#a> <urn:based> 1 }").ok();

    assertEquals(List.of("1"), client.rows(prologue + "SELECT ?o { <#a> <urn:based> ?o }"));
    assertEquals(
        List.of(base + "#a," + base + "#b"),
        client.rows(prologue + "SELECT (IRI('#a') AS ?i) (URI('#b') AS ?u) {}"));
    client.update(prologue + "DELETE DATA { <#a> <urn:based> 1 }").ok();
    assertEquals(BOTH, client.quads());
  }

  @ParameterizedTest
  @ValueSource(strings = {"urn:x-arq:DefaultGraph", "urn:x-arq:DefaultGraphNode"})
  void jenasNamesForTheDefaultGraphAreOrdinaryGraphs(String graph) {
    for (String delete :
        List.of(
            "DELETE WHERE { GRAPH <%s> { ?s ?p ?o } }",
            "DELETE WHERE { GRAPH <%s> { ?s ?p ?o } } ; DELETE WHERE { ?s <urn:none> ?o }",
            "DELETE DATA { GRAPH <%s> { " + TRIPLE + " } }",
            "DELETE { GRAPH <%s> { ?s ?p ?o } } WHERE { ?s ?p ?o }")) {
      client.update("BASE <urn:base> " + insert(graph)).ok();
      assertEquals(1, client.rows("SELECT * { GRAPH <" + graph + "> { ?s ?p ?o } }").size());
      client.update("BASE <urn:base> " + delete.formatted(graph)).ok();
      assertEquals(BOTH, client.quads());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CLEAR ALL",
        "DROP NAMED",
        "DELETE WHERE { ?s ?p ?o }",
        "DELETE WHERE { GRAPH ?g { ?s ?p ?o } }",
        "DELETE { ?s ?p ?o } WHERE { ?s ?p ?o }",
        "DELETE DATA { " + TRIPLE + " }"
      })
  void aRemovalStaysInTheNamedStore(String text) {
    update("store=b", text).ok();
    assertEquals(List.of("s,p,o,inA"), client.quads());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP GRAPH <urn:inA>",
        "CLEAR SILENT GRAPH <urn:store:a>",
        "DELETE DATA { GRAPH <urn:inA> { " + TRIPLE + " } }",
        "DELETE WHERE { GRAPH <urn:inA> { ?s ?p ?o } }",
        "DELETE { ?s ?p ?o } INSERT { ?s <urn:q> ?o } WHERE { ?s ?p ?o }",
        "MOVE <urn:inA> TO <urn:inB>",
        "COPY <urn:inB> TO <urn:inA>",
        "CREATE SILENT GRAPH <urn:inA>"
      })
  void aRemovalFromAnotherStoreIsRefused(String text) {
    assertEquals("409 CONFLICT", update("store=b", text).problem());
    assertEquals(BOTH, client.quads());
  }

  @Test
  void aFileIsNotDeletedFromAnotherStoreOrFromNoGraph() {
    for (String body : List.of(TRIPLE, TRIPLE + "\n" + numbered(5000))) {
      assertEquals(
          "409 CONFLICT",
          client
              .send("POST", "/load?store=b&graph=urn:inA&delete=true", "text/turtle", body)
              .problem());
    }
    assertEquals(
        "400 BAD_REQUEST",
        client.send("POST", "/data?delete=true", "text/turtle", TRIPLE).problem());
    assertEquals(
        200, client.send("POST", "/data?delete=true&graph=urn:no", "text/turtle", TRIPLE).status());
    assertEquals(BOTH, client.quads());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CLEAR ALL",
        "DELETE DATA { " + TRIPLE + " }",
        "DELETE DATA { " + TRIPLE + " } ; INSERT { ?s <urn:q> ?o } WHERE { ?s ?p ?o }"
      })
  void aDatasetThatWouldNotLimitARemovalIsRefused(String text) {
    assertEquals("400 BAD_REQUEST", update("using-graph-uri=urn:inA", text).problem());
    assertEquals(BOTH, client.quads());
  }

  @Test
  void anEmptyDatasetParameterIsRefused() {
    assertEquals(
        "400 BAD_REQUEST", update("using-graph-uri=", "DELETE WHERE { ?s ?p ?o }").problem());
    assertEquals(BOTH, client.quads());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "; filename=\"\""})
  void aFormWithNoFileReplacesNothing(String fileName) {
    String form =
        "--B\r\nContent-Disposition: form-data; name=file" + fileName + "\r\n\r\n\r\n--B--\r\n";
    assertEquals(
        "400 BAD_REQUEST",
        client
            .send("PUT", "/data?graph=urn:inA", "multipart/form-data; boundary=B", form)
            .problem());
    assertEquals(BOTH, client.quads());
  }

  @Test
  void aTokenIsNotMadeWithAnotherRequestsParameter() {
    Client root = cluster.gateway("root-secret", List.of(), List.of()).token("root-secret");
    assertEquals(
        "400 BAD_REQUEST",
        root.send(
                "POST",
                "/tokens?seconds=60",
                "application/json",
                "{\"name\":\"t\",\"read\":[\"a\"]}")
            .problem());
  }

  @Test
  void aNewGraphNeverGoesToTheStoreThatItsNameOnceHad() {
    client.update(insert("urn:once")).ok();
    client.update("DROP GRAPH <urn:once>").ok();
    String quad = "<urn:s> <urn:p> <urn:o> <urn:once> .\n";
    for (Client.Reply reply :
        List.of(
            update("store=b", "CREATE GRAPH <urn:once>"),
            update("store=b", insert("urn:once")),
            update("store=b", "ADD <urn:inB> TO <urn:once>"),
            update("store=b", "INSERT DATA { GRAPH <urn:once> { " + numbered(11_000) + " } }"),
            client.send("POST", "/load?store=b", "application/n-quads", quad),
            client.send("POST", "/load?store=b", "application/n-quads", quad + numbered(5000)))) {
      assertEquals("409 CONFLICT", reply.problem());
    }
    assertEquals(BOTH, client.quads());
  }

  @Test
  void aGraphThatExistsInAnotherStoreStillTakesItsQuads() {
    update("store=b", "INSERT DATA { GRAPH <urn:inA> { <urn:s> <urn:p> 1 } }").ok();
    String quad = "<urn:s> <urn:p> <urn:loaded> <urn:inA> .\n";
    client.send("POST", "/load?store=b", "application/n-quads", quad + numbered(5000)).ok();
    assertEquals(3, client.get("/data?only-store=a").ok().body().lines().count());
  }
}
