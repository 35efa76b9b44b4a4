package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The history begins a period with a load that a query reads, however its later calls come. */
@Timeout(180)
class SlowedQueriesTest {
  private static final int CALLS = 6;

  private SmallCluster cluster;
  private Client one;
  private Client two;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new SmallCluster(folder);
    List<Client> both = cluster.gateways(List.of("one", "two"), null, 64 << 20);
    one = both.getFirst();
    two = both.getLast();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private static void call(Client gateway, String options, int status) {
    for (int made = 0; made < CALLS; ) {
      int got = gateway.get("/api/panel?cache=off" + options).status();
      assertTrue(got == status || got == 429, "status " + got);
      made += got == status ? 1 : 0;
    }
  }

  private String load() {
    String version =
        one.send("POST", "/load?store=a", "application/n-triples", OnSmallCluster.numbered(3000))
            .ok()
            .header("Hindsight-Version");
    two.query("ASK { ?s ?p ?o }").ok();
    return version;
  }

  private JsonNode history() {
    JsonNode report;
    do {
      report = one.get("/history/panel").ok().json();
    } while (!report.path("silent").isEmpty());
    return report.at("/queries/0");
  }

  private void assertOnlyLoadIs(String version) {
    JsonNode history = history();
    assertEquals(
        List.of(version),
        history.path("periods").findParents("kind").stream()
            .filter(cause -> cause.path("kind").asText().equals("load"))
            .map(cause -> cause.path("id").asText())
            .toList(),
        history::toString);
  }

  @Test
  void alsoAtAGatewayThatHadNoCallBeforeIt() {
    one.update("INSERT DATA { <urn:first> <urn:p> 1 }").ok();
    NamedQueriesTest.put(one, "panel", "SELECT * { ?s <urn:p> ?o }").ok();
    call(one, "", 200);
    String version = load();
    call(two, "", 200);
    assertOnlyLoadIs(version);
  }

  @Test
  void alsoIfOnlyReasoningReadsWhatWasLoaded() {
    one.update(
            "INSERT DATA { <urn:p> <http://www.w3.org/2000/01/rdf-schema#subPropertyOf> <urn:any> }")
        .ok();
    NamedQueriesTest.put(one, "panel", "SELECT * { ?s <urn:any> ?o }").ok();
    call(one, "&reasoning=true", 200);
    String version = load();
    call(one, "&reasoning=true", 200);
    assertOnlyLoadIs(version);
  }

  @Test
  void alsoIfAllLaterCallsTimeOut() {
    String endless =
        "SELECT (MAX(CONCAT(STR(?a), STR(?b), STR(?c))) AS ?last)"
            + " { ?a <urn:p> ?x . ?b <urn:p> ?y . ?c <urn:p> ?z }";
    NamedQueriesTest.put(one, "panel", endless).ok();
    call(one, "", 200);
    String version = load();
    call(one, "&timeout=0.3", 504);

    assertOnlyLoadIs(version);
    JsonNode last = history().path("periods").get(history().path("periods").size() - 1);
    assertTrue(last.path("medianMillis").asDouble() >= 200, last::toString);
  }
}
