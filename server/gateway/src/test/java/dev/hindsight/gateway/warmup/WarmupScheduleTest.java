package dev.hindsight.gateway.warmup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.gateway.warmup.WarmupSchedule.Observation;
import dev.hindsight.gateway.warmup.WarmupSchedule.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway whose process began at time 0, and which has its first catalog after 2 s. */
class WarmupScheduleTest {
  private static final long SECOND = 1_000_000_000;

  private long nanos = 2 * SECOND;
  private long requests;
  private long replayed;
  private boolean hasData = true;
  private boolean withCluster;
  private boolean loading;
  private boolean fillsViews;
  private double copySecond;
  private long replaysPerTick = 250;
  private WarmupSchedule schedule;

  private Observation now() {
    boolean awaitsCopy = nanos < copySecond * SECOND;
    return new Observation(nanos, requests, loading, 1, hasData, awaitsCopy, fillsViews, replayed);
  }

  private Step tick() {
    nanos += WarmupSchedule.TICK.toNanos();
    Step step = schedule.next(now());
    replayed += step == Step.REPLAY ? replaysPerTick : 0;
    return step;
  }

  private double readySecond(long heldForQueries) {
    schedule = new WarmupSchedule(0, withCluster, now(), heldForQueries);
    while (schedule.holdsBack()) {
      tick();
    }
    return (double) nanos / SECOND;
  }

  @ParameterizedTest
  @CsvSource({
    "a slow machine,        3, 250,   1000000, 19",
    "a quick machine,       3, 12500, 1000000, 5",
    "a short history,       3, 250,   2000,    5",
    "no history,            3, 250,   0,       2",
    "a late copy,           40, 250,  1000000, 52",
    "a copy that never is,  999, 250, 1000000, 89"
  })
  void isReadyOnceWarmOrOutOfTime(String name, int copy, int speed, long history, int ready) {
    copySecond = copy;
    replaysPerTick = speed;
    assertEquals(ready, readySecond(history), name);
  }

  @Test
  void aGatewayThatStartsWithItsClusterTakesLongerHoweverSoonTheLedgerAnswers() {
    withCluster = true;
    assertEquals(28, readySecond(Long.MAX_VALUE));
  }

  @Test
  void waitsForItsViewsButNotPastItsTime() {
    fillsViews = true;
    assertEquals(19, readySecond(2000));
  }

  @Test
  void aBurstPausesTheReplayAndTrafficEndsTheHold() {
    schedule = new WarmupSchedule(0, withCluster, now(), Long.MAX_VALUE);
    requests += 3;
    assertEquals(Step.REPLAY, tick());
    assertTrue(schedule.holdsBack());
    requests += 50;
    assertEquals(Step.WAIT, tick());
    assertEquals(Step.REPLAY, tick());
    for (int i = 0; i < 4; i++) {
      assertTrue(schedule.holdsBack());
      requests += 50;
      assertEquals(Step.WAIT, tick());
    }
    assertFalse(schedule.holdsBack());
    requests += WarmupSchedule.WARM_QUERIES;
    assertEquals(Step.END, tick());
  }

  @Test
  void aNewClusterIsNeverHeldBackAndWarmsUpOnceItsLoadHasEnded() {
    hasData = false;
    assertEquals(2, readySecond(Long.MAX_VALUE));
    for (int i = 0; i < 100; i++) {
      loading = i >= 50;
      hasData = i >= 75;
      assertEquals(Step.WAIT, tick());
    }
    loading = false;
    long loadedNanos = nanos;
    while (tick() != Step.REPLAY) {
      assertTrue(nanos - loadedNanos < SECOND);
    }
    while (tick() != Step.END) {
      assertFalse(schedule.holdsBack());
    }
    assertEquals(46, (nanos - loadedNanos) / SECOND);
  }
}
