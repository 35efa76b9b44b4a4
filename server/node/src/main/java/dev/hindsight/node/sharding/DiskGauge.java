package dev.hindsight.node.sharding;

import dev.hindsight.core.Background;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.replica.ShardSize;
import dev.hindsight.storage.SpareMemory;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Serves {@link Service#DISK} with a {@link DiskReport}, on a thread of its own, since a disk may
 * be frozen.
 */
public final class DiskGauge implements Network.Handler, AutoCloseable {
  /** The files are counted again once such a part of the free room has come or gone. */
  private static final int FREE_PER_TRIFLE = 256;

  private final NodeConfig self;
  private final Path folder;
  private final Supplier<List<ShardSize>> shards;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Background.threads("disk-gauge"));
  private CompletableFuture<byte[]> reading = CompletableFuture.completedFuture(new byte[0]);
  private long countedAtFreeBytes = -1;
  private long heldBytes;
  private long keptBytes;

  public DiskGauge(NodeConfig self, Path folder, Supplier<List<ShardSize>> shards) {
    this.self = self;
    this.folder = folder;
    this.shards = shards;
  }

  @Override
  public synchronized CompletableFuture<byte[]> handle(byte[] request) {
    if (thread.isShutdown()) {
      return CompletableFuture.failedFuture(
          new HindsightException(ErrorCode.NOT_READY, self.name() + " is stopping"));
    }
    if (reading.isDone()) {
      reading = CompletableFuture.supplyAsync(() -> read().encode(), thread);
    }
    return reading.copy();
  }

  private DiskReport read() {
    try {
      long freeBytes = folder.toFile().getUsableSpace();
      if (Math.abs(freeBytes - countedAtFreeBytes) > freeBytes / FREE_PER_TRIFLE) {
        countFiles();
        countedAtFreeBytes = freeBytes;
      }
      String host = Address.parse(self.address()) instanceof Address.Tcp tcp ? tcp.host() : "";
      return new DiskReport(
          Objects.toString(self.zone(), ""),
          host + "/" + Files.getAttribute(folder, "unix:dev"),
          freeBytes,
          heldBytes,
          keptBytes,
          SpareMemory.TOTAL_BYTES,
          shards.get().stream().collect(Collectors.toMap(ShardSize::shard, size -> size)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A file with several names counts once. */
  private void countFiles() throws IOException {
    Path root = folder.toRealPath();
    Set<Object> inUse = new HashSet<>();
    Map<Object, Long> sizes = new HashMap<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizes.put(attributes.fileKey(), attributes.size());
            if (!ShardSize.isKeptForDays(root.relativize(file))) {
              inUse.add(attributes.fileKey());
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException justDeleted) {
            return FileVisitResult.CONTINUE;
          }
        });
    heldBytes = sizes.values().stream().mapToLong(Long::longValue).sum();
    sizes.keySet().removeAll(inUse);
    keptBytes = sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public synchronized void close() {
    thread.shutdown();
  }
}
