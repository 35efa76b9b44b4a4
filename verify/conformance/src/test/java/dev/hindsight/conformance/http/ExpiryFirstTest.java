package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.Main;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** On a full disk no round of a backup succeeds, until what has expired is deleted. */
class ExpiryFirstTest extends OnTwoClusters {
  @Test
  void whatHasExpiredGoesThoughNothingCanBeSavedButNotForAnotherCluster() throws Exception {
    save();
    write(primary, 1).ok();
    Thread.sleep(1100);
    assertEquals(0, run(primary, "backup", "--keep=1s", saved));
    assertTrue(Files.exists(saved.resolve("base-2")));
    Thread.sleep(2100);

    assertEquals(1, run(other, "backup", "--keep=1s", saved));
    assertTrue(Files.exists(saved.resolve("data.nq.gz")));
    try (MockServer withoutChanges =
        MockServer.start(
            exchange -> {
              if (exchange.getRequestURI().getPath().equals("/changes")) {
                exchange.sendResponseHeaders(403, -1);
                exchange.close();
              } else {
                Proxies.pass(exchange, primary);
              }
            })) {
      assertEquals(
          1, Main.run("backup", "--keep=1s", "--url", withoutChanges.address(), saved.toString()));
    }
    assertFalse(Files.exists(saved.resolve("data.nq.gz")));
  }
}
