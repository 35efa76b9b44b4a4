package dev.hindsight.ledger;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.LocalNetworks;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.junit.jupiter.api.Test;

final class RaftSenderTest {
  /** A slower machine only makes the rest longer. */
  @Test
  void aFailedSnapshotTransferIsNotRepeatedAtOnce() {
    try (LocalNetworks networks = new LocalNetworks()) {
      RaftSender sender =
          new RaftSender(
              new Members(networks.start("l0"), List.of("l0", "l1")), new StartGate(2, null));
      long beganNanos = System.nanoTime();
      for (int offer = 0; offer < 4; offer++) {
        assertThrows(
            IOException.class,
            () -> sender.installSnapshot(InstallSnapshotRequestProto.getDefaultInstance()));
      }

      assertTrue(
          System.nanoTime() - beganNanos
              >= TimeUnit.MILLISECONDS.toNanos(4 * RaftSender.SNAPSHOT_RETRY_MILLIS));
    }
  }
}
