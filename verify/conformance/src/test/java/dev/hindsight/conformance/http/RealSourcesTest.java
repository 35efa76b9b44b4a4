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

/** Stores that follow a real Fuseki and a real Virtuoso. */
@Timeout(240)
class RealSourcesTest {
  private static final String XSD = "http://www.w3.org/2001/XMLSchema#";

  /** What Virtuoso's results spell otherwise, and blank nodes that pages part. */
  private static final String DATA =
      OnSmallCluster.numbered(2500)
          + "<urn:odd> <urn:q> \"true\"^^<%sboolean> .\n".formatted(XSD)
          + "<urn:odd> <urn:r> \"1.23456789012\"^^<%sdouble> .\n".formatted(XSD)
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
  private void startFor(OtherServer server) {
    cluster = new SmallCluster(folder.resolve("cluster"));
    client = cluster.gateway(null, List.of(), List.of(server.address()));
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
        OtherServer.fuseki(folder.resolve("fuseki"), data, "team", "sesame93")) {
      startFor(fuseki);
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

  @Test
  void aVirtuosoThatEndsAnswersAtAThousandRows() throws Exception {
    try (OtherServer virtuoso = OtherServer.virtuoso(folder.resolve("virtuoso"))) {
      Files.writeString(folder.resolve("virtuoso/data.nt"), DATA);
      virtuoso.sql("DB.DBA.TTLP(file_to_string_output('data.nt'), '', 'urn:theirs');");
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
