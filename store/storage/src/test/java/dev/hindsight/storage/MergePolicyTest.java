package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.storage.MergePolicy.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private static final int LOADS = 120;
  private static final long LOAD_ROWS = 750_000;

  private record Outcome(double rewrites, int mostSegments) {}

  private static Outcome load(long secondsBetween) {
    return add(LOAD_ROWS, secondsBetween, MergePolicy.RATIO);
  }

  private static Outcome add(long rowsEach, long secondsBetween, int ratio) {
    List<Candidate> segments = new ArrayList<>();
    long written = 0;
    int most = 0;
    Growth growth = new Growth();
    for (int load = 0; load < LOADS; load++) {
      long passed = TimeUnit.SECONDS.toNanos(secondsBetween);
      long now = load * passed;
      growth.loaded(rowsEach, load * rowsEach, now);
      segments.replaceAll(
          each ->
              new Candidate(
                  each.rows(),
                  0,
                  rowsEach == LOAD_ROWS
                      ? growth.ageOf(now - passed - each.ageNanos(), now)
                      : each.ageNanos() + passed));
      segments.add(new Candidate(rowsEach, 0, 0));
      List<Candidate> inputs =
          segments.subList(MergePolicy.start(segments, ratio), segments.size());
      if (!inputs.isEmpty()) {
        long rows = inputs.stream().mapToLong(Candidate::rows).sum();
        inputs.clear();
        segments.add(new Candidate(rows, 0, 0));
        written += rows;
      }
      most = Math.max(most, segments.size());
    }
    return new Outcome((double) written / (LOADS * rowsEach), most);
  }

  @Test
  void smallSegmentsThatHavePiledUpAreMergedWithoutALargeOne() {
    List<Candidate> segments = new ArrayList<>(List.of(new Candidate(30_000, 0, Long.MAX_VALUE)));
    segments.addAll(Collections.nCopies(10, new Candidate(20, 0, Long.MAX_VALUE)));
    assertEquals(1, MergePolicy.start(segments, MergePolicy.RATIO));
  }

  @Test
  void aQuickRunOfLoadsRewritesEachRowAFewTimes() {
    for (long seconds : new long[] {0, 2, 10}) {
      Outcome outcome = load(seconds);
      assertTrue(outcome.rewrites < 3, outcome::toString);
      assertTrue(outcome.mostSegments <= 12, outcome::toString);
    }
  }

  @Test
  void segmentsGoOnRestingWhileLoadsGrowTheShardQuickly() {
    Growth growth = new Growth();
    growth.loaded(LOAD_ROWS, 7 * LOAD_ROWS, 0);
    growth.loaded(LOAD_ROWS, 8 * LOAD_ROWS, 1_000);
    assertEquals(500, growth.ageOf(0, 1_500));
    assertEquals(100, growth.ageOf(1_400, 1_500));

    growth.loaded(LOAD_ROWS, 9 * LOAD_ROWS, 2_000);
    assertEquals(1_500, growth.ageOf(0, 2_500));
    growth.loaded(LOAD_ROWS, 10 * LOAD_ROWS, 3_000);
    assertEquals(500, growth.ageOf(0, 3_500));
  }

  @Test
  void loadsThatComeSeldomLeaveReadersFewSegments() {
    assertEquals(3, load(3600).mostSegments);
  }

  @Test
  void aQuickStreamOfSmallWritesTradesAFewSegmentsForFewerRewrites() {
    long rows = ReadableVersions.MAX_DELTA_ENTRIES;
    Outcome slow = add(rows, 3600, MergePolicy.ratioFor(TimeUnit.SECONDS.toNanos(10)));
    Outcome quick = add(rows, 3600, MergePolicy.ratioFor(TimeUnit.SECONDS.toNanos(1)));

    assertEquals(3, slow.mostSegments);
    assertTrue(slow.rewrites > 9, slow::toString);
    assertTrue(quick.rewrites < 6 && quick.mostSegments <= 4, quick::toString);
  }

  @Test
  void aNewSegmentThatWasClearedDoesNotRest() {
    Candidate clear = new Candidate(0, 0, 0);
    assertEquals(
        0,
        MergePolicy.start(
            List.of(new Candidate(LOAD_ROWS, LOAD_ROWS, 0), clear), MergePolicy.RATIO));
  }
}
