package dev.hindsight.replica.history;

import dev.hindsight.core.ScaledTime;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.SharedDisk;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Has files and folders of history checked when they are due: all after a start and once a day, and
 * any that was touched. Few are ever read, so damage would otherwise show only once the other
 * replicas had lost theirs too.
 */
final class ScrubSchedule {
  private static final Duration ROUND = Duration.ofSeconds(10);
  private static final int LOOKS_PER_ROUND = 256;
  private static final long BYTES_PER_ROUND = 128 << 20;
  private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);

  private record Seen(long stamp, long nanos) {}

  private final Supplier<Stream<Path>> paths;
  private final Consumer<List<Path>> checker;

  /** Both by identity on the disk, so that a file with several names is checked once. */
  private final Map<Object, Seen> checked = new HashMap<>();

  private final SequencedMap<Object, Path> turn = new LinkedHashMap<>();

  private long beganNanos = ScaledTime.nanos() - ROUND.toNanos();
  private CompletableFuture<Void> round = CompletableFuture.completedFuture(null);

  /**
   * @param checker gets the few that are due in each round
   */
  ScrubSchedule(Supplier<Stream<Path>> paths, Consumer<List<Path>> checker) {
    this.paths = paths;
    this.checker = checker;
  }

  /** Starts a round in the background, if one is due. For one thread at a time. */
  void advance(Executor threads) {
    if (ScaledTime.nanos() - beganNanos >= ROUND.toNanos() && round.isDone()) {
      beganNanos = ScaledTime.nanos();
      round = Blocking.run(threads, () -> checker.accept(takeDue()));
    }
  }

  private List<Path> takeDue() {
    if (turn.isEmpty()) {
      paths
          .get()
          .forEach(
              path ->
                  ChangeBudget.sizesOf(Stream.of(path))
                      .forEach((identity, _) -> turn.put(identity, path)));
      checked.keySet().retainAll(turn.keySet());
    }
    List<Path> due = new ArrayList<>();
    long bytes = 0;
    for (int looks = 0;
        looks < LOOKS_PER_ROUND && bytes < BYTES_PER_ROUND && !turn.isEmpty();
        looks++) {
      Map.Entry<Object, Path> next = turn.pollFirstEntry();
      Path path = next.getValue();
      List<File> files =
          Stream.concat(Stream.of(path), SharedDisk.children(path)).map(Path::toFile).toList();
      Seen now = new Seen(files.stream().mapToLong(File::lastModified).sum(), ScaledTime.nanos());
      Seen last = checked.get(next.getKey());
      if (last == null || last.stamp != now.stamp || now.nanos - last.nanos > DAY_NANOS) {
        checked.put(next.getKey(), now);
        due.add(path);
        bytes += files.stream().mapToLong(File::length).sum();
      }
    }
    return due;
  }
}
