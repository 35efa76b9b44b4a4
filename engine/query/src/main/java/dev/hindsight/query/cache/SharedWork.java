package dev.hindsight.query.cache;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets queries wait for one that is already doing what they need, in place of doing it too.
 *
 * @param <K> what the work is for
 */
public final class SharedWork<K> {
  /** How often a waiter looks whether it should still wait. */
  private static final long LOOK_MILLIS = 50;

  private static final int MOST_STILL_LOOKS = 20;

  /** Few enough that a waiter which then proves heavy can still be refused. */
  private static final int BRIEF_LOOKS = 6;

  private final Map<K, Lead> leads = new ConcurrentHashMap<>();

  /** One query's work, which others may await until it is closed. */
  public final class Lead implements AutoCloseable {
    private final K key;
    private final Query query;
    private final long beganNanos = Time.nanos();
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

    /**
     * Does a step that each waiter will have to do too, and that they await only if it is brief.
     */
    public <T extends @Nullable Object> T ownStep(Supplier<T> step) {
      patienceLooks = BRIEF_LOOKS;
      try {
        return step.get();
      } finally {
        patienceLooks = MOST_STILL_LOOKS;
      }
    }

    /** The query as it must run, so that waiters see it at work. */
    public Query query() {
      return query(() -> {});
    }

    /**
     * The query as it must run, with a task for its fiber at each sign of life, once it has been
     * waited for.
     */
    public Query query(Runnable whileAwaited) {
      return query.heldBy(
          new Watched(
              query.congestion(),
              () -> {
                beats.incrementAndGet();
                if (awaited) {
                  whileAwaited.run();
                }
              }));
    }

    /** False while another client's limit holds it back. */
    private boolean suitsCaller() {
      return account == Fiber.account() || !account.isHeldBack();
    }

    /**
     * Whether it is unlikely to end in time for a waiter. Only its age tells how long it will take,
     * so a waiter that is too old for a quick refusal stays until its time is nearly up.
     */
    private boolean outlasts(Query waiter, boolean atWork) {
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(Time.nanos() - beganNanos);
      return waiter.deadline().remainingMillis()
          < (atWork && waiter.congestion().mayRefuse()
              ? 2 * ageMillis
              : ageMillis / 8 + 2 * LOOK_MILLIS);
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

  private record Watched(Congestion own, Runnable beat) implements Congestion {
    @Override
    public boolean asks(
        String store, Runnable beforeWaiting, UnaryOperator<HindsightException> explain) {
      return own.asks(store, beforeWaiting, explain);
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
      beat.run();
      return own.worked(remoteNanos);
    }

    @Override
    public <T> T waitForOthers(Supplier<T> wait) {
      return own.waitForOthers(wait);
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

  /** Whether there is work on a key that the caller could wait for. */
  public boolean isUnderWay(K key) {
    Lead lead = leads.get(key);
    return lead != null && lead.suitsCaller();
  }

  /** Announces a query's work. Only the first for a key is waited for, unless that is held back. */
  public Lead lead(K key, Query query) {
    Lead lead = new Lead(key, query);
    leads.merge(key, lead, (first, _) -> first.suitsCaller() ? first : lead);
    return lead;
  }

  /**
   * Waits for the work on a key, if there is any by a query that passes a test, and says whether
   * that has ended. It gives up on work that stands still, which may be waiting for the caller's
   * own permit, or for a slow client, and on work that another client's limit holds back.
   *
   * @throws Refusal if the work is unlikely to end before the query's deadline
   */
  public boolean await(K key, Query query, Predicate<Query> useful) {
    return await(key, query, useful, Long.MAX_VALUE);
  }

  /** Waits for the work on a key for about so long at most, and says whether it has ended. */
  public boolean await(K key, Query query, Predicate<Query> useful, long mostMillis) {
    Lead lead = leads.get(key);
    if (lead == null || !lead.suitsCaller() || !useful.test(lead.query)) {
      return false;
    }
    lead.awaited = true;
    return query.congestion().waitForOthers(() -> follow(lead, query, mostMillis));
  }

  private boolean follow(Lead lead, Query query, long mostMillis) {
    boolean hasNoQuickerWay = mostMillis >= query.deadline().remainingMillis();
    long looks = mostMillis / LOOK_MILLIS;
    for (int still = 0; still < lead.patienceLooks; ) {
      long before = lead.beats.get();
      if (Fiber.await(
          lead.ended.copy().completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS))) {
        return true;
      }
      still = lead.beats.get() == before ? still + 1 : 0;
      if (hasNoQuickerWay && !query.deadline().isCancelled() && lead.outlasts(query, still == 0)) {
        if (lead.patienceLooks < MOST_STILL_LOOKS) {
          return false;
        }
        throw new Refusal("what this query needs is being computed, and will not be ready in time");
      }
      query.deadline().check();
      if (!lead.suitsCaller() || --looks <= 0) {
        return false;
      }
    }
    leads.remove(lead.key, lead);
    return false;
  }
}
