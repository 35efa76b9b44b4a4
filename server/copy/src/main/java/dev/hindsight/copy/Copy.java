package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.table.Load;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.writer.protocol.ShardBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One set of compact tables, and what it is exact for at each recent version.
 *
 * <pre>
 * every store in scope:   to be fetched <--> lagging <--> current
 * </pre>
 *
 * <p>The tables count versions of their own, since a lagging store's commits are applied late.
 * Queries never take this object's lock, and nothing that blocks is done under it.
 */
final class Copy {
  private static final Logger LOG = LoggerFactory.getLogger(Copy.class);

  private static final int STUCK_FAILURES = 6;

  /** Queries that were given a state have opened it by then. */
  static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  static final ShardChange EMPTYING =
      ShardChange.of(List.of(ShardChange.EVERY_GRAPH), List.of(), List.of());

  final Path folder;

  final CopyProfile profile;
  final StagedLoads loads = new StagedLoads(this);
  final CopyFiles files = new CopyFiles(this);

  private final Runnable onLag;
  private final RecentStates states = new RecentStates();
  private final Map<Integer, Lag> lags = new HashMap<>();
  private volatile CopyScope scope;
  private volatile CopyScope served;
  private long stores;
  private Catalog heard;
  private Coverage coverage;
  private long shown;
  private volatile @Nullable CompactStore tables;
  private long ownVersion;
  private volatile boolean hasDroppedTerms;

  /** The last catalog whose version has a state. */
  private volatile Catalog published;

  /** The last version at which all of its scope was exact, or -1. */
  private volatile long exactThrough = -1;

  /** Why it follows nothing any more. */
  private volatile @Nullable String ending;

  /** A copy with no tables yet. The callback runs under its lock. */
  Copy(CopyScope scope, Path folder, Catalog heard, Runnable onLag) {
    this(scope, CopyProfile.ofGateway(List.of()), folder, heard, onLag);
  }

  Copy(CopyScope scope, CopyProfile profile, Path folder, Catalog heard, Runnable onLag) {
    this.scope = scope;
    this.profile = profile;
    published = heard;
    this.folder = folder;
    this.heard = heard;
    this.onLag = onLag;
    served = scope;
    coverage = Coverage.NONE;
    stores = scope.anyStores();
    for (Store each : heard.layout().stores()) {
      if ((stores & each.mask()) != 0) {
        lack(each.id()).touchesAll = true;
      }
    }
    reviewCoverage();
  }

  private Lag lack(int id) {
    Lag lag = new Lag(null);
    lag.add(new Lag.Missing(heard), heard);
    lags.put(id, lag);
    return lag;
  }

  private void reviewCoverage() {
    coverage = AppliedScope.of(scope, lags);
    shown = coverage instanceof AppliedScope appliedScope ? ~appliedScope.wholly() : -1L;
  }

  ServingCopy.State at(long version) {
    return states.at(version);
  }

  Catalog published() {
    return published;
  }

  long exactThrough() {
    return exactThrough;
  }

  /** Those of a store's live shards whose subjects it holds. */
  List<Shard> shardsOf(Layout layout, int store) {
    return profile.keys().shardsOf(layout, store);
  }

  /** What it holds, or is fetching. */
  CopyScope scope() {
    return scope;
  }

  /** The scope that it answers for. While it is widened, that is the scope that it had. */
  CopyScope served() {
    return served;
  }

  synchronized boolean isSettledOn(CopyScope wanted) {
    return scope.equals(wanted) && served.equals(wanted);
  }

  synchronized void changed(dev.hindsight.catalog.Change change, Catalog after) {
    if (hasEnded()) {
      return;
    }
    try {
      if (change instanceof CommitRecord record) {
        take(record, after);
      }
      heard = after;
      publish();
    } catch (RuntimeException failure) {
      fail(failure);
    }
  }

  synchronized void jumped(Catalog to) {
    if (!Position.of(heard).leadsTo(to)) {
      end("a start was forced, or a store dropped");
    }
    if (hasEnded()) {
      return;
    }
    for (Store each : to.layout().stores()) {
      if ((stores & each.mask()) != 0
          && shardsOf(to.layout(), each.id()).stream()
              .anyMatch(shard -> to.lastCommit(shard.id()) > heard.version())) {
        Lag lag = lagOf(each.id());
        lag.stall();
        lag.touchesAll = true;
        lag.add(new Lag.Missing(to), to);
      }
    }
    reviewCoverage();
    heard = to;
    publish();
  }

  /** Clears a dropped store's rows. It ends instead if it is still catching up with that store. */
  synchronized void dropped(int id, Catalog after) {
    if (hasEnded() || lags.containsKey(id)) {
      jumped(after);
      return;
    }
    hasDroppedTerms = true;
    ownVersion = requireNonNull(tables).apply(id, EMPTYING, null);
    heard = after;
    publish();
  }

  /** Whether it has outlived a store. It is then neither saved nor lent, and must be replaced. */
  boolean hasDroppedTerms() {
    return hasDroppedTerms;
  }

  private void take(CommitRecord record, Catalog after) {
    Layout layout = after.layout();
    long written = 0;
    for (int shard : record.shards()) {
      written |=
          profile.keys().contains(layout.shard(shard)) ? 1L << layout.shard(shard).store() : 0;
    }
    List<ShardBatch> carried = null;
    for (long rest = written & stores; rest != 0; rest &= rest - 1) {
      int id = Long.numberOfTrailingZeros(rest);
      List<ShardBatch> batches = List.of();
      boolean touched = scope.isTouched(record, id);
      if (touched) {
        carried = carried == null ? ShardBatch.decode(record.carried()) : carried;
        batches = batchesOf(carried, layout, id);
      }
      Lag lag = lags.isEmpty() ? null : lags.get(id);
      CopyScope current = lag == null ? scope : lag.current;
      boolean followed =
          current != null
              && (!(lag == null ? touched : current.isTouched(record, id))
                  || applyAtOnce(id, batches, current));
      if (lag == null && followed) {
        continue;
      }
      lag = lagOf(id);
      // A store's batches are carried all together, or not at all.
      lag.add(
          touched && batches.isEmpty()
              ? new Lag.Missing(after)
              : new Lag.Known(after.version(), record.shards(), batches),
          after);
      if (!followed && (lag.stall() || (touched && lag.touch(record, id)))) {
        reviewCoverage();
      }
    }
  }

  /** Those of a write's batches that are of its share of a store. */
  List<ShardBatch> batchesOf(List<ShardBatch> carried, Layout layout, int store) {
    List<ShardBatch> batches = new ArrayList<>(1);
    for (ShardBatch each : carried) {
      Shard shard = layout.shard(each.shard());
      if (shard.store() == store && profile.keys().contains(shard)) {
        batches.add(each);
      }
    }
    return batches;
  }

  private boolean applyAtOnce(int id, List<ShardBatch> batches, CopyScope held) {
    CompactStore open = tables;
    if (open == null || batches.isEmpty() || !open.isKeepingUp()) {
      return false;
    }
    Load load = null;
    if (StagedLoads.hasFiles(batches) && (load = loads.take(batches, held)) == null) {
      return false;
    }
    ownVersion = open.apply(id, quadsOf(batches, predicate -> held.holds(id, predicate)), load);
    return true;
  }

  /** What one commit's batches do to some predicates, apart from their files. */
  static ShardChange quadsOf(List<ShardBatch> batches, Predicate<Term> wanted) {
    List<Term> cleared = new ArrayList<>(0);
    List<Quad> deletes = new ArrayList<>(0);
    List<Quad> inserts = new ArrayList<>();
    for (ShardBatch part : batches) {
      ShardChange change = ShardChange.decode(new Decoder(part.batch().change()));
      cleared.addAll(change.clearedGraphs());
      keep(wanted, change.deletes(), deletes);
      keep(wanted, change.inserts(), inserts);
    }
    return ShardChange.of(
        cleared.size() > 1 ? cleared.stream().distinct().toList() : cleared, deletes, inserts);
  }

  private static void keep(Predicate<Term> wanted, List<Quad> quads, List<Quad> into) {
    for (Quad quad : quads) {
      if (wanted.test(quad.predicate())) {
        into.add(quad);
      }
    }
  }

  /** The store's lag. A new one starts where the feed has been heard to. */
  private Lag lagOf(int id) {
    Lag lag = lags.get(id);
    if (lag == null) {
      lag = new Lag(Position.of(heard));
      lag.isExact = true;
      lags.put(id, lag);
      onLag.run();
    }
    return lag;
  }

  private void publish() {
    CompactStore open = tables;
    if (open != null && !hasEnded()) {
      states.publish(heard.version(), open, ownVersion, coverage, shown);
      published = heard;
      if (lags.isEmpty()) {
        exactThrough = heard.version();
      }
      profile.onPublish().run();
    }
  }

  /** Takes over the tables. */
  synchronized void open(CompactStore opened) {
    tables = opened;
    ownVersion = opened.appliedVersion();
  }

  @Nullable CompactStore tables() {
    return tables;
  }

  /**
   * Follows another scope, which lies within its own or contains it. It does nothing while a store
   * is being worked on, or a load is about to commit.
   *
   * @return the tables' version from which on no query reads what the scope has lost
   */
  synchronized OptionalLong rescope(CopyScope next) {
    if (hasEnded() || lags.values().stream().anyMatch(lag -> lag.claimed) || !loads.giveWay()) {
      return OptionalLong.empty();
    }
    CopyScope former = scope;
    long gaining = next.storesBeyond(former);
    scope = next;
    stores = next.anyStores();
    lags.keySet().removeIf(id -> (stores >>> id & 1) == 0);
    lags.values()
        .forEach(lag -> lag.current = lag.current == null ? null : lag.current.common(next));
    for (Store each : heard.layout().stores()) {
      if ((gaining & each.mask()) != 0) {
        widen(each.id(), former);
      }
    }
    served = gaining == 0 ? next : served;
    ownVersion = requireNonNull(tables).apply(0, ShardChange.NONE, null);
    reviewCoverage();
    publish();
    onLag.run();
    return OptionalLong.of(ownVersion);
  }

  private void widen(int id, CopyScope former) {
    Lag lag = lags.get(id);
    if (lag == null) {
      lack(id).current = former;
    } else if (lag.current == null || lag.position != null) {
      lag.stall();
      lag.touchesAll = true;
      lag.position = null;
    }
  }

  /** Whether some store is yet to give what was added to the scope, and may soon. */
  synchronized boolean isWidening() {
    return lags.values().stream()
        .anyMatch(lag -> lag.current != null && lag.failures < STUCK_FAILURES);
  }

  /** What follows the feed at once of a store, or null if nothing does. */
  synchronized @Nullable CopyScope current(int id) {
    Lag lag = lags.get(id);
    return lag == null ? scope : lag.current;
  }

  /** Stops following the feed at once with any of a lagging store. */
  synchronized void stall(int id) {
    if (requireNonNull(lags.get(id)).stall()) {
      reviewCoverage();
      publish();
    }
  }

  /** Has a lagging store fetched again. It stays exact for what it was, unless it was widening. */
  synchronized void refetch(int id) {
    stall(id);
    requireNonNull(lags.get(id)).isExact = false;
    requireNonNull(lags.get(id)).position = null;
  }

  /** Drops all rows of a store that must be fetched again, to make room for that. */
  synchronized void forsake(int id) {
    refetch(id);
    requireNonNull(lags.get(id)).touchesAll = true;
    reviewCoverage();
    applyLate(id, EMPTYING, null);
  }

  /**
   * Takes in a store as it was fetched. False if that was too little, since it has stalled.
   *
   * @param current what was not fetched, because it follows the feed; null if all was
   */
  synchronized boolean fetched(int id, @Nullable CopyScope current, Load load, Position position) {
    if (requireNonNull(lags.get(id)).current != current) {
      return false;
    }
    applyLate(id, current == null ? EMPTYING : ShardChange.NONE, load);
    reached(id, position);
    return true;
  }

  /** Applies a small or staged part of what a lagging store lacks. */
  synchronized void applyLate(int id, ShardChange change, @Nullable Load load) {
    checkOpen();
    ownVersion = requireNonNull(tables).apply(id, change, load);
    publish();
  }

  /** Notes how far a lagging store has been applied. */
  synchronized void reached(int id, Position position) {
    Lag lag = requireNonNull(lags.get(id));
    lag.position = position;
    lag.failures = 0;
    if (profile.isPart()
        && lag.isExact
        && !hasEnded()
        && position.version() > heard.version() - RecentStates.VERSIONS_KEPT) {
      states.publish(position.version(), requireNonNull(tables), ownVersion, scope, -1L);
      exactThrough = Math.max(exactThrough, position.version());
      profile.onPublish().run();
    }
  }

  /** Whether it has been exact, and every store that lags is on its way from there. */
  synchronized boolean isFollowing() {
    return !hasEnded() && !isStuck() && lags.values().stream().allMatch(lag -> lag.isExact);
  }

  synchronized @Nullable Position position(int id) {
    return requireNonNull(lags.get(id)).position;
  }

  /** What a lagging store needs next. If nothing, it is current from now on. */
  synchronized Lag.@Nullable Entry nextOrCurrent(int id) {
    Lag.Entry next = requireNonNull(lags.get(id)).next();
    if (next == null) {
      lags.remove(id);
      reviewCoverage();
      publish();
    }
    return next;
  }

  /** The lagging stores that nobody works on, and that are due. The caller now does. */
  synchronized List<Integer> claimLagging() {
    List<Integer> claimed = new ArrayList<>();
    long now = Time.nanos();
    lags.forEach(
        (id, lag) -> {
          if (!hasEnded() && !lag.claimed && now - lag.retryAtNanos >= 0) {
            lag.claimed = true;
            claimed.add(id);
          }
        });
    return claimed;
  }

  /**
   * Ends a claim that did not succeed. Each failure in a row puts the next try off for longer.
   *
   * @param leastNanos how long at least
   */
  synchronized void retryLater(int id, long leastNanos) {
    Lag lag = requireNonNull(lags.get(id));
    lag.claimed = false;
    long pauseNanos = TimeUnit.MILLISECONDS.toNanos(50L << Math.min(7, lag.failures++));
    lag.retryAtNanos = Time.nanos() + Math.max(leastNanos, pauseNanos);
  }

  /** The mask of the stores that lag. */
  synchronized long lagging() {
    return lags.keySet().stream().mapToLong(id -> 1L << id).sum();
  }

  /** Whether some store has failed to catch up, again and again. */
  synchronized boolean isStuck() {
    return lags.values().stream().anyMatch(lag -> lag.failures >= STUCK_FAILURES);
  }

  /** Where the copy stands if no store lags or was dropped, and otherwise null. */
  synchronized @Nullable Position positionIfCurrent() {
    return lags.isEmpty() && !hasEnded() && !hasDroppedTerms ? Position.of(heard) : null;
  }

  synchronized Catalog heard() {
    return heard;
  }

  long bytes() {
    CompactStore open = tables;
    return open == null ? 0 : open.bytes();
  }

  void fail(Throwable cause) {
    if (!hasEnded()) {
      LOG.warn("The serving copy is given up: {}", cause.toString());
      end("it failed");
    }
  }

  /** From now on it follows nothing. What it has published stays true. */
  void end(String why) {
    if (!hasEnded()) {
      ending = why;
    }
  }

  boolean hasEnded() {
    return ending != null;
  }

  /** Why it has ended, or null. */
  @Nullable String ending() {
    return ending;
  }

  void checkOpen() {
    if (hasEnded()) {
      throw new HindsightException(ErrorCode.CANCELLED, "the copy is no longer wanted");
    }
  }
}
