package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.conformance.Runbook;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook for leaked tokens, as far as it needs no machines of their own. */
class TokenRunbookTest {
  @Test
  void aLeakedTokenAndTheRootTokenEnd(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder.resolve("cluster"))) {
      Client gateway = cluster.gateway("root", List.of(), List.of());
      Client root = gateway.token("root");
      String ann = "{\"name\": \"ann\", \"read\": [\"*\"]}";
      Client leaked =
          gateway.token(
              root.send("POST", "/tokens", "application/json", ann).json().get("token").asText());
      leaked.query("ASK {}").ok();
      Files.writeString(folder.resolve("root.token"), "root");
      Runbook asRoot =
          new Runbook(
              "lost-token.md",
              gateway.url() + " --token-file root.token",
              folder,
              Map.of("genes", "b"));
      asRoot.run("A client's token");
      assertEquals(401, leaked.query("ASK {}").status());

      asRoot.run("The root token", line -> line.contains("token create"));
      new Runbook("lost-token.md", gateway.url(), folder, Map.of())
          .run("The root token", line -> line.contains("token revoke"));
      assertEquals(401, root.query("ASK {}").status());
      gateway.token(Files.readString(folder.resolve("rescue.token")).strip()).query("ASK {}").ok();
    }
  }
}
