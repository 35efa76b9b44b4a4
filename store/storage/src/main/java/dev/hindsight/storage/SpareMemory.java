package dev.hindsight.storage;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Asks Linux whether the machine has memory that nobody needs. */
final class SpareMemory {
  private static final Path SOURCE = Path.of("/proc/meminfo");

  /** A copy is never given back, and the next loads' tables grow with shards, not with machines. */
  private static final long LEAST_LEFT_BYTES = 3L << 30;

  private SpareMemory() {}

  /** Whether half of the memory, and 3 GiB, would still be available without so many bytes. */
  static boolean has(long bytes) throws IOException {
    if (!Files.isReadable(SOURCE)) {
      return false;
    }
    long allowed =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return has(bytes, Files.readAllLines(SOURCE), allowed);
  }

  /** In a container with a limit of its own, the machine's figures say nothing. */
  static boolean has(long bytes, List<String> figures, long allowedBytes) {
    long total = figure(figures, "MemTotal:");
    return allowedBytes >= total
        && figure(figures, "MemAvailable:") - bytes > Math.max(total / 2, LEAST_LEFT_BYTES);
  }

  private static long figure(List<String> figures, String name) {
    return figures.stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }
}
