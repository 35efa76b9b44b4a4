package dev.hindsight.writer;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScratchCipher;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the bulk loads of one process share, and what bounds their memory, threads and disk. */
final class LoadResources implements AutoCloseable {
  private static final int MAX_LOADS = 64;
  private static final int MAX_BUILDERS = 16;
  private static final long LEAST_BUILDER_BYTES = 16 << 20;
  private static final long USUAL_BUILDER_BYTES = 64 << 20;
  private static final long MOST_BUILDER_BYTES = 256 << 20;
  private static final long MOST_HELD_BYTES = 128 << 20;
  private static final int HEAP_PER_HELD_BYTE = 64;
  private static final String FILE_PREFIX = "load-";

  private final Network network;
  private final Path scratch;
  private final long builderBytes;
  private final ExecutorService builders;
  private final ExecutorService waiters =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("load-", 0).factory());
  private final Semaphore heldRoom =
      new Semaphore(
          (int) Math.min(MOST_HELD_BYTES, Runtime.getRuntime().maxMemory() / HEAP_PER_HELD_BYTE));
  private final int runsPerLoad;
  private final Set<BulkLoad> loads = new HashSet<>();

  LoadResources(Network network, Path scratch) {
    this.network = network;
    this.scratch = scratch;
    Runtime runtime = Runtime.getRuntime();
    long budget = runtime.maxMemory() / 3;
    int threads =
        Math.clamp(
            Math.min(budget / USUAL_BUILDER_BYTES, runtime.availableProcessors()), 1, MAX_BUILDERS);
    builderBytes = Math.clamp(budget / threads, LEAST_BUILDER_BYTES, MOST_BUILDER_BYTES);
    builders =
        Executors.newFixedThreadPool(
            threads, Thread.ofPlatform().daemon().name("segment-builder-", 0).factory());
    runsPerLoad = 2 * threads;
    try {
      for (Path left : Folders.list(Files.createDirectories(scratch))) {
        if (left.getFileName().toString().startsWith(FILE_PREFIX)) {
          Folders.delete(left);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Network network() {
    return network;
  }

  long builderBytes() {
    return builderBytes;
  }

  /** The bytes of {@link SpilledQuads} that may stay in the heap. */
  Semaphore heldRoom() {
    return heldRoom;
  }

  /** Threads that may block. Their number is bounded by that of loads and uploads. */
  Executor waiters() {
    return waiters;
  }

  Path folderOf(long load) {
    return ScratchCipher.folder(scratch, FILE_PREFIX + Long.toHexString(load));
  }

  /** Admits a load, which another thread may abort from then on. */
  synchronized void enter(BulkLoad load) {
    if (loads.size() >= MAX_LOADS) {
      throw new HindsightException(
          ErrorCode.OVERLOADED, "this gateway already runs " + MAX_LOADS + " bulk loads");
    }
    loads.add(load);
  }

  synchronized void leave(BulkLoad load) {
    loads.remove(load);
  }

  /** Each load has its own, so one that waits for a store holds up no other. */
  Semaphore runSlots() {
    return new Semaphore(runsPerLoad, true);
  }

  /**
   * Builds on a builder's thread, then ships on another. Blocks while too many runs are unshipped.
   */
  <T> CompletableFuture<Void> process(Semaphore runSlots, Supplier<T> build, Consumer<T> ship) {
    runSlots.acquireUninterruptibly();
    return CompletableFuture.supplyAsync(build, builders)
        .thenAcceptAsync(ship, waiters)
        .whenComplete((_, _) -> runSlots.release());
  }

  @Override
  public void close() {
    List<BulkLoad> running;
    synchronized (this) {
      running = List.copyOf(loads);
    }
    running.forEach(BulkLoad::abort);
    builders.shutdown();
  }
}
