package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.wire.LocalNetworks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Five gateways that each hold everything. Every answer is checked, just after a write. */
@Timeout(120)
class PlacedViewsTest {
  private static final List<String> NAMES = List.of("g0", "g1", "g2", "g3", "g4");
  private static final int REPORTS = 60_000;
  private static final String PANEL =
      "query=" + Client.encode("SELECT (SUM(?a * ?b) AS ?n) { ?r <urn:a> ?a ; <urn:b> ?b }");

  private final Set<String> withoutLedger = ConcurrentHashMap.newKeySet();
  private List<Client> gateways;
  private int sum = REPORTS;

  @Test
  void oneGatewayAnswersAPanelForAllAndOthersTakeOver(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.toLedger =
          network ->
              LocalNetworks.filtered(network, (_, _, _) -> !withoutLedger.contains(network.self()));
      List<Client> all = cluster.gateways(NAMES, null, 64 << 20);
      gateways = new ArrayList<>(all);
      String triples =
          IntStream.range(0, REPORTS)
              .mapToObj(PlacedViewsTest::report)
              .collect(Collectors.joining());
      gateways.getFirst().send("POST", "/load?store=a", "text/turtle", triples).ok();
      for (Client gateway : gateways) {
        SmallCluster.await(
            () ->
                gateway
                    .get("/sparql?cache=off&" + PANEL)
                    .ok()
                    .header("Hindsight-Served")
                    .equals("copy"));
      }

      String first = settledOwner();
      JsonNode listed = gateways.getLast().get("/views").ok().json().get("views");
      assertTrue(listed.findValuesAsText("gateway").contains(first));
      assertTrue(listed.size() <= 3, listed.toString());

      withoutLedger.add(first);
      gateways.remove(all.get(NAMES.indexOf(first)));
      String second = settledOwner();

      cluster.networks.isolate(second);
      gateways.remove(all.get(NAMES.indexOf(second)));
      assertFalse(Set.of(first, second).contains(settledOwner()));
      assertEquals(
          second, gateways.getFirst().get("/views").ok().json().get("silent").get(0).asText());
    }
  }

  private static String report(int number) {
    return "<urn:r%d> <urn:a> 1 ; <urn:b> 1 .\n".formatted(number);
  }

  /** Asks until all gateways name the same one, and say that a view gave the answer. */
  private String settledOwner() {
    while (true) {
      List<JsonNode> served = new ArrayList<>();
      boolean allSayView = true;
      for (Client gateway : gateways) {
        gateways
            .getFirst()
            .send(
                "POST",
                "/sparql",
                "application/sparql-update",
                "INSERT DATA { " + report(sum++) + " }")
            .ok();
        Client.Reply reply = gateway.get("/sparql?" + PANEL).ok();
        assertEquals(sum, reply.json().findValue("value").asInt());
        allSayView &= reply.header("Hindsight-Served").equals("view");
        served.add(gateway.get("/explain?" + PANEL).ok().json().get("served"));
      }
      String owner = served.getFirst().get("gateway").asText();
      if (allSayView
          && served.stream()
              .allMatch(
                  it ->
                      it.get("gateway").asText().equals(owner)
                          && it.at("/kept/used").asBoolean())) {
        return owner;
      }
    }
  }
}
