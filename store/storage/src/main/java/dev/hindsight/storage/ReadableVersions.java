package dev.hindsight.storage;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.quads.ShardChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The readable versions of a shard: the current {@link Generation}, and the {@link PastVersions}.
 * Writers synchronize on it, and readers do not.
 */
final class ReadableVersions {
  /** A delta is scanned by chains, so it stays small. A bigger change is sealed at once. */
  static final int MAX_DELTA_ENTRIES = 8192;

  private static final int MIN_DELTA_ENTRIES = 256;

  /** Held through a slow {@link Renumbering}. Applying and flushing never take it. */
  final Object renumbering = new Object();

  final PastVersions past;

  /** Null once closed. */
  private volatile @Nullable Generation newest;

  private volatile long applied;

  ReadableVersions(long version, List<Segment> segments, PastVersions past) {
    newest = Generation.sealing(version, Stack.EMPTY, segments, MIN_DELTA_ENTRIES);
    applied = version;
    this.past = past;
  }

  long applied() {
    return applied;
  }

  /** The generation that covers a version, which the caller must release. Null if it is on disk. */
  @Nullable Generation tryHold(long version) {
    while (true) {
      Generation current = current();
      if (current.sealedVersion > version) {
        return past.tryHold(version);
      }
      if (current.tryRetain()) {
        return current;
      }
    }
  }

  /**
   * The generation that covers a version, which the caller must release, from the disk if need be.
   */
  Generation hold(long version) {
    Generation atHand = tryHold(version);
    if (atHand != null) {
      return atHand;
    }
    Generation current = hold(Long.MAX_VALUE);
    try {
      return past.hold(version, current.sealed.terms);
    } finally {
      current.release();
    }
  }

  private Generation current() {
    Generation current = newest;
    if (current == null) {
      throw new HindsightException(ErrorCode.NOT_READY, "the shard is closed");
    }
    return current;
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
    boolean coversSome = current.sealedVersion < version;
    if (coversSome) {
      past.add(current, version);
    }
    newest = next;
    past.followedBy(next);
    if (!coversSome) {
      current.release();
    }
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
        newest = restacked;
        unwanted = expected;
        past.followedBy(restacked);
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

  void close() {
    synchronized (this) {
      Generation last = newest;
      newest = null;
      if (last != null) {
        last.release();
      }
    }
    past.close();
  }
}
