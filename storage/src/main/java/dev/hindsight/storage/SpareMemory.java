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

  private SpareMemory() {}

  /** Whether half of the machine's memory would still be available without so many bytes. */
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
    return allowedBytes >= total && figure(figures, "MemAvailable:") - bytes > total / 2;
  }

  private static long figure(List<String> figures, String name) {
    return figures.stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }
}
