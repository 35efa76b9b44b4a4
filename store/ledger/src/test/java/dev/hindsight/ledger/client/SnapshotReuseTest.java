package dev.hindsight.ledger.client;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.SnapshotReuse;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.raft.TestLedger;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader that has just renewed its snapshot, and is then cut off. A slow machine is no harm. */
final class SnapshotReuseTest {
  private TestLedger ledger;
  private LedgerClient reader;
  private volatile boolean cutOff;
  private int changes;

  @BeforeEach
  void start(@TempDir Path folder) {
    ledger = new TestLedger(folder, 3);
    reader =
        RemoteLedger.connect(
            LocalNetworks.filtered(ledger.networks.start("reader"), (_, _, _) -> !cutOff),
            ledger.names);
    Fiber.await(reader.snapshot());
  }

  @AfterEach
  void stop() {
    reader.close();
    ledger.close();
  }

  private Change reuse(Duration time) {
    return SnapshotReuse.set(time, ++changes);
  }

  private void cutOffWhileReusing() {
    cutOff = false;
    Fiber.await(ledger.client.amend(reuse(SnapshotReuse.LONGEST)));
    TestLedger.await(
        () -> {
          reader.snapshot();
          return reader.reusableSnapshot() != null;
        });
    cutOff = true;
  }

  private void assertNotReusedBefore(long version) {
    Catalog reused = reader.reusableSnapshot();
    assertTrue(reused == null || reused.version() >= version, "a stale snapshot is reused");
  }

  @Test
  void nothingIsReusedByDefault() {
    assertNull(reader.reusableSnapshot());
    assertTrue(reader.untilSeenByAll(ledger.read(), Time.nanos()).isDone());
  }

  @Test
  void aWriteIsAcknowledgedOnlyOnceNoSnapshotWithoutItIsReused() {
    cutOffWhileReusing();

    assertNotReusedBefore(Fiber.await(ledger.client.amend(new Change.Setting("key", "set"))));
  }

  @Test
  void soIsTheChangeThatShortensOrEndsTheReuse() {
    for (Duration next : new Duration[] {Duration.ofMillis(1), Duration.ZERO}) {
      cutOffWhileReusing();

      assertNotReusedBefore(Fiber.await(ledger.client.amend(reuse(next))));
    }
  }

  @Test
  void aWriteThatFindsItsWorkDoneByOneInFlightWaitsToo() {
    cutOffWhileReusing();
    CompletableFuture<Long> inFlight = ledger.client.amend(new Change.Setting("key", "set"));
    TestLedger.await(() -> ledger.read().settings().containsKey("key"));
    Catalog seen = ledger.read();

    Fiber.await(ledger.client.untilSeenByAll(seen, Time.nanos()));

    assertNotReusedBefore(seen.version());
    Fiber.await(inFlight);
  }
}
