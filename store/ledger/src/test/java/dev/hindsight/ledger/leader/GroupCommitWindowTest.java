package dev.hindsight.ledger.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class GroupCommitWindowTest {
  private static long waitMicros(int commands, int keepers, double coreUse) {
    GroupCommitWindow window = new GroupCommitWindow();
    window.made(commands, commands, keepers, coreUse, 0);
    return window.dueMicros();
  }

  @Test
  void widensWithKeepersAndWithBusyCores() {
    assertEquals(16_000, waitMicros(100, 3, 0.2));
    assertEquals(18_000, waitMicros(100, 72, 0.2));
    assertEquals(40_000, waitMicros(100, 192, 0.2));
    assertEquals(40_000, waitMicros(100, 3, 0.9));
  }

  @Test
  void gathersATrickleOnlyWhileWritesShareEntries() {
    GroupCommitWindow window = new GroupCommitWindow();
    window.made(2, 2, 72, 0, 0);
    window.made(1, 1, 72, 0, 10_000);
    assertEquals(28_000, window.dueMicros());
    window.made(1, 1, 72, 0, 200_000);
    assertEquals(200_000, window.dueMicros());
  }

  @Test
  void neverDelaysWhatAFullEntryLeftOver() {
    GroupCommitWindow window = new GroupCommitWindow();
    window.made(2, 2, 72, 0, 0);
    window.made(0, 500, 72, 1, 10_000);
    assertEquals(10_000, window.dueMicros());
  }

  @Test
  void neverDelaysALoneWriter() {
    assertEquals(0, waitMicros(1, 72, 1));
  }
}
