package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange.AddFollower;
import dev.hindsight.catalog.LayoutChange.AddVoter;
import dev.hindsight.catalog.LayoutChange.DropNode;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.replica.SimulatedNode;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every node that runs is put back to before a drain, so the cluster starts without a write. */
class LateHeirScenesTest extends ForkedScene {
  @Test
  void theNewKeeperKeepsItsLogAndFencesTheStoreWhenItReturns() {
    begin("a");
    amend(new AddFollower(0, "p"));
    simulator.run(3_000);
    Map<String, SimulatedRaft.Disk> ledger = cluster.copyOfLedger();
    SimulatedNode.Disk old = cluster.copyOf("a");
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    awaitStanding("a", LogState.RETIRED);
    String name = write("A").name();
    Position written = cluster.chronicle.newest().writes.get(name).position();
    kill("p");
    cluster.putBack("a", old);
    putBack(ledger);
    assertServes();

    start("p");

    assertFenced("A");
    assertTrue(
        cluster.chronicle.inspect("p").stream().anyMatch(log -> log.lineage().contains(written)));
  }

  /** Every node that runs is just as it was before the move, in which p had another shard. */
  @Test
  void aWriteThatOnlyAnHeirHasIsSalvaged() {
    begin("a,p");
    Map<String, SimulatedRaft.Disk> ledger = cluster.copyOfLedger();
    SimulatedNode.Disk old = cluster.copyOf("a");
    amend(new AddFollower(0, "p"));
    simulator.run(3_000);
    write("A");
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    awaitStanding("a", LogState.RETIRED);
    Position written = placeOf(write("A"));
    kill("p");
    cluster.putBack("a", old);
    putBack(ledger);
    assertServes();
    start("p");

    assertSalvageFinds(written, "A");
  }
}
