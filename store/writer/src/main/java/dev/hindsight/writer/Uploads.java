package dev.hindsight.writer;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.storage.Extract;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends one load's segments to replicas. It waits only for a majority of a shard's voters; a
 * replica that misses a file fetches it from a peer later.
 *
 * <p>A shard may move to other nodes meanwhile. Those take over the files that the old ones have by
 * then. Files also stay here until the load ends, to be sent again, as long as they take at most
 * half of the room. One that must go is first sent to every node that has come since.
 *
 * <p>A shard may also be split. Its files are then cut along the new bounds and sent again. Those
 * that are no longer here come back from the old shard, which stays for as long as a load asks.
 */
final class Uploads {

  private static final long STRAGGLER_MILLIS = 250;
  private static final long CHUNK_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 200;
  private static final long LARGE_BYTES = 1 << 20;

  /** A node with this many files on their way is behind, and gets no more for now. */
  private static final int MAX_FILES_PER_NODE = 48;

  /** A replica that lags has a chunk of each such file in its heap. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** The newest layout that the process knows. */
  interface Layouts {
    Layout layout();

    /** Has it brought up to date, without waiting. */
    default void refreshLayout() {}

    /** Has the layout brought up to date, blocking until that is done or has failed. */
    default void awaitLayout() {}
  }

  /** A file of inserts, or of deletes. Its holders change, so it is equal only to itself. */
  private static final class Segment {
    final int shard;
    final boolean deleting;
    final SegmentFile file;
    final Path path;
    final Set<String> holders = ConcurrentHashMap.newKeySet();

    Segment(int shard, boolean deleting, SegmentFile file, Path path) {
      this.shard = shard;
      this.deleting = deleting;
      this.file = file;
      this.path = path;
    }
  }

  private record Transfer(Segment segment, String node, CompletableFuture<?> end) {}

  private final Network network;
  private final Executor threads;
  private final Layouts layouts;
  private final SlowVoters slowVoters;
  private final long load;
  private final AtomicInteger files = new AtomicInteger();
  private final Map<String, AtomicInteger> filesByNode = new ConcurrentHashMap<>();

  /** By shard, how many files it must keep. */
  private final Map<Integer, Integer> filesByShard = new ConcurrentHashMap<>();

  /** By shard, those that have been sent, and are not being cut. */
  private final Map<Integer, Queue<Segment>> sent = new ConcurrentHashMap<>();

  private final Set<Transfer> unfinished = ConcurrentHashMap.newKeySet();
  private final Deque<Segment> kept = new ArrayDeque<>();
  private final ToLongFunction<Path> roomAt;
  private long keptBytes;
  private volatile long endMillis = Long.MAX_VALUE;
  private volatile boolean stopped;

  /** Why some quads are in no file that was sent, so that the load must never commit. */
  private volatile @Nullable HindsightException incomplete;

  Uploads(
      Network network,
      Executor threads,
      Layouts layouts,
      SlowVoters slowVoters,
      ToLongFunction<Path> roomAt,
      long load) {
    this.roomAt = roomAt;
    this.network = network;
    this.threads = threads;
    this.layouts = layouts;
    this.slowVoters = slowVoters;
    this.load = load;
  }

  /** Blocks until a majority of the shard's voters holds the file. */
  SegmentFile send(int shard, boolean deleting, Path path) {
    Segment segment = new Segment(shard, deleting, describe(files.getAndIncrement(), path), path);
    filesByShard.merge(shard, 1, Integer::sum);
    place(segment);
    sent.computeIfAbsent(shard, _ -> new ConcurrentLinkedQueue<>()).add(segment);
    keep(segment).forEach(this::drop);
    return segment.file;
  }

  /** Adds all files to a write, once they fit its layout. It blocks. None may be on its way. */
  void addTo(SplitWrite write) {
    follow(write.layout());
    sent.values().stream()
        .flatMap(Queue::stream)
        .forEach(segment -> write.addSegment(segment.shard, segment.deleting, segment.file));
  }

  /** Replaces the files of shards that have been split. It blocks, and threads share the work. */
  void followSplits(Layout layout) {
    HindsightException earlier = incomplete;
    if (earlier != null) {
      throw earlier;
    }
    sent.forEach(
        (id, segments) -> {
          Shard shard = undropped(layout, id);
          for (Segment next; shard.retired() && (next = segments.poll()) != null; ) {
            try {
              cut(next, shard, layout.heirsOf(shard));
            } catch (IOException | RuntimeException | Error failure) {
              HindsightException cause = Committer.notApplied(failure);
              incomplete = cause;
              throw cause;
            }
          }
        });
  }

  private void cut(Segment segment, Shard parent, List<Shard> heirs) throws IOException {
    Path whole = segment.path.resolveSibling("whole-" + segment.file.number());
    if (!link(segment, whole)) {
      fetch(segment.file, parent, whole);
    }
    for (Shard heir : heirs) {
      new Extract(_ -> true, heir::owns, this::requireRunning)
          .combine(List.of(whole), requireNonNull(whole.getParent()))
          .ifPresent(part -> send(heir.id(), segment.deleting, part));
    }
    synchronized (this) {
      keptBytes -= kept.remove(segment) ? segment.file.length() : 0;
    }
    filesByShard.computeIfPresent(parent.id(), (_, count) -> count == 1 ? null : count - 1);
    Folders.deleteOrWarn(whole);
    deleteOnceSent(segment);
  }

  /** Gives a file a second name, which outlasts its drop. False if it is gone, or damaged. */
  private boolean link(Segment segment, Path name) throws IOException {
    try {
      return SegmentFile.of(load, segment.file.number(), Files.createLink(name, segment.path))
          .equals(segment.file);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private void fetch(SegmentFile file, Shard shard, Path target) throws IOException {
    long deadlineMillis = LoopClock.CALLERS.nowMillis() + BulkLoad.PATIENCE_MILLIS;
    for (int turn = 0; ; turn++) {
      String node = shard.nodes().get(turn % shard.nodes().size());
      try {
        Files.deleteIfExists(target);
        SegmentFile.download(
            offset -> {
              byte[] request = new ReplicaRequest.ReadSegment(file, offset).encode(shard.id());
              return Fiber.await(network.call(node, Service.REPLICA, request, CHUNK_MILLIS));
            },
            file.length(),
            target);
        if (!SegmentFile.of(load, file.number(), target).equals(file)) {
          throw new HindsightException(ErrorCode.NOT_READY, node + " has a damaged segment");
        }
        return;
      } catch (HindsightException failure) {
        if (stopped || LoopClock.CALLERS.nowMillis() > Math.min(deadlineMillis, endMillis)) {
          throw failure;
        }
        Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
      }
    }
  }

  private static Shard undropped(Layout layout, int id) {
    Shard shard = layout.shard(id);
    if (shard.isDropped()) {
      throw new HindsightException(
          ErrorCode.WRITE_NOT_APPLIED,
          "store %s was dropped during the load".formatted(layout.store(shard.store()).name()));
    }
    return shard;
  }

  private void requireRunning() {
    if (stopped) {
      throw new HindsightException(ErrorCode.CANCELLED, "the load has ended");
    }
  }

  /** Whether there is still a point in waiting for anything. */
  boolean mayWait() {
    return !stopped && LoopClock.CALLERS.nowMillis() < endMillis - BulkLoad.PATIENCE_MILLIS;
  }

  /** Follows splits, and sends again what a moved shard's voters do not hold. It blocks. */
  void follow(Layout layout) {
    followSplits(layout);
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
    if (shard.retired()) {
      // It may have reached nobody, and goes when it has been cut.
      return;
    }
    CompletableFuture<Void> held = CompletableFuture.completedFuture(null);
    shard.nodes().forEach(node -> transferOf(segment, node, shard, held));
    deleteOnceSent(segment);
  }

  private void deleteOnceSent(Segment segment) {
    ended(transfer -> transfer.segment.equals(segment))
        .thenRun(() -> Folders.deleteOrWarn(segment.path));
  }

  private void place(Segment segment) {
    while (true) {
      Layout layout = layouts.layout();
      Shard shard = undropped(layout, segment.shard);
      if (shard.retired() || isHeld(segment, shard)) {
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
      long beganMillis = LoopClock.CALLERS.nowMillis();
      try {
        transfer(node, shard, segment.file, segment.path, majority);
        segment.holders.add(node);
      } catch (HindsightException failure) {
        if (failure.code() == ErrorCode.NOT_READY) {
          // It may have been damaged here, since it was first read.
          describe(segment.file.number(), segment.path);
        }
        long nowMillis = LoopClock.CALLERS.nowMillis();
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
        requireRunning();
        var request =
            new ReplicaRequest.Upload(
                file, offset, SegmentFile.readChunk(path, offset, CHUNK_BYTES));
        CompletableFuture<Void> reply =
            network
                .call(node, Service.REPLICA, request.encode(shard.id()), CHUNK_MILLIS)
                .thenRun(() -> slowVoters.answered(node));
        if (slowVoters.isSilent(node)) {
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
                && !slowVoters.isSilent(transfer.node);
    ended(awaited).completeOnTimeout(null, STRAGGLER_MILLIS, TimeUnit.MILLISECONDS).join();
    unfinished.stream().map(Transfer::node).forEach(slowVoters::fellSilent);
  }

  /** The shards that get so much that their replicas could fall behind over such loads. */
  List<Shard> largeShards(Layout layout) {
    return sent.entrySet().stream()
        .filter(each -> each.getKey() < layout.shards().size())
        .filter(
            each ->
                each.getValue().stream().mapToLong(segment -> segment.file.length()).sum()
                    >= LARGE_BYTES)
        .map(each -> layout.shard(each.getKey()))
        .toList();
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
    for (int shard : filesByShard.keySet()) {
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
}
