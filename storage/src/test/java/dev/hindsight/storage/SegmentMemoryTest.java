package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SegmentMemoryTest {
  @Test
  void aNodeWhoseHeapIsHalfItsMachineLeavesAQuarterOfIt() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long machineBytes = 2 * heapBytes;

    assertTrue(machineBytes - heapBytes - SegmentMemory.budget() >= machineBytes / 4);
  }
}
