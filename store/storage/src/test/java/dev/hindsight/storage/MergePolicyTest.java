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
    for (int load = 0; load < LOADS; load++) {
      long passed = TimeUnit.SECONDS.toNanos(secondsBetween);
      segments.replaceAll(each -> new Candidate(each.rows(), 0, each.ageNanos() + passed));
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
      assertTrue(outcome.rewrites < 6, outcome::toString);
      assertTrue(outcome.mostSegments <= 12, outcome::toString);
    }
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
