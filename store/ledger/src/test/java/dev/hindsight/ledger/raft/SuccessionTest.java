package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The view of member a. */
final class SuccessionTest {
  private static final long TERM = 5;
  private static final long COMMITTED = 1_000;
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final Health WELL = follower(0, 0);

  private final Succession succession = new Succession("a", NAMES);
  private final Map<String, Health> said = new HashMap<>(Map.of("a", WELL, "b", WELL, "c", WELL));
  private final Map<String, Long> roundTrips = new HashMap<>();
  private final Map<String, Long> due = new HashMap<>();
  private long now;

  private static Health follower(long lagMillis, long worstLagMillis) {
    return new Health(0, true, false, COMMITTED, lagMillis, worstLagMillis, false);
  }

  private void pass(int ticks, long diskWaitMillis) {
    for (int tick = 0; tick < ticks; tick++) {
      succession.tick(diskWaitMillis, now);
      for (String name : NAMES) {
        if (succession.ask(name, now)) {
          due.put(name, now + roundTrips.getOrDefault(name, 1L));
        }
        if (due.get(name) < now + Succession.TICK_MILLIS) {
          succession.hear(name, said.get(name), due.get(name));
        }
      }
      now += Succession.TICK_MILLIS;
    }
  }

  private Optional<String> successor() {
    return succession.successor(COMMITTED);
  }

  private boolean holdsBack(long quietMillis) {
    return succession.holdsBack(TERM, COMMITTED, quietMillis, now);
  }

  @Test
  void aLateDiskLosesTheLeadToTheBestOfTheOthers() {
    said.put("b", follower(0, 20));
    pass(3, 400);
    assertEquals(Optional.empty(), successor());
    pass(1, 400);
    assertEquals(Optional.of("c"), successor());
  }

  @Test
  void soDoesASlowNetwork() {
    roundTrips.putAll(Map.of("b", 450L, "c", 450L));
    pass(10, 0);
    assertEquals(Optional.of("b"), successor());
  }

  @Test
  void oneSlowFollowerMovesNothing() {
    roundTrips.put("b", 900L);
    pass(30, 0);
    assertEquals(Optional.empty(), successor());
  }

  @Test
  void disksThatHaveAllBeenSlowMoveNothingUntilOneIsFarWorse() {
    said.putAll(Map.of("b", follower(0, 300), "c", follower(0, 400)));
    pass(10, 1_000);
    assertEquals(Optional.empty(), successor());
    pass(10, 1_200);
    assertEquals(Optional.of("b"), successor());
  }

  @Test
  void aLeaderThatIsShortOfCpuKeepsTheLead() {
    NAMES.forEach(name -> roundTrips.put(name, 450L));
    for (int tick = 0; tick < 30; tick++) {
      pass(1, 0);
      assertEquals(Optional.empty(), successor());
    }
  }

  @Test
  void aSuccessorNeedsASoundMajorityAndMostOfTheLog() {
    for (Health unsound :
        new Health[] {
          null, follower(500, 500), new Health(0, false, false, COMMITTED, 0, 0, false)
        }) {
      said.put("c", unsound);
      pass(10, 1_000);
      assertEquals(Optional.empty(), successor());
    }
    said.putAll(Map.of("b", new Health(0, true, false, 10, 0, 0, false), "c", follower(0, 20)));
    pass(1, 1_000);
    assertEquals(Optional.of("c"), successor());
  }

  @Test
  void whatAMemberSaidBeforeItFellSilentDoesNotCount() {
    pass(1, 0);
    roundTrips.put("b", 8_000L);
    pass(5, 1_000);
    assertEquals(Optional.empty(), successor());
  }

  @Test
  void aMemberThatWasSlowLeavesElectionsToOthersForTenSeconds() {
    pass(10, 1_000);
    pass(90, 0);
    assertTrue(holdsBack(0));
    assertFalse(holdsBack(Succession.PATIENCE_MILLIS));
    pass(20, 0);
    assertFalse(holdsBack(0));
  }

  @Test
  void butNotIfTheyNeedIt() {
    said.remove("b");
    pass(10, 1_000);
    assertFalse(holdsBack(0));
  }

  @Test
  void aLeaderThatStillAnswersGetsTimeButNotForEver() {
    said.put("b", new Health(TERM, true, false, COMMITTED, 0, 0, false));
    pass(1, 0);
    assertTrue(holdsBack(0));
    assertFalse(holdsBack(Succession.PATIENCE_MILLIS));
    roundTrips.put("b", 8_000L);
    pass(3, 0);
    assertFalse(holdsBack(0));
  }

  @Test
  void whereAllAnswerSlowlySilenceIsBorneForLongerButNotForEver() {
    said.put("b", new Health(TERM, true, false, COMMITTED, 0, 0, false));
    NAMES.forEach(name -> roundTrips.put(name, 400L));
    pass(10, 0);
    roundTrips.putAll(Map.of("b", 8_000L, "c", 8_000L));
    pass(20, 0);
    assertTrue(holdsBack(Succession.PATIENCE_MILLIS));
    assertTrue(succession.isWorking("c", now));
    assertFalse(holdsBack(Succession.PATIENCE_MILLIS + Succession.MOST_SLACK_MILLIS));
    pass(15, 0);
    assertFalse(succession.isWorking("c", now));
  }

  @Test
  void aDeposedLeaderGetsNone() {
    said.put("b", new Health(TERM - 1, true, false, COMMITTED, 0, 0, false));
    pass(1, 0);
    assertFalse(holdsBack(0));
  }
}
