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

  private final Map<List<Term>, CachedPartition> byKey = new ConcurrentHashMap<>();
  private final Dictionary dictionary = new Dictionary();
  private final AtomicLong partitionBytes = new AtomicLong();
  private final AtomicLong heldFillNanos = new AtomicLong();
  private final Balance balance;

  Partitions(Balance balance) {
    this.balance = balance;
  }

  /** Not to be changed. */
  Map<List<Term>, CachedPartition> byKey() {
    return byKey;
  }

  Collection<CachedPartition> all() {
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

  void keep(CachedPartition cached) {
    if (byKey.putIfAbsent(cached.key, cached) == null) {
      heldFillNanos.addAndGet(cached.fillNanos);
      reweigh(cached);
    }
  }

  void reweigh(CachedPartition cached) {
    long bytes = cached.weigh();
    synchronized (cached) {
      if (byKey.get(cached.key) == cached) {
        partitionBytes.addAndGet(bytes - cached.bytes);
        cached.bytes = bytes;
      }
    }
  }

  /** Any thread may. Returns the bytes that it frees. */
  long drop(CachedPartition cached) {
    synchronized (cached) {
      if (!byKey.remove(cached.key, cached)) {
        return 0;
      }
      partitionBytes.addAndGet(-cached.bytes);
    }
    heldFillNanos.addAndGet(-cached.fillNanos);
    if (cached.hits == 0 && !cached.ahead) {
      balance.wasted(cached.fillNanos);
    }
    return cached.bytes;
  }
}
