package dev.hindsight.views;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds all partitions of a view at one version, and moves them to that of each reader in turn. */
final class ViewMaintenance {
  /**
   * A query runs by itself if one other holds the view for this long, and for a few of its runs.
   */
  private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int PATIENCE_RUNS = 10;

  /** An older query runs by itself: all others would wait for the way there and back. */
  private static final int MOST_VERSIONS_BACK = 2048;

  /** What is remembered of a partition that was dropped because it could not follow a change. */
  record Emptied(List<Term> key, Term[] parameters, long readAtNanos) {}

  private final Definition definition;
  private final ViewContext context;
  private final RecentChanges log;
  private final Runner model;
  private final QueryBlocks blocks;
  private final Partitions partitions;
  private final Balance balance;
  private final FiberMutex fiberMutex = new FiberMutex();
  private final AtomicReference<List<Emptied>> emptied = new AtomicReference<>(List.of());
  private final AtomicBoolean isCatchingUp = new AtomicBoolean();
  private volatile Catalog at;
  private volatile long movedAtNanos = Time.nanos();

  ViewMaintenance(
      Definition definition,
      ViewContext context,
      RecentChanges log,
      Runner first,
      Partitions partitions,
      Balance balance) {
    this.definition = definition;
    this.context = context;
    this.log = log;
    this.partitions = partitions;
    this.balance = balance;
    at = first.catalog();
    blocks = QueryBlocks.of(first.like().shape());
    model = first.forUpkeep(at, 0);
  }

  /** The value that a fixed parameter has in all of the view's queries. */
  Term constant(int parameter) {
    return model.parameters()[parameter];
  }

  long version() {
    return at.version();
  }

  /** Runs queries for no request, at the newest version. */
  Runner atLatest(long millis) {
    return model.forUpkeep(log.latest(), millis);
  }

  /** Reads at a query's version. Null if the view cannot be there, or not soon enough. */
  @Nullable Rows readAt(Query query, List<Term> key, Supplier<@Nullable Rows> reading) {
    if (isCatchingUp.get()) {
      return null;
    }
    long patience = patienceNanos(query, partitions.byKey().get(key));
    try {
      return fiberMutex.take(
          patience, () -> moveTo(query.catalog(), patience) ? reading.get() : null);
    } catch (Difference.TooSlow _) {
      keepUpLater();
      return null;
    }
  }

  /** A query that gives up must still have the time to run by itself. */
  private static long patienceNanos(Query query, @Nullable CachedPartition needed) {
    return Math.min(
        LEAST_PATIENCE_NANOS + (needed == null ? 0 : PATIENCE_RUNS * needed.fillNanos),
        TimeUnit.MILLISECONDS.toNanos(query.deadline().remainingMillis()) / 2);
  }

  /**
   * Takes in the partitions that a query has filled. After a long fill they do most of their
   * catching up out of turn.
   */
  void keep(Map<List<Term>, CachedPartition> filled, Query query) {
    long patience = patienceNanos(query, filled.values().stream().findAny().orElse(null));
    try {
      keep(filled, query.catalog(), patience);
    } catch (Difference.TooSlow _) {
      keepUpLater();
    }
  }

  private void keep(Map<List<Term>, CachedPartition> filled, Catalog filledAt, long patience) {
    Catalog ahead = at;
    boolean behind = ahead.version() > filledAt.version();
    if (behind && !bring(filled, filledAt, ahead, patience)) {
      return;
    }
    Catalog reached = behind ? ahead : filledAt;
    var _ =
        fiberMutex.take(
            patience,
            () -> {
              if (at.version() > reached.version()
                  ? bring(filled, reached, at, patience)
                  : moveTo(reached, patience)) {
                filled.values().forEach(partitions::keep);
              }
              return true;
            });
  }

  /** Brings it up to date if no query has for so long: its version must stay readable. */
  void keepUp(long idleNanos) {
    if (Time.nanos() - movedAtNanos >= idleNanos && fiberMutex.isFree()) {
      var _ = fiberMutex.take(LEAST_PATIENCE_NANOS, () -> moveTo(log.latest(), Long.MAX_VALUE));
    }
  }

  /** Has a fiber of its own do the upkeep that was too much for a query. */
  private void keepUpLater() {
    EventExecutor loop = Fiber.currentLoop();
    if (loop != null && isCatchingUp.compareAndSet(false, true)) {
      var _ =
          Fiber.start(
              loop,
              () -> {
                try {
                  return fiberMutex.take(Long.MAX_VALUE, () -> moveTo(log.latest(), Long.MAX_VALUE))
                      != null;
                } finally {
                  isCatchingUp.set(false);
                }
              });
    }
  }

  /** Says whether it is now at that version. What cannot be brought forward is dropped. */
  private boolean moveTo(Catalog target, long patienceNanos) {
    if (at.version() - target.version() > MOST_VERSIONS_BACK) {
      return false;
    }
    if (target.version() != at.version()
        && !partitions.byKey().isEmpty()
        && !bring(partitions.byKey(), at, target, patienceNanos)) {
      if (target.version() < at.version()) {
        return false;
      }
      reset();
    }
    at = target;
    movedAtNanos = Time.nanos();
    return true;
  }

  /**
   * The partitions that a change has emptied and that were read since a time, the latest first. It
   * gives each once, and none before the serving copy has that change.
   */
  List<Emptied> takeEmptied(long sinceNanos) {
    if (emptied.get().isEmpty() || !isCopied(log.latest())) {
      return List.of();
    }
    return emptied.getAndSet(List.of()).stream()
        .filter(each -> each.readAtNanos - sinceNanos > 0)
        .sorted(Comparator.comparingLong(each -> sinceNanos - each.readAtNanos))
        .toList();
  }

  /** A partition that nobody has read since its fill is not worth another. */
  private void reset() {
    List<Emptied> read =
        partitions.all().stream()
            .filter(cached -> cached.hits > 0)
            .map(cached -> new Emptied(cached.key, cached.parameters, cached.readAtNanos))
            .toList();
    if (!read.isEmpty()) {
      emptied.set(read);
    }
    partitions.byKey().values().forEach(partitions::drop);
    balance.reset();
  }

  /**
   * Takes some partitions from one version to another, or says false. They are then as they were,
   * or dropped.
   */
  private boolean bring(
      Map<List<Term>, CachedPartition> some, Catalog from, Catalog to, long patienceNanos) {
    long start = Fiber.computingNanos();
    long worthNanos =
        Math.max(
            partitions.fillNanos(),
            some.values().stream().limit(1).mapToLong(cached -> cached.fillNanos).sum());
    try (Growth growth = new Growth(context)) {
      Difference difference =
          Difference.between(
              from,
              to,
              log,
              definition,
              model.charging(growth),
              worthNanos,
              isCopied(from) && isCopied(to),
              patienceNanos);
      return difference != null && tryApply(difference, some, growth);
    } finally {
      balance.keptUp(Fiber.computingNanos() - start);
    }
  }

  private boolean tryApply(
      Difference difference, Map<List<Term>, CachedPartition> some, Growth growth) {
    try {
      apply(difference, some, growth);
      return true;
    } catch (RuntimeException | Error halfApplied) {
      // New partitions are brought up out of turn, while others read those that are kept.
      some.values().forEach(partitions::drop);
      if (halfApplied instanceof TooLarge) {
        return false;
      }
      throw halfApplied;
    }
  }

  private boolean isCopied(Catalog version) {
    Query query = model.like();
    return blocks.isLocal(version, query.stores(), query.copy().at(version).coverage());
  }

  private void apply(Difference difference, Map<List<Term>, CachedPartition> some, Growth growth) {
    Collection<CachedPartition> reached =
        definition.narrowing().isEmpty() || difference.keys().isEmpty()
            ? difference.keys().stream().map(some::get).filter(Objects::nonNull).toList()
            : some.values();
    for (CachedPartition cached : reached) {
      if (difference.give(
          cached.key.subList(0, definition.lifted().size()),
          (row, counts) -> cached.partition.add(row, counts, growth))) {
        cached.rows = null;
        partitions.reweigh(cached);
      }
    }
  }
}
