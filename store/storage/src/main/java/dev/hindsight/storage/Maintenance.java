package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard's flushes and merges, and knows whether it is in service. Merges work on separate
 * runs of segments, so small ones go on above a long one.
 */
final class Maintenance {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
  private static final int MAX_MERGES = 3;

  /** A merge that does not fit fills the disk while it runs, so it is not tried again soon. */
  private static final long MERGE_REST_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Loads have ended once none has come for this long. */
  private static final long SETTLED_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Or, in a large shard, for several times as long as the merge that follows will take. */
  private static final long SETTLED_NANOS_PER_ROW = 2_000;

  /** With more, loads wait for the merges at work, since each load is linked to all of them. */
  static final int MOST_SEGMENTS_UNDER_LOADS = 24;

  /** With so many deltas waiting for the disk, applying waits too. */
  private static final int MAX_LAYERS_IN_MEMORY = 16;

  interface Work {
    void run() throws IOException;
  }

  final CompletableFuture<HindsightException> failure = new CompletableFuture<>();

  private final ReadableVersions timeline;
  private final DurableState durable;
  private final List<List<Segment>> merges = new ArrayList<>();
  private final Growth growth = new Growth();
  private volatile @Nullable HindsightException stopped;
  private long mergesRestUntilNanos = Time.nanos();
  private long filledNanos = Time.nanos();
  private long fillingNanos = Long.MAX_VALUE;
  private int running;
  private boolean flushWanted;
  private boolean flushing;
  private long loads;

  /** What loads have brought since the last merge that followed a run of them. */
  private long loadedRows;

  private boolean loading;
  private boolean settling;

  /** No merge begins meanwhile, since under loads one would follow another for good. */
  private boolean rewriteWaits;

  Maintenance(ReadableVersions timeline, DurableState durable) {
    this.timeline = timeline;
    this.durable = durable;
  }

  void checkInService() {
    HindsightException cause = stopped;
    if (cause != null) {
      throw cause;
    }
  }

  /**
   * Runs work that closing waits for, and whose failure, short of a full disk, ends the service.
   */
  void run(Work work) {
    synchronized (this) {
      checkInService();
      running++;
    }
    HindsightException cause = attempt(work);
    if (cause != null) {
      throw cause;
    }
  }

  synchronized void runSoon(Work work) {
    if (stopped == null) {
      start(work);
    }
  }

  private void start(Work work) {
    running++;
    StorageThreads.THREADS.execute(() -> attempt(work));
  }

  private @Nullable HindsightException attempt(Work work) {
    HindsightException cause = null;
    boolean fatal = true;
    try {
      work.run();
    } catch (NotWritten thrown) {
      timeline.past.giveWay();
      cause =
          new HindsightException(
              ErrorCode.NOT_READY, "a shard cannot write to its disk: " + thrown.getMessage());
      fatal = false;
    } catch (IOException | RuntimeException | Error thrown) {
      cause = HindsightException.of(thrown);
    }
    boolean first;
    synchronized (this) {
      // With too many deltas in memory, applying would wait for a disk that may never take them.
      first =
          cause != null
              && stopped == null
              && (fatal || timeline.layersInMemory() >= MAX_LAYERS_IN_MEMORY);
      if (first) {
        stopped = cause;
      }
      running--;
      notifyAll();
    }
    if (first) {
      failure.complete(requireNonNull(cause));
    }
    return cause;
  }

  synchronized void flushSoon() {
    flushWanted = true;
    if (!flushing && stopped == null) {
      flushing = true;
      start(
          () -> {
            try {
              while (takeFlush()) {
                durable.flush(0);
                mergeSoon();
              }
            } catch (NotWritten failure) {
              flushLater(failure);
              throw failure;
            }
          });
    }
    awaitUntil(() -> stopped != null || timeline.layersInMemory() < MAX_LAYERS_IN_MEMORY);
  }

  private synchronized void flushLater(NotWritten failure) {
    LOG.warn("A flush is put off: {}", failure.getMessage());
    flushing = false;
    flushWanted = true;
  }

  /** Starts again what a full disk has put off. */
  synchronized void resume() {
    if (flushWanted && !flushing) {
      flushSoon();
    }
    mergeSoon();
  }

  private synchronized boolean takeFlush() {
    flushing = flushWanted && stopped == null;
    flushWanted = false;
    notifyAll();
    return flushing;
  }

  /** Hears that small writes have filled a delta. */
  synchronized void filled() {
    long nowNanos = Time.nanos();
    fillingNanos = nowNanos - filledNanos;
    filledNanos = nowNanos;
  }

  /** Hears that a bulk load was applied. */
  synchronized void loaded(long rows) {
    loadedRows += rows;
    settling = false;
    loading = true;
    growth.loaded(rows, durableRows(), Time.nanos());
    settleLater();
  }

  /** Hears that a load is on its way. Until it is applied, loads have not ended. */
  synchronized void expectLoad() {
    if (loading) {
      settleLater();
    }
  }

  private void settleLater() {
    long last = ++loads;
    CompletableFuture.delayedExecutor(
            ScaledTime.realNanos(
                Duration.ofNanos(Math.max(SETTLED_NANOS, durableRows() * SETTLED_NANOS_PER_ROW))),
            TimeUnit.NANOSECONDS,
            StorageThreads.THREADS)
        .execute(() -> settleAfter(last));
  }

  private long durableRows() {
    return Segment.rowsIn(durable.segments());
  }

  private synchronized void settleAfter(long load) {
    if (load == loads) {
      settle();
    }
  }

  /**
   * Merges what loads have left above the largest segment into it, unless that is very little.
   * Loads that are small beside the shard, such as patches, wait as small writes do: the merge
   * would cost many times what they did.
   */
  synchronized void settle() {
    loading = false;
    settling = MergePolicy.RATIO * loadedRows >= durableRows();
    mergeSoon();
  }

  /** Whether merges are at work, and so far behind that a load should wait for them. */
  synchronized boolean isBehind() {
    return !merges.isEmpty() && durable.segments().size() > MOST_SEGMENTS_UNDER_LOADS;
  }

  synchronized void mergeSoon() {
    if (stopped != null
        || rewriteWaits
        || merges.size() >= MAX_MERGES
        || Time.nanos() - mergesRestUntilNanos < 0) {
      return;
    }
    List<Segment> segments = durable.segments();
    int free = segments.size();
    while (free > 0 && !isMerging(segments.get(free - 1))) {
      free--;
    }
    List<Segment> candidates = segments.subList(free, segments.size());
    if (merges.stream().anyMatch(LargeMerges::isLarge)) {
      // A second one would only wait, in a place that small merges need.
      candidates = LargeMerges.smallEnd(candidates);
    }
    int ratio = MergePolicy.ratioFor(Math.max(fillingNanos, Time.nanos() - filledNanos));
    if (settling && merges.isEmpty()) {
      ratio = MergePolicy.SETTLING_RATIO;
      settling = false;
      loadedRows = 0;
    }
    int first =
        MergePolicy.start(
            MergePolicy.candidates(candidates, loading ? growth : null, ratio), ratio);
    List<Segment> inputs = candidates.subList(first, candidates.size());
    if (!inputs.isEmpty()) {
      merges.add(inputs);
      start(
          LargeMerges.isLarge(inputs)
              ? () ->
                  LargeMerges.inTurn(() -> merge(inputs, _ -> true, rests()), this::checkInService)
              : () -> merge(inputs, _ -> true, () -> {}));
    }
  }

  private Runnable rests() {
    return new MergeRests(Time::nanos, Time::cpuNanos, LockSupport::parkNanos, this::isAwaited);
  }

  private synchronized boolean isAwaited() {
    return rewriteWaits || LargeMerges.areAwaited();
  }

  private boolean isMerging(Segment segment) {
    return merges.stream().anyMatch(inputs -> inputs.contains(segment));
  }

  synchronized void expectRewrite() {
    rewriteWaits = true;
  }

  /** Rewrites all durable segments on this thread, keeping some subjects. */
  void rewrite(LongPredicate subjects) throws IOException {
    List<Segment> inputs;
    synchronized (this) {
      rewriteWaits = true;
      awaitUntil(() -> stopped != null || merges.isEmpty());
      rewriteWaits = false;
      checkInService();
      inputs = durable.segments();
      if (inputs.isEmpty()) {
        return;
      }
      merges.add(inputs);
    }
    if (LargeMerges.isLarge(inputs)) {
      LargeMerges.inTurn(() -> merge(inputs, subjects, () -> {}), this::checkInService);
    } else {
      merge(inputs, subjects, () -> {});
    }
  }

  private void merge(List<Segment> inputs, LongPredicate subjects, Runnable betweenSteps)
      throws IOException {
    try {
      durable.merge(
          inputs,
          subjects,
          () -> {
            checkInService();
            betweenSteps.run();
          });
    } catch (NotWritten failure) {
      LOG.warn("A merge is put off: {}", failure.getMessage());
      synchronized (this) {
        merges.remove(inputs);
        mergesRestUntilNanos = Time.nanos() + MERGE_REST_NANOS;
      }
      throw failure;
    }
    synchronized (this) {
      merges.remove(inputs);
      mergeSoon();
    }
  }

  synchronized void awaitIdle() {
    awaitUntil(() -> running == 0);
  }

  /** Abandons merges, and waits until nothing more will touch the folder. */
  synchronized void close() {
    if (stopped == null) {
      stopped = new HindsightException(ErrorCode.NOT_READY, "the shard is closed");
    }
    notifyAll();
    awaitIdle();
  }

  private void awaitUntil(BooleanSupplier condition) {
    boolean interrupted = false;
    while (!condition.getAsBoolean()) {
      try {
        wait();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
