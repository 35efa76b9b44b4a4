package dev.hindsight.storage;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The readable versions of a shard: the current {@link Generation}, and earlier ones for a grace
 * period. Writers synchronize on it, and readers do not.
 */
final class ReadableVersions {
  /** A delta is scanned by chains, so it stays small. A bigger change is sealed at once. */
  static final int MAX_DELTA_ENTRIES = 8192;

  static final int MAX_RETIRED = 32;

  /** Bounds the grace period's memory: a delta takes about 300 bytes for each entry. */
  private static final int MAX_RETIRED_ENTRIES = 12 * MAX_DELTA_ENTRIES;

  /** The same for long terms, while the deltas of all shards take more than their share. */
  private static final long MAX_RETIRED_TERM_BYTES = 16 << 20;

  private static final MemoryAccount DELTAS =
      MemoryAccount.PROCESS.share(Runtime.getRuntime().maxMemory() / 4);

  private static final int MIN_DELTA_ENTRIES = 256;
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Held through a slow {@link Renumbering}. Applying and flushing never take it. */
  final Object renumbering = new Object();

  /** Newest first. Empty once closed. */
  private volatile Generation[] generations;

  /** When each earlier generation was retired, oldest first. */
  private final Deque<Long> retiredNanos = new ArrayDeque<>();

  /** The terms of the deltas that generations hold. */
  private final MemoryAccount.Holding memory = DELTAS.open();

  private boolean expiryScheduled;
  private volatile long applied;

  ReadableVersions(long version, List<Segment> segments) {
    generations =
        new Generation[] {Generation.sealing(version, Stack.EMPTY, segments, MIN_DELTA_ENTRIES)};
    applied = version;
  }

  long applied() {
    return applied;
  }

  /** The generation that covers a version, which the caller must release. */
  Generation hold(long version) {
    while (true) {
      Generation[] known = open();
      int index = 0;
      while (index < known.length && known[index].sealedVersion > version) {
        index++;
      }
      if (index == known.length) {
        throw new HindsightException(
            ErrorCode.VERSION_GONE,
            "version %d is gone: the oldest is %d"
                .formatted(version, known[index - 1].sealedVersion));
      }
      if (known[index].tryRetain()) {
        return known[index];
      }
    }
  }

  private Generation[] open() {
    Generation[] known = generations;
    if (known.length == 0) {
      throw new HindsightException(ErrorCode.NOT_READY, "the shard is closed");
    }
    return known;
  }

  private Generation current() {
    return open()[0];
  }

  Stack sealed() {
    return current().sealed;
  }

  /** Applies a change, with its segments prepared. Returns whether that sealed anything. */
  synchronized boolean apply(long version, ShardChange change, PreparedLoads.Load load) {
    long entries =
        (long) change.clearedGraphs().size() + change.deletes().size() + change.inserts().size();
    boolean large = entries > MAX_DELTA_ENTRIES || change.hasSegments();
    boolean full = entries > 0 && !current().delta.hasRoomFor(entries);
    if (large) {
      List<Layer> layers = new ArrayList<>(load.subtracted());
      fill(change, layers);
      layers.addAll(load.added());
      seal(version, layers, 0);
    } else if (entries > 0) {
      if (full) {
        seal(applied, List.of(), (int) entries);
      }
      Generation current = current();
      change.clearedGraphs().forEach(current.delta::clear);
      change.deletes().forEach(quad -> current.delta.put(quad, true));
      change.inserts().forEach(quad -> current.delta.put(quad, false));
      current.delta.commit(version);
      current.follow();
    }
    applied = version;
    return large || full;
  }

  private static void fill(ShardChange change, List<Layer> layers) {
    fill(change.clearedGraphs(), Delta::clear, layers);
    fill(change.deletes(), (delta, quad) -> delta.put(quad, true), layers);
    fill(change.inserts(), (delta, quad) -> delta.put(quad, false), layers);
  }

  private static <T> void fill(List<T> items, BiConsumer<Delta, T> put, List<Layer> layers) {
    int piece = 16 * MAX_DELTA_ENTRIES;
    for (int from = 0; from < items.size(); from += piece) {
      List<T> some = items.subList(from, Math.min(items.size(), from + piece));
      Delta delta = new Delta(some.size());
      some.forEach(item -> put.accept(delta, item));
      layers.add(delta.commit(0));
    }
  }

  /** Seals the delta, so that the sealed layers are the state at the applied version. */
  synchronized long seal() {
    if (current().delta.size() > 0) {
      seal(applied, List.of(), 0);
    }
    return applied;
  }

  private void seal(long version, List<Layer> more, int room) {
    Generation current = current();

    int capacity =
        Math.clamp(4L * (current.delta.size() + room), MIN_DELTA_ENTRIES, MAX_DELTA_ENTRIES);
    Generation next = Generation.sealing(version, current.at(Long.MAX_VALUE), more, capacity);
    generations =
        Stream.concat(Stream.of(next), Arrays.stream(generations)).toArray(Generation[]::new);
    retiredNanos.addLast(System.nanoTime());
    expire();
  }

  /**
   * Puts a restacked generation in the place of the current one, unless that has changed meanwhile.
   * It takes over the caller's hold on it either way.
   */
  synchronized boolean swap(Generation expected, Generation restacked) {
    Generation unwanted = restacked;
    try {
      if (current() == expected) {
        restacked.follow();
        Generation[] next = generations.clone();
        next[0] = restacked;
        generations = next;
        unwanted = expected;
        expire();
      }
      return unwanted == expected;
    } finally {
      unwanted.release();
    }
  }

  /** A delta with long terms counts as several. */
  long layersInMemory() {
    long count = 0;
    for (Layer layer : current().sealed.layers) {
      if (layer instanceof Delta.Snapshot recent) {
        count += Math.max(1, recent.delta().termBytes() / Delta.MAX_TERM_BYTES);
      }
    }
    return count;
  }

  private void expire() {
    while (!retiredNanos.isEmpty()
        && (retiredNanos.size() > MAX_RETIRED
            || retiredEntries() > MAX_RETIRED_ENTRIES
            || System.nanoTime() - retiredNanos.getFirst() >= GRACE_NANOS)) {
      retiredNanos.removeFirst();
      dropOldest();
    }
    memory.insist(termBytes(generations.length));
    // The newest of them stays, for the queries that began just before it was retired.
    while (retiredNanos.size() > 1
        && DELTAS.heldBytes() > DELTAS.limitBytes()
        && memory.bytes() - termBytes(1) > MAX_RETIRED_TERM_BYTES) {
      retiredNanos.removeFirst();
      dropOldest();
      memory.insist(termBytes(generations.length));
    }
    if (!retiredNanos.isEmpty() && !expiryScheduled) {
      expiryScheduled = true;
      CompletableFuture.delayedExecutor(GRACE_NANOS, TimeUnit.NANOSECONDS, StorageThreads.THREADS)
          .execute(this::expireOnTimer);
    }
  }

  /** Of the deltas that so many of the newest generations hold. */
  private long termBytes(int newest) {
    return Arrays.stream(generations, 0, newest)
        .flatMap(Generation::deltas)
        .distinct()
        .mapToLong(Delta::termBytes)
        .sum();
  }

  private int retiredEntries() {
    return Arrays.stream(generations).skip(1).mapToInt(retired -> retired.delta.capacity).sum();
  }

  private synchronized void expireOnTimer() {
    expiryScheduled = false;
    expire();
  }

  private void dropOldest() {
    Generation oldest = generations[generations.length - 1];
    generations = Arrays.copyOf(generations, generations.length - 1);
    oldest.release();
  }

  synchronized void close() {
    retiredNanos.clear();
    Generation[] all = generations;
    generations = new Generation[0];
    memory.close();
    Arrays.stream(all).forEach(Generation::release);
  }
}
