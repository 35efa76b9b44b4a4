package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.wire.LocalNetworks;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReadyForWritesTest {
  @TempDir Path folder;

  @Test
  void aLedgerThatAnswersOnlyReadersIsReadyOnlyForQueries() throws Exception {
    AtomicBoolean led = new AtomicBoolean(true);
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.toLedger =
          network ->
              LocalNetworks.filtered(
                  network,
                  (_, _, request) ->
                      led.get() || LedgerRequest.of(new Decoder(request)) == LedgerRequest.READ);
      Client client = cluster.gateway();

      led.set(false);

      assertTrue(client.get("/ready").body().contains("the ledger takes no writes"));
      assertEquals(503, client.get("/ready").status());
      client.get("/ready?stores=any").ok();
      client.query("ASK {}").ok();
    }
  }
}
