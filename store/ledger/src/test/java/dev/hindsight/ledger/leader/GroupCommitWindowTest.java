package dev.hindsight.ledger.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class GroupCommitWindowTest {
  private static GroupCommitWindow after(int commands, int keepers, double coreUse) {
    GroupCommitWindow window = new GroupCommitWindow();
    window.made(commands, keepers, 0, coreUse, 0);
    return window;
  }

  @Test
  void widensWithKeepersAndWithBusyCores() {
    assertEquals(1_270, after(100, 3, 0.2).dueMicros());
    assertEquals(7_480, after(100, 72, 0.2).dueMicros());
    assertEquals(14_330, after(100, 3, 0.9).dueMicros());
    assertEquals(16_640, after(100, 24, 0.9).dueMicros());
    assertEquals(20_000, after(100, 72, 0.9).dueMicros());
  }

  @Test
  void widensWithGateways() {
    GroupCommitWindow window = new GroupCommitWindow();
    window.made(100, 72, 500, 0, 0);
    assertEquals(17_480, window.dueMicros());
  }

  @Test
  void gathersATrickleOnlyWhileWritesOverlap() {
    GroupCommitWindow window = new GroupCommitWindow();
    window.overlapped(0);
    window.made(1, 72, 0, 0, 10_000);
    assertEquals(17_480, window.dueMicros());
    window.made(1, 72, 0, 0, 200_000);
    assertEquals(200_000, window.dueMicros());
  }

  @Test
  void neverDelaysALoneWriter() {
    GroupCommitWindow window = after(1, 72, 1);
    window.marked();
    assertEquals(0, window.dueMicros());
  }

  @Test
  void holdsAMarkForNoLongerThanItsEntryTookToSettle() {
    assertFalse(after(100, 72, 1).holdsMark(9_000));
    assertTrue(after(100, 72, 1).holdsMark(10_000));
  }

  @Test
  void aMarkByItselfTakesOneTurn() {
    GroupCommitWindow window = after(100, 72, 1);
    window.marked();
    window.marked();
    assertEquals(2 * 20_000, window.dueMicros());
  }
}
