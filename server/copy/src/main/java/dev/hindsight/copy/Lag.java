package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Digests;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a copy has yet to apply of one store. Its copy's lock guards it. */
final class Lag {
  /** Past this, the queue is dropped and its commits are fetched from replicas. */
  private static final long MOST_QUEUED_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** Commits of the store, in order. */
  sealed interface Entry {
    long version();
  }

  /** One commit, with those of its batches that matter to the copy. */
  record Known(long version, int[] shards, List<ShardBatch> batches) implements Entry {
    long weight() {
      return 64 + batches.stream().mapToLong(part -> part.batch().weight()).sum();
    }
  }

  /** Whatever commits there are up to a catalog's version. Replicas have them. */
  record Missing(Catalog through) implements Entry {
    @Override
    public long version() {
      return through.version();
    }
  }

  /** The predicates that waiting commits touch, unless they may touch any. */
  final Set<Term> touched = new HashSet<>();

  boolean touchesAll;

  /**
   * Null unless the copy is being widened. Then it is the former scope, which goes on following the
   * feed at once, and only the rest waits here.
   */
  @Nullable CopyScope current;

  /** Whether the copy holds just the commits up to the position. A borrowed one may hold more. */
  boolean isExact;

  /** Whether a thread is working on it. */
  boolean claimed;

  /** When the next attempt may start. */
  long retryAtNanos = Time.nanos();

  int failures;

  /**
   * How far the copy holds the store. Null until it has fetched the store, or while it must do so
   * again.
   */
  @Nullable Position position;

  private final Deque<Entry> queue = new ArrayDeque<>();
  private long queuedBytes;

  Lag(@Nullable Position position) {
    this.position = position;
  }

  /** From now on all of the store waits here. False if it did already. */
  boolean stall() {
    boolean news = current != null;
    touchesAll |= news;
    current = null;
    return news;
  }

  /** Adds an entry, which leads to a catalog. */
  void add(Entry entry, Catalog after) {
    queuedBytes += weight(entry);
    if (queuedBytes > MOST_QUEUED_BYTES) {
      queue.clear();
      queuedBytes = 0;
      queue.add(new Missing(after));
      return;
    }
    if (entry instanceof Missing && queue.peekLast() instanceof Missing) {
      queuedBytes -= weight(queue.removeLast());
    }
    queue.add(entry);
  }

  /** The first entry that the position has not passed, or null if the store has caught up. */
  @Nullable Entry next() {
    long applied = requireNonNull(position).version();
    while (!queue.isEmpty() && queue.getFirst().version() <= applied) {
      queuedBytes -= weight(queue.removeFirst());
    }
    return queue.peekFirst();
  }

  /** Notes what a commit touches, and says whether that is news. */
  boolean touch(CommitRecord record, int store) {
    if (touchesAll) {
      return false;
    }
    touchesAll =
        (record.wholeStores() >>> store & 1) != 0
            || record.effects().stream()
                .anyMatch(
                    effect -> effect.store() == store && Digests.isDigest(effect.predicate()));
    boolean news = touchesAll;
    for (CommitRecord.Effect effect : record.effects()) {
      news |= effect.store() == store && touched.add(effect.predicate());
    }
    return news;
  }

  private static long weight(Entry entry) {
    return entry instanceof Known known ? known.weight() : 0;
  }
}
