package dev.hindsight.replica.history;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.replica.folder.FolderLayout;
import dev.hindsight.replica.folder.QuadScan;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.storage.FrozenSegments;
import dev.hindsight.storage.SegmentBuilder;
import dev.hindsight.storage.ShardStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The quads of a shard's large commits, in a folder for each version. Its files {@code 0}, {@code
 * 1} and so on are hard links to the commit's segments. If it clears many quads, a manifest names
 * segments that hold them: at first, links to all of the shard. Methods block; for any thread.
 */
final class BulkChanges {
  private static final Logger LOG = LoggerFactory.getLogger(BulkChanges.class);
  private static final List<String> DRAFTS = List.of("linking", "extracting");

  /** A clearing of less than one quad in so many is worth segments of its own. */
  private static final int EXTRACTED_SHARE = 4;

  private static final long BUILDER_BYTES = 32 << 20;

  private final Path folder;
  private final ChangeClock clock;

  /** By version, the size of each file, by its identity on the disk. */
  private final NavigableMap<Long, Map<Object, Long>> sizes = new ConcurrentSkipListMap<>();

  BulkChanges(Path folder, ChangeClock clock) throws IOException {
    this.clock = clock;
    this.folder = folder;
    for (Path child : SharedDisk.children(folder).toList()) {
      String name = child.toFile().getName();
      if (name.matches("\\d{1,18}")) {
        measure(Long.parseLong(name));
      } else if (DRAFTS.contains(name)) {
        Folders.delete(child);
      }
    }
  }

  Path pathOf(long version) {
    return folder.resolve(Long.toString(version));
  }

  private void measure(long version) {
    sizes.put(version, sizesIn(pathOf(version)));
  }

  private static Map<Object, Long> sizesIn(Path parent) {
    return ChangeBudget.sizesOf(SharedDisk.children(parent));
  }

  /** It does not block. */
  boolean has(long version) {
    return sizes.containsKey(version);
  }

  /** Whether a peer's folder of a version has a segment or a manifest that is missing here. */
  boolean lacks(ChangeFiles offered) {
    return !has(offered.version())
        || offered.files().keySet().stream()
            .map(folder::resolve)
            // What a manifest names differs between replicas.
            .filter(
                file ->
                    file.endsWith(FrozenSegments.MANIFEST)
                        || file.toFile().getName().matches("\\d+"))
            .anyMatch(Files::notExists);
  }

  /**
   * Keeps the files of the next commit, durably.
   *
   * @param cleared the store, if the commit clears many of its quads
   */
  void keep(long version, List<Path> segments, @Nullable ShardStore cleared) throws IOException {
    Path draft = newDraft(DRAFTS.getFirst());
    for (int number = 0; number < segments.size(); number++) {
      Files.createLink(draft.resolve(Integer.toString(number)), segments.get(number));
    }
    if (cleared != null) {
      RollbackCheckpoints.link(cleared, draft);
    }
    clock.setAge(draft, 0);
    place(version, draft);
  }

  private Path newDraft(String name) throws IOException {
    Folders.delete(folder.resolve(name));
    return Files.createDirectory(Folders.create(folder).resolve(name));
  }

  private synchronized void place(long version, Path draft) throws IOException {
    Folders.delete(pathOf(version));
    DurableFiles.publish(draft, pathOf(version));
    measure(version);
  }

  /** Takes over a copy of a peer's folder, if it is sound. */
  void adopt(long version, Path copy) throws IOException {
    for (Path file : Folders.list(copy)) {
      FrozenSegments.check(file);
      // Before the lock is taken, since a commit may wait for that.
      Folders.sync(file);
    }
    place(version, copy);
  }

  /**
   * Puts the quads that a commit has cleared in the place of the whole shard, if they are a small
   * part of it. One thread at a time may call.
   *
   * @param room what they may take, as a share of the size of the shard
   */
  void extract(
      long version, ShardView before, List<Term> graphs, double room, BooleanSupplier stopped) {
    try (SegmentBuilder builder = new SegmentBuilder(newDraft(DRAFTS.getLast()), BUILDER_BYTES)) {
      long all = QuadScan.seek(before, List.of(ShardChange.EVERY_GRAPH)).estimate();
      if (QuadScan.seek(before, graphs).skipAll() > all * Math.min(1, room) / EXTRACTED_SHARE) {
        return;
      }
      for (QuadScan scan = new QuadScan(before, graphs); scan.advance(); ) {
        if (stopped.getAsBoolean() || !has(version)) {
          return;
        }
        builder.add(scan.terms[0], scan.terms[1], scan.terms[2], scan.terms[3]);
      }
      List<Path> built = builder.finish().files();
      for (Path file : built) {
        // Before the lock is taken, since a commit may wait for that.
        Folders.sync(file);
      }
      synchronized (this) {
        FrozenSegments.replace(pathOf(version), built);
        measure(version);
        clock.setAge(pathOf(version), 0);
      }
    } catch (IOException | UncheckedIOException | HindsightException failure) {
      LOG.info("All of the shard before version {} is kept: {}", version, failure.getMessage());
    } finally {
      SharedDisk.children(folder.resolve(DRAFTS.getLast())).forEach(file -> file.toFile().delete());
      folder.resolve(DRAFTS.getLast()).toFile().delete();
    }
  }

  /**
   * Checks a folder if it is one of these. A damaged one is deleted, and fails as {@code CORRUPT}.
   */
  void check(String name, BooleanSupplier stopped) throws IOException {
    long version = name.matches("\\d{1,18}") ? Long.parseLong(name) : -1;
    Map<Object, Long> files = sizes.get(version);
    if (files == null) {
      return;
    }
    try {
      if (!sizesIn(pathOf(version)).keySet().containsAll(files.keySet())) {
        throw new HindsightException(ErrorCode.CORRUPT, pathOf(version) + " has lost a file");
      }
      for (Path file : SharedDisk.children(pathOf(version)).toList()) {
        if (!stopped.getAsBoolean()) {
          FrozenSegments.check(file);
        }
      }
    } catch (HindsightException failure) {
      synchronized (this) {
        // Otherwise they were deleted or extracted meanwhile.
        if (failure.code() == ErrorCode.CORRUPT && files.equals(sizes.get(version))) {
          delete(version);
          throw failure;
        }
      }
    }
  }

  /** The first version, or past all. */
  long oldest() {
    return requireNonNullElse(sizes.ceilingKey(0L), Long.MAX_VALUE);
  }

  /** Gives the sizes of its files. */
  synchronized Map<Object, Long> delete(long version) throws IOException {
    Map<Object, Long> files = requireNonNullElse(sizes.remove(version), Map.of());
    Folders.delete(pathOf(version));
    return files;
  }

  /** The sizes of the later versions' files. */
  Map<Object, Long> filesAfter(long version) {
    Map<Object, Long> files = new HashMap<>();
    sizes.tailMap(version, false).values().forEach(files::putAll);
    return files;
  }

  /** The sizes of the files that the shard's data does not have too. */
  Map<Object, Long> files() {
    Map<Object, Long> own = filesAfter(0);
    if (!own.isEmpty()) {
      FolderLayout.storesIn(requireNonNull(folder.getParent()))
          .forEach(store -> sizesIn(store).keySet().forEach(own::remove));
    }
    return own;
  }
}
