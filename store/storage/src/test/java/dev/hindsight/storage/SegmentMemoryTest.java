package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentMemoryTest {
  @Test
  void aNodeWhoseHeapIsHalfItsMachineLeavesAQuarterOfIt() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long machineBytes = 2 * heapBytes;

    assertTrue(machineBytes - heapBytes - SegmentMemory.budget() >= machineBytes / 4);
  }

  @Test
  void memoryThatIsHeldOutsideTheBudgetKeepsALargeSegmentFromBeingCopied(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("large");
    try (StoredFile.Output output = new StoredFile.Output(file, Segment.MARKER)) {
      output.buffer().raw(new byte[5 << 20], 0, 5 << 20);
      output.finish();
    }
    long budgetMib = 512;
    System.setProperty(SegmentMemory.BUDGET_MIB, Long.toString(budgetMib));
    try {
      try (Arena arena = Arena.ofConfined()) {
        SegmentMemory.allocate((budgetMib << 20) * 3 / 2, arena);
        assertEquals(PagedFile.class, kindWhenOpened(file));
      }
      assertEquals(CopiedFile.class, kindWhenOpened(file));
    } finally {
      System.clearProperty(SegmentMemory.BUDGET_MIB);
    }
  }

  private static Class<?> kindWhenOpened(Path file) throws IOException {
    SegmentBytes opened = SegmentMemory.open(file, StoredFile.check(file, Segment.MARKER), true);
    opened.close();
    return opened.getClass();
  }
}
