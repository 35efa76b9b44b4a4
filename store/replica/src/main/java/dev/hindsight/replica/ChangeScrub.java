package dev.hindsight.replica;

import dev.hindsight.core.Clock;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Says which of a {@link ChangeLog}'s files are due for a check: all after a start and once a day,
 * and any that was touched. Few are ever read, so damage would otherwise show only once the other
 * replicas had lost theirs too. For one thread at a time.
 */
final class ChangeScrub {
  private static final int LOOKS_PER_ROUND = 256;
  private static final long BYTES_PER_ROUND = 128 << 20;
  private static final long DAY_NANOS = TimeUnit.DAYS.toNanos(1);

  private record Seen(long stamp, long nanos) {}

  private final Path folder;
  private final Map<Path, Seen> checked = new HashMap<>();
  private final Deque<Path> turn = new ArrayDeque<>();

  ChangeScrub(Path folder) {
    this.folder = folder;
  }

  /** The next few files and folders, which the caller must check. It blocks. */
  List<Path> takeDue() {
    if (turn.isEmpty()) {
      SharedDisk.children(folder).forEach(turn::add);
      checked.keySet().retainAll(Set.copyOf(turn));
    }
    List<Path> due = new ArrayList<>();
    long bytes = 0;
    for (int looks = 0;
        looks < LOOKS_PER_ROUND && bytes < BYTES_PER_ROUND && !turn.isEmpty();
        looks++) {
      Path path = turn.remove();
      List<File> files =
          Stream.concat(Stream.of(path), SharedDisk.children(path)).map(Path::toFile).toList();
      Seen now = new Seen(files.stream().mapToLong(File::lastModified).sum(), Clock.nanos());
      Seen last = checked.get(path);
      if (last == null || last.stamp != now.stamp || now.nanos - last.nanos > DAY_NANOS) {
        checked.put(path, now);
        due.add(path);
        bytes += files.stream().mapToLong(File::length).sum();
      }
    }
    return due;
  }
}
