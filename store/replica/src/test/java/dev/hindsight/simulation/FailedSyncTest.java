package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.RecordFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailedSyncTest {
  private static final RecordFile.Format FORMAT = new RecordFile.Format("test", 1);

  @Test
  void aRecordWhoseSyncFailedIsNotReadBackFromTheCache() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    Path path = disk.path("/file");
    try (RecordFile file = RecordFile.create(FORMAT, path)) {
      file.append(List.of(new byte[] {1}));
      disk.fail(1, 1, () -> {});
      assertThrows(IOException.class, () -> file.append(List.of(new byte[] {2})));
    }

    List<Byte> found = new ArrayList<>();
    RecordFile.replay(FORMAT, path, (_, record) -> found.add(record[0])).close();
    assertEquals(List.of((byte) 1), found);
  }
}
