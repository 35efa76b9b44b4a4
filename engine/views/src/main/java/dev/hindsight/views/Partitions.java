package dev.hindsight.views;

import dev.hindsight.core.Term;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The partitions that a view holds, their terms, and their size. For any thread. */
final class Partitions {
  /** More than the terms of any partition take. */
  private static final int TERM_BYTES_PER_BYTE = 16;

  private final Map<List<Term>, Kept> byKey = new ConcurrentHashMap<>();
  private final Dictionary dictionary = new Dictionary();
  private final AtomicLong partitionBytes = new AtomicLong();
  private final AtomicLong heldFillNanos = new AtomicLong();
  private final Balance balance;

  Partitions(Balance balance) {
    this.balance = balance;
  }

  /** Not to be changed. */
  Map<List<Term>, Kept> byKey() {
    return byKey;
  }

  Collection<Kept> all() {
    return byKey.values();
  }

  Dictionary dictionary() {
    return dictionary;
  }

  /** What filling them all took. */
  long fillNanos() {
    return heldFillNanos.get();
  }

  long bytes() {
    return partitionBytes.get() + dictionary.bytes();
  }

  /** Terms stay when the partitions that used them go, and only a new view is rid of them. */
  boolean isMostlyUnusedTerms() {
    return dictionary.bytes() > TERM_BYTES_PER_BYTE * partitionBytes.get();
  }

  @Nullable List<Term> firstMissing(List<List<Term>> keys) {
    for (List<Term> key : keys) {
      if (!byKey.containsKey(key)) {
        return key;
      }
    }
    return null;
  }

  void keep(Kept kept) {
    if (byKey.putIfAbsent(kept.key, kept) == null) {
      heldFillNanos.addAndGet(kept.fillNanos);
      reweigh(kept);
    }
  }

  void reweigh(Kept kept) {
    long bytes = kept.weigh();
    synchronized (kept) {
      if (byKey.get(kept.key) == kept) {
        partitionBytes.addAndGet(bytes - kept.bytes);
        kept.bytes = bytes;
      }
    }
  }

  /** Any thread may. Returns the bytes that it frees. */
  long drop(Kept kept) {
    synchronized (kept) {
      if (!byKey.remove(kept.key, kept)) {
        return 0;
      }
      partitionBytes.addAndGet(-kept.bytes);
    }
    heldFillNanos.addAndGet(-kept.fillNanos);
    if (kept.hits == 0) {
      balance.wasted(kept.fillNanos);
    }
    return kept.bytes;
  }
}
