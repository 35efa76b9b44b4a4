package dev.hindsight.replica.folder;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.ScaledTime;
import dev.hindsight.storage.ShardStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the shards on one disk hold. It sees this node's shards, and those of the nodes whose
 * folders are beside this one's. What it cannot read is left out. Methods block.
 */
public final class SharedDisk {
  public static final int DISK_PER_ASSURED = 10;

  /** Each shard lists every node's folder to count them, and their number seldom changes. */
  private static final Duration RECOUNT = Duration.ofSeconds(30);

  /** A node's folder of shards. */
  private final Path own;

  private long nodes;
  private long countedNanos;

  public SharedDisk(Path shardFolder) {
    own = parent(shardFolder.toAbsolutePath().normalize());
  }

  /**
   * What this node's changes may take however full the disk is, and its kept states again. Neither
   * can be made anew, so writes give way first.
   */
  public synchronized long assuredBytes(long diskBytes) {
    if (nodes == 0 || ScaledTime.nanos() - countedNanos > RECOUNT.toNanos()) {
      countedNanos = ScaledTime.nanos();
      nodes =
          Stream.concat(
                  Stream.of(own),
                  shards()
                      .filter(shard -> shard.toFile().getName().startsWith("shard-"))
                      .map(SharedDisk::parent))
              .distinct()
              .count();
    }
    return diskBytes / DISK_PER_ASSURED / nodes;
  }

  private static Path parent(Path path) {
    return requireNonNullElse(path.getParent(), path);
  }

  /** The folders of the shards' stores. */
  public List<Path> stores() {
    return shards().flatMap(FolderLayout::storesIn).toList();
  }

  /** The room that will come back by itself: of old versions, and the files of finished loads. */
  public long passingBytes() {
    return exclusiveBytes(
        shards()
            .flatMap(
                shard ->
                    Stream.concat(
                        FolderLayout.storesIn(shard).map(ShardStore::oldVersionsIn),
                        StagedSegments.finishedIn(shard))));
  }

  /** The room that will not: of the shards' data and kept states. */
  public long lastingBytes() {
    Map<Object, Long> sizes = new HashMap<>();
    Stream<Path> folders =
        shards()
            .flatMap(
                shard ->
                    Stream.concat(
                        FolderLayout.storesIn(shard),
                        children(shard.resolve(FolderLayout.ROLLBACK_STATES))));
    for (Path file : folders.flatMap(SharedDisk::children).filter(Files::isRegularFile).toList()) {
      try {
        sizes.put(Files.getAttribute(file, "fileKey"), Files.size(file));
      } catch (IOException _) {
        // Its owner has just deleted it.
      }
    }
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  private Stream<Path> shards() {
    Stream<Path> beside =
        children(parent(parent(own)))
            .map(node -> node.resolve(parent(own).relativize(own)))
            .filter(this::isOnThisDisk);
    return Stream.concat(Stream.of(own), beside).distinct().flatMap(SharedDisk::children);
  }

  private boolean isOnThisDisk(Path folder) {
    try {
      return Files.getAttribute(folder, "unix:dev").equals(Files.getAttribute(own, "unix:dev"));
    } catch (IOException noNode) {
      return false;
    }
  }

  /** What deleting these folders would free, which is no file that has a name elsewhere. */
  public static long exclusiveBytes(Stream<Path> folders) {
    Map<Object, Integer> names = new HashMap<>();
    long bytes = 0;
    for (Path file : folders.flatMap(SharedDisk::children).toList()) {
      try {
        if (names
            .merge(Files.getAttribute(file, "fileKey"), 1, Integer::sum)
            .equals(Files.getAttribute(file, "unix:nlink"))) {
          bytes += Files.size(file);
        }
      } catch (IOException _) {
        // Its owner has just deleted it.
      }
    }
    return bytes;
  }

  /** None if the folder is gone, or is not this user's. */
  public static Stream<Path> children(Path folder) {
    return Stream.of(requireNonNullElse(folder.toFile().listFiles(), new File[0]))
        .map(File::toPath);
  }
}
