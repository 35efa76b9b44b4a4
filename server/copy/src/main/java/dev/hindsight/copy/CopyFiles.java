package dev.hindsight.copy;

import dev.hindsight.compact.CompactStore;
import dev.hindsight.core.Clock;
import dev.hindsight.core.Folders;
import dev.hindsight.storage.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** A copy on its gateway's disk, for a restart and for its peers. Methods block. */
final class CopyFiles {
  /** Where in a copy's folder its tables are. */
  static final String DATA = "data";

  private static final Duration LEAST_PAUSE = Duration.ofSeconds(20);

  /**
   * Scattered writes soon touch every chunk, so a save is followed by a pause that goes with what
   * it wrote. A restart then has more commits to fetch.
   */
  private static final long BYTES_PER_SECOND = 1 << 20;

  /** The files of one save under names of their own, so that the next may delete the originals. */
  record Pinned(Position position, Path folder, List<Path> files) implements Checkpoint {
    @Override
    public long version() {
      return position.version();
    }

    @Override
    public byte[] manifest() {
      return new byte[0];
    }

    @Override
    public void close() {
      BlockingWork.delete(folder);
    }
  }

  private final Copy copy;
  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable Bookmark saved;
  private boolean outdated;
  private List<Path> files = List.of();
  private volatile long dueNanos = System.nanoTime();

  CopyFiles(Copy copy) {
    this.copy = copy;
  }

  static long bytesIn(Path folder) throws IOException {
    return bytesOf(Folders.list(folder.resolve(DATA)));
  }

  private static long bytesOf(List<Path> files) throws IOException {
    long bytes = 0;
    for (Path file : files) {
      bytes += Files.size(file);
    }
    return bytes;
  }

  boolean isBusy() {
    return lock.isLocked();
  }

  boolean isDue() {
    return !isBusy() && System.nanoTime() - dueNanos >= 0;
  }

  /** Makes what the copy holds durable, and notes how far that goes. False if some store lags. */
  boolean save() throws IOException {
    lock.lock();
    try {
      dueNanos = System.nanoTime() + Clock.realNanos(LEAST_PAUSE);
      Position position = copy.positionIfCurrent();
      CompactStore tables = copy.tables();
      String origin = copy.heard().origin();
      if (position == null || tables == null || origin == null) {
        return false;
      }
      if (outdated || saved == null || position.version() > saved.position().version()) {
        write(tables, new Bookmark(copy.scope(), origin, position));
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  private void write(CompactStore tables, Bookmark next) throws IOException {
    if (outdated) {
      Bookmark.erase(copy.folder);
    }
    Base.requireDisk(copy.folder, tables.bytes());
    Set<Path> before = new HashSet<>(files);
    files = tables.save(Folders.create(copy.folder.resolve(DATA))).files();
    next.write(copy.folder);
    saved = next;
    outdated = false;
    long written = bytesOf(files.stream().filter(file -> !before.contains(file)).toList());
    Duration pause = LEAST_PAUSE.plusSeconds(before.isEmpty() ? 0 : written / BYTES_PER_SECOND);
    dueNanos = System.nanoTime() + Clock.realNanos(pause);
  }

  /**
   * Runs a change that no commit stands for. What is saved after it must not pass for what the
   * present bookmark names.
   */
  void outdate(Runnable change) {
    lock.lock();
    try {
      change.run();
      outdated = true;
    } finally {
      lock.unlock();
    }
  }

  /** Saves the copy, for lending it. Null if some store lags. */
  @Nullable Pinned pin() throws IOException {
    lock.lock();
    try {
      if (!save() || saved == null) {
        return null;
      }
      Path folder = Files.createTempDirectory(copy.folder, "lent-");
      List<Path> links = new ArrayList<>();
      for (Path file : files) {
        links.add(Files.createLink(folder.resolve(file.getFileName()), file));
      }
      return new Pinned(saved.position(), folder, links);
    } finally {
      lock.unlock();
    }
  }
}
