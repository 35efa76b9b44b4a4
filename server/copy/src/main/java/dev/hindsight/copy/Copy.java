package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.storage.ShardView;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One merged store, and what it is exact for at each recent version.
 *
 * <pre>
 * every store in scope:   no base --extract or borrow--> lagging <--> current --emptied--> abandoned
 * </pre>
 *
 * <p>The store counts versions of its own, since a lagging store's commits are applied late.
 * Queries take no lock. Nothing that blocks is done under this object's.
 */
final class Copy {
  private static final Logger LOG = LoggerFactory.getLogger(Copy.class);

  /** A query on an older snapshot asks the stores. */
  private static final int VERSIONS_KEPT = 1 << 14;

  private static final int STUCK_FAILURES = 6;

  /**
   * @param shown null for all graphs
   */
  private record State(
      long version,
      ShardStore store,
      long ownVersion,
      Coverage coverage,
      @Nullable Predicate<Term> shown)
      implements ServingCopy.State {
    @Override
    public @Nullable ShardView open(@Nullable Predicate<Term> graphs) {
      try {
        return store.view(
            ownVersion, shown == null ? graphs : graphs == null ? shown : shown.and(graphs));
      } catch (HindsightException _) {
        return null;
      }
    }
  }

  final CopyScope scope;
  final Path folder;
  final LoadFiles loads;

  private final long stores;
  private final Runnable onLag;
  private final AtomicReferenceArray<@Nullable State> states =
      new AtomicReferenceArray<>(VERSIONS_KEPT);
  private final Map<Integer, Lag> lags = new HashMap<>();
  private final Abandoned abandoned = new Abandoned();
  private Catalog heard;
  private Coverage coverage;
  private volatile @Nullable ShardStore store;

  /** Why some store can no longer catch up, so that a new copy is needed. */
  private volatile @Nullable String stranded;

  private boolean inService;
  private volatile boolean ended;
  private final Object saving = new Object();
  private long savedVersion = -1;

  /** A copy with no base yet. The callback runs under its lock. */
  Copy(CopyScope scope, Path folder, LoadFiles loads, Catalog heard, Runnable onLag) {
    this.scope = scope;
    this.folder = folder;
    this.loads = loads;
    this.heard = heard;
    this.onLag = onLag;
    stores = scope.anyStores();
    for (Store each : heard.layout().stores()) {
      if ((stores & each.mask()) != 0) {
        lackBase(each.id());
      }
    }
    coverage = Holdings.of(scope, lags);
  }

  private void lackBase(int id) {
    Lag lag = new Lag(null);
    lag.add(new Lag.Missing(heard), heard);
    lags.put(id, lag);
  }

  ServingCopy.State at(long version) {
    State state = states.get((int) (version % VERSIONS_KEPT));
    return state != null && state.version == version ? state : ServingCopy.State.NONE;
  }

  synchronized void changed(dev.hindsight.catalog.Change change, Catalog after) {
    if (ended) {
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
    if (!Position.of(heard).sharesHistoryWith(to) || !Abandoned.canFollow(heard, to)) {
      end("a start was forced, or a store dropped or emptied");
    }
    if (ended) {
      return;
    }
    followHomes(to, () -> to.homes().listed().keySet().stream());
    for (Store each : to.layout().stores()) {
      if ((stores & ~abandoned.stores() & each.mask()) != 0
          && to.layout().shardsOf(each.id()).stream()
              .anyMatch(shard -> to.lastCommit(shard.id()) > heard.version())) {
        Lag lag = lagOf(each.id());
        lag.touchesAll = true;
        lag.add(new Lag.Missing(to), to);
      }
    }
    coverage = Holdings.of(scope, lags);
    heard = to;
    publish();
  }

  private void take(CommitRecord record, Catalog after) {
    followHomes(after, () -> record.graphs().stream().map(CommitRecord.GraphHome::graph));
    Layout layout = after.layout();
    long written = 0;
    for (int shard : record.shards()) {
      written |= 1L << layout.shard(shard).store();
    }
    List<ShardBatch> carried = null;
    for (long rest = written & stores & ~abandoned.stores(); rest != 0; rest &= rest - 1) {
      int id = Long.numberOfTrailingZeros(rest);
      List<ShardBatch> batches = List.of();
      boolean touched = scope.isTouched(record, id);
      if (touched) {
        carried = carried == null ? ShardBatch.decode(record.carried()) : carried;
        batches = batchesOf(carried, layout, id);
      }
      // A store's batches are carried all together, or not at all.
      boolean missing = touched && batches.isEmpty();
      if (lags.containsKey(id) || missing || (touched && !applyAtOnce(id, batches))) {
        Lag lag = lagOf(id);
        lag.add(
            missing
                ? new Lag.Missing(after)
                : new Lag.Known(after.version(), record.shards(), batches),
            after);
        if (touched && lag.touch(record, id)) {
          coverage = Holdings.of(scope, lags);
        }
      }
    }
  }

  /** An abandoned store lags in everything, for good. */
  private void followHomes(Catalog after, Supplier<Stream<Term>> names) {
    if (after.homes() == heard.homes()) {
      return;
    }
    long before = abandoned.stores();
    abandoned.hear(heard, after, names.get(), stores);
    for (long rest = abandoned.stores() & stores & ~before; rest != 0; rest &= rest - 1) {
      lagOf(Long.numberOfTrailingZeros(rest)).touchesAll = true;
      coverage = Holdings.of(scope, lags);
      strand("a store was emptied");
    }
    if (abandoned.stores() != 0 && !inService) {
      end("a store was emptied");
    }
  }

  /**
   * Deletes the hidden rows, so that the abandoned stores are extracted again. It does nothing
   * while one of them is still being worked on. It blocks; one thread at a time.
   */
  void purge(Consumer<List<Term>> clearer) {
    long hidden;
    ShardView view;
    synchronized (this) {
      hidden = abandoned.stores();
      Predicate<Term> shown = abandoned.shown(heard);
      if (shown == null
          || ended
          || lags.entrySet().stream()
              .anyMatch(lag -> abandoned.has(lag.getKey()) && lag.getValue().claimed)) {
        return;
      }
      ShardStore open = requireNonNull(store);
      view = open.view(open.appliedVersion(), shown.negate());
    }
    clearer.accept(Abandoned.graphsIn(view));
    synchronized (this) {
      // A store that was abandoned meanwhile still has its rows.
      if (abandoned.stores() == hidden) {
        abandoned.clear();
        BitSet.valueOf(new long[] {hidden & stores}).stream().forEach(this::lackBase);
        coverage = Holdings.of(scope, lags);
        publish();
      }
    }
  }

  /** From now on it is worth keeping, even if it can follow only some of its stores. */
  synchronized void enterService() {
    inService = true;
  }

  static List<ShardBatch> batchesOf(List<ShardBatch> carried, Layout layout, int store) {
    List<ShardBatch> batches = new ArrayList<>(1);
    for (ShardBatch each : carried) {
      if (layout.shard(each.shard()).store() == store) {
        batches.add(each);
      }
    }
    return batches;
  }

  private boolean applyAtOnce(int id, List<ShardBatch> batches) {
    ShardStore open = store;
    if (open == null || !open.isKeepingUp()) {
      return false;
    }
    ShardChange change = quadsOf(id, batches);
    ShardChange files = loads.fetched(batches);
    if (files == null || !open.isPrepared(files)) {
      return false;
    }
    open.apply(
        open.appliedVersion() + 1,
        change.withSegments(files.subtractedSegments(), files.addedSegments()));
    loads.applied(batches);
    return true;
  }

  /** What one commit's batches do to the copy, apart from their files. */
  ShardChange quadsOf(int id, List<ShardBatch> batches) {
    Set<Term> cleared = new LinkedHashSet<>();
    List<Quad> deletes = new ArrayList<>();
    List<Quad> inserts = new ArrayList<>();
    for (ShardBatch part : batches) {
      ShardChange change = ShardChange.decode(new Decoder(part.batch().change()));
      if (change.clearedGraphs().contains(ShardChange.EVERY_GRAPH)) {
        // That would clear the other stores too.
        end("a store was emptied");
        checkOpen();
      }
      cleared.addAll(change.clearedGraphs());
      keepHeld(id, change.deletes(), deletes);
      keepHeld(id, change.inserts(), inserts);
    }
    return ShardChange.of(List.copyOf(cleared), deletes, inserts);
  }

  private void keepHeld(int id, List<Quad> quads, List<Quad> into) {
    for (Quad quad : quads) {
      if (scope.holds(id, quad.predicate())) {
        into.add(quad);
      }
    }
  }

  /** The store's lag. A new one starts where the feed has been heard to. */
  private Lag lagOf(int id) {
    Lag lag = lags.get(id);
    if (lag == null) {
      lag = new Lag(Position.of(heard));
      lags.put(id, lag);
      onLag.run();
    }
    return lag;
  }

  private void publish() {
    ShardStore open = store;
    if (open != null && !ended) {
      states.set(
          (int) (heard.version() % VERSIONS_KEPT),
          new State(
              heard.version(), open, open.appliedVersion(), coverage, abandoned.shown(heard)));
    }
  }

  /** Takes over the store that holds, or will hold, the base. */
  void open(ShardStore opened) {
    store = opened;
    opened.failure().thenAccept(this::fail);
  }

  @Nullable ShardStore store() {
    return store;
  }

  /** Applies a small or prepared part of what a lagging store lacks. */
  synchronized void applyLate(ShardChange change) {
    checkOpen();
    ShardStore open = requireNonNull(store);
    open.apply(open.appliedVersion() + 1, change);
    publish();
  }

  /** Notes how far a lagging store has been applied. */
  synchronized void reached(int id, Position position) {
    Lag lag = requireNonNull(lags.get(id));
    lag.position = position;
    lag.failures = 0;
  }

  synchronized @Nullable Position position(int id) {
    return requireNonNull(lags.get(id)).position;
  }

  /** What a lagging store needs next. If nothing, it is current from now on. */
  synchronized Lag.@Nullable Entry nextOrCurrent(int id) {
    if (abandoned.has(id)) {
      throw new HindsightException(ErrorCode.CANCELLED, "the store was emptied");
    }
    Lag.Entry next = requireNonNull(lags.get(id)).next();
    if (next == null) {
      lags.remove(id);
      coverage = Holdings.of(scope, lags);
      publish();
    }
    return next;
  }

  /** The lagging stores that nobody works on, and that are due. The caller now does. */
  synchronized List<Integer> claimLagging() {
    List<Integer> claimed = new ArrayList<>();
    long now = System.nanoTime();
    lags.forEach(
        (id, lag) -> {
          if (!ended && !abandoned.has(id) && !lag.claimed && now - lag.retryAtNanos >= 0) {
            lag.claimed = true;
            claimed.add(id);
          }
        });
    return claimed;
  }

  /** Ends a claim that did not succeed. Each failure in a row puts the next try off for longer. */
  synchronized void retryLater(int id) {
    Lag lag = requireNonNull(lags.get(id));
    lag.claimed = false;
    lag.retryAtNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(50L << Math.min(7, lag.failures++));
  }

  /** The mask of the stores that lag. */
  synchronized long lagging() {
    return lags.keySet().stream().mapToLong(id -> 1L << id).sum();
  }

  /** Whether some store has failed to catch up, again and again. */
  synchronized boolean isStuck() {
    return lags.values().stream().anyMatch(lag -> lag.failures >= STUCK_FAILURES);
  }

  /** Where the copy stands if no store lags, and otherwise null. */
  synchronized @Nullable Position positionIfCurrent() {
    return lags.isEmpty() && !ended ? Position.of(heard) : null;
  }

  /** Makes what it holds durable and notes how far that goes, unless some store lags. It blocks. */
  void save() throws IOException {
    Position position = positionIfCurrent();
    ShardStore open = store;
    String origin = heard().origin();
    synchronized (saving) {
      if (position != null && open != null && origin != null && position.version() > savedVersion) {
        new Bookmark(scope, origin, position, open.flush()).write(folder);
        savedVersion = position.version();
      }
    }
  }

  synchronized Catalog heard() {
    return heard;
  }

  long bytes() {
    ShardStore open = store;
    return open == null ? 0 : open.diskBytes();
  }

  void strand(String why) {
    stranded = why;
  }

  boolean isStranded() {
    return stranded != null;
  }

  /** Why it should be replaced, if it should. Until then it serves what it can. */
  @Nullable String wear() {
    ShardStore open = store;
    return stranded != null || open == null || open.unmergedBytes() <= open.diskBytes() / 4
        ? stranded
        : "a quarter of it has changed since it was built";
  }

  void fail(Throwable cause) {
    if (!ended) {
      LOG.warn("The serving copy is given up: {}", cause.toString());
      end("it failed");
    }
  }

  /** From now on it follows nothing. What it has published stays true. */
  void end(String why) {
    stranded = why;
    ended = true;
  }

  boolean hasEnded() {
    return ended;
  }

  void checkOpen() {
    if (ended) {
      throw new HindsightException(ErrorCode.CANCELLED, "the copy is no longer wanted");
    }
  }
}
