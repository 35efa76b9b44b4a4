package dev.hindsight.replica.folder;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogEntryTest {
  @Test
  void batchesOfEveryEarlierFormatAreRead() {
    WriteId id = new WriteId(1, 2, 3);
    byte[] change = {4, 5};
    for (int tag : new int[] {0, 1, 3, 4, 5, 6, 7, 8}) {
      boolean applied = List.of(1, 4, 6, 8).contains(tag);
      Encoder out = new Encoder().number(tag);
      id.encode(applied ? out.number(9).number(8) : out);
      (tag >= 3 ? out.string("key") : out).bytes(change).number(0).number(0);
      if (tag >= 5) {
        out.bytes(new byte[7]);
      }
      if (tag >= 7) {
        out.bool(true).fixed(3);
      }

      LogEntry entry = LogEntry.decode(out.toBytes());

      assertArrayEquals(
          change,
          (applied
                  ? ((LogEntry.Applied) entry).commit().batch()
                  : ((LogEntry.Staged) entry).batch())
              .change());
    }
  }
}
