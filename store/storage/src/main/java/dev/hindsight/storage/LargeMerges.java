package dev.hindsight.storage;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.quads.ShardChange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Makes the large merges of all shards in a process take turns, because each needs tables for all
 * its terms, and a second copy of its rows. Applying, flushing and small merges need no turn.
 */
final class LargeMerges {
  static final int LEAST_TERMS = 1 << 18;

  /** One for each 2 GiB of the heap limit, and at least one. */
  private static final int AT_ONCE = (int) Math.max(1, Runtime.getRuntime().maxMemory() >> 31);

  static final Semaphore TURNS = new Semaphore(AT_ONCE, true);

  /** Queries wait for extracts, so these do not stand in line behind the merges of a load. */
  private static final Semaphore EXTRACT_TURNS = new Semaphore(AT_ONCE);

  /** A smaller load's tables are no danger, and it may be an update that a client waits for. */
  private static final long LEAST_HELD_LOAD_BYTES = 1 << 20;

  private static final long CHECK_MILLIS = 250;

  private static final AtomicInteger HELD_LOADS = new AtomicInteger();

  private LargeMerges() {}

  static boolean isLarge(List<Segment> inputs) {
    return inputs.stream().mapToLong(Segment::termCount).sum() >= LEAST_TERMS;
  }

  /** As many of the last segments as make a small merge. */
  static List<Segment> smallEnd(List<Segment> segments) {
    List<Segment> end = segments;
    while (isLarge(end)) {
      end = end.subList(1, end.size());
    }
    return end;
  }

  /**
   * Holds a large load back while its shard's merges are behind, or while tables take too much
   * memory and a merge is at work, which will free some. Otherwise loads that come faster than they
   * are merged would fill the machine, and slow each other down.
   */
  static void awaitRoomFor(ShardChange load, Maintenance shard) throws IOException {
    long bytes =
        Stream.concat(load.subtractedSegments().stream(), load.addedSegments().stream())
            .mapToLong(file -> file.toFile().length())
            .sum();
    while (bytes >= LEAST_HELD_LOAD_BYTES
        && (shard.isBehind()
            || ((TURNS.availablePermits() < AT_ONCE || TURNS.hasQueuedThreads())
                && SegmentMemory.hasTooManyTables()))) {
      shard.checkInService();
      HELD_LOADS.incrementAndGet();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CHECK_MILLIS));
      HELD_LOADS.decrementAndGet();
    }
  }

  /** Whether a load of any shard waits for merges. */
  static boolean areAwaited() {
    return HELD_LOADS.get() > 0;
  }

  /**
   * Waits for a turn, and merges. The caller must hold no lock.
   *
   * @param checkCancelled throws to end the wait
   */
  static void inTurn(Maintenance.Work merge, Runnable checkCancelled) throws IOException {
    try {
      while (!TURNS.tryAcquire(CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        checkCancelled.run();
      }
    } catch (InterruptedException cause) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("a merge was interrupted", cause);
    }
    holding(TURNS, merge);
  }

  /**
   * Writes an extract if few others are being written. Otherwise it fails as {@code OVERLOADED}.
   */
  static void extractAtOnce(Maintenance.Work extract) throws IOException {
    if (!EXTRACT_TURNS.tryAcquire()) {
      throw new HindsightException(ErrorCode.OVERLOADED, "that node is busy with a large extract");
    }
    holding(EXTRACT_TURNS, extract);
  }

  private static void holding(Semaphore turns, Maintenance.Work merge) throws IOException {
    try {
      merge.run();
    } finally {
      turns.release();
    }
  }
}
