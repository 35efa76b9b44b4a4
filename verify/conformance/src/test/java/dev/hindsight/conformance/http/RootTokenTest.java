package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.SealedFile;
import dev.hindsight.gateway.GatewaySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Revoking root ends the token of a gateway that is down, whatever becomes of its folder. */
@Timeout(180)
class RootTokenTest {
  private static final String ASK = "ASK {}";
  private static final String BY_HAND = "set-by-hand";

  @TempDir Path folder;
  private SmallCluster cluster;

  @BeforeEach
  void start() {
    cluster = new SmallCluster(folder);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private Client rootOfNewGateway(String token) {
    return cluster.gateway(token, List.of(), List.of()).token(token);
  }

  private static Client heirOn(Client gateway, String root) {
    String order = "{\"name\": \"heir\", \"admin\": [\"*\"]}";
    Client.Reply made = gateway.token(root).send("POST", "/tokens", "application/json", order);
    return gateway.token(made.ok().json().get("token").asText());
  }

  private void revokeRootElsewhere() {
    Client gateway = cluster.gateway("another-root", List.of(), List.of());
    heirOn(gateway, "another-root").send("DELETE", "/tokens/root").ok();
  }

  private void restartWithoutGatewaysOrTheirNotes() throws Exception {
    cluster.close();
    for (String note : List.of("root-term", "revoked-root")) {
      Files.deleteIfExists(folder.resolve(note));
    }
    cluster = new SmallCluster(folder);
  }

  private void beginSecondTerm() {
    cluster.gateway();
    cluster.ledger().amend(new Change.Setting("root-term/v1", "second")).join();
  }

  /** As gateways once noted it, in place of telling the ledger. */
  private void leaveTermInFolder(String term) throws IOException {
    new SealedFile("root term", 1)
        .write(
            folder.resolve("root-term"),
            out -> out.string(GatewaySettings.hashToken(BY_HAND)).string(term));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevocationEndsTheTokenOfAGatewayThatLostItsFolder(boolean used) throws Exception {
    if (used) {
      Client early = cluster.unreadyGateway(BY_HAND, List.of(), List.of()).token(BY_HAND);
      await(() -> early.query(ASK).status() == 200);
    } else {
      rootOfNewGateway(BY_HAND);
    }
    restartWithoutGatewaysOrTheirNotes();
    revokeRootElsewhere();
    assertEquals(401, rootOfNewGateway(BY_HAND).query(ASK).status());
    rootOfNewGateway("the-next-root").query(ASK).ok();
  }

  @Test
  void aNewTokenOnlyMonitorsUntilTheStoresCanKeepItsHash() {
    cluster.gateway();
    cluster.isolate("a", "b");
    Client root = cluster.unreadyGateway(BY_HAND, List.of(), List.of()).token(BY_HAND);
    assertTrue(root.get("/metrics").ok().body().contains("store_writable{store=\"a\"} 0"));
    assertEquals(503, root.get("/tokens").status());

    cluster.networks.heal();
    await(() -> root.get("/tokens").status() == 200);
  }

  @Test
  void aRevocationThatNoStoreCanKeepIsNotAcknowledgedAndItsRepeatEndsEveryRootToken() {
    Client first = rootOfNewGateway(BY_HAND);
    Client second = cluster.gateway("another-root", List.of(), List.of());
    Client heir = heirOn(second, "another-root");
    cluster.isolate("a", "b");
    assertEquals("503 WRITE_OUTCOME_UNKNOWN", heir.send("DELETE", "/tokens/root").problem());
    assertEquals("503 NOT_READY", second.token("another-root").get("/tokens").problem());
    assertEquals(503, second.token("another-root").get("/metrics").status());

    cluster.networks.heal();
    heir.send("DELETE", "/tokens/root").ok();
    assertEquals(401, first.get("/tokens").status());
    assertEquals(401, second.token("another-root").get("/tokens").status());
  }

  private static void assertLearnsOnlyThatTheLedgerIsDown(Client client) {
    assertEquals(
        List.of("hindsight_ledger_up 0.0", "hindsight_ready 0.0"),
        client.get("/metrics").ok().body().lines().filter(line -> !line.startsWith("#")).toList());
    assertEquals("503 LEDGER_UNREACHABLE", client.get("/nodes").problem());
  }

  @Test
  void aGatewayThatStartsWhileTheLedgerIsDownTellsMonitoringSo() throws Exception {
    String order = "{\"name\": \"monitor\", \"read\": [\"*\"]}";
    Client.Reply made =
        rootOfNewGateway(BY_HAND).send("POST", "/tokens", "application/json", order);
    cluster.stopLedger();
    assertLearnsOnlyThatTheLedgerIsDown(
        cluster
            .unreadyGateway(BY_HAND, List.of(), List.of())
            .token(made.json().get("token").asText()));
  }

  @Test
  void aRevokedRootTokenLearnsNoMoreThoughItsGatewayLostItsFolder() throws Exception {
    rootOfNewGateway(BY_HAND);
    revokeRootElsewhere();
    restartWithoutGatewaysOrTheirNotes();
    cluster.stopLedger();
    assertLearnsOnlyThatTheLedgerIsDown(
        cluster.unreadyGateway(BY_HAND, List.of(), List.of()).token(BY_HAND));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGatewayThatWasDownSinceBeforeAnUpgradeHeedsARevocation(boolean beforeTheUpgrade)
      throws Exception {
    if (beforeTheUpgrade) {
      beginSecondTerm();
    } else {
      revokeRootElsewhere();
    }
    leaveTermInFolder("");
    assertEquals(401, rootOfNewGateway(BY_HAND).query(ASK).status());
    restartWithoutGatewaysOrTheirNotes();
    assertEquals(401, rootOfNewGateway(BY_HAND).query(ASK).status());
  }

  @Test
  void anUpgradeEndsNoToken() throws IOException {
    beginSecondTerm();
    leaveTermInFolder("second");
    rootOfNewGateway(BY_HAND).query(ASK).ok();
    rootOfNewGateway("the-next-root").query(ASK).ok();
  }
}
