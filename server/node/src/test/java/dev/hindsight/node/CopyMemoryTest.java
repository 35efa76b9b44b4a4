package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyMemoryTest {
  /** The figures of the manual, and a machine whose heap leaves next to nothing. */
  @ParameterizedTest
  @CsvSource({"4, 1, false, 2.2", "4, 1, true, 1.8", "32, 8, false, 20.5", "4, 3, true, 1.0"})
  void aCopyGetsWhatIsLeft(long machineGib, long heapGib, boolean besideReplica, double gib) {
    long left = CopyMemory.leftOf(machineGib << 30, heapGib << 30, besideReplica);
    assertEquals(gib, (double) left / (1 << 30), 0.05);
  }
}
