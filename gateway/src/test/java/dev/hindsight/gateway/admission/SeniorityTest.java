package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.admission.Seniority.Claim;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SeniorityTest {
  private static final long TIMEOUT = 10 * Lane.MOST_WAIT_NANOS;
  private static final long LATER = 3 * Lane.MOST_WAIT_NANOS;

  private final Seniority seniority = new Seniority();

  @BeforeEach
  void claim() {
    seniority.claim("transfer", new Claim(Set.of("a", "b"), 0, TIMEOUT));
  }

  @Test
  void aNewRivalGivesWayToAnOldUpdateUntilThatEnds() {
    Claim rival = new Claim(Set.of("b", "c"), LATER, TIMEOUT);

    assertEquals(
        ErrorCode.OVERLOADED,
        assertThrows(HindsightException.class, () -> seniority.check(rival, LATER)).code());
    seniority.withdraw("transfer");
    seniority.check(rival, LATER);
  }

  @Test
  void updatesOfOtherDataGoOn() {
    seniority.check(new Claim(Set.of("c"), LATER, TIMEOUT), LATER);
    seniority.check(new Claim(Set.of(), LATER, TIMEOUT), LATER);
  }

  @Test
  void nobodyGivesWayToAYoungUpdate() {
    seniority.check(new Claim(Set.of("a"), 1, TIMEOUT), 2);
  }

  @Test
  void nobodyGivesWayToAPatientUpdate() {
    seniority.claim("transfer", new Claim(Set.of("a"), 0, 30 * TIMEOUT));

    seniority.check(new Claim(Set.of("a"), LATER, TIMEOUT), LATER);
  }

  @Test
  void aRivalThatIsItselfOldIsNotRefused() {
    seniority.check(new Claim(Set.of("a"), 1, TIMEOUT), LATER);
  }
}
