package dev.hindsight.gateway.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How periods are kept, and what is said to have slowed. */
class SlowdownTest {
  private static final long START = 20_000 * Period.DAY;
  private static final Cause LOAD = new Cause(Cause.Kind.LOAD, "7", "a load");
  private static final Cause PLAN = new Cause(Cause.Kind.PLAN, "p", "a plan");

  private final List<Period> periods = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long now = START;

  /** A minute of calls, which vary by a factor of three, and of which a few stall. */
  private void minutes(int count, long micros, Cause... causes) {
    for (int minute = 0; minute < count; minute++, now += Period.MINUTE) {
      Period period = new Period(now);
      period.causes = minute == 0 ? List.of(causes) : List.of();
      for (; period.calls < 50; period.calls++) {
        long took = random.nextLong(micros / 2, micros * 3 / 2);
        period.latency.add(random.nextInt(20) == 0 ? 100 * took : took);
        period.cpu.add(took / 2);
      }
      periods.add(period);
    }
  }

  private Optional<List<Cause>> blamed() {
    return Slowdown.in(Period.fold(periods, now)).map(found -> found.since().causes);
  }

  @Test
  void aLoadIsBlamedAtOnceAndStillDaysLater() {
    minutes(100, 1000);
    minutes(20, 1000, PLAN);
    assertEquals(Optional.empty(), blamed());
    minutes(1, 3000, LOAD);
    assertEquals(Optional.of(List.of(LOAD)), blamed());
    minutes(5 * 24 * 60, 3000);
    assertEquals(Optional.of(List.of(LOAD)), blamed());
    List<Period> kept = Period.fold(periods, now);
    assertTrue(kept.size() < 100);
    assertEquals(50L * periods.size(), Period.sum(kept).calls);
    assertEquals(List.of(), Period.fold(kept, now + 31 * Period.DAY));
  }

  @Test
  void aPlanIsBlamedRatherThanAHarmlessLoadBeforeIt() {
    minutes(60, 1000);
    minutes(60, 1000, LOAD);
    minutes(10, 4000, PLAN);
    assertEquals(Optional.of(List.of(PLAN)), blamed());
    minutes(1, 1000);
    assertEquals(Optional.empty(), blamed());
  }

  @Test
  void aRiseWithNoCauseMustLast() {
    minutes(10, 1000);
    minutes(2, 3000);
    assertEquals(Optional.empty(), blamed());
    minutes(8, 3000);
    assertEquals(Optional.of(List.of()), blamed());
    assertEquals(
        START + 10 * Period.MINUTE,
        Slowdown.in(Period.fold(periods, now)).orElseThrow().since().start);
  }

  @Test
  void plansThatComeAndGoCrowdOutNoLoad() {
    minutes(1, 1000);
    minutes(1, 1000, LOAD);
    for (int round = 0; round < 500; round++) {
      minutes(1, 1000, new Cause(Cause.Kind.PLAN, "p" + round % 2, "a plan"));
    }
    List<Period> kept = Period.fold(periods, now);
    assertTrue(kept.size() < 100);
    assertTrue(kept.stream().anyMatch(period -> period.causes.contains(LOAD)));
    assertFalse(kept.getLast().causes.isEmpty());
  }

  @Test
  void aFullHistoryMergesOldPeriodsBeforeItForgetsAnyName() {
    int[] sizes = new int[4000];
    Arrays.fill(sizes, 15);
    sizes[0] = 2;
    assertEquals(15, QueryHistory.mostPeriods(sizes, 100 << 20));
    assertEquals(9, QueryHistory.mostPeriods(sizes, 17 << 20));

    minutes(15, 1000);
    Encoder saved = new Encoder().string("").number(0);
    Series series =
        Series.decode(new Decoder(saved.list(periods, (out, it) -> it.encode(out)).toBytes()));
    series.coarsen(9);
    assertEquals(9, series.size());
    assertEquals(15 * 50, Period.sum(series.periods(now)).calls);
  }

  @Test
  void quantilesAreWithinABucket() {
    Durations durations = new Durations();
    LongStream.rangeClosed(1, 100_000).forEach(durations::add);
    assertEquals(50_000, durations.quantile(0.5), 500);
    assertEquals(99_000, durations.quantile(0.99), 99_000 / 4.0);
  }
}
