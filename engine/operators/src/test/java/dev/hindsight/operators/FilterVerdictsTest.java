package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FilterVerdictsTest {
  private static final int IDS = 10_000;

  @Test
  void onlySortedIdsAreNotedAndOnlyForTheirOwnFilter() {
    FilterVerdicts.Recent recent = new FilterVerdicts.Recent(IDS, _ -> true);
    FilterVerdicts verdicts = recent.of(form(1));
    int[] ids = {4095, 4096, IDS, IDS + 1, -5, 0};
    for (int at = 0; at < ids.length; at++) {
      verdicts.note(ids[at], at % 2 == 0 ? FilterVerdicts.INSIDE : FilterVerdicts.OUTSIDE);
    }
    byte[] read = new byte[ids.length];

    assertSame(verdicts, recent.of(form(1)));
    assertTrue(verdicts.read(ids, 0, 3, read));
    assertFalse(verdicts.read(ids, 0, ids.length, read));
    assertArrayEquals(new byte[] {2, 1, 2, 0, 0, 0}, read);
    assertFalse(recent.of(form(2)).read(ids, 0, 1, read));
  }

  @Test
  void filtersThatComeAndGoTakeNoMoreMemory() {
    AtomicLong booked = new AtomicLong();
    FilterVerdicts.Recent recent =
        new FilterVerdicts.Recent(IDS, more -> booked.addAndGet(more) > 0);
    for (int key = 0; key < 10; key++) {
      recent.of(form(key));
    }
    long early = booked.get();

    for (int key = 10; key < 100; key++) {
      recent.of(form(key));
    }

    assertEquals(early, booked.get());
  }

  private static byte[] form(int key) {
    KeyFilter filter = new KeyFilter(2);
    filter.add(key * 0x9E3779B97F4A7C15L + 1);
    return filter.toBytes();
  }
}
