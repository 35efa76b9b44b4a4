package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.learning.history.Moments;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanLeaseTest {
  private static final long SECOND = 1_000_000_000L;

  @Test
  void withNoTrialALeaseUnderTrafficLapsesAtTheEndOfItsTerm() {
    PlanLease lease = new PlanLease();
    lease.renew(0);
    long now = 0;
    while (!lease.hasLapsed(now)) {
      now += SECOND;
      lease.onTraffic(now, 1);
    }
    assertEquals(PlanLease.TERM_NANOS, now);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 11, 16, 19})
  void aPlanWhoseRunsAndTrialsTakeManySecondsNeverLapses(int seconds) {
    PlanLease lease = new PlanLease();
    lease.renew(0);
    lease.trialTook(seconds * SECOND);
    long trialEnds = -1;
    for (long now = 1; now < 600; now++) {
      if (now == trialEnds) {
        lease.renew(now * SECOND);
      }
      if (now % seconds == 0 && lease.onTraffic(now * SECOND, 1) && trialEnds <= now) {
        trialEnds = now + seconds;
      }
      assertFalse(lease.hasLapsed(now * SECOND), "at " + now);
    }
  }

  @Test
  void aRenewalFromTheOwnerSparesTheNextGatewayItsTrial() {
    PlanLease owner = new PlanLease();
    PlanLease other = new PlanLease();
    owner.renew(0);
    other.renew(0);

    assertTrue(owner.onTraffic(16 * SECOND, 0));
    assertFalse(other.onTraffic(16 * SECOND, 0.5));
    other.renew(17 * SECOND);

    assertFalse(other.onTraffic(30 * SECOND, 0.5));
  }

  @Test
  void oneFailedTrialCallsForAnotherAndExtendsNothing() {
    PlanLease lease = new PlanLease();
    lease.renew(0);
    assertTrue(lease.onTraffic(24 * SECOND, 1));

    lease.doubt(24 * SECOND);

    assertTrue(lease.isPostponed(24 * SECOND));
    assertTrue(lease.onTraffic(26 * SECOND, 1));
    assertTrue(lease.isDoubted());
    assertTrue(lease.hasLapsed(PlanLease.TERM_NANOS));
  }

  @Test
  void aLeaseWonOnTheOldestEvidenceEndsWellWithinAMinuteOfIt() {
    PlanLease lease = new PlanLease();
    lease.renew(QuerySample.LATEST_NANOS);
    for (long now = QuerySample.LATEST_NANOS; now <= 50 * SECOND; now += SECOND) {
      lease.onTraffic(now, 1);
    }
    assertTrue(lease.hasLapsed(50 * SECOND));
  }

  @Test
  void aPlanSharesItsShapesTrialOnlyWhileItsWorkStaysAsItWas() {
    PlanLease lease = new PlanLease();
    lease.renew(0);
    lease.count(Moments.of(Math.log(100), 7));
    assertEquals(0, lease.weight());
    lease.renew(20 * SECOND);

    lease.count(Moments.of(Math.log(130), 7));
    assertEquals(7, lease.weight());
    lease.renew(40 * SECOND);

    lease.count(Moments.of(Math.log(160), 7));
    assertEquals(0, lease.weight());
  }

  @Test
  void aDormantPlanIsTriedOnItsNextQueryAndLapsesIfItCannotBe() {
    PlanLease lease = new PlanLease();
    lease.renew(0);
    long later = 3600 * SECOND;

    assertTrue(lease.onTraffic(later, 1));
    assertFalse(lease.hasLapsed(later));
    lease.postpone(later);

    assertFalse(lease.onTraffic(later, 1));
    assertTrue(lease.hasLapsed(later + PlanLease.GRACE_NANOS));
  }
}
