package dev.hindsight.storage;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;

/** Asks Linux whether the machine has memory that nobody needs. */
public final class SpareMemory {
  /** The machine's memory, or its container's limit. Asking reads several files each time. */
  public static final long TOTAL_BYTES =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

  private static final Path SOURCE = Path.of("/proc/meminfo");

  /** A copy is never given back, and the next loads' tables grow with shards, not with machines. */
  private static final long LEAST_LEFT_BYTES = 3L << 30;

  private SpareMemory() {}

  /** Whether half of the memory, and 3 GiB, would still be available without so many bytes. */
  static boolean has(long bytes) throws IOException {
    if (!Files.isReadable(SOURCE)) {
      return false;
    }
    return has(bytes, Files.readAllLines(SOURCE), TOTAL_BYTES);
  }

  /**
   * What the machine has left. Nothing if that is not known, or a container has a limit of its own.
   */
  public static OptionalLong availableBytes() {
    try {
      List<String> figures = Files.readAllLines(SOURCE);
      return TOTAL_BYTES >= figure(figures, "MemTotal:")
          ? OptionalLong.of(figure(figures, "MemAvailable:"))
          : OptionalLong.empty();
    } catch (IOException _) {
      return OptionalLong.empty();
    }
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
