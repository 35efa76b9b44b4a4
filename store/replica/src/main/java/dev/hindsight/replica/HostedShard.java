package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one shard running on this node. Its thread opens the folder, starts an incarnation, does
 * the periodic duties, and starts all over after damage or any other failure: a repair is a start.
 */
final class HostedShard {
  private static final Logger LOG = LoggerFactory.getLogger(HostedShard.class);
  private static final long ROUND_MILLIS = 2_000;
  private static final long FIRST_BACK_OFF_MILLIS = 50;
  private static final long LAST_BACK_OFF_MILLIS = 5_000;

  /** One incarnation and its open folder. */
  record Life(Replica replica, LocalShard disk) {}

  private final Surroundings world;
  private final Path folder;
  private final int shard;
  private final CompletableFuture<HindsightException> stopping = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  /** Held while the folder is open. */
  private final Lock inUse = new ReentrantLock();

  private Layout layout;
  private volatile @Nullable Life life;
  private volatile long appliedWhenClosed = -1;
  private volatile boolean fillingWhenClosed = true;
  private volatile String trouble = "opening";

  HostedShard(Surroundings world, Path folder, Layout layout, int shard) {
    this.world = world;
    this.folder = folder;
    this.layout = layout;
    this.shard = shard;
  }

  void start() {
    Thread.ofPlatform().daemon().name("shard-" + shard).start(this::run);
  }

  /** Null while the folder is being opened. */
  @Nullable Life life() {
    return life;
  }

  synchronized void place(Layout next) {
    boolean reborn = next.shard(shard).bornVersion() != placement().bornVersion();
    layout = next;
    Life current = life;
    if (current != null && reborn) {
      current
          .replica()
          .stop(new HindsightException(ErrorCode.NOT_READY, "a rebuild has moved its start"));
    } else if (current != null) {
      current.replica().place(next);
    }
  }

  /** Completes once the folder is closed. */
  synchronized CompletableFuture<Boolean> stop() {
    stopping.complete(new HindsightException(ErrorCode.NOT_READY, "the replica is stopping"));
    Life current = life;
    if (current != null) {
      current.replica().stop(stopping.join());
    }
    return stopped;
  }

  /** See {@link Replica#furthest}. It is -1 until the folder has been opened. */
  long furthest() {
    Life current = life;
    return current == null ? appliedWhenClosed : current.replica().furthest();
  }

  /** See {@link DataFolders#isFilling}. */
  boolean isFilling() {
    Life current = life;
    return current == null ? fillingWhenClosed : current.disk().isFilling();
  }

  /** Ends the incarnation, if it has one. It blocks until that applies no more. */
  void fence() {
    Life current = life;
    if (current != null && current.replica().state() != Replica.State.JOINING) {
      end(current);
    }
  }

  private void end(Life current) {
    current
        .replica()
        .stop(new HindsightException(ErrorCode.NOT_READY, "the ledger is being rebuilt"));
    while (life == current) {
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }

  /** Whether it has been split, so that only old snapshots and its children still read it. */
  boolean isRetired() {
    return placement().retired();
  }

  ShardStatus status() {
    Life current = life;
    if (current == null) {
      return new ShardStatus(shard, trouble, 0, 0);
    }
    String state =
        switch (current.replica().state()) {
          case JOINING -> "joining";
          case CATCHING_UP -> "catching up";
          case SERVING -> ShardStatus.SERVING;
          case ENDED -> "opening";
        };
    return new ShardStatus(
        shard, state, current.disk().applied(), current.disk().store().diskBytes());
  }

  /** Reads the open folder, or opens it for that between two lives. It blocks. */
  Inventory inventory(ReplicaRequest.Survey survey) throws IOException {
    while (!inUse.tryLock()) {
      Life current = life;
      try {
        if (current != null) {
          Inventory inventory = Inventory.take(shard, current.disk(), survey);
          if (survey.strays().stream().anyMatch(stray -> stray.shard() == shard)) {
            // Only the next incarnation finds what was staged behind this one's back.
            end(current);
          }
          return inventory;
        }
      } catch (HindsightException failure) {
        if (current == null || !current.replica().ended().isDone()) {
          throw failure;
        }
      }
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(FIRST_BACK_OFF_MILLIS / 2));
    }
    try {
      return Inventory.ofFolder(folder, shard, world.network(), survey);
    } finally {
      inUse.unlock();
    }
  }

  private void run() {
    long backOffMillis = 0;
    while (!completes(stopping, backOffMillis)) {
      long began = world.timers().nowMillis();
      HindsightException cause;
      inUse.lock();
      try {
        cause = live();
        if (cause.code() == ErrorCode.UNSUPPORTED) {
          setAsideIfDropped();
        }
      } catch (IOException | RuntimeException | Error failure) {
        cause = HindsightException.of(failure);
      } finally {
        inUse.unlock();
      }
      if (!stopping.isDone()) {
        trouble = "failed: " + cause.getMessage();
        LOG.warn("shard {} starts again: {}", shard, cause.getMessage(), cause.getCause());
      }
      boolean lasted = world.timers().nowMillis() - began > LAST_BACK_OFF_MILLIS;
      backOffMillis =
          lasted ? 0 : Math.clamp(2 * backOffMillis, FIRST_BACK_OFF_MILLIS, LAST_BACK_OFF_MILLIS);
    }
    stopped.complete(true);
  }

  /**
   * A folder that missed a rebuild may end in a commit which that dropped. Peers fill a new one.
   */
  private void setAsideIfDropped() throws IOException {
    long applied = appliedWhenClosed;
    if (Fiber.await(world.ledger().commits(shard, applied, Long.MAX_VALUE, 0)).gaps().stream()
        .anyMatch(gap -> gap.holds(applied))) {
      Path aside = folder.resolveSibling("dropped-%d-at-%d".formatted(shard, applied));
      LOG.warn("shard {} has a commit that a rebuild dropped; its folder is now {}", shard, aside);
      Folders.delete(aside);
      Files.move(folder, aside);
      appliedWhenClosed = -1;
    }
  }

  /** Runs one incarnation, and returns what ended it. */
  private HindsightException live() throws IOException {
    try (LocalShard disk = new LocalShard(folder, placement(), world.network())) {
      Replica replica = begin(disk);
      try {
        // Replicas that start together would otherwise all call on the ledger at once.
        long wait = ThreadLocalRandom.current().nextLong(ROUND_MILLIS);
        for (; !completes(replica.ended(), wait); wait = ROUND_MILLIS) {
          replica.tick();
          maintain(disk, replica);
        }
        return disk.failure().getNow(replica.ended().join());
      } finally {
        fillingWhenClosed = disk.isFilling();
        appliedWhenClosed = disk.applied();
        life = null;
        replica.stop(new HindsightException(ErrorCode.NOT_READY, "the replica is starting again"));
        replica.ended().join();
      }
    }
  }

  private synchronized Shard placement() {
    return layout.shard(shard);
  }

  private synchronized Replica begin(LocalShard disk) {
    Replica replica = new Replica(world, layout, shard, disk, new SecureRandom().nextLong());
    disk.failure().thenAccept(replica::stop);
    life = new Life(replica, disk);
    if (stopping.isDone()) {
      replica.stop(stopping.join());
    }
    replica.start();
    return replica;
  }

  private void maintain(LocalShard disk, Replica replica) {
    try {
      disk.maintain(replica.state() == Replica.State.SERVING, world.ledger());
    } catch (IOException | HindsightException failure) {
      LOG.warn("shard {} could not tidy its folder: {}", shard, failure.getMessage());
    }
  }

  /** Waits for a future that never fails. */
  static boolean completes(CompletableFuture<?> future, long millis) {
    try {
      future.get(millis, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException | InterruptedException | ExecutionException notYet) {
      return false;
    }
  }
}
