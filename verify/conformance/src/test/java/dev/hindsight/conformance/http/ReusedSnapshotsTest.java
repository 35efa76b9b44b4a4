package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.SnapshotReuse;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What clients of two gateways see while those reuse their snapshots. */
class ReusedSnapshotsTest extends OnSmallCluster {
  private static final String ALL = "SELECT ?o { ?s ?p ?o }";
  private static final Pattern REUSED =
      Pattern.compile("(?m)^hindsight_ledger_reused_snapshots_total [1-9]");

  private LedgerClient ledger;
  private Client reader;

  @BeforeAll
  void turnOn() {
    ledger = cluster.ledger();
    Fiber.await(ledger.amend(SnapshotReuse.set(SnapshotReuse.LONGEST, 1)));
    reader = cluster.gateway();
    await(
        () -> {
          reader.query(ALL).ok();
          return REUSED.matcher(reader.get("/metrics").body()).find();
        });
  }

  @Test
  void aQuerySeesEachWriteThatAnotherGatewayHasAcknowledged() {
    for (int value = 0; value < 5; value++) {
      reader.query(ALL).ok();
      client
          .update("DELETE WHERE { ?s ?p ?o }; INSERT DATA { <urn:s> <urn:p> " + value + " }")
          .ok();

      assertEquals(List.of("" + value), reader.rows(ALL));
    }
  }

  @Test
  void aVersionThatIsNotYetAcknowledgedCanBeAskedFor() {
    for (int value = 0; value < 3; value++) {
      String set = "set " + value;
      reader.query(ALL).ok();
      var inFlight = ledger.amend(new Change.Setting("key", set));
      await(() -> set.equals(Fiber.await(ledger.snapshot()).settings().get("key")));
      long version = Fiber.await(ledger.snapshot()).version();

      reader.get("/sparql?version=" + version + "&query=" + Client.encode(ALL)).ok();
      Fiber.await(inFlight);
    }
  }
}
