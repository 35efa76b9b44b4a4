package dev.hindsight.ledger.state;

import static dev.hindsight.ledger.state.UsedKeys.REMEMBERED_KEYS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SettledWritesTest {
  private static final long RESTORE = REMEMBERED_KEYS + 100;

  private final SettledWrites settled = new SettledWrites();

  private static void write(SettledWrites to, long first, long last) {
    for (long version = first; version <= last; version++) {
      to.keys.used("key-" + version, version, 1);
    }
  }

  private void tick(int times, long version) {
    IntStream.range(0, times).forEach(_ -> settled.tick(version));
  }

  private void restoreAfterFiveMoreWrites() {
    write(settled, 1, REMEMBERED_KEYS);
    byte[] backup = settled.keys.keysToSave(REMEMBERED_KEYS);
    write(settled, REMEMBERED_KEYS + 1, REMEMBERED_KEYS + 5);
    tick(UsedKeys.KEY_TICKS + 1, REMEMBERED_KEYS + 5);
    settled.keys.remember(backup, _ -> ~RESTORE);
  }

  private static byte[] snapshot(SettledWrites of) {
    Encoder out = new Encoder();
    of.encode(out);
    of.keys.encodeStores(out);
    return out.toBytes();
  }

  @Test
  void restoredKeysStayApartThroughASnapshot() {
    restoreAfterFiveMoreWrites();
    Decoder in = new Decoder(snapshot(settled));
    SettledWrites decoded = SettledWrites.decode(in);
    decoded.keys.decodeStores(in);

    for (SettledWrites each : List.of(settled, decoded)) {
      assertArrayEquals(snapshot(settled), snapshot(each));
      assertEquals(new Outcome.Duplicate(RESTORE), each.keys.outcome("key-1"));
      for (long version = 6; version <= REMEMBERED_KEYS + 5; version++) {
        assertEquals(new Outcome.Duplicate(version), each.keys.outcome("key-" + version));
      }
    }
  }

  @Test
  void aKeyGoesOnlyOncePastBothTheCountAndTheAge() {
    long last = REMEMBERED_KEYS + 10;
    write(settled, 1, last);

    tick(UsedKeys.KEY_TICKS, last);
    assertEquals(new Outcome.Duplicate(1), settled.keys.outcome("key-1"));
    tick(100, last);
    assertNull(settled.keys.outcome("key-10"));
    assertEquals(new Outcome.Duplicate(11), settled.keys.outcome("key-11"));
  }

  @Test
  void youngKeysAreBoundedAndTakeTheFloorAlong() {
    write(settled, 1, UsedKeys.MOST_KEYS + 10);

    assertNull(settled.keys.outcome("key-10"));
    assertEquals(new Outcome.Duplicate(11), settled.keys.outcome("key-11"));
    assertEquals(10, settled.floor());
  }

  @Test
  void aLoadMayCommitAfterAMinuteOfTwentyFiveThousandWritesASecond() {
    WriteId load = new WriteId(0, 2, 0);
    for (long version = 1; version <= SettledWrites.FLOOR_VERSIONS; version++) {
      settled.committed(new WriteId(version - 1, 1, version), "", version, 1);
      tick(version % 250_000 == 0 && version <= 1_500_000 ? 1 : 0, version);
    }
    assertNull(settled.outcome(load));
    assertEquals(new Outcome.Committed(1, List.of()), settled.outcome(new WriteId(0, 1, 1)));

    settled.committed(new WriteId(9, 3, 0), "", SettledWrites.FLOOR_VERSIONS + 1, 1);
    assertEquals(Outcome.Reason.EXPIRED, ((Outcome.Refused) settled.outcome(load)).reason());
  }

  @Test
  void anEarlierReleasesLogIsReplayedByTheCountAlone() {
    settled.useLegacyLimits(true);
    for (long version = 1; version <= 250_001; version++) {
      settled.committed(new WriteId(version - 1, 1, version), "key-" + version, version, 1);
    }

    assertEquals(1, settled.floor());
    assertNull(settled.keys.outcome("key-1"));
    assertEquals(new Outcome.Duplicate(2), settled.keys.outcome("key-2"));
  }

  @Test
  void aRestoredKeyIsKeptForAsManyWritesAsAnyOther() {
    restoreAfterFiveMoreWrites();
    write(settled, RESTORE + 1, RESTORE + REMEMBERED_KEYS);
    tick(UsedKeys.KEY_TICKS + 1, RESTORE + REMEMBERED_KEYS);
    assertEquals(new Outcome.Duplicate(RESTORE), settled.keys.outcome("key-1"));
    settled.keys.used("one-more", RESTORE + REMEMBERED_KEYS + 1, 1);
    assertNull(settled.keys.outcome("key-1"));
  }
}
