package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.AfterEach;

/**
 * A scene that puts back more disks than the promises allow, so that a history forks with no forced
 * start. Once all faults end, store A must stay fenced until a salvage, and every other step must
 * have been right.
 */
abstract class ForkedScene extends Scene {
  /** How the checker reports that fork, and the fence that it calls for. */
  private static final List<String> OF_THE_FORK =
      List.of("two histories were executed", "a store was fenced", "but the ledger's last is");

  @Override
  @AfterEach
  void everyPromiseHolds() {
    if (cluster.chronicle.broken.isEmpty()) {
      // With wiped gateways the start waits, and nothing forks.
      super.everyPromiseHolds();
      return;
    }
    cluster.mend();
    assertServes();
    assertFenced(cluster.clients.salvaged.isEmpty() ? "A" : "");
    assertEquals(
        List.of(),
        cluster.chronicle.broken.stream()
            .filter(broken -> OF_THE_FORK.stream().noneMatch(broken::contains))
            .toList());
  }
}
