package dev.hindsight.replica.history;

import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import dev.hindsight.replica.folder.SharedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;

/**
 * The time by which a {@link ChangeLog}'s files are dated and expire. It advances only while the
 * replica runs, so no wrong time of day makes a file seem older. Methods block; for any thread.
 */
public final class ChangeClock {
  static final long MOST_LAG_MILLIS = 60_000;

  private final RunningAges saved = new RunningAges(ScaledTime::nanos);
  private final Path folder;
  private final Path name;
  private long savedMillis;

  /** If no reading was saved, it goes on from the date of the folder's newest file. */
  public ChangeClock(Path folder) {
    this.folder = folder;
    name = folder.resolveSibling("changes");
    saved.startAt(name, () -> Duration.ofMillis(newestDate()));
  }

  private long newestDate() {
    return SharedDisk.children(folder)
        .mapToLong(file -> file.toFile().lastModified())
        .max()
        .orElseGet(Time::epochMillis);
  }

  private synchronized long nowMillis() {
    return saved.of(name).toMillis();
  }

  /**
   * Moves the clock to the time of day, and the files' dates with it. Release 0.4.0 goes by the
   * time of day, so after a return to it, files that were dated earlier would end too soon.
   */
  public synchronized void catchUp() {
    long now = Time.epochMillis();
    if (now - nowMillis() > 10 * MOST_LAG_MILLIS) {
      // The files go first, so that a crash can only make them younger.
      if (SharedDisk.children(folder)
          .allMatch(file -> file.toFile().setLastModified(now - ageMillis(file)))) {
        saved.set(name, Duration.ofMillis(now));
      }
    } else if (nowMillis() - now > 10 * MOST_LAG_MILLIS) {
      // A copy may have dated the files anew, so only their distances count. The clock goes first.
      long shift = Math.max(0, newestDate() - now);
      saved.set(name, Duration.ofMillis(now));
      SharedDisk.children(folder)
          .map(Path::toFile)
          .forEach(file -> file.setLastModified(Math.max(0, file.lastModified() - shift)));
    }
  }

  /** Call it often. It saves the reading once a minute, for restarts and listings. */
  synchronized void save() {
    if (nowMillis() - savedMillis > MOST_LAG_MILLIS) {
      savedMillis = nowMillis();
      saved.set(name, Duration.ofMillis(savedMillis));
    }
  }

  public long ageMillis(Path path) {
    return Math.max(0, nowMillis() - path.toFile().lastModified());
  }

  public void setAge(Path path, long millis) throws IOException {
    Files.setLastModifiedTime(path, FileTime.fromMillis(Math.max(0, nowMillis() - millis)));
  }
}
