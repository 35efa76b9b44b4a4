package dev.hindsight.bench.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.scenario.Attribution.Period;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The control is the 100 s before time 0, and the one pause lasts from 0 to 2 s. */
class AttributionTest {
  private static final String REVOKED =
      "plan 1 was slower than the baseline in most of 60 paired trials";

  @Test
  void steadyLearningAndARevocationElsewhereAreNotBlamedOnThePause() {
    assertEquals(
        0,
        missed(
            spread(-100, 100, 40, "paused"),
            spread(-100, 100, 40, "other"),
            Stream.of(change(1, "other", REVOKED))));
  }

  @Test
  void oneRevocationOfAnExposedShapeInAPauseIs() {
    assertEquals(1, missed(Stream.of(change(1, "mirror", REVOKED)), Stream.of(), Stream.of()));
  }

  @Test
  void aPlanThatKeepsFlippingMissesThoughItDidSoBeforeAndReadsNeitherStore() {
    assertEquals(
        1,
        missed(
            Stream.of(-80, -40, 20, 60).map(second -> change(second, "other", REVOKED)),
            Stream.of(),
            Stream.of()));
  }

  @Test
  void aBurstInThePauseIsBlamedThoughTheTotalFalls() {
    assertEquals(
        1, missed(spread(-100, -10, 50, "paused"), spread(0, 2, 6, "paused"), Stream.of()));
  }

  @Test
  void soIsALaterShiftTowardsTheExposedShapes() {
    assertEquals(
        1,
        missed(
            spread(-100, -10, 20, "paused"),
            spread(-100, -10, 40, "other"),
            spread(10, 100, 20, "paused")));
  }

  @Test
  void aChangeThatTwoGatewaysListCountsOnce() throws IOException {
    JsonNode report =
        new ObjectMapper()
            .readTree(
                """
                {"classes": [{"plans": [{"stores": ["a", "b"]}]}],
                 "changes": [
                   {"time": "1970-01-01T00:00:01Z", "class": "0", "plan": "1", "reason": "won"},
                   {"time": "1970-01-01T00:00:02Z", "class": "0", "plan": "baseline", "reason": "lost"}]}
                """);

    assertEquals(
        List.of(
            new PlanChange(1000, "s", "0", Set.of("a", "b"), "won"),
            new PlanChange(2000, "s", "0", Set.of("a", "b"), "lost")),
        PlanChange.of("s", List.of(report, report)));
  }

  private static long missed(
      Stream<PlanChange> some, Stream<PlanChange> more, Stream<PlanChange> rest) {
    StringWriter out = new StringWriter();
    new Attribution(
            new Period(-100_000, 0),
            new Period(0, 100_000),
            List.of(new Period(0, 2000)),
            Set.of("paused", "mirror"))
        .judge(
            Stream.concat(some, Stream.concat(more, rest)).toList(),
            new Targets(new PrintWriter(out)));
    return out.toString().lines().filter(line -> line.startsWith("MISSED")).count();
  }

  private static Stream<PlanChange> spread(double from, double to, int count, String store) {
    return IntStream.range(0, count)
        .mapToObj(it -> change(from + (to - from) * it / count, store, "won"));
  }

  private static PlanChange change(double second, String store, String reason) {
    return new PlanChange(Math.round(second * 1000), "shape", "0", Set.of(store), reason);
  }
}
