package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpareMemoryTest {
  private static final List<String> FIGURES =
      List.of("MemTotal:    1000 kB", "MemFree:       10 kB", "MemAvailable:  700 kB");

  @Test
  void halfOfTheMachineIsLeftAvailable() {
    assertTrue(SpareMemory.has(199 << 10, FIGURES, 1000 << 10));
    assertFalse(SpareMemory.has(201 << 10, FIGURES, 1000 << 10));
  }

  @Test
  void aContainerWithALimitHasNone() {
    assertFalse(SpareMemory.has(1, FIGURES, 900 << 10));
  }
}
