package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Change;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.ledger.LedgerClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenLimitTest extends OnSmallCluster {
  private static final int LIMIT = 16_000;
  private static final int AT_ONCE = 500;

  private static Client.Reply create(Client admin, String name) {
    return admin.send(
        "POST", "/tokens", "application/json", "{\"name\": \"" + name + "\", \"admin\": [\"*\"]}");
  }

  /** As the first release stored them. A token's secret is its name. */
  private static Change.Setting stored(int number) {
    return new Change.Setting(
        "token/v1/" + GatewaySettings.hashToken("t" + number),
        "{\"name\":\"t" + number + "\",\"read\":[\"a\"],\"write\":[],\"admin\":[]}");
  }

  @Test
  void theRootTokenCanBeRevokedWhenNoMoreTokensFit() {
    LedgerClient ledger = cluster.ledger();
    for (int first = 1; first < LIMIT; first += AT_ONCE) {
      IntStream.range(first, Math.min(LIMIT, first + AT_ONCE))
          .mapToObj(number -> ledger.amend(stored(number)))
          .toList()
          .forEach(CompletableFuture::join);
    }
    Client anonymous = cluster.gateway("leaked", List.of(), List.of());
    Client root = anonymous.token("leaked");
    Client heir = anonymous.token(create(root, "heir").ok().json().get("token").asText());
    anonymous.token("t10000").query("ASK {}").ok();
    assertEquals(LIMIT, root.get("/tokens").json().get("tokens").size());

    String expired = "{\"name\":\"t1\",\"read\":[\"a\"],\"write\":[],\"admin\":[],\"endSecond\":1}";
    ledger.amend(new Change.Setting(stored(1).key(), expired)).join();
    create(root, "in-its-place").ok();

    assertEquals("LIMIT_EXCEEDED", create(root, "more").json().get("code").asText());
    heir.send("DELETE", "/tokens/root").ok();
    assertEquals("401 UNAUTHENTICATED", root.query("ASK {}").problem());
  }
}
