package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.query.cache.SharedWork;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The partitions of one subquery that have been asked for, all exact at one version. */
final class View {
  private static final long UPKEEP_MILLIS = 2000;

  /**
   * About what one value of the anchor costs. Past the cost of all fills, filling again is cheaper.
   */
  private static final long ANCHOR_NANOS = 10_000;

  /** More than the terms of any partition take. */
  private static final int TERM_BYTES_PER_BYTE = 16;

  private static final int LEAST_ANCHORS = 4096;
  private static final int MOST_ANCHORS = 1 << 17;
  private static final int MOST_CHANGED_ROWS = 1 << 19;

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

  /** The subquery's rows at a query's version, or null if the query must find them itself. */
  @Nullable Rows rows(Runner query, List<List<Term>> keys) {
    askedAtNanos = System.nanoTime();
    List<Term> missing =
        keys.stream().filter(key -> !partitions.containsKey(key)).findFirst().orElse(null);
    if (missing == null || (fills.await(missing, query.like(), _ -> true) && has(keys))) {
      return turn.take(() -> moveTo(query.catalog()) ? read(keys, Map.of(), query) : null);
    }
    try (SharedWork<List<Term>>.Lead lead = fills.lead(missing, query.like());
        MemoryAccount.Holding memory =
            query.like().congestion().memory(MemoryAccount.PROCESS).open()) {
      Map<List<Term>, Kept> filled = new HashMap<>();
      for (List<Term> key : keys) {
        if (!partitions.containsKey(key) && !filled.containsKey(key)) {
          filled.put(
              key, fill(key, new Runner(query.engine(), lead.query(), query.parameters()), memory));
        }
      }
      return turn.take(
          () -> {
            if (moveTo(query.catalog())) {
              filled.values().forEach(this::keep);
            } else if (!filled.keySet().containsAll(keys)) {
              return null;
            }
            return read(keys, filled, query);
          });
    }
  }

  private Kept fill(List<Term> key, Runner query, MemoryAccount.Holding memory) {
    long start = Fiber.computingNanos();
    long heldBefore = memory.bytes();
    Runner runner = query;
    for (int i = 0; i < key.size(); i++) {
      runner = runner.with(definition.lifted().get(i), key.get(i));
    }
    Partition partition =
        definition
            .form()
            .fill(
                runner,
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

  private @Nullable Rows read(List<List<Term>> keys, Map<List<Term>, Kept> filled, Runner query) {
    long start = Fiber.computingNanos();
    List<Kept> all = new ArrayList<>(keys.size());
    for (List<Term> key : keys) {
      Kept kept = filled.getOrDefault(key, partitions.get(key));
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
      var _ = turn.take(() -> moveTo(log.latest()));
    }
  }

  /** Says whether it is now at that version. What cannot be brought forward is dropped. */
  private boolean moveTo(Catalog target) {
    if (target.version() != at.version() && !partitions.isEmpty()) {
      long start = Fiber.computingNanos();
      Map<List<@Nullable Term>, long[]> difference = differenceTo(target);
      if (difference == null && target.version() < at.version()) {
        return false;
      }
      boolean applied = false;
      try {
        if (difference != null) {
          // Additions come first, so that no count is ever negative.
          apply(difference, true);
          apply(difference, false);
          applied = true;
        }
      } finally {
        if (!applied) {
          partitions.values().forEach(this::drop);
          balance.reset();
        }
      }
      balance.keptUp(Fiber.computingNanos() - start);
    }
    at = target;
    movedAtNanos = System.nanoTime();
    return true;
  }

  /**
   * How the counts of the feed's rows differ at another version. Null if that is too dear to learn.
   */
  private @Nullable Map<List<@Nullable Term>, long[]> differenceTo(Catalog target) {
    List<ChangeLog.Commit> commits = log.between(at.version(), target.version());
    long worthNanos = heldFillNanos.get();
    long millis =
        UPKEEP_MILLIS
            + TimeUnit.NANOSECONDS.toMillis(Math.min(worthNanos, MOST_ANCHORS * ANCHOR_NANOS));
    Runner then = model.forUpkeep(target, millis);
    Map<List<@Nullable Term>, long[]> difference = new HashMap<>();
    try {
      int most = Math.clamp(worthNanos / ANCHOR_NANOS, LEAST_ANCHORS, MOST_ANCHORS);
      Set<Term> anchors =
          commits == null ? null : definition.anchor().affectedBy(commits, most, then);
      if (anchors == null) {
        return null;
      }
      if (!anchors.isEmpty()) {
        definition.feed().run(then, anchors, MOST_CHANGED_ROWS, row -> count(row, 1, difference));
        definition
            .feed()
            .run(
                model.forUpkeep(at, millis),
                anchors,
                MOST_CHANGED_ROWS,
                row -> count(row, -1, difference));
      }
      return difference;
    } catch (TooLarge | HindsightException _) {
      return null;
    }
  }

  private void count(List<@Nullable Term> row, int sign, Map<List<@Nullable Term>, long[]> into) {
    if (partitions.containsKey(row.subList(0, definition.lifted().size()))) {
      int width = definition.form().counts().size();
      long[] counts =
          into.computeIfAbsent(row.subList(0, row.size() - width), _ -> new long[width]);
      for (int i = 0; i < width; i++) {
        byte[] count = requireNonNull(row.get(row.size() - width + i)).bytes();
        counts[i] += sign * Grouping.countIn(count, 0, count.length);
      }
    }
  }

  private void apply(Map<List<@Nullable Term>, long[]> difference, boolean additions) {
    int keyWidth = definition.lifted().size();
    for (Map.Entry<List<@Nullable Term>, long[]> entry : difference.entrySet()) {
      List<@Nullable Term> row = entry.getKey();
      long[] counts = entry.getValue();
      Kept kept =
          (counts[0] >= 0) == additions && !isNothing(counts)
              ? partitions.get(row.subList(0, keyWidth))
              : null;
      if (kept != null) {
        kept.partition.add(row.subList(keyWidth, row.size()), counts);
        kept.rows = null;
        reweigh(kept);
        Fiber.breathe();
      }
    }
  }

  private static boolean isNothing(long[] counts) {
    for (long count : counts) {
      if (count != 0) {
        return false;
      }
    }
    return true;
  }
}
