package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.gateway.access.Limits;
import dev.hindsight.gateway.access.Policy;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator can cap, and see of each client. */
class ClientLimitsTest extends OnSmallCluster {
  private static final String ENDLESS =
      "SELECT (SUM(STRLEN(CONCAT(?a, ?b, ?c))) AS ?n) { ?x <urn:p> ?a . ?y <urn:p> ?b . ?z <urn:p> ?c }";

  private Client nobody;
  private Client root;

  @BeforeAll
  void startGuarded() {
    nobody = cluster.gateway("root-token", List.of(), List.of());
    root = nobody.token("root-token");
  }

  @BeforeEach
  void fill() {
    root.update(
            IntStream.range(0, 1000)
                .mapToObj(i -> "<urn:s%d> <urn:p> '%d' .".formatted(i, i))
                .collect(Collectors.joining(" ", "INSERT DATA {", "}")))
        .ok();
  }

  @AfterEach
  void liftDefaults() {
    setDefaults(Limits.NONE);
  }

  private void setDefaults(Limits limits) {
    Policy policy = new Policy(List.of(), List.of(), List.of(), null, limits.orNull());
    cluster.ledger().amend(policy.asSetting()).join();
    root.query("ASK {}").ok();
  }

  private static Client.Reply order(Client maker, String fields) {
    return maker.send("POST", "/tokens", "application/json", "{" + fields.replace('\'', '"') + "}");
  }

  private Client make(String fields) {
    return nobody.token(order(root, fields).ok().json().get("token").asText());
  }

  private static String endless(Client client, String text, int timeout) {
    return client.get("/sparql?timeout=" + timeout + "&query=" + Client.encode(text)).problem();
  }

  @Test
  void aTokensOwnLongestTimeoutGoesBeforeTheClusters() {
    setDefaults(new Limits(200L, null));
    Client own = make("'name': 'own', 'read': ['*'], 'maxTimeout': '1s'");
    Client plain = make("'name': 'plain', 'read': ['*']");
    long start = System.nanoTime();
    assertEquals("504 DEADLINE", endless(own, ENDLESS, 600));
    assertTrue(System.nanoTime() - start >= 900_000_000L);
    assertEquals("504 DEADLINE", endless(plain, ENDLESS, 600));
    assertTrue(System.nanoTime() - start < 60_000_000_000L);
  }

  @Test
  void aTokenCannotMakeOneWithHigherLimits() {
    setDefaults(new Limits(60_000L, null));
    Client maker = make("'name': 'maker', 'admin': ['a'], 'maxCores': 2");
    JsonNode made =
        order(maker, "'name': 'greedy', 'read': ['a'], 'maxCores': 8, 'maxTimeout': '1h'").json();
    assertEquals(2, made.get("maxCores").asDouble());
    assertEquals("60s", made.get("maxTimeout").asText());
    assertEquals(
        2, order(maker, "'name': 'heir', 'read': ['a']").json().get("maxCores").asDouble());
  }

  @Test
  void limitsThatMeanNothingAreRefused() {
    for (String bad : List.of("'maxCores': 0", "'maxTimeout': '0s'", "'maxTimeout': 'soon'")) {
      assertEquals("400 BAD_REQUEST", order(root, "'name': 'x', 'read': ['a'], " + bad).problem());
    }
  }

  @Test
  void aCappedClientWaitsAndItsUseAndSlowQueryAreShown() {
    // A starved machine may give a thread only a tenth of a core, and then that cap would hold
    // nothing.
    Client capped = make("'name': 'capped', 'read': ['*'], 'maxCores': 0.03");
    // A shape that is known to take too long for this client would be refused.
    String text = ENDLESS.replace("SUM", "AVG");
    assertEquals("504 DEADLINE", endless(capped, text, 3));
    SmallCluster.await(() -> capped.get("/queries/slow").body().contains("CONCAT"));

    JsonNode slow = root.get("/queries/slow").json().get("queries").get(0);
    assertEquals(text, slow.get("text").asText());
    assertTrue(slow.get("cpuSeconds").asDouble() < 1, slow.toString());
    assertTrue(slow.get("waitingSeconds").asDouble() > 1, slow.toString());
    assertTrue(root.get("/queries/clients").body().contains("\"capped\""));
    assertTrue(root.get("/metrics").body().contains("client_requests_total{client=\"capped\"} 1"));

    Client other = make("'name': 'other', 'read': ['*']");
    assertFalse(other.get("/queries/slow").body().contains("CONCAT"));
    assertEquals("403 FORBIDDEN", other.get("/queries/clients").problem());
  }
}
