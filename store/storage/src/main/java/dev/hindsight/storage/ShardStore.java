package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.quads.ShardChange;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one shard, in a folder of its own. One thread at a time applies changes; any
 * thread may call the rest. Only {@link #viewAtHand}, the getters and small changes are fit for an
 * event loop. There is no log: after a restart the caller applies again what lies above {@link
 * #durableVersion}.
 *
 * <p>After damage, {@link #failure} completes and calls throw it. A full disk only fails the calls
 * that write, as {@code NOT_READY}, until too much waits in memory.
 */
public final class ShardStore implements AutoCloseable {

  private final ReadableVersions timeline;
  private final DurableState durable;
  private final Maintenance maintenance;
  private final PreparedLoads loads;

  private ShardStore(
      Path directory, File disk, long version, List<Segment> segments, PastVersions past) {
    timeline = new ReadableVersions(version, segments, past);
    loads = new PreparedLoads(directory, timeline);
    durable = new DurableState(directory, disk, timeline, segments);
    maintenance = new Maintenance(timeline, durable);
  }

  /**
   * Opens a store and checks every checksum. A missing or empty folder becomes an empty store at
   * version 0. Damage fails as {@code CORRUPT}, a format that is too new as {@code TOO_NEW}.
   */
  public static ShardStore open(Path directory) {
    return open(directory, List::of);
  }

  /**
   * Like {@link #open}, for one of several stores whose old versions share a disk.
   *
   * @param onDisk the folders of them all. It may block
   */
  public static ShardStore open(Path directory, Supplier<List<Path>> onDisk) {
    return open(directory, onDisk, directory.toFile());
  }

  /**
   * Opens one of several stores. Nothing is merged before {@link #keepSubjects}, which would make
   * that needless.
   */
  public static ShardStore openToRewrite(Path directory, Supplier<List<Path>> onDisk) {
    ShardStore store =
        openIdle(directory, directory.toFile(), pastOf(directory, onDisk, directory.toFile()));
    store.maintenance.expectRewrite();
    return store;
  }

  /** Keeps this process's stores within their budget, so that a serving copy has room. */
  public static void leaveSpareMemory() {
    SegmentMemory.leaveSpareMemory();
  }

  /**
   * Keeps this process's stores within half of their budget, for when a serving copy spares them
   * most reads.
   */
  public static void stayCold() {
    SegmentMemory.stayCold();
  }

  static ShardStore open(Path directory, Supplier<List<Path>> onDisk, File disk) {
    return openMerging(directory, disk, pastOf(directory, onDisk, disk));
  }

  private static PastVersions pastOf(Path directory, Supplier<List<Path>> onDisk, File disk) {
    LongSupplier free = () -> DiskReserve.spareBytes(disk);
    return new PastVersions(directory, ScaledTime::nanos, free, onDisk);
  }

  static ShardStore open(Path directory, PastVersions past) {
    return openMerging(directory, directory.toFile(), past);
  }

  private static ShardStore openMerging(Path directory, File disk, PastVersions past) {
    ShardStore store = openIdle(directory, disk, past);
    store.maintenance.mergeSoon();
    return store;
  }

  private static ShardStore openIdle(Path directory, File disk, PastVersions past) {
    List<Segment> segments = new ArrayList<>();
    try {
      Files.createDirectories(directory);
      Path path = directory.resolve(Manifest.NAME);
      if (Files.notExists(path)
          && Folders.list(directory).stream().noneMatch(FrozenSegments::isSegment)) {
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
      Folders.delete(directory.resolve(PastFiles.FOLDER));
      return new ShardStore(directory, disk, manifest.version(), segments, past);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      segments.forEach(Segment::release);
    }
  }

  /**
   * Checks and syncs a copy of a {@link Checkpoint}'s files, so that their folder can be opened.
   */
  public static void install(Path directory, byte[] manifest) {
    try {
      Path draft =
          Files.write(Files.createDirectories(directory).resolve(Manifest.DRAFT_NAME), manifest);
      Manifest checked = Manifest.read(draft);
      for (Manifest.Entry entry : checked.segments()) {
        entry.install(directory);
      }
      checked.publish(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The {@link #durableVersion} of a store that is not open. It changes no file. */
  public static long durableVersionIn(Path directory) throws IOException {
    return Manifest.read(directory.resolve(Manifest.NAME)).version();
  }

  private static void removeLeftovers(Path directory, List<Segment> segments) throws IOException {
    for (Path path : Folders.list(directory)) {
      if (path.getFileName().toString().startsWith(LinkedCheckpoint.PREFIX)
          && Files.isDirectory(path)) {
        removeLeftovers(path, List.of());
        Files.delete(path);
      } else if (FrozenSegments.isSegment(path)
          && segments.stream().noneMatch(it -> it.path.equals(path))) {
        Files.delete(path);
      }
    }
  }

  /**
   * Does the slow part of applying a change's segments, while other changes go on being applied.
   * The files are checked and hard-linked, so they must be on the store's file system. If the
   * caller deletes its own names for them first, a scrub undoes this. A failure changes nothing.
   */
  public void prepare(ShardChange change) {
    maintenance.checkInService();
    try {
      if (!loads.isPrepared(change)) {
        LargeMerges.awaitRoomFor(change, maintenance);
      }
      loads.prepare(change);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Hears that a load's files are arriving, so that the merge after the last load waits. */
  public void expectLoad() {
    maintenance.expectLoad();
  }

  public boolean isPrepared(ShardChange change) {
    return loads.isPrepared(change);
  }

  /**
   * Applies a change atomically, at a version above {@link #appliedVersion}, after {@linkplain
   * #prepare preparing} it if need be. A small or prepared one touches no file, and waits only if
   * flushes are far behind.
   */
  public void apply(long version, ShardChange change) {
    if (version <= timeline.applied()) {
      throw new IllegalArgumentException(
          "version %d is not above %d".formatted(version, timeline.applied()));
    }
    prepare(change);
    maintenance.run(
        () -> {
          PreparedLoads.Load load = loads.take(change);
          if (timeline.apply(version, change, load)) {
            if (!change.hasSegments()) {
              maintenance.filled();
            }
            maintenance.flushSoon();
          }
          if (change.hasSegments()) {
            maintenance.loaded(Segment.rowsIn(load.segments()));
          }
        });
  }

  public long appliedVersion() {
    return timeline.applied();
  }

  /** The version that a restart would find. It also rises by itself, as the delta fills. */
  public long durableVersion() {
    return durable.version();
  }

  /** Sets what runs, and may block, before changes that were applied become durable. */
  public void beforeFlush(Runnable step) {
    durable.beforeFlush = step;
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
   * VERSION_GONE}: a version lasts for a minute after the next flush, after it was last read, or
   * after it was last {@linkplain #keep asked for}. It may have to be read from the disk.
   */
  public StoredView view(long version) {
    maintenance.checkInService();
    return timeline.hold(version).view(version);
  }

  /** A {@link #view} of a version, or null if opening it would block. */
  public @Nullable StoredView viewAtHand(long version) {
    maintenance.checkInService();
    Generation generation = timeline.tryHold(version);
    return generation == null ? null : generation.view(version);
  }

  /** The folder of a store's old versions, which give their room back as the disk fills. */
  public static Path oldVersionsIn(Path directory) {
    return directory.resolve(PastFiles.FOLDER);
  }

  /** Keeps a version for another minute, unless it is gone. It does not block. */
  public void keep(long version) {
    timeline.past.keep(version);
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
    loads.takeAbandoned().forEach(load -> maintenance.runSoon(() -> loads.drop(load)));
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

  /** Starts the merge that otherwise follows a while after the last load. */
  void settle() {
    maintenance.settle();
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
