package dev.hindsight.ledger.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.ledger.member.StartGate.Stage;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.MemberStatus.LogEnd;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartGateTest {
  private static final LogEnd OLD = new LogEnd(2, 50);
  private static final LogEnd BEST = new LogEnd(3, 40);

  private static MemberStatus suspect(long term, LogEnd log) {
    return new MemberStatus("m", 1, false, false, false, "", term, log, 0, 0, 0, "");
  }

  private static MemberStatus trusted(long term) {
    return new MemberStatus("m", 1, true, true, false, "", term, BEST, 0, 0, 0, "");
  }

  @Test
  void oneOtherOfThreeIsNotEnoughEvenIfItLeads() {
    StartGate gate = new StartGate(3, null);
    gate.hear(suspect(2, OLD), List.of(trusted(3)), false);

    assertEquals(Stage.SHUT, gate.stage());
    assertFalse(gate.mayVote(9, true, BEST));
  }

  @Test
  void aWarmStartFollowsNoDeposedLeaderAndVotesOnlyInLaterTermsOnceCaughtUp() {
    StartGate gate = new StartGate(3, null);
    gate.hear(suspect(2, OLD), List.of(trusted(3), trusted(4)), false);
    assertEquals(4, gate.lowestLeaderTerm());
    assertFalse(gate.mayVote(5, false, BEST));

    gate.trust();
    assertFalse(gate.mayVote(4, false, BEST));
    assertTrue(gate.mayVote(5, false, BEST));
  }

  @Test
  void aColdStartVotesOnlyForTheBestLog() {
    StartGate gate = new StartGate(3, null);
    gate.hear(suspect(2, OLD), List.of(suspect(2, OLD), suspect(3, BEST)), false);

    assertFalse(gate.mayVote(4, false, OLD));
    assertTrue(gate.mayVote(4, false, BEST));
  }

  @Test
  void fourOfFiveMustFirstFenceOffTheAbsentOne() {
    StartGate gate = new StartGate(5, null);
    List<MemberStatus> three = Collections.nCopies(3, suspect(3, BEST));

    assertFalse(gate.hear(suspect(2, OLD), three.subList(0, 2), false));
    assertTrue(gate.hear(suspect(2, OLD), three, false));
    assertEquals(Stage.SHUT, gate.stage());
    gate.hear(suspect(2, OLD), three, true);
    assertEquals(Stage.COLD, gate.stage());
    assertFalse(gate.hear(suspect(2, OLD), three, false));
  }

  @Test
  void aLostMajorityWaitsForAnOperatorButAFirstStartDoesNot() {
    MemberStatus empty = suspect(0, LogEnd.EMPTY);
    StartGate lost = new StartGate(3, null);
    StartGate first = new StartGate(3, null);
    lost.hear(empty, List.of(empty, suspect(3, BEST)), false);
    first.hear(empty, List.of(empty, empty), false);

    assertEquals(Stage.SHUT, lost.stage());
    assertEquals(Stage.COLD, first.stage());
  }
}
