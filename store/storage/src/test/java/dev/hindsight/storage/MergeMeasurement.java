package dev.hindsight.storage;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Prints the figures of journal/building-copies.md. The arguments are a scratch folder, the
 * percentage of predicates to keep, and segment files.
 */
final class MergeMeasurement {
  private MergeMeasurement() {}

  public static void main(String[] arguments) throws IOException {
    int percent = Integer.parseInt(arguments[1]);
    List<Path> files = Stream.of(arguments).skip(2).map(Path::of).toList();
    Extract wanted =
        new Extract(term -> Math.floorMod(term.hash(), 100) < percent, _ -> true, () -> {});
    for (int round = 0; round < Integer.getInteger("rounds", 2); round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      Path file = wanted.combine(files, Path.of(arguments[0])).orElseThrow();
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
      Segment merged = Segment.openLoaded(file, false);
      System.out.printf(
          "%d rows, %d terms, %d bytes, checksum %x: %.1f CPU seconds, %d ns a row%n",
          merged.rowCount,
          merged.termCount(),
          merged.bytes,
          merged.checksum,
          nanos / 1e9,
          nanos / merged.rowCount);
      merged.release();
      Files.delete(file);
    }
  }
}
