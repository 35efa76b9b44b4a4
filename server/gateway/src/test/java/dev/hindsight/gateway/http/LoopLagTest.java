package dev.hindsight.gateway.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.gateway.admission.Thresholds;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class LoopLagTest {
  private static final long TICK_NANOS = 50_000_000;

  private final LoopLag lag = new LoopLag(new EmbeddedChannel().eventLoop());
  private long now = System.nanoTime();

  private void tick(int times) {
    for (int tick = 0; tick < times; tick++) {
      now += TICK_NANOS;
      lag.tick(now);
    }
  }

  @Test
  void aRequestThatIsReadAFewTurnsAfterAStallIsTooOldToRefuse() {
    tick(10);
    now += 60 * TICK_NANOS;
    tick(3);
    assertTrue(lag.nanos(now) > Thresholds.REFUSABLE_NANOS);
    tick(3);
    assertEquals(0, lag.nanos(now));
  }
}
