package dev.hindsight.cli.backup;

import dev.hindsight.core.Folders;
import dev.hindsight.core.Time;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a locked backup to a window of time. Once the newest {@link Chain} is as old as the window,
 * a {@link SyntheticBase} begins the next, and one window later {@link Expiry} deletes the former.
 */
final class Retention implements AutoCloseable {
  private static final Duration LONGEST_PAUSE_AFTER_FAILURE = Duration.ofHours(1);

  private final long windowMillis;
  private final BackupFolder folder;
  private final Expiry expiry;
  private final ExecutorService background = Executors.newSingleThreadExecutor();
  private @Nullable Future<@Nullable SyntheticBase> pass;
  private long notBeforeNanos = Time.nanos();

  Retention(Path path, Duration window) throws IOException {
    windowMillis = window.toMillis();
    // The background has its own view of the folder, which only one pass uses at a time.
    folder = new BackupFolder(path);
    expiry = new Expiry(folder);
    // What a killed run has left may fill the disk, and then no round would succeed.
    Folders.delete(folder.staging());
    folder.deleteExpired();
    folder.readers().create();
  }

  /** For a time when no pass runs in the background. */
  void deleteExpired(long nowMillis) throws IOException {
    expiry.deleteBefore(nowMillis - windowMillis);
  }

  /**
   * Deletes what has expired, and merges a base if one is due.
   *
   * @param nowMillis a time of day by which the newest chain had this head
   */
  @Nullable SyntheticBase prepare(Chain chain, Head head, long nowMillis) throws IOException {
    Folders.delete(folder.staging());
    deleteExpired(nowMillis);
    // A base from a clock that was ahead must not stay until its date comes.
    if (Math.abs(nowMillis - chain.base().millis()) < windowMillis
        || head.through() == chain.base().version()) {
      return null;
    }
    try {
      return SyntheticBase.merge(chain, head, nowMillis, folder.staging());
    } catch (IOException | RuntimeException failure) {
      Folders.deleteOrWarn(folder.staging());
      throw failure;
    }
  }

  /**
   * Makes a merged base the newest chain, unless a gap has ended the one that it continues. The
   * writer must have asked for changes since {@link #prepare} began, so that no time lies between
   * the chains.
   */
  boolean adopt(SyntheticBase base, ChainWriter writer) throws IOException {
    if (!base.from().folder().equals(writer.chain.folder())) {
      return false;
    }
    base.catchUp(writer.head());
    Path place = folder.adoptStaged();
    System.out.printf("Merged a new base of version %d in %s.%n", base.at().through(), place);
    return true;
  }

  /**
   * Does both, after one of many rounds, and leaves the long part to the background. No failure
   * stops the backup. It says whether there is a new chain to write to.
   */
  boolean afterRound(ChainWriter writer) {
    Future<@Nullable SyntheticBase> last = pass;
    if (last == null ? Time.nanos() - notBeforeNanos < 0 : !last.isDone()) {
      return false;
    }
    pass = null;
    if (last != null && last.state() == Future.State.FAILED) {
      pauseAfter(last.exceptionNow());
      return false;
    }
    SyntheticBase base = last == null ? null : last.resultNow();
    if (base == null) {
      Head head = writer.head();
      long nowMillis = Time.epochMillis();
      pass = background.submit(() -> prepare(writer.chain, head, nowMillis));
      return false;
    }
    try {
      return adopt(base, writer);
    } catch (IOException | Damaged failure) {
      pauseAfter(failure);
      Folders.deleteOrWarn(folder.staging());
      // The chain may have been renamed into place.
      return true;
    }
  }

  static void warnOf(Throwable failure) {
    System.err.println("The backup keeps more than --keep for now: " + Usage.describe(failure));
  }

  private void pauseAfter(Throwable failure) {
    warnOf(failure);
    long pauseMillis = Math.min(windowMillis, LONGEST_PAUSE_AFTER_FAILURE.toMillis());
    notBeforeNanos = Time.nanos() + Duration.ofMillis(pauseMillis).toNanos();
  }

  /** It returns only when nothing writes to the folder any more. */
  @Override
  public void close() {
    background.shutdownNow();
    background.close();
  }
}
