package dev.hindsight.views;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.query.cache.SharedWork;
import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.CpuAccount;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Pace;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fills the partitions of a view: each once, by a query that needs it or else in the background.
 */
final class Fills {
  /** Of a query's time, the part that a fill with residual filters may be expected to take. */
  private static final double FILL_SHARE = 0.25;

  /** A fill may not cost a query more than so many of its own runs, in work or in waiting. */
  private static final double FILL_RUNS = 20;

  private static final double LEAST_FILL_MICROS = 50_000;

  private static final int MOST_UNFILLED = 4096;
  private static final long LATE_FILL_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** New partitions, and the rows that were read from them if they are all that a query needs. */
  record Filled(Map<List<Term>, CachedPartition> partitions, boolean suffice, @Nullable Rows rows) {
    static final Filled NOTHING = new Filled(Map.of(), false, null);
  }

  private final Definition definition;
  private final ViewContext context;
  private final Partitions partitions;
  private final ViewMaintenance maintenance;
  private final Balance balance;
  private final SharedWork<List<Term>> fills = new SharedWork<>();
  private final Set<List<Term>> fillingLate = ConcurrentHashMap.newKeySet();

  /** The hashes of the keys that a query has come for, and not yet filled. */
  private final Set<Integer> wanted = ConcurrentHashMap.newKeySet();

  /** The hashes of the keys whose fill is too much for a query. It is made only if they recur. */
  private final Set<Integer> tooDear = ConcurrentHashMap.newKeySet();

  /** For those whose fill has failed. */
  private final Map<Integer, Backoff> rests = new ConcurrentHashMap<>();

  Fills(
      Definition definition,
      ViewContext context,
      Partitions partitions,
      ViewMaintenance maintenance,
      Balance balance) {
    this.definition = definition;
    this.context = context;
    this.partitions = partitions;
    this.maintenance = maintenance;
    this.balance = balance;
  }

  /**
   * Hears of a query before admission does. Waits for the fill of its first missing partition, and
   * says whether there was one. If an earlier query has come for that in vain, because it was
   * refused or ran out of time, the fill is begun in the background.
   */
  boolean arrived(Query query, List<List<Term>> keys, Term[] parameters) {
    List<Term> missing = partitions.firstMissing(keys);
    if (missing == null) {
      return false;
    }
    if (!fills.isUnderWay(missing) && !bounded(wanted).add(missing.hashCode())) {
      fillLate(keys, parameters);
    }
    return awaitFill(query, missing);
  }

  private boolean awaitFill(Query query, List<Term> key) {
    if (!fills.isUnderWay(key)) {
      return false;
    }
    query.congestion().followsSlowWork();
    var _ = fills.await(key, query, _ -> true, (long) (mostFillMicros(query) / 1000));
    return true;
  }

  /** Without its residual filters a fill may take far longer than the query would. */
  private double mostFillMicros(Query query) {
    return definition.tested().isEmpty()
        ? Double.POSITIVE_INFINITY
        : Math.min(
            1000 * FILL_SHARE * (double) query.deadline().remainingMillis(),
            Math.max(
                LEAST_FILL_MICROS, FILL_RUNS * context.predictedMicros().applyAsDouble(query)));
  }

  private static Set<Integer> bounded(Set<Integer> hashes) {
    if (hashes.size() >= MOST_UNFILLED) {
      hashes.clear();
    }
    return hashes;
  }

  private boolean isResting(List<Term> key) {
    Backoff backoff = rests.get(key.hashCode());
    return backoff != null && !backoff.isOver();
  }

  /**
   * Fills what a query lacks, or waits for that. Null if the query must run without the view.
   *
   * @param reading reads new partitions while they are still at the query's version
   */
  @Nullable Filled complete(
      Runner query,
      List<List<Term>> keys,
      Function<Map<List<Term>, CachedPartition>, @Nullable Rows> reading) {
    List<Term> missing = partitions.firstMissing(keys);
    if (missing != null && awaitFill(query.like(), missing)) {
      missing = partitions.firstMissing(keys);
    }
    if (missing == null) {
      return Filled.NOTHING;
    }
    if (isResting(missing) || fills.isUnderWay(missing)) {
      return null;
    }
    if (tooDear.contains(missing.hashCode())) {
      fillLate(keys, query.parameters());
      return null;
    }
    long start = Fiber.computingNanos();
    SharedWork<List<Term>>.Lead lead = fills.lead(missing, query.like());
    Map<List<Term>, CachedPartition> filled = new HashMap<>();
    try (lead;
        PriorityBoost.Claim haste = context.priorityBoost().claim();
        Growth growth = new Growth(context)) {
      fillMissing(
          keys,
          new Runner(
              query.engine(),
              lead.query(haste::tryHasten),
              query.parameters(),
              mostFillMicros(query.like()),
              growth),
          filled,
          false);
      boolean alone = filled.keySet().containsAll(keys);
      Rows rows = alone ? lead.ownStep(() -> reading.apply(filled)) : null;
      keep(filled, query.like());
      return new Filled(filled, alone, rows);
    } catch (Runner.OverBudget _) {
      bounded(tooDear).add(missing.hashCode());
      balance.keptUp(Fiber.computingNanos() - start);
      return null;
    } catch (HindsightException failure) {
      if (TooLarge.mayBe(failure)) {
        failed(missing, Fiber.computingNanos() - start);
        return null;
      }
      if (lead.wasAwaited()
          && (failure instanceof Refusal
              || failure.code() == ErrorCode.DEADLINE
              || failure.code() == ErrorCode.CANCELLED)) {
        fillLate(keys, query.parameters());
      }
      throw failure;
    }
  }

  /** The other partitions stay, unless the terms that it leaves behind outweigh them. */
  private void failed(List<Term> key, long nanos) {
    bounded(rests.keySet());
    rests.computeIfAbsent(key.hashCode(), _ -> new Backoff()).begin();
    balance.keptUp(nanos);
    if (partitions.isMostlyUnusedTerms()) {
      balance.failed();
    }
  }

  private void fillMissing(
      List<List<Term>> keys, Runner runner, Map<List<Term>, CachedPartition> into, boolean ahead) {
    for (List<Term> key : keys) {
      if (!partitions.byKey().containsKey(key) && !into.containsKey(key)) {
        into.put(key, fill(key, runner, ahead));
      }
    }
  }

  /**
   * Fills partitions for no request, if few others are, at the cost of the caller's client and at
   * its pace. A fill that takes longer than its queries wait would otherwise begin again and again,
   * and never end.
   */
  private void fillLate(List<List<Term>> keys, Term[] parameters) {
    EventExecutor loop = Fiber.currentLoop();
    CpuAccount client = Fiber.account();
    Pace pace = Fiber.pace();
    List<Term> missing = partitions.firstMissing(keys);
    if (loop == null || missing == null || isResting(missing)) {
      return;
    }
    PriorityBoost.Claim haste = context.priorityBoost().claim();
    if (!haste.tryTake() || !fillingLate.add(missing)) {
      haste.close();
      return;
    }
    SharedWork<List<Term>>.Lead lead = leadForNoRequest(missing);
    var _ =
        Fiber.start(
            loop,
            () -> {
              Fiber.join(new ClientShare(client));
              Fiber.keepPace(pace);
              try (haste) {
                haste.tryHasten();
                fillForNoRequest(keys, parameters, lead, missing, false);
              } finally {
                fillingLate.remove(missing);
              }
              return true;
            });
  }

  /** Fills partitions that no query has come for yet, unless one has since. In a fiber. */
  void fillAhead(List<List<Term>> keys, Term[] parameters) {
    List<Term> missing = partitions.firstMissing(keys);
    if (missing != null && !isResting(missing) && !fills.isUnderWay(missing)) {
      fillForNoRequest(keys, parameters, leadForNoRequest(missing), missing, true);
    }
  }

  private SharedWork<List<Term>>.Lead leadForNoRequest(List<Term> key) {
    return fills.lead(key, maintenance.atLatest(LATE_FILL_MILLIS).like());
  }

  /** Once a query waits for it, it may go before other heavy work. */
  private void fillForNoRequest(
      List<List<Term>> keys,
      Term[] parameters,
      SharedWork<List<Term>>.Lead lead,
      List<Term> missing,
      boolean ahead) {
    long start = Fiber.computingNanos();
    try (lead;
        PriorityBoost.Claim haste = context.priorityBoost().claim();
        Growth growth = new Growth(context)) {
      Query query = lead.query(haste::tryHasten);
      Map<List<Term>, CachedPartition> filled = new HashMap<>();
      fillMissing(
          keys, new Runner(context.engine(), query, parameters).charging(growth), filled, ahead);
      keep(filled, query);
    } catch (HindsightException _) {
      failed(missing, Fiber.computingNanos() - start);
    }
  }

  private void keep(Map<List<Term>, CachedPartition> filled, Query query) {
    maintenance.keep(filled, query);
    filled.keySet().forEach(key -> wanted.remove(key.hashCode()));
  }

  private CachedPartition fill(List<Term> key, Runner query, boolean ahead) {
    long start = Fiber.computingNanos();
    long[] booked = {0};
    Runner runner = query;
    for (int i = 0; i < definition.lifted().size(); i++) {
      runner = runner.with(definition.lifted().get(i), key.get(i));
    }
    Partition partition =
        definition
            .form()
            .fill(
                runner,
                key.size() > definition.lifted().size(),
                partitions.dictionary(),
                bytes -> {
                  if (bytes + partitions.dictionary().bytes()
                      > context.settings().limitBytes() / 2) {
                    throw new TooLarge();
                  }
                  query.growth().keep(bytes - booked[0]);
                  booked[0] = bytes;
                });
    long nanos = Fiber.computingNanos() - start;
    balance.filled(nanos, ahead);
    return new CachedPartition(key, query.parameters(), partition, nanos, ahead);
  }
}
