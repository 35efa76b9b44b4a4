package dev.hindsight.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class NodeCommandTest {
  @Test
  void aNodeAimsAtHalfItsHeapSoThatTheDataHasRoom() {
    NodeCommand.limitHeapSoftly();

    var machine = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    assertEquals(
        Runtime.getRuntime().maxMemory() / 2,
        Long.parseLong(machine.getVMOption("SoftMaxHeapSize").getValue()));
  }
}
