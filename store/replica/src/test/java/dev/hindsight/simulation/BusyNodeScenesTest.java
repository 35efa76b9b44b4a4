package dev.hindsight.simulation;

import static dev.hindsight.simulation.SimulatedCluster.GATEWAY;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.ledger.protocol.LedgerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes are so short of CPU that they answer late, though before any call to them has failed. */
class BusyNodeScenesTest extends Scene {
  private static final int LATE_MILLIS = 4_000;

  private void assertAcknowledged(Request request) {
    assertTrue(answered(request).isAcknowledged(), () -> request.failure().getMessage());
  }

  @Test
  void aWriteOutwaitsAVoterThatIsLateBesideOneThatIsDown() {
    begin("abc");
    kill("a");
    write("A");
    cluster.host("b").pause(LATE_MILLIS + 900);
    simulator.run(100);
    Request first = send(GATEWAY, "A");
    simulator.run(900);

    assertAcknowledged(send(GATEWAY, "A"));
    assertAcknowledged(first);
  }

  @Test
  void alsoIfItsFirstTryWentToALeaderThatDied() {
    begin("abc");
    write("A");
    simulator.lose = message -> message.body() == LedgerRequest.RAFT_APPEND;
    Request request = send(GATEWAY, "A");
    simulator.run(50);
    List.of("a", "b").forEach(node -> cluster.host(node).pause(LATE_MILLIS));
    kill(cluster.leader().orElseThrow());
    simulator.mendNetwork();

    assertAcknowledged(request);
  }

  @Test
  void aStoreThatStaysSilentIsRefusedAsSoonAsOneThatIsDown() {
    begin("abc d e");
    write("A");
    List.of("a", "b").forEach(node -> cluster.host(node).pause(30_000));
    simulator.run(12_000);
    Request request = send(GATEWAY, "A");
    simulator.run(LATE_MILLIS);

    assertTrue(request.isRefused());
  }
}
