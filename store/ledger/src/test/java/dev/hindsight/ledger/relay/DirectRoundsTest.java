package dev.hindsight.ledger.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Release;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.raft.TestLedger;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with many relays, and real members that have the cores to offer room. */
final class DirectRoundsTest {
  private static final List<String> RELAYS = List.of("r0", "r1", "r2", "r3");

  private TestLedger ledger;
  private Network network;
  private LedgerClient node;
  private volatile boolean reachesMembers = true;
  private int writes;

  @BeforeEach
  void start(@TempDir Path folder) {
    ledger = TestLedger.large(folder, 5);
    Network relay = ledger.networks.start("r0");
    relay.learnLevel(Release.THIRD_LEVEL);
    Relay.start(relay, ledger.names, RELAYS.size());
    network =
        LocalNetworks.filtered(
            ledger.networks.start("node"),
            (_, service, _) -> service != Service.LEDGER || reachesMembers);
    node = RemoteLedger.connect(network, ledger.names, RELAYS);
  }

  @AfterEach
  void stop() {
    node.close();
    ledger.close();
  }

  /** Writes and reads until there have been ten more rounds of some kind. */
  private void assertFreshThrough(LongSupplier rounds) {
    long wanted = rounds.getAsLong() + 10;
    TestLedger.await(
        () -> {
          ledger.write(writes++ % 2);
          long acknowledged = Fiber.await(ledger.client.snapshot()).version();
          assertEquals(acknowledged, Fiber.await(node.snapshot()).version());
          return rounds.getAsLong() >= wanted;
        });
  }

  @Test
  void roundsGoToTheMembersAndBackToRelaysWhileThoseAreOutOfReach() {
    network.learnLevel(Release.THIRD_LEVEL);
    Fiber.await(node.snapshot());
    assertEquals(new LedgerClient.RoundCounts(0, 1, 0), node.rounds());

    assertFreshThrough(() -> node.rounds().direct());
    reachesMembers = false;
    assertFreshThrough(() -> node.rounds().relayed());
    reachesMembers = true;
    assertFreshThrough(() -> node.rounds().direct());
  }
}
