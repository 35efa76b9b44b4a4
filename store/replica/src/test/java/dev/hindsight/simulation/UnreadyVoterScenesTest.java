package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Term;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter is dead, and another answers but needs some seconds until it can take a write. */
class UnreadyVoterScenesTest extends Scene {
  private void assertAcknowledgedAfter(long troubleMillis, Request request) {
    simulator.run(troubleMillis);
    simulator.mendNetwork();
    assertTrue(answered(request).isAcknowledged(), () -> request.failure().getMessage());
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void aWriteOutwaitsHalvesThatAreSlowToOpen(String gateway) {
    begin("abc");
    simulator.lose =
        message -> message.body() instanceof ReplicaRequest.Borrow && message.from().equals("b");
    amend(new LayoutChange.SplitShard(0));
    kill("a");

    assertAcknowledgedAfter(4_500, send(gateway, "A"));
  }

  @Test
  void aWriteThatNamesAnotherStoreOutwaitsItsKeeperThatIsBehind() {
    begin("a bcd e");
    kill("b");
    starve("c");
    Request request =
        cluster.clients.write(
            GATEWAY,
            cluster.layout().shardsOf(store("A").id()),
            write -> write.withHomes(Map.of(Term.iri("urn:g"), "B")));

    assertAcknowledgedAfter(6_000, request);
  }

  @Test
  void aCommittedWriteOutwaitsAVoterThatIsBehind() {
    begin("abc");
    kill("a");
    deafen("b");

    assertAcknowledgedAfter(7_500, send(GATEWAY, "A"));
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void aWriteOutwaitsAVoterThatWasBehindBeforeTheKill(String gateway) {
    begin("abc");
    deafen("b");
    write("A");
    answers(GATEWAY, 0, "b");
    kill("a");

    assertAcknowledgedAfter(4_500, send(gateway, "A"));
  }
}
