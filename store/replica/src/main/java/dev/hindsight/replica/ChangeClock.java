package dev.hindsight.replica;

import dev.hindsight.core.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;

/**
 * The time by which a {@link ChangeLog}'s files are dated and expire. It advances only while the
 * replica runs, so no wrong time of day makes a file seem older. Methods block; for any thread.
 */
final class ChangeClock {
  static final long MOST_LAG_MILLIS = 60_000;

  private final RunningAges saved = new RunningAges(Clock::nanos);
  private final Path name;
  private long savedMillis;

  /** If no reading was saved, it goes on from the date of the folder's newest file. */
  ChangeClock(Path folder) {
    name = folder.resolveSibling("changes");
    saved.startAt(
        name,
        () ->
            Duration.ofMillis(
                SharedDisk.children(folder)
                    .mapToLong(file -> file.toFile().lastModified())
                    .max()
                    .orElseGet(System::currentTimeMillis)));
  }

  private synchronized long nowMillis() {
    return saved.of(name).toMillis();
  }

  /** Call it often. It saves the reading once a minute, for restarts and listings. */
  synchronized void save() {
    if (nowMillis() - savedMillis > MOST_LAG_MILLIS) {
      savedMillis = nowMillis();
      saved.set(name, Duration.ofMillis(savedMillis));
    }
  }

  long ageMillis(Path path) {
    return Math.max(0, nowMillis() - path.toFile().lastModified());
  }

  void setAge(Path path, long millis) throws IOException {
    Files.setLastModifiedTime(path, FileTime.fromMillis(Math.max(0, nowMillis() - millis)));
  }
}
