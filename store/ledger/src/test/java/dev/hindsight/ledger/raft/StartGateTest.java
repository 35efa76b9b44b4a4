package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class StartGateTest {
  @Test
  void aJoinerFollowsNoDeposedLeaderAndVotesOnlyInLaterTermsOnceCaughtUp() {
    StartGate gate = new StartGate(4);
    assertEquals(4, gate.lowestLeaderTerm());
    assertFalse(gate.mayVote(5, false));
    assertFalse(gate.mayVote(5, true));

    gate.trust();
    assertFalse(gate.mayVote(4, false));
    assertTrue(gate.mayVote(5, false));
  }

  @Test
  void aFounderVotesAtOnceAndNeverAgainAfterAFailure() {
    StartGate gate = StartGate.ofFounder();
    assertTrue(gate.mayVote(2, false));

    gate.fail();
    gate.trust();
    assertFalse(gate.mayVote(3, true));
  }
}
