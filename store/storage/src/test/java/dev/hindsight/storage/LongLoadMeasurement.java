package dev.hindsight.storage;

import com.sun.management.OperatingSystemMXBean;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Prints the figures of journal/long-loads.md. The arguments are a folder for the loads' files,
 * which are made once; an empty one for the shard; the number of loads; the rows of each; and the
 * least milliseconds from one load to the next.
 */
final class LongLoadMeasurement {
  private LongLoadMeasurement() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path loads = Path.of(arguments[0]);
    Path folder = Path.of(arguments[1]);
    int count = Integer.parseInt(arguments[2]);
    for (int load = 0; load < count; load++) {
      build(loads.resolve(Integer.toString(load)), load, count, Integer.parseInt(arguments[3]));
    }
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long cpuNanos = system.getProcessCpuTime();
    long start = System.nanoTime();
    long linkNanos = 0;
    int mostFiles = 0;
    try (ShardStore store = ShardStore.open(folder)) {
      for (int load = 0; load < count; load++) {
        long dueNanos = start + load * Long.parseLong(arguments[4]) * 1_000_000;
        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
        linkNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        List<Path> files = Folders.list(loads.resolve(Integer.toString(load)));
        store.apply(load + 1, ShardChange.NONE.withSegments(List.of(), files));
        linkNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        store.flush();
        mostFiles = Math.max(mostFiles, Folders.list(folder).size() - 1);
      }
      long loaded = System.nanoTime();
      store.settle();
      store.awaitIdle();
      System.out.printf(
          "loaded in %.0f s, merged in %.0f more; %.0f CPU seconds, %.0f to link; at most %d files;"
              + " written %.1f times%n",
          (loaded - start) / 1e9,
          (System.nanoTime() - loaded) / 1e9,
          (system.getProcessCpuTime() - cpuNanos) / 1e9,
          linkNanos / 1e9,
          mostFiles,
          (double) writtenBytes() / store.diskBytes());
    }
  }

  /** Each load has subjects of its own, spread over the order of terms, and links to any. */
  private static void build(Path folder, int load, int loads, int rows) throws IOException {
    if (Files.exists(folder)) {
      return;
    }
    Random random = new Random(load);
    List<Quad> quads =
        IntStream.range(0, rows)
            .mapToObj(
                row ->
                    new Quad(
                        entity(row / 8 * loads + load),
                        Term.iri("http://example.org/predicate/" + random.nextInt(12)),
                        row % 8 == 0
                            ? Term.string("name " + random.nextLong())
                            : entity((int) Math.pow(rows / 8.0 * loads, random.nextDouble())),
                        Quads.GRAPH))
            .toList();
    Quads.build(Files.createDirectories(folder), 1 << 28, quads);
  }

  private static Term entity(int number) {
    return Term.iri("http://example.org/entity/" + number);
  }

  private static long writtenBytes() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
  }
}
