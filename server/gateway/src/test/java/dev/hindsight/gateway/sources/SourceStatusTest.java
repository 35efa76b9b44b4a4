package dev.hindsight.gateway.sources;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.rdf.QuadDifference;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceStatusTest {
  private static final long SECOND = 1_000_000_000;
  private static final Duration MINUTE = Duration.ofMinutes(1);

  /** Its refresh began at 100 s and ended at 130 s. */
  private final SourceStatus fresh =
      SourceStatus.UNKNOWN.succeeded(
          new SourceStatus.Fresh(100 * SECOND, 7, new QuadDifference.Counts(3, 1, 2)),
          "",
          130 * SECOND);

  @Test
  void dataIsAsOldAsTheStartOfItsRefreshWhateverFailsLater() {
    assertTrue(SourceStatus.UNKNOWN.isDue(MINUTE, 0));
    assertFalse(fresh.isDue(MINUTE, 159 * SECOND));
    assertTrue(fresh.isDue(MINUTE, 161 * SECOND));
    assertEquals(
        Duration.ofSeconds(100),
        fresh.failed(fresh.nextSequence(), "down", 190 * SECOND).age(200 * SECOND));
  }

  @Test
  void aLateFailureOfTheFormerGatewayLeavesTheNewOnesSuccess() {
    long begun = fresh.nextSequence();
    SourceStatus taken = successAt(200, begun + 5000);
    SourceStatus late = fresh.failed(begun, "cut off", 220 * SECOND);

    for (SourceStatus merged : List.of(taken.merge(late), late.merge(taken))) {
      assertEquals(taken, merged);
    }
  }

  @Test
  void aFailureOfAGatewayThatMissedASuccessKeepsItsAge() {
    SourceStatus missed = successAt(200, fresh.nextSequence());
    SourceStatus merged = missed.merge(fresh.failed(missed.sequence() + 1, "down", 220 * SECOND));

    assertEquals(1, merged.failures());
    assertEquals(Duration.ofSeconds(30), merged.age(230 * SECOND));
  }

  private static SourceStatus successAt(long second, long sequence) {
    var counts = new QuadDifference.Counts(3, 0, 0);
    return new SourceStatus(
        sequence, new SourceStatus.Fresh(second * SECOND, 7, counts), 0, "", second * SECOND);
  }

  @Test
  void retriesComeEverLaterUpToTheInterval() {
    SourceStatus status = fresh;
    for (int wait : new int[] {10, 20, 40, 60, 60}) {
      status = status.failed(status.nextSequence(), "down", 500 * SECOND);
      assertFalse(status.isDue(MINUTE, (499 + wait) * SECOND));
      assertTrue(status.isDue(MINUTE, (500 + wait) * SECOND));
    }
  }

  @Test
  void anAgeTravelsBetweenClocksThatDisagree() {
    Encoder out = new Encoder();
    fresh.failed(fresh.nextSequence(), "down", 140 * SECOND).encode(out, 150 * SECOND);

    SourceStatus heard = SourceStatus.decode(new Decoder(out.toBytes()), -9000 * SECOND);

    assertEquals(Duration.ofSeconds(51), heard.age(-8999 * SECOND));
    assertEquals("down", heard.failure());
    assertTrue(heard.sequence() > fresh.sequence());
  }
}
