package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpareMemoryTest {
  private static final List<String> FIGURES =
      List.of("MemTotal: 10485760 kB", "MemFree: 10 kB", "MemAvailable: 7340032 kB");

  @Test
  void halfOfTheMachineIsLeftAvailable() {
    assertTrue(SpareMemory.has(2047L << 20, FIGURES, 10L << 30));
    assertFalse(SpareMemory.has(2049L << 20, FIGURES, 10L << 30));
  }

  @Test
  void aSmallMachineKeepsRoomForMerges() {
    List<String> figures = List.of("MemTotal: 4194304 kB", "MemAvailable: 3670016 kB");
    assertTrue(SpareMemory.has(511L << 20, figures, 4L << 30));
    assertFalse(SpareMemory.has(513L << 20, figures, 4L << 30));
  }

  @Test
  void aContainerWithALimitHasNone() {
    assertFalse(SpareMemory.has(1, FIGURES, 9L << 30));
  }
}
