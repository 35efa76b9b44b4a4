package dev.hindsight.views;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.query.Query;
import dev.hindsight.query.cache.SharedWork;
import dev.hindsight.query.plan.Outline;
import dev.hindsight.wire.CpuAccount;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Share;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The partitions of one subquery that have been asked for, all exact at one version. */
final class View {

  /** More than the terms of any partition take. */
  private static final int TERM_BYTES_PER_BYTE = 16;

  /** Of a query's time, the part that a fill with residual filters may be expected to take. */
  private static final double FILL_SHARE = 0.25;

  /** Nor may it cost the query more than so many of its own runs, in work or in waiting. */
  private static final double FILL_RUNS = 20;

  private static final double LEAST_FILL_MICROS = 50_000;

  /**
   * A query runs by itself if one other holds the view for this long, and for a few of its runs.
   */
  private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int PATIENCE_RUNS = 10;
  private static final int MOST_UNFILLED = 4096;

  /** An older query runs by itself: all others would wait for the way there and back. */
  private static final int MOST_VERSIONS_BACK = 2048;

  private static final long LATE_FILL_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** A partition, and what it is worth. */
  static final class Kept {
    final List<Term> key;
    final Partition partition;
    final long fillNanos;
    volatile long bytes;
    volatile long readAtNanos = System.nanoTime();
    volatile int hits;

    /** The last rows that it gave alone, while it has not changed, and the parameters for them. */
    @Nullable Rows rows;

    Term[] rowsFor = {};

    Kept(List<Term> key, Partition partition, long fillNanos) {
      this.key = key;
      this.partition = partition;
      this.fillNanos = fillNanos;
    }

    /** What it saves for each byte, going by how often and how lately it has been read. */
    double worth(long nowNanos) {
      return (double) fillNanos
          * (hits + 0.25)
          / (double) (bytes + 1)
          / (1 + (double) (nowNanos - readAtNanos) / 1e10);
    }

    long weigh() {
      return 200
          + Terms.bytesHeldBy(key)
          + partition.bytes()
          + (rows == null ? 0 : rows.packed().bytes().length);
    }
  }

  private final Definition definition;
  private final Shared shared;
  private final ChangeLog log;
  private final Runner model;
  private final Dictionary dictionary = new Dictionary();
  private final Map<List<Term>, Kept> partitions = new ConcurrentHashMap<>();
  private final SharedWork<List<Term>> fills = new SharedWork<>();
  private final Set<List<Term>> fillingLate = ConcurrentHashMap.newKeySet();

  /** The hashes of the keys that a query has come for, and not yet filled. */
  private final Set<Integer> wanted = ConcurrentHashMap.newKeySet();

  /** The same for those whose fill is too much for a query. It is made only if they recur. */
  private final Set<Integer> tooDear = ConcurrentHashMap.newKeySet();

  /** For those whose fill has failed. */
  private final Map<Integer, Rest> rests = new ConcurrentHashMap<>();

  private final Outline outline;
  private final Turn turn = new Turn();
  private final Balance balance;
  private final AtomicLong partitionBytes = new AtomicLong();
  private final AtomicLong heldFillNanos = new AtomicLong();
  private volatile Catalog at;
  private volatile long movedAtNanos = System.nanoTime();
  private volatile long askedAtNanos = System.nanoTime();

  /** A view for the graphs, rights and fixed constants of one query. */
  View(Definition definition, Shared shared, ChangeLog log, Runner first) {
    this.definition = definition;
    this.shared = shared;
    this.log = log;
    at = first.catalog();
    outline = Outline.of(first.like().shape());
    model = first.forUpkeep(at, 0);
    balance = new Balance(shared.totals(), shared.settings().firstCreditNanos());
  }

  Definition definition() {
    return definition;
  }

  Balance balance() {
    return balance;
  }

  long version() {
    return at.version();
  }

  long askedAtNanos() {
    return askedAtNanos;
  }

  Collection<Kept> partitions() {
    return partitions.values();
  }

  long bytes() {
    return partitionBytes.get() + dictionary.bytes();
  }

  /** Terms stay when the partitions that used them go, and only a new view is rid of them. */
  boolean isMostlyUnusedTerms() {
    return dictionary.bytes() > TERM_BYTES_PER_BYTE * partitionBytes.get();
  }

  boolean has(List<List<Term>> keys) {
    return partitions.keySet().containsAll(keys);
  }

  /**
   * Hears of a query before admission does. Waits for the fill of its first missing partition, and
   * says whether there was one. If an earlier query has come for that in vain, because it was
   * refused or ran out of time, the fill is begun in the background.
   */
  boolean arrived(Query query, List<List<Term>> keys, Term[] parameters) {
    List<Term> missing = firstMissing(keys);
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
    var _ = fills.await(key, query, _ -> true, (long) (mostFillMicros(query) / 1000));
    return true;
  }

  /** Without its residual filters a fill may take far longer than the query would. */
  private double mostFillMicros(Query query) {
    return definition.tested().isEmpty()
        ? Double.POSITIVE_INFINITY
        : Math.min(
            1000 * FILL_SHARE * (double) query.deadline().remainingMillis(),
            Math.max(LEAST_FILL_MICROS, FILL_RUNS * shared.predictedMicros().applyAsDouble(query)));
  }

  private static Set<Integer> bounded(Set<Integer> hashes) {
    if (hashes.size() >= MOST_UNFILLED) {
      hashes.clear();
    }
    return hashes;
  }

  private boolean isResting(List<Term> key) {
    Rest rest = rests.get(key.hashCode());
    return rest != null && !rest.isOver();
  }

  private @Nullable List<Term> firstMissing(List<List<Term>> keys) {
    for (List<Term> key : keys) {
      if (!partitions.containsKey(key)) {
        return key;
      }
    }
    return null;
  }

  /** The subquery's rows at a query's version, or null if the query must find them itself. */
  @Nullable Rows rows(Runner query, List<List<Term>> keys) {
    askedAtNanos = System.nanoTime();
    List<Term> missing = firstMissing(keys);
    if (missing != null && awaitFill(query.like(), missing)) {
      missing = firstMissing(keys);
    }
    if (missing == null) {
      return readInTurn(query, keys, Map.of());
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
    Map<List<Term>, Kept> filled = new HashMap<>();
    try (lead;
        Haste.Claim haste = shared.haste().claim();
        MemoryAccount.Holding memory =
            query.like().congestion().memory(MemoryAccount.PROCESS).open()) {
      fillMissing(
          keys,
          new Runner(
              query.engine(),
              lead.query(haste::tryHasten),
              query.parameters(),
              mostFillMicros(query.like())),
          memory,
          filled);
      boolean alone = filled.keySet().containsAll(keys);
      Rows rows = alone ? lead.ownStep(() -> read(keys, filled, filled, query)) : null;
      keep(filled, query.catalog());
      if (alone) {
        return rows;
      }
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
          && (failure.code() == ErrorCode.DEADLINE || failure.code() == ErrorCode.CANCELLED)) {
        fillLate(keys, query.parameters());
      }
      throw failure;
    }
    return readInTurn(query, keys, filled);
  }

  /** The other partitions stay, unless the terms that it leaves behind outweigh them. */
  private void failed(List<Term> key, long nanos) {
    bounded(rests.keySet());
    rests.computeIfAbsent(key.hashCode(), _ -> new Rest()).begin();
    balance.keptUp(nanos);
    if (isMostlyUnusedTerms()) {
      balance.failed();
    }
  }

  private @Nullable Rows readInTurn(
      Runner query, List<List<Term>> keys, Map<List<Term>, Kept> filled) {
    Kept first = partitions.get(keys.getFirst());
    return turn.take(
        patienceNanos(first),
        () -> moveTo(query.catalog()) ? read(keys, partitions, filled, query) : null);
  }

  private static long patienceNanos(@Nullable Kept needed) {
    return LEAST_PATIENCE_NANOS + (needed == null ? 0 : PATIENCE_RUNS * needed.fillNanos);
  }

  private void fillMissing(
      List<List<Term>> keys,
      Runner runner,
      MemoryAccount.Holding memory,
      Map<List<Term>, Kept> into) {
    for (List<Term> key : keys) {
      if (!partitions.containsKey(key) && !into.containsKey(key)) {
        into.put(key, fill(key, runner, memory));
      }
    }
  }

  /**
   * Fills partitions for no request, if few others are, at the cost of the caller's client. A fill
   * that takes longer than its queries wait would otherwise begin again and again, and never end.
   */
  private void fillLate(List<List<Term>> keys, Term[] parameters) {
    EventExecutor loop = Fiber.currentLoop();
    CpuAccount client = Fiber.account();
    List<Term> missing = firstMissing(keys);
    if (loop == null || missing == null || isResting(missing)) {
      return;
    }
    Haste.Claim haste = shared.haste().claim();
    if (!haste.tryTake() || !fillingLate.add(missing)) {
      haste.close();
      return;
    }
    Query query = model.forUpkeep(log.latest(), LATE_FILL_MILLIS).like();
    SharedWork<List<Term>>.Lead lead = fills.lead(missing, query);
    var _ =
        Fiber.start(
            loop,
            () -> {
              Fiber.join(new Share(client));
              try (lead;
                  haste;
                  MemoryAccount.Holding memory = MemoryAccount.PROCESS.open()) {
                haste.tryHasten();
                Map<List<Term>, Kept> filled = new HashMap<>();
                fillMissing(
                    keys, new Runner(model.engine(), lead.query(), parameters), memory, filled);
                keep(filled, query.catalog());
              } catch (HindsightException _) {
                failed(missing, Fiber.computingNanos());
              } finally {
                fillingLate.remove(missing);
              }
              return true;
            });
  }

  /** Takes in new partitions. After a long fill they do most of their catching up out of turn. */
  private void keep(Map<List<Term>, Kept> filled, Catalog filledAt) {
    Catalog ahead = at;
    boolean behind = ahead.version() > filledAt.version();
    if (behind && !bring(filled, filledAt, ahead)) {
      return;
    }
    Catalog reached = behind ? ahead : filledAt;
    var _ =
        turn.take(
            patienceNanos(filled.values().stream().findAny().orElse(null)),
            () -> {
              if (at.version() > reached.version() ? bring(filled, reached, at) : moveTo(reached)) {
                filled.values().forEach(this::keep);
              }
              return true;
            });
  }

  private Kept fill(List<Term> key, Runner query, MemoryAccount.Holding memory) {
    long start = Fiber.computingNanos();
    long heldBefore = memory.bytes();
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
                dictionary,
                bytes -> {
                  if (bytes + dictionary.bytes() > shared.settings().limitBytes() / 2
                      || !memory.tryResize(heldBefore + bytes)) {
                    throw new TooLarge();
                  }
                });
    long nanos = Fiber.computingNanos() - start;
    balance.filled(nanos);
    return new Kept(key, partition, nanos);
  }

  private void keep(Kept kept) {
    if (partitions.putIfAbsent(kept.key, kept) == null) {
      wanted.remove(kept.key.hashCode());
      heldFillNanos.addAndGet(kept.fillNanos);
      reweigh(kept);
    }
  }

  private void reweigh(Kept kept) {
    long bytes = kept.weigh();
    synchronized (kept) {
      if (partitions.get(kept.key) == kept) {
        partitionBytes.addAndGet(bytes - kept.bytes);
        kept.bytes = bytes;
      }
    }
  }

  /** Any thread may. Returns the bytes that it frees. */
  long drop(Kept kept) {
    synchronized (kept) {
      if (!partitions.remove(kept.key, kept)) {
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

  private @Nullable Rows read(
      List<List<Term>> keys,
      Map<List<Term>, Kept> from,
      Map<List<Term>, Kept> filled,
      Runner query) {
    long start = Fiber.computingNanos();
    List<Kept> all = new ArrayList<>(keys.size());
    for (List<Term> key : keys) {
      Kept kept = from.get(key);
      if (kept == null) {
        return null;
      }
      all.add(kept);
    }
    Kept first = all.getFirst();
    Rows rows =
        all.size() == 1 && Arrays.equals(first.rowsFor, query.parameters()) ? first.rows : null;
    if (rows == null) {
      Constants constants = new Constants(query.parameters(), query.like().deadline());
      rows =
          definition
              .form()
              .read(all.stream().map(kept -> kept.partition).toList(), constants, dictionary);
      if (all.size() == 1) {
        first.rows = rows;
        first.rowsFor = query.parameters();
      }
      all.forEach(this::reweigh);
    }
    long savedNanos = 0;
    for (Kept kept : all) {
      if (kept.partition.isSpent()) {
        drop(kept);
      } else if (rows != null && !filled.containsKey(kept.key)) {
        kept.hits = Math.max(kept.hits, kept.hits + 1);
        kept.readAtNanos = askedAtNanos;
        savedNanos += kept.fillNanos;
      }
    }
    balance.answered(savedNanos, Fiber.computingNanos() - start);
    return rows;
  }

  /** Brings it up to date if no query has for so long: its version must stay readable. */
  void keepUp(long idleNanos) {
    if (System.nanoTime() - movedAtNanos >= idleNanos && turn.isFree()) {
      var _ = turn.take(LEAST_PATIENCE_NANOS, () -> moveTo(log.latest()));
    }
  }

  /** Says whether it is now at that version. What cannot be brought forward is dropped. */
  private boolean moveTo(Catalog target) {
    if (at.version() - target.version() > MOST_VERSIONS_BACK) {
      return false;
    }
    if (target.version() != at.version()
        && !partitions.isEmpty()
        && !bring(partitions, at, target)) {
      if (target.version() < at.version()) {
        return false;
      }
      reset();
    }
    at = target;
    movedAtNanos = System.nanoTime();
    return true;
  }

  private void reset() {
    partitions.values().forEach(this::drop);
    balance.reset();
  }

  /**
   * Takes some partitions from one version to another, or leaves them as they are and says false.
   */
  private boolean bring(Map<List<Term>, Kept> some, Catalog from, Catalog to) {
    long start = Fiber.computingNanos();
    long worthNanos =
        Math.max(
            heldFillNanos.get(),
            some.values().stream().limit(1).mapToLong(kept -> kept.fillNanos).sum());
    Difference difference =
        Difference.between(
            from, to, log, definition, model, worthNanos, isCopied(from) && isCopied(to));
    try {
      if (difference != null) {
        apply(difference, some);
      }
    } catch (RuntimeException | Error halfApplied) {
      reset();
      throw halfApplied;
    }
    balance.keptUp(Fiber.computingNanos() - start);
    return difference != null;
  }

  private boolean isCopied(Catalog version) {
    Query query = model.like();
    return outline.isLocal(version, query.stores(), query.copy().at(version).coverage());
  }

  private void apply(Difference difference, Map<List<Term>, Kept> some) {
    Collection<Kept> reached =
        definition.narrowing().isEmpty() || difference.keys().isEmpty()
            ? difference.keys().stream().map(some::get).filter(Objects::nonNull).toList()
            : some.values();
    for (Kept kept : reached) {
      if (difference.give(kept.key.subList(0, definition.lifted().size()), kept.partition::add)) {
        kept.rows = null;
        reweigh(kept);
      }
    }
  }
}
