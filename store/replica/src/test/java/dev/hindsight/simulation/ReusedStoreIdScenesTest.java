package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.LayoutChange.AddStore;
import dev.hindsight.replica.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lost branch has added store C. After a forced start, its id goes to another store. */
class ReusedStoreIdScenesTest extends Scene {
  /** Gives the disk of node a with that branch. That node is down. */
  private SimulatedNode.Disk reuseTheId(String name) {
    begin("a b");
    kill("b");
    amend(new AddStore("C", List.of(List.of("p"))));
    write("C");
    kill("ap");
    SimulatedNode.Disk lostBranch = cluster.copyOf("a");
    loseLedger();
    start("b");
    assertEquals("", force("A", "p"));
    assertServes();
    start("a");
    assertFenced("");
    amend(new AddStore(name, List.of(List.of("a", "q", "r"))));
    write(name);
    kill("a");
    return lostBranch;
  }

  @Test
  void aKeeperThatReturnsWithThatBranchDoesNotFenceTheOtherStore() {
    SimulatedNode.Disk lostBranch = reuseTheId("X");
    cluster.putBack("a", lostBranch);

    assertFenced("");
  }

  @Test
  void norDoesItWhenThatStoreRejoinsAfterAnotherForcedStart() {
    SimulatedNode.Disk lostBranch = reuseTheId("X");
    kill("qr");
    assertEquals("", force("AX", "p"));
    assertServes();
    cluster.putBack("a", lostBranch);
    start("qr");

    assertFenced("");
  }

  @Test
  void theLostStoresOwnKeeperStillFencesOneOfItsName() {
    reuseTheId("C");
    start("ap");

    assertFenced("C");
  }
}
