package dev.hindsight.ledger.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class TickTest {
  private static long waitMicros(int commands, int keepers, double coreUse) {
    Tick tick = new Tick();
    tick.made(commands, commands, keepers, coreUse, 0);
    return tick.dueMicros();
  }

  @Test
  void widensWithKeepersAndWithBusyCores() {
    assertEquals(16_000, waitMicros(100, 3, 0.2));
    assertEquals(36_000, waitMicros(100, 72, 0.2));
    assertEquals(40_000, waitMicros(100, 3, 0.9));
  }

  @Test
  void neverDelaysALoneWriter() {
    assertEquals(0, waitMicros(1, 72, 1));
  }
}
