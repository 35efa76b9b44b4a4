package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.table.Load;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bulk loads that a copy was told of, and holds unseen until they commit. For any thread. Only
 * {@link #await} blocks.
 */
final class StagedLoads {
  private static final Logger LOG = LoggerFactory.getLogger(StagedLoads.class);

  /** A load that no commit has used by then is taken to have failed. */
  private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A change of scope waits this long for a load's commit. */
  private static final long PRECEDENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** It has the copy's wear before the load was staged, and after. */
  private record Staged(
      long wornBefore,
      CompletableFuture<Long> wornAfter,
      CopyScope scope,
      CompletableFuture<Load> load,
      long startNanos) {}

  private final Copy copy;

  /** By the first file of the load in a store. */
  private final Map<SegmentFile, Staged> staged = new ConcurrentHashMap<>();

  StagedLoads(Copy copy) {
    this.copy = copy;
  }

  static long bytes(List<ShardBatch> batches) {
    return batches.stream()
        .flatMap(part -> part.batch().files().stream())
        .mapToLong(SegmentFile::length)
        .sum();
  }

  static boolean hasFiles(List<ShardBatch> batches) {
    for (ShardBatch part : batches) {
      if (part.batch().hasFiles()) {
        return true;
      }
    }
    return false;
  }

  /** Has one store's batches staged for a scope, unless that was begun before. */
  CompletableFuture<?> expect(
      List<ShardBatch> batches, CopyScope scope, Supplier<CompletableFuture<Load>> staging) {
    return staged.computeIfAbsent(
            keyOf(batches),
            _ -> {
              long before = wornBytes();
              CompletableFuture<Load> load = staging.get();
              return new Staged(
                  before, load.handle((_, _) -> wornBytes()), scope, load, Time.nanos());
            })
        .load;
  }

  /** Hands over a load if it is ready, and was staged for this scope. */
  @Nullable Load take(List<ShardBatch> batches, CopyScope scope) {
    SegmentFile key = keyOf(batches);
    Staged found = staged.get(key);
    if (found == null || !found.load.isDone() || !staged.remove(key, found)) {
      return null;
    }
    if (found.load.state() == Future.State.SUCCESS && found.scope.equals(scope)) {
      return found.load.resultNow();
    }
    discard(found);
    return null;
  }

  /** Hands over a load as {@link #take} does, once it is no longer being staged. */
  @Nullable Load await(List<ShardBatch> batches, CopyScope scope) {
    Staged found = staged.get(keyOf(batches));
    if (found != null) {
      Fiber.await(found.load.handle((_, _) -> true));
    }
    return take(batches, scope);
  }

  /**
   * The copy's wear, but for that of these loads: a successor would have to take them in too. What
   * has come since one was staged counts, because it may never commit.
   */
  long curableWear() {
    long worn = wornBytes();
    long curable = worn;
    long beforeAll = worn;
    for (Staged each : staged.values()) {
      curable -= Math.max(0, each.wornAfter.getNow(worn) - each.wornBefore);
      beforeAll = Math.min(beforeAll, each.wornBefore);
    }
    // Loads that were staged side by side have each been charged with the others' wear.
    return Math.max(curable, beforeAll);
  }

  private long wornBytes() {
    return requireNonNull(copy.tables()).wornBytes();
  }

  boolean isEmpty() {
    return staged.isEmpty();
  }

  void expire() {
    discardOlderThan(KEPT_NANOS);
  }

  /** Discards the loads that are overdue, and says whether all that are left have failed. */
  boolean giveWay() {
    discardOlderThan(PRECEDENCE_NANOS);
    return staged.values().stream().allMatch(each -> each.load.isCompletedExceptionally());
  }

  /**
   * Discards the same, and says whether any that is left has its rows in the tables. In a copy that
   * lags all are overdue, since they may wait behind one that needs their room.
   */
  boolean holdRows() {
    discardOlderThan(copy.lagging() == 0 ? PRECEDENCE_NANOS : 0);
    return staged.values().stream().anyMatch(each -> each.load.state() == Future.State.SUCCESS);
  }

  private void discardOlderThan(long nanos) {
    staged.forEach(
        (key, each) -> {
          if (each.load.isDone()
              && Time.nanos() - each.startNanos > nanos
              && staged.remove(key, each)) {
            discard(each);
          }
        });
  }

  private void discard(Staged done) {
    done.load.whenComplete(
        (load, failure) -> {
          if (failure == null) {
            requireNonNull(copy.tables()).discard(load);
          } else {
            LOG.info(
                "A load was not taken in before its commit: {}",
                HindsightException.of(failure).getMessage());
          }
        });
  }

  /** A load fixes its files once, and numbers them across all shards. */
  private static SegmentFile keyOf(List<ShardBatch> batches) {
    SegmentFile first = null;
    for (ShardBatch part : batches) {
      for (SegmentFile file : part.batch().files()) {
        first = first == null || file.number() < first.number() ? file : first;
      }
    }
    return requireNonNull(first);
  }
}
