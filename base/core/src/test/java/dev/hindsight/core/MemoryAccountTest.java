package dev.hindsight.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private static final long MIB = 1 << 20;

  private final MemoryAccount account = new MemoryAccount(90 * MIB);

  @Test
  void holdingsAddUpAndARefusalChangesNothing() {
    MemoryAccount.Holding one = account.open();
    MemoryAccount.Holding other = account.open();
    one.resize(50 * MIB);
    other.resize(20 * MIB);
    assertEquals(
        ErrorCode.OVERLOADED,
        assertThrows(HindsightException.class, () -> other.add(20 * MIB)).code());
    assertEquals(70 * MIB, account.heldBytes());
    one.close();
    other.add(20 * MIB);
    other.close();
    assertEquals(0, account.heldBytes());
  }

  @Test
  void largeHoldingsLeaveRoomForSmallOnes() {
    account.open().resize(80 * MIB);
    assertFalse(account.open().tryResize(2 * MIB));
    for (int i = 0; i < 10; i++) {
      assertTrue(account.open().tryResize(MIB));
    }
    assertFalse(account.open().tryResize(MIB));
  }

  @Test
  void aShareIsBoundByItsOwnLimitAndByTheWhole() {
    MemoryAccount share = account.share(10 * MIB);
    MemoryAccount.Holding alone = share.open();
    assertTrue(alone.tryResize(20 * MIB));
    assertFalse(share.open().tryResize(2 * MIB));
    assertFalse(alone.tryResize(120 * MIB));
    assertEquals(20 * MIB, account.heldBytes());
    assertEquals(20 * MIB, share.heldBytes());
  }

  @Test
  void aLoneRequestMayPassTheLimitWithoutShuttingOutSmallOnes() {
    try (RequestMemory request = new RequestMemory(account)) {
      request.hold().resize(60 * MIB);
      request.hold().resize(40 * MIB);
      try (MemoryAccount.Holding small = account.open()) {
        assertTrue(small.tryResize(MIB));
        assertFalse(small.tryResize(2 * MIB));
      }
      assertEquals(
          ErrorCode.MEMORY_LIMIT,
          assertThrows(HindsightException.class, () -> request.hold().resize(20 * MIB)).code());
    }
    assertEquals(0, account.heldBytes());
  }

  @Test
  void aRequestDrawsOnWhatWasSetAsideForIt() {
    try (RequestMemory request = new RequestMemory(account)) {
      request.expect(30 * MIB);
      try (MemoryAccount.Holding others = account.open()) {
        others.resize(50 * MIB);
        assertTrue(request.hold().tryResize(30 * MIB));
        assertFalse(request.hold().tryResize(MIB));
      }
      assertEquals(30 * MIB, account.heldBytes());
    }
    assertEquals(0, account.heldBytes());
  }

  @Test
  void cachesGiveWay() {
    var cache =
        new MemoryAccount.Cache() {
          long held = 60 * MIB;

          @Override
          public long bytes() {
            return held;
          }

          @Override
          public void shed(long bytes) {
            held -= bytes;
          }
        };
    account.include(cache);
    assertTrue(account.open().tryResize(70 * MIB));
    assertEquals(10 * MIB, cache.bytes());
  }
}
