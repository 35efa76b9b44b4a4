package dev.hindsight.writer;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.Timers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one load's segments to replicas. It waits only for a majority of a shard's voters; a
 * replica that misses a file fetches it from a peer later.
 */
final class Uploads {
  private static final Logger LOG = LoggerFactory.getLogger(Uploads.class);

  private static final long CHUNK_MILLIS = 30_000;
  private static final long PATIENCE_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 200;

  /** A node with this many files on their way is behind, and gets no more for now. */
  private static final int MAX_FILES_PER_NODE = 48;

  /** A replica that lags has a chunk of each such file in its heap. */
  private static final int CHUNK_BYTES = 256 << 10;

  private final Network network;
  private final Executor threads;
  private final Layout layout;
  private final long load;
  private final AtomicInteger files = new AtomicInteger();
  private final Map<String, AtomicInteger> filesByNode = new ConcurrentHashMap<>();
  private final Set<Shard> shards = ConcurrentHashMap.newKeySet();
  private final Set<CompletableFuture<?>> unfinished = ConcurrentHashMap.newKeySet();
  private volatile long endMillis = Long.MAX_VALUE;
  private volatile boolean stopped;

  Uploads(Network network, Executor threads, Layout layout, long load) {
    this.network = network;
    this.threads = threads;
    this.layout = layout;
    this.load = load;
  }

  /** Blocks until a majority holds the file, which is deleted once all have been served. */
  SegmentFile send(Shard shard, Path path) {
    SegmentFile file = describe(files.getAndIncrement(), path);
    shards.add(shard);
    CompletableFuture<Void> majority = new CompletableFuture<>();
    AtomicInteger holding = new AtomicInteger();
    AtomicInteger hopeful = new AtomicInteger(shard.voters().size());
    List<CompletableFuture<?>> transfers = new ArrayList<>();
    for (String node : shard.nodes()) {
      CompletableFuture<Void> transfer =
          CompletableFuture.runAsync(() -> insist(node, shard, file, path, majority), threads);
      transfers.add(transfer);
      if (shard.voters().contains(node)) {
        transfer.whenComplete(
            (_, failure) -> {
              if (failure == null && holding.incrementAndGet() == shard.majority()) {
                majority.complete(null);
              } else if (failure != null && hopeful.decrementAndGet() < shard.majority()) {
                majority.completeExceptionally(
                    failure.getCause() instanceof UncheckedIOException own
                        ? own
                        : Majorities.noMajority(layout, shard, HindsightException.of(failure)));
              }
            });
      }
    }
    CompletableFuture<?> all = CompletableFuture.allOf(transfers.toArray(CompletableFuture[]::new));
    unfinished.removeIf(CompletableFuture::isDone);
    unfinished.add(all);
    all.whenComplete((_, _) -> delete(path));
    Fiber.await(majority);
    return file;
  }

  private SegmentFile describe(int number, Path path) {
    try {
      SegmentFile file = SegmentFile.of(load, number, path);
      if (!file.isSound()) {
        throw SpilledQuads.damaged(path);
      }
      return file;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void insist(
      String node, Shard shard, SegmentFile file, Path path, CompletableFuture<Void> majority) {
    long deadlineMillis = Timers.SYSTEM.nowMillis() + PATIENCE_MILLIS;
    while (true) {
      try {
        transfer(node, shard, file, path);
        return;
      } catch (HindsightException failure) {
        if (failure.code() == ErrorCode.NOT_READY) {
          // It may have been damaged here, since it was first read.
          describe(file.number(), path);
        }
        if (stopped
            || majority.isDone()
            || Timers.SYSTEM.nowMillis() > Math.min(deadlineMillis, endMillis)) {
          throw failure;
        }
        Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private void transfer(String node, Shard shard, SegmentFile file, Path path) throws IOException {
    AtomicInteger underWay = filesByNode.computeIfAbsent(node, _ -> new AtomicInteger());
    try {
      if (underWay.incrementAndGet() > MAX_FILES_PER_NODE) {
        throw new HindsightException(ErrorCode.NOT_READY, node + " has fallen behind");
      }
      for (long offset = 0; offset < file.length(); offset += CHUNK_BYTES) {
        if (stopped) {
          throw new HindsightException(ErrorCode.CANCELLED, "the load has ended");
        }
        var request =
            new ReplicaRequest.Upload(
                file, offset, SegmentFile.readChunk(path, offset, CHUNK_BYTES));
        Fiber.await(network.call(node, Service.REPLICA, request.encode(shard.id()), CHUNK_MILLIS));
      }
    } finally {
      underWay.decrementAndGet();
    }
  }

  /** Completes when every transfer so far has ended, well or not. */
  CompletableFuture<Void> settled() {
    return CompletableFuture.allOf(unfinished.toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null);
  }

  /** Tells the replicas whether to keep the files that no write refers to yet. */
  void tell(boolean running) {
    for (Shard shard : shards) {
      byte[] request = new ReplicaRequest.LoadState(load, running).encode(shard.id());
      shard.nodes().forEach(node -> network.tell(node, Service.REPLICA, request));
    }
  }

  /** After this time a failed transfer is not tried again. */
  void insistUntil(long millis) {
    endMillis = millis;
  }

  void stop() {
    stopped = true;
  }

  static void delete(Path path) {
    try {
      Folders.delete(path);
    } catch (IOException failure) {
      LOG.warn("{} stays until the next start: {}", path, failure.toString());
    }
  }
}
