package dev.hindsight.ledger.state;

import static dev.hindsight.ledger.state.SettledWrites.REMEMBERED_KEYS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettledWritesTest {
  private static final long RESTORE = REMEMBERED_KEYS + 100;

  private final SettledWrites settled = new SettledWrites();

  private static void write(SettledWrites to, long first, long last) {
    for (long version = first; version <= last; version++) {
      to.used("key-" + version, version, 1);
    }
  }

  private void restoreAfterFiveMoreWrites() {
    write(settled, 1, REMEMBERED_KEYS);
    byte[] backup = settled.keysToSave(REMEMBERED_KEYS);
    write(settled, REMEMBERED_KEYS + 1, REMEMBERED_KEYS + 5);
    settled.remember(backup, _ -> ~RESTORE);
  }

  private static byte[] snapshot(SettledWrites of) {
    Encoder out = new Encoder();
    of.encode(out);
    of.encodeStores(out);
    return out.toBytes();
  }

  @Test
  void restoredKeysStayApartThroughASnapshot() {
    restoreAfterFiveMoreWrites();
    Decoder in = new Decoder(snapshot(settled));
    SettledWrites decoded = SettledWrites.decode(in);
    decoded.decodeStores(in);

    for (SettledWrites each : List.of(settled, decoded)) {
      assertArrayEquals(snapshot(settled), snapshot(each));
      assertEquals(new Outcome.Duplicate(RESTORE), each.outcome("key-1"));
      for (long version = 6; version <= REMEMBERED_KEYS + 5; version++) {
        assertEquals(new Outcome.Duplicate(version), each.outcome("key-" + version));
      }
    }
  }

  @Test
  void aRestoredKeyIsKeptForAsManyWritesAsAnyOther() {
    restoreAfterFiveMoreWrites();
    write(settled, RESTORE + 1, RESTORE + REMEMBERED_KEYS);
    assertEquals(new Outcome.Duplicate(RESTORE), settled.outcome("key-1"));
    settled.used("one-more", RESTORE + REMEMBERED_KEYS + 1, 1);
    assertNull(settled.outcome("key-1"));
  }
}
