package dev.hindsight.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import javax.management.NotificationEmitter;

/**
 * Keeps ZGC's soft heap limit above what is live. Once a large query holds more than the limit, the
 * collector would otherwise run without a pause, and take the cores from every other query.
 */
public final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";

  private HeapTarget() {}

  /**
   * Follows the heap from now on, from a limit of at most so many bytes. Left alone, ZGC fills its
   * whole heap. It does nothing under another collector.
   */
  public static void follow(long startBytes) {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("ZGC Old Generation")) {
        follow(pool, startBytes);
      }
    }
  }

  private static void follow(MemoryPoolMXBean old, long startBytes) {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long least = Math.min(startBytes, Long.parseLong(options.getVMOption(OPTION).getValue()));
    options.setVMOption(OPTION, Long.toString(least));
    long most = Math.max(least, Runtime.getRuntime().maxMemory() / 4 * 3);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().endsWith("Cycles")
          && collector instanceof NotificationEmitter cycles) {
        cycles.addNotificationListener(
            (_, _) -> {
              long live = old.getCollectionUsage().getUsed();
              long target = Math.clamp(least / 2 + 2 * live, least, most);
              options.setVMOption(OPTION, Long.toString(target));
            },
            null,
            null);
      }
    }
  }
}
