package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenLimitTest extends OnSmallCluster {
  private static Client.Reply create(Client admin, String name) {
    return admin.send(
        "POST", "/tokens", "application/json", "{\"name\": \"" + name + "\", \"admin\": [\"*\"]}");
  }

  @Test
  void theRootTokenCanBeRevokedWhenNoMoreTokensFit() {
    Client anonymous = cluster.gateway("leaked", List.of(), List.of());
    Client root = anonymous.token("leaked");
    Client heir = anonymous.token(create(root, "heir").ok().json().get("token").asText());
    IntStream.range(1, 1000).parallel().forEach(number -> create(root, "t" + number).ok());

    assertEquals("LIMIT_EXCEEDED", create(root, "more").json().get("code").asText());
    heir.send("DELETE", "/tokens/root").ok();
    assertEquals("401 UNAUTHENTICATED", root.query("ASK {}").problem());
  }
}
