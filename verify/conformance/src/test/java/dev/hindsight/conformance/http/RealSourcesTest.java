package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.conformance.OtherServer;
import dev.hindsight.conformance.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stores that follow a real Fuseki and a real Virtuoso. */
@Timeout(240)
class RealSourcesTest {
  private static final String XSD = "http://www.w3.org/2001/XMLSchema#";

  /** What Virtuoso's results spell otherwise, and blank nodes that pages part. */
  private static final String DATA =
      OnSmallCluster.numbered(2500)
          + "<urn:odd> <urn:q> \"true\"^^<%sboolean> .\n".formatted(XSD)
          + "<urn:odd> <urn:r> \"1.23456789012\"^^<%sdouble> .\n".formatted(XSD)
          + "<urn:odd> <urn:d> \"0.30000000000000004\"^^<%sdouble> .\n".formatted(XSD)
          + "<urn:odd> <urn:e> \"9.95\"^^<%sdouble> .\n".formatted(XSD)
          + "<urn:odd> <urn:f> \"0.1\"^^<%sfloat> .\n".formatted(XSD)
          + "<urn:odd> <urn:g> \"1.2345678\"^^<%sfloat> .\n".formatted(XSD)
          + "<urn:odd> <urn:t> \"twin\" .\n<urn:odd> <urn:t> \"twin\"^^<%sstring> .\n"
              .formatted(XSD)
          + "<urn:odd> <urn:r> \"\\u00e9\\n\\U0001F600\"@en-GB .\n"
          + "<urn:odd> <urn:a> _:x .\n_:x <urn:z> \"inner\" .\n";

  @TempDir Path folder;
  private SmallCluster cluster;
  private Client client;

  @AfterEach
  void stop() throws Exception {
    if (cluster != null) {
      cluster.close();
    }
  }

  /** Store b gets the same triples by a load. */
  private void startFor(OtherServer... servers) {
    cluster = new SmallCluster(folder.resolve("cluster"));
    client =
        cluster.gateway(null, List.of(), Stream.of(servers).map(OtherServer::address).toList());
    client.send("POST", "/load?store=b", "application/n-triples", DATA).ok();
  }

  private void follow(Object... options) {
    Shell set =
        Shell.run(
            Stream.concat(
                    Stream.of("source", "set", "a", "--url", client.url()), Stream.of(options))
                .toArray());
    assertEquals(0, set.status(), set.error());
  }

  private Client.Reply refresh() {
    return client.send("POST", "/sources/a/refresh");
  }

  private List<String> triplesOf(String store) {
    return OnTwoClusters.export(client, "/data?only-store=" + store).stream()
        .map(line -> line.replaceAll("_:\\w+", "_:").replace("<urn:store:" + store + ">", ""))
        .sorted()
        .toList();
  }

  private void assertHoldsAllAndKeepsIt() {
    long version = OnTwoClusters.version(refresh());
    assertEquals(triplesOf("b"), triplesOf("a"));
    assertEquals(
        List.of("inner"),
        client.rows("SELECT ?o { GRAPH <urn:store:a> { <urn:odd> <urn:a>/<urn:z> ?o } }"));
    assertEquals(version, OnTwoClusters.version(refresh()));
  }

  private void assertFails() {
    assertEquals("502 SERVICE_FAILED", refresh().problem());
    assertEquals(triplesOf("b"), triplesOf("a"));
  }

  @Test
  void aFusekiThatDemandsAPassword() throws IOException {
    Path data = Files.writeString(folder.resolve("data.nt"), DATA);
    Path credential = Files.writeString(folder.resolve("credential"), "team:sesame93\n");
    try (OtherServer fuseki =
            OtherServer.fuseki(folder.resolve("fuseki"), data, "team", "sesame93");
        OtherServer proxy = OtherServer.nginx(folder.resolve("nginx"), "/", fuseki.address())) {
      startFor(fuseki, proxy);
      follow("--endpoint", proxy.address() + "ds/sparql", "--credential-file", credential);
      assertHoldsAllAndKeepsIt();

      String endpoint = fuseki.address() + "ds/sparql";
      follow("--endpoint", endpoint, "--credential-file", credential);
      assertHoldsAllAndKeepsIt();
      assertEquals(
          List.of("7"),
          client.rows("SELECT ?o { SERVICE <%s> { <urn:s7> <urn:p> ?o } }".formatted(endpoint)));

      follow("--dump", fuseki.address() + "ds/data?default", "--credential-file", credential);
      assertHoldsAllAndKeepsIt();

      Files.writeString(credential, "team:wrong");
      assertFails();
    }
    assertFails();
  }

  private OtherServer filledVirtuoso() throws Exception {
    OtherServer virtuoso = OtherServer.virtuoso(folder.resolve("virtuoso"));
    Files.writeString(folder.resolve("virtuoso/data.nt"), DATA);
    virtuoso.sql("DB.DBA.TTLP(file_to_string_output('data.nt'), '', 'urn:theirs');");
    return virtuoso;
  }

  private Client.Reply load(String address) {
    return client.update("LOAD <%s> INTO GRAPH <urn:loaded>".formatted(address));
  }

  @Test
  void aVirtuosoWithAPasswordBehindNginx() throws Exception {
    Path credential = Files.writeString(folder.resolve("credential"), "\uFEFFteam:sesame93\r\n");
    try (OtherServer virtuoso = filledVirtuoso();
        OtherServer proxy = OtherServer.nginx(folder.resolve("nginx"), "/", virtuoso.address());
        OtherServer renaming =
            OtherServer.nginx(
                folder.resolve("other"), "/data", virtuoso.address() + "sparql-graph-crud")) {
      virtuoso.sql(
          "DB.DBA.USER_CREATE('team', 'sesame93'); GRANT SPARQL_SELECT TO \"team\";"
              + "SPARQL INSERT DATA { GRAPH <urn:small> { <urn:a> <urn:p> 1 } };");
      startFor(virtuoso, proxy, renaming);
      for (OtherServer server : List.of(virtuoso, proxy)) {
        follow(
            "--endpoint",
            server.address() + "sparql-auth",
            "--graph",
            "urn:theirs",
            "--credential-file",
            credential);
        assertHoldsAllAndKeepsIt();
      }
      Files.writeString(credential, "team:wrong");
      assertFails();

      List<String> graphStores =
          List.of(proxy.address() + "sparql-graph-crud", renaming.address() + "data");
      for (String graphs : graphStores) {
        follow("--dump", graphs + "?graph=urn:theirs");
        assertFails();
      }
      client.send("DELETE", "/sources/a").ok();
      for (String graphs : graphStores) {
        assertEquals("502 SERVICE_FAILED", load(graphs + "?graph=urn:theirs").problem());
        load(graphs + "?graph=urn:small").ok();
      }
      String construct =
          proxy.address() + "sparql?query=CONSTRUCT+FROM+%3Curn:theirs%3E+WHERE%7B?s+?p+?o%7D";
      assertEquals("502 SERVICE_FAILED", load(construct).problem());
      assertEquals(1, client.rows("SELECT * { GRAPH <urn:loaded> { ?s ?p ?o } }").size());
      load(construct + "LIMIT+999").ok();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void serviceGivesAllTheDigitsOfAVirtuososDouble() throws Exception {
    try (OtherServer virtuoso = filledVirtuoso()) {
      startFor(virtuoso);
      assertEquals(
          List.of("0.30000000000000004"),
          client.rows(
              "SELECT ?o { SERVICE <%ssparql> { <urn:odd> <urn:d> ?o } }"
                  .formatted(virtuoso.address())));
    }
  }

  @Test
  void aVirtuosoThatEndsAnswersAtAThousandRows() throws Exception {
    try (OtherServer virtuoso = filledVirtuoso()) {
      startFor(virtuoso);
      follow("--endpoint", virtuoso.address() + "sparql", "--graph", "urn:theirs");
      assertHoldsAllAndKeepsIt();

      virtuoso.sql("SPARQL INSERT DATA { GRAPH <urn:theirs> { <urn:new> <urn:p> 1 } };");
      follow("--dump", virtuoso.address() + "sparql-graph-crud?graph=urn:theirs");
      assertFails();

      follow("--endpoint", virtuoso.address() + "sparql", "--graph", "urn:theirs");
      assertEquals(1, ReplacementTest.rowsOf(client, OnTwoClusters.version(refresh())).size());
    }
  }
}
