package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One replica of one shard, in a folder of its own. One thread at a time applies changes; any
 * thread may call the rest. Only {@link #view}, the getters and small changes are fit for an event
 * loop. There is no log: after a restart the caller applies again what lies above {@link
 * #durableVersion}.
 *
 * <p>After damage, {@link #failure} completes and calls throw it. A full disk only fails the calls
 * that write, as {@code NOT_READY}, until too much waits in memory.
 */
public final class ShardStore implements AutoCloseable {
  private final Path directory;
  private final Timeline timeline;
  private final DurableState durable;
  private final Maintenance maintenance;

  private ShardStore(Path directory, long version, List<Segment> segments) {
    this.directory = directory;
    timeline = new Timeline(version, Stack.EMPTY.rebuilt(List.copyOf(segments)));
    durable = new DurableState(directory, timeline, segments);
    maintenance = new Maintenance(timeline, durable);
    maintenance.mergeSoon();
  }

  /**
   * Opens a store and checks every checksum. A missing or empty folder becomes an empty store at
   * version 0. Damage fails as {@code CORRUPT}, a format that is too new as {@code UNSUPPORTED}.
   */
  public static ShardStore open(Path directory) {
    List<Segment> segments = new ArrayList<>();
    try {
      Files.createDirectories(directory);
      Path path = directory.resolve(Manifest.NAME);
      if (Files.notExists(path)
          && Folders.list(directory).stream().noneMatch(ShardStore::isSegment)) {
        new Manifest(0, List.of()).publish(directory);
        Folders.sync(requireNonNull(directory.toAbsolutePath().getParent()));
      }
      Manifest manifest = Manifest.read(path);
      for (Manifest.Entry entry : manifest.segments()) {
        segments.add(entry.open(directory));
      }
      // A process that died may have renamed this manifest into place without syncing the folder.
      Folders.sync(directory);
      removeLeftovers(directory, segments);
      return new ShardStore(directory, manifest.version(), segments);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      segments.forEach(Segment::release);
    }
  }

  /** Syncs, checks and opens a folder that holds a copy of a {@link Checkpoint}'s files. */
  public static ShardStore install(Path directory, byte[] manifest) {
    try {
      Path draft =
          Files.write(Files.createDirectories(directory).resolve(Manifest.DRAFT_NAME), manifest);
      Manifest checked = Manifest.read(draft);
      for (Manifest.Entry entry : checked.segments()) {
        entry.open(directory).release();
      }
      checked.publish(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return open(directory);
  }

  private static boolean isSegment(Path path) {
    return path.toString().endsWith(Segment.SUFFIX);
  }

  private static void removeLeftovers(Path directory, List<Segment> segments) throws IOException {
    for (Path path : Folders.list(directory)) {
      if (path.getFileName().toString().startsWith(LinkedCheckpoint.PREFIX)
          && Files.isDirectory(path)) {
        removeLeftovers(path, List.of());
        Files.delete(path);
      } else if (isSegment(path) && segments.stream().noneMatch(it -> it.path.equals(path))) {
        Files.delete(path);
      }
    }
  }

  /**
   * Applies a change atomically, at a version above {@link #appliedVersion}. A small one touches no
   * file, and waits only if flushes are far behind. Segment files are checked and hard-linked, so
   * they must be on the store's file system; the caller keeps its own names for them, and may
   * remove those at any time. A bad file fails the call and changes nothing.
   */
  public void apply(long version, Change change) {
    apply(version, change, Map.of());
  }

  /**
   * Does the slow part of applying some segments beforehand, while changes go on being applied. The
   * files must not change before they are.
   */
  public Rehearsal rehearse(List<Path> files) {
    List<Segment> segments = new ArrayList<>();
    Generation generation = timeline.hold(Long.MAX_VALUE);
    try {
      for (Path file : files) {
        segments.add(Segment.open(file, false));
      }
      return new Rehearsal(generation.sealed, segments);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      segments.forEach(Segment::release);
      generation.release();
    }
  }

  /** Like {@link #apply(long, Change)}, using up rehearsals of the change's two lists of files. */
  public void apply(long version, Change change, Map<List<Path>, Rehearsal> rehearsed) {
    maintenance.checkInService();
    if (version <= timeline.applied()) {
      throw new IllegalArgumentException(
          "version %d is not above %d".formatted(version, timeline.applied()));
    }
    List<Segment> subtracted = new ArrayList<>();
    List<Segment> added = new ArrayList<>();
    try {
      List<Path> links = new ArrayList<>();
      adopt(change.subtractedSegments(), true, subtracted, links);
      adopt(change.addedSegments(), false, added, links);
      Map<Layer, Rehearsal> rehearsals = new HashMap<>();
      rehearsed.forEach(
          (files, rehearsal) -> {
            if (files.equals(change.addedSegments())) {
              rehearsals.put(added.getFirst(), rehearsal);
            } else if (files.equals(change.subtractedSegments())) {
              rehearsals.put(subtracted.getFirst(), rehearsal);
            }
          });
      maintenance.run(
          () -> {
            if (timeline.apply(version, change, subtracted, added, rehearsals)) {
              maintenance.flushSoon();
            }
          });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      subtracted.forEach(Segment::release);
      added.forEach(Segment::release);
    }
  }

  /** On failure, removes all the links that the change has made so far. */
  private void adopt(List<Path> files, boolean negated, List<Segment> opened, List<Path> links)
      throws IOException {
    try {
      for (Path file : files) {
        if (Files.notExists(file)) {
          throw StoredFile.damaged(file, "it is missing");
        }
        links.add(Files.createLink(Segment.newPath(directory), file));
        opened.add(Segment.open(links.getLast(), negated));
      }
    } catch (IOException | RuntimeException failure) {
      for (Path link : links) {
        Files.delete(link);
      }
      throw failure;
    }
  }

  public long appliedVersion() {
    return timeline.applied();
  }

  /** The version that a restart would find. It also rises by itself, as the delta fills. */
  public long durableVersion() {
    return durable.version();
  }

  /** Waits until all that was applied is durable, and returns the durable version. */
  public long flush() {
    maintenance.run(
        () -> {
          durable.flush(timeline.seal());
          maintenance.mergeSoon();
        });
    return durable.version();
  }

  /**
   * The state after all changes at or below a version, which the caller knows to be applied. The
   * version may be above {@link #appliedVersion}. One that is too old fails as {@code
   * VERSION_GONE}: a version lasts for a minute after the next flush, or for 32 flushes at most (12
   * if they are full).
   */
  public ShardView view(long version) {
    maintenance.checkInService();
    return timeline.hold(version).view(version);
  }

  /** Flushes, and pins the durable state. */
  public Checkpoint checkpoint() {
    flush();
    List<Checkpoint> made = new ArrayList<>();
    maintenance.run(() -> made.add(durable.checkpoint()));
    return made.getFirst();
  }

  /** Checks every durable file in full. Damage fails as {@code CORRUPT}. */
  public void verify() {
    maintenance.run(() -> durable.verify(true));
  }

  /**
   * Like {@link #verify}, for files that were touched or are due. It mostly costs one stat a file,
   * so call it every second or so. It also resumes the flushes and merges that a full disk has put
   * off.
   */
  public void scrub() {
    maintenance.run(() -> durable.verify(false));
    maintenance.resume();
  }

  /**
   * Durably drops the subjects whose upper 32 hash bits lie outside {@code [from, to)}, by
   * rewriting the shard. For the applying thread.
   */
  public void keepSubjects(long from, long to) {
    flush();
    maintenance.run(
        () ->
            maintenance.rewrite(
                hash -> hash >>> Integer.SIZE >= from && hash >>> Integer.SIZE < to));
  }

  /** Completes with the cause once this store is out of service. */
  public CompletableFuture<HindsightException> failure() {
    return maintenance.failure;
  }

  public long diskBytes() {
    return durable.segments().stream().mapToLong(segment -> segment.bytes).sum();
  }

  /** Waits until no flush or merge is running. */
  void awaitIdle() {
    maintenance.awaitIdle();
  }

  /** Stops background work without flushing. Open views stay readable. */
  @Override
  public void close() {
    maintenance.close();
    timeline.close();
  }
}
