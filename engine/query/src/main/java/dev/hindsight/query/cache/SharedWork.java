package dev.hindsight.query.cache;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.query.Congestion;
import dev.hindsight.query.Query;
import dev.hindsight.wire.CpuAccount;
import dev.hindsight.wire.Fiber;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets queries wait for one that is already doing what they need, in place of doing it too.
 *
 * @param <K> what the work is for
 */
public final class SharedWork<K> {
  /** How often a waiter looks whether it should still wait. */
  private static final long LOOK_MILLIS = 50;

  private static final int MOST_STILL_LOOKS = 20;

  private final Map<K, Lead> leads = new ConcurrentHashMap<>();

  /** One query's work, which others may await until it is closed. */
  public final class Lead implements AutoCloseable {
    private final K key;
    private final Query query;
    private final CpuAccount account = Fiber.account();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    /** Counts the signs of life of its run. */
    private final AtomicLong beats = new AtomicLong();

    private volatile boolean awaited;
    private volatile int patienceLooks = MOST_STILL_LOOKS;

    private Lead(K key, Query query) {
      this.key = key;
      this.query = query;
    }

    /** Whether another query has waited for it. */
    public boolean wasAwaited() {
      return awaited;
    }

    /** The query as it must run, so that waiters see it at work. */
    public Query query() {
      return query.heldBy(new Watched(query.congestion(), beats));
    }

    /** From now on its client sets its pace, so nobody waits for it once it stands still. */
    void beginsToAnswer() {
      patienceLooks = 1;
    }

    @Override
    public void close() {
      leads.remove(key, this);
      ended.complete(true);
    }
  }

  private record Watched(Congestion own, AtomicLong beats) implements Congestion {
    @Override
    public boolean asks(String store, Runnable beforeWaiting) {
      return own.asks(store, beforeWaiting);
    }

    @Override
    public void heardFrom(String store) {
      own.heardFrom(store);
    }

    @Override
    public boolean mayRefuse() {
      return own.mayRefuse();
    }

    @Override
    public boolean worked(long remoteNanos) {
      beats.incrementAndGet();
      return own.worked(remoteNanos);
    }

    @Override
    public <T> T awaitServer(String address, Supplier<T> wait) {
      return own.awaitServer(address, wait);
    }

    @Override
    public MemoryAccount memory(MemoryAccount otherwise) {
      return own.memory(otherwise);
    }
  }

  public boolean isIdle() {
    return leads.isEmpty();
  }

  /** Announces a query's work. Only the first for a key is waited for. */
  public Lead lead(K key, Query query) {
    Lead lead = new Lead(key, query);
    leads.putIfAbsent(key, lead);
    return lead;
  }

  /**
   * Waits for the work on a key, if there is any by a query that passes a test, and says whether
   * that has ended. It gives up on work that stands still, which may be waiting for the caller's
   * own permit, or for a slow client, and on work that another client's limit holds back.
   */
  public boolean await(K key, Query query, Predicate<Query> useful) {
    Lead lead = leads.get(key);
    if (lead == null || !useful.test(lead.query)) {
      return false;
    }
    lead.awaited = true;
    for (int still = 0; still < lead.patienceLooks; ) {
      long before = lead.beats.get();
      if (Fiber.await(
          lead.ended.copy().completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS))) {
        return true;
      }
      query.deadline().check();
      if (lead.account != Fiber.account() && lead.account.isHeldBack()) {
        return false;
      }
      still = lead.beats.get() == before ? still + 1 : 0;
    }
    leads.remove(key, lead);
    return false;
  }
}
