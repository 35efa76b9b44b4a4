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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one load's segments to replicas. It waits only for a majority of a shard's voters; a
 * replica that misses a file fetches it from a peer later.
 *
 * <p>A shard may move to other nodes meanwhile. Those take over the files that the old ones have by
 * then. Files also stay here until the load ends, to be sent again, as long as they take at most
 * half of the room. One that must go is first sent to every node that has come since.
 */
final class Uploads {
  private static final Logger LOG = LoggerFactory.getLogger(Uploads.class);

  private static final long STRAGGLER_MILLIS = 250;
  private static final long CHUNK_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 200;

  /** A node with this many files on their way is behind, and gets no more for now. */
  private static final int MAX_FILES_PER_NODE = 48;

  /** A replica that lags has a chunk of each such file in its heap. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** The newest layout that the process knows. */
  interface Layouts {
    Layout layout();

    /** Has it brought up to date, without waiting. */
    default void refreshLayout() {}

    /** The same, blocking until that is done or has failed. */
    default void awaitLayout() {}
  }

  private record Segment(int shard, SegmentFile file, Path path, Set<String> holders) {}

  private record Transfer(Segment segment, String node, CompletableFuture<?> end) {}

  private final Network network;
  private final Executor threads;
  private final Layouts layouts;
  private final Laggards laggards;
  private final long load;
  private final AtomicInteger files = new AtomicInteger();
  private final Map<String, AtomicInteger> filesByNode = new ConcurrentHashMap<>();
  private final Set<Integer> shards = ConcurrentHashMap.newKeySet();
  private final Set<Transfer> unfinished = ConcurrentHashMap.newKeySet();
  private final Deque<Segment> kept = new ArrayDeque<>();
  private final ToLongFunction<Path> roomAt;
  private long keptBytes;
  private volatile long endMillis = Long.MAX_VALUE;
  private volatile boolean stopped;

  Uploads(
      Network network,
      Executor threads,
      Layouts layouts,
      Laggards laggards,
      ToLongFunction<Path> roomAt,
      long load) {
    this.roomAt = roomAt;
    this.network = network;
    this.threads = threads;
    this.layouts = layouts;
    this.laggards = laggards;
    this.load = load;
  }

  /** Blocks until a majority of the shard's voters holds the file. */
  SegmentFile send(int shard, Path path) {
    Segment segment =
        new Segment(
            shard, describe(files.getAndIncrement(), path), path, ConcurrentHashMap.newKeySet());
    shards.add(shard);
    place(segment);
    keep(segment).forEach(this::drop);
    return segment.file;
  }

  /** Sends again what the voters of a shard that has moved do not hold. It blocks. */
  void followMoves() {
    List<Segment> segments;
    synchronized (this) {
      segments = List.copyOf(kept);
    }
    segments.forEach(this::place);
  }

  /** Gives those for which there is no more room. */
  private synchronized List<Segment> keep(Segment segment) {
    kept.add(segment);
    keptBytes += segment.file.length();
    long room = roomAt.applyAsLong(segment.path);
    List<Segment> surplus = new ArrayList<>();
    while (keptBytes > room) {
      Segment oldest = kept.remove();
      keptBytes -= oldest.file.length();
      room += oldest.file.length();
      surplus.add(oldest);
    }
    return surplus;
  }

  /** A node that joins the shard after this will find the file with its peers. */
  private void drop(Segment segment) {
    layouts.awaitLayout();
    place(segment);
    Shard shard = layouts.layout().shard(segment.shard);
    CompletableFuture<Void> held = CompletableFuture.completedFuture(null);
    shard.nodes().forEach(node -> transferOf(segment, node, shard, held));
    ended(transfer -> transfer.segment.equals(segment)).thenRun(() -> delete(segment.path));
  }

  private void place(Segment segment) {
    while (true) {
      Layout layout = layouts.layout();
      Shard shard = SplitWrite.unsplit(layout, segment.shard);
      if (isHeld(segment, shard)) {
        return;
      }
      try {
        Fiber.await(offer(segment, layout, shard));
      } catch (HindsightException failure) {
        if (stopped || !hasMoved(shard)) {
          throw failure;
        }
      }
    }
  }

  private static boolean isHeld(Segment segment, Shard shard) {
    return shard.voters().stream().filter(segment.holders::contains).count() >= shard.majority();
  }

  private boolean hasMoved(Shard shard) {
    Shard now = layouts.layout().shard(shard.id());
    return now.retired() || !now.voters().equals(shard.voters());
  }

  private CompletableFuture<Void> offer(Segment segment, Layout layout, Shard shard) {
    CompletableFuture<Void> majority = new CompletableFuture<>();
    AtomicInteger hopeful = new AtomicInteger(shard.voters().size());
    for (String node : shard.nodes()) {
      CompletableFuture<Void> end = transferOf(segment, node, shard, majority);
      if (shard.voters().contains(node)) {
        end.whenComplete(
            (_, failure) -> {
              if (isHeld(segment, shard)) {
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
    return majority;
  }

  private CompletableFuture<Void> transferOf(
      Segment segment, String node, Shard shard, CompletableFuture<Void> majority) {
    // A node takes a file from one sender at a time.
    CompletableFuture<Void> end =
        ended(earlier -> earlier.segment.equals(segment) && earlier.node.equals(node))
            .thenRunAsync(() -> insist(node, shard, segment, majority), threads);
    Transfer transfer = new Transfer(segment, node, end);
    unfinished.add(transfer);
    end.whenComplete((_, _) -> unfinished.remove(transfer));
    return end;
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

  private void insist(String node, Shard shard, Segment segment, CompletableFuture<Void> majority) {
    long deadlineMillis = Long.MAX_VALUE;
    while (!segment.holders.contains(node)) {
      long beganMillis = Timers.SYSTEM.nowMillis();
      try {
        transfer(node, shard, segment.file, segment.path, majority);
        segment.holders.add(node);
      } catch (HindsightException failure) {
        if (failure.code() == ErrorCode.NOT_READY) {
          // It may have been damaged here, since it was first read.
          describe(segment.file.number(), segment.path);
        }
        long nowMillis = Timers.SYSTEM.nowMillis();
        long failingSinceMillis = Math.max(beganMillis, nowMillis - CHUNK_MILLIS);
        deadlineMillis = Math.min(deadlineMillis, failingSinceMillis + BulkLoad.PATIENCE_MILLIS);
        layouts.refreshLayout();
        if (stopped
            || majority.isDone()
            || hasMoved(shard)
            || nowMillis > Math.min(deadlineMillis, endMillis)) {
          throw failure;
        }
        Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private void transfer(
      String node, Shard shard, SegmentFile file, Path path, CompletableFuture<Void> majority)
      throws IOException {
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
        CompletableFuture<Void> reply =
            network
                .call(node, Service.REPLICA, request.encode(shard.id()), CHUNK_MILLIS)
                .thenRun(() -> laggards.answered(node));
        if (laggards.isSilent(node)) {
          // Waiting for it would keep the load's threads and place long after its commit.
          Fiber.await(CompletableFuture.anyOf(reply, majority));
          if (!reply.isDone()) {
            throw new HindsightException(ErrorCode.NODE_UNREACHABLE, node + " is silent");
          }
        }
        Fiber.await(reply);
      }
    } finally {
      underWay.decrementAndGet();
    }
  }

  /**
   * Gives the other voters a moment, since one that has all files by the commit applies it without
   * delay. One that lets it pass is not waited for again until it has answered.
   */
  void awaitStragglers() {
    Layout layout = layouts.layout();
    Predicate<Transfer> awaited =
        transfer ->
            layout.shard(transfer.segment.shard).voters().contains(transfer.node)
                && !laggards.isSilent(transfer.node);
    ended(awaited).completeOnTimeout(null, STRAGGLER_MILLIS, TimeUnit.MILLISECONDS).join();
    unfinished.stream().map(Transfer::node).forEach(laggards::fellSilent);
  }

  /** Completes when every transfer so far has ended, well or not. */
  CompletableFuture<Void> settled() {
    return ended(_ -> true);
  }

  private CompletableFuture<Void> ended(Predicate<Transfer> which) {
    return CompletableFuture.allOf(
            unfinished.stream().filter(which).map(Transfer::end).toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null);
  }

  /** Tells the replicas whether to keep the files that no write refers to yet. */
  void tell(boolean running) {
    for (int shard : shards) {
      byte[] request = new ReplicaRequest.LoadState(load, running).encode(shard);
      layouts
          .layout()
          .shard(shard)
          .nodes()
          .forEach(node -> network.tell(node, Service.REPLICA, request));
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
