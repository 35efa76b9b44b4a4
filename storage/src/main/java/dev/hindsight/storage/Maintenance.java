package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shard's flushes and merges, and knows whether it is in service. Merges work on separate
 * runs of segments, so small ones go on above a long one.
 */
final class Maintenance {
  private static final int MAX_MERGES = 3;

  /** With so many deltas waiting for the disk, applying waits too. */
  private static final int MAX_LAYERS_IN_MEMORY = 16;

  interface Work {
    void run() throws IOException;
  }

  final CompletableFuture<HindsightException> failure = new CompletableFuture<>();

  private final Timeline timeline;
  private final DurableState durable;
  private final List<List<Segment>> merges = new ArrayList<>();
  private volatile @Nullable HindsightException stopped;
  private int running;
  private boolean flushWanted;
  private boolean flushing;

  Maintenance(Timeline timeline, DurableState durable) {
    this.timeline = timeline;
    this.durable = durable;
  }

  void checkInService() {
    HindsightException cause = stopped;
    if (cause != null) {
      throw cause;
    }
  }

  /** Runs work that closing waits for, and whose failure takes the shard out of service. */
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

  private void start(Work work) {
    running++;
    Background.THREADS.execute(() -> attempt(work));
  }

  private @Nullable HindsightException attempt(Work work) {
    HindsightException cause = null;
    try {
      work.run();
    } catch (IOException | RuntimeException | Error thrown) {
      cause = HindsightException.of(thrown);
    }
    boolean first;
    synchronized (this) {
      first = cause != null && stopped == null;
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
            while (takeFlush()) {
              durable.flush(0);
              mergeSoon();
            }
          });
    }
    awaitUntil(() -> stopped != null || timeline.layersInMemory() < MAX_LAYERS_IN_MEMORY);
  }

  private synchronized boolean takeFlush() {
    flushing = flushWanted && stopped == null;
    flushWanted = false;
    notifyAll();
    return flushing;
  }

  synchronized void mergeSoon() {
    if (stopped != null || merges.size() >= MAX_MERGES) {
      return;
    }
    List<Segment> segments = durable.segments();
    int free = segments.size();
    while (free > 0 && !isMerging(segments.get(free - 1))) {
      free--;
    }
    List<Segment> candidates = segments.subList(free, segments.size());
    List<Segment> inputs = candidates.subList(MergePolicy.start(candidates), candidates.size());
    if (!inputs.isEmpty()) {
      merges.add(inputs);
      start(() -> merge(inputs, _ -> true));
    }
  }

  private boolean isMerging(Segment segment) {
    return merges.stream().anyMatch(inputs -> inputs.contains(segment));
  }

  /** Rewrites all durable segments on this thread, keeping some subjects. */
  void rewrite(LongPredicate subjects) throws IOException {
    List<Segment> inputs;
    synchronized (this) {
      awaitUntil(() -> stopped != null || merges.isEmpty());
      checkInService();
      inputs = durable.segments();
      if (inputs.isEmpty()) {
        return;
      }
      merges.add(inputs);
    }
    merge(inputs, subjects);
  }

  private void merge(List<Segment> inputs, LongPredicate subjects) throws IOException {
    durable.merge(inputs, subjects, this::checkInService);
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
