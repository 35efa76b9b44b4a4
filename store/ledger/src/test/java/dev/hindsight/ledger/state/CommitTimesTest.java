package dev.hindsight.ledger.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import org.junit.jupiter.api.Test;

class CommitTimesTest {
  private static long timeOf(CommitTimes times, long version) {
    return times.between(version - 1, version, 1).getFirst().millis();
  }

  @Test
  void oldTimesAreRoundedUpWithinTheirSecondAndLastSevenDays() {
    CommitTimes times = new CommitTimes();
    assertFalse(times.covers(0));
    long perDay = 4 * 86_400;
    long entries = 9 * perDay;
    for (long entry = 0; entry < entries; entry++) {
      times.add(2 * entry, 2 * entry + 2, 250 * entry);
    }
    Encoder out = new Encoder();
    times.encode(out);
    assertTrue(out.size() < 3 << 20);
    CommitTimes copy = new CommitTimes();
    copy.decode(new Decoder(out.toBytes()));

    assertFalse(copy.covers(0));
    assertTrue(copy.covers(2 * (entries - 7 * perDay)));
    for (long entry = entries - 7 * perDay; entry < entries; entry++) {
      long millis = timeOf(copy, 2 * entry + 1);
      assertEquals(millis, timeOf(copy, 2 * entry + 2));
      assertEquals(entry / 4, millis / 1000);
      assertTrue(
          entry < entries - CommitTimes.LEAST_EXACT
              ? millis >= 250 * entry
              : millis == 250 * entry);
    }
  }
}
