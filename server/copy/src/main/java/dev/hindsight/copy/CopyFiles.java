package dev.hindsight.copy;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.memory.Image;
import dev.hindsight.compact.memory.ImageFiles;
import dev.hindsight.core.Folders;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy on its gateway's disk, which only spares a restart the build. Methods block. */
final class CopyFiles {
  /** Where in a copy's folder its tables are. */
  static final String DATA = "data";

  private static final Logger LOG = LoggerFactory.getLogger(CopyFiles.class);
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(20);

  /**
   * Scattered writes soon touch every chunk, so a save is followed by a pause that goes with what
   * it wrote. A restart then has more commits to fetch.
   */
  private static final long BYTES_PER_SECOND = 1 << 20;

  private final Copy copy;
  private final ReentrantReadWriteLock changing = new ReentrantReadWriteLock();
  private final AtomicLong changes = new AtomicLong();
  private volatile long dueNanos = Time.nanos();

  // Under this object's lock.
  private @Nullable Position saved;
  private long changesSaved;
  private boolean lacksDisk;

  CopyFiles(Copy copy) {
    this.copy = copy;
  }

  static long bytesIn(Path folder) throws IOException {
    long bytes = 0;
    for (Path file : Folders.list(folder.resolve(DATA))) {
      bytes += Files.size(file);
    }
    return bytes;
  }

  boolean isChanging() {
    return changing.isWriteLocked();
  }

  boolean isDue() {
    return Time.nanos() - dueNanos >= 0;
  }

  /**
   * Makes what the copy holds durable, and notes how far that goes, unless some store lags or so
   * many free bytes of disk are too few.
   */
  synchronized void save(long free) throws IOException {
    saveTables(free);
    CompactStore tables = copy.tables();
    if (saved != null && tables != null && !copy.hasEnded()) {
      tables.text().save(copy.folder.resolve(DATA));
      if (copy.hasEnded()) {
        erase();
      }
    }
  }

  private void saveTables(long free) throws IOException {
    dueNanos = Time.nanos() + ScaledTime.realNanos(LEAST_PAUSE);
    Catalog heard = copy.heard();
    String origin = requireNonNullElse(heard.origin(), "");
    long changesBefore = changes.get();
    if (changesBefore == changesSaved && saved != null && saved.version() >= heard.version()) {
      return;
    }
    IncomingImage whole = capture(copy.scope());
    if (whole != null) {
      try (Image image = whole.image) {
        if (changes.get() != changesSaved) {
          CopyManifest.erase(copy.folder);
        }
        write(
            image,
            new CopyManifest(whole.scope, origin, whole.position, heard.timeline().era()),
            free);
        changesSaved = changesBefore;
        if (copy.hasEnded()) {
          erase();
        }
      } catch (IOException failure) {
        erase();
        throw failure;
      }
    }
  }

  private void write(Image image, CopyManifest next, long free) throws IOException {
    Path data = Folders.create(copy.folder).resolve(DATA);
    long unsaved = ImageFiles.unsavedBytes(image, data);
    // A replica may share the disk, and would refuse writes if a copy filled it.
    if (free - unsaved < image.bytes()) {
      if (!lacksDisk) {
        LOG.info(
            "The serving copy of {} MiB is not saved, since only {} MiB of disk are free",
            image.bytes() >> 20,
            free >> 20);
      }
      lacksDisk = true;
      erase();
    } else {
      lacksDisk = false;
      ImageFiles.save(image, data);
      next.write(copy.folder);
    }
    boolean isFirst = saved == null && !lacksDisk;
    saved = lacksDisk ? null : next.position();
    Duration pause = LEAST_PAUSE.plusSeconds(isFirst ? 0 : unsaved / BYTES_PER_SECOND);
    dueNanos = Time.nanos() + ScaledTime.realNanos(pause);
  }

  private void erase() throws IOException {
    saved = null;
    CopyManifest.erase(copy.folder);
    Folders.delete(copy.folder);
  }

  /**
   * Runs a change that no commit stands for. What is saved after it must not pass for what the
   * present bookmark names.
   */
  void outdate(Runnable change) {
    changing.writeLock().lock();
    try {
      changes.incrementAndGet();
      change.run();
    } finally {
      changing.writeLock().unlock();
    }
  }

  /**
   * The copy's image, for the caller to close. Null if some store lags, or its scope is another or
   * is changing.
   */
  @Nullable IncomingImage capture(CopyScope scope) {
    if (!changing.readLock().tryLock()) {
      return null;
    }
    try {
      Position position = copy.positionIfCurrent();
      CompactStore tables = copy.tables();
      if (position == null || tables == null || !copy.scope().equals(scope)) {
        return null;
      }
      Image image = tables.image();
      return new IncomingImage(scope, position, image, image.bytes());
    } finally {
      changing.readLock().unlock();
    }
  }
}
