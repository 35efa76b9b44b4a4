package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.core.Folders;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.wire.Fiber;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The copy that is in service, its successor, and the memory that they share. For any thread. */
final class HeldCopies implements CommitListener, CopyMemoryPool {
  private static final long RELEASE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A copy, and what works on it. */
  record Kept(Copy copy, CopyBuilder builder, CopyCatchUp catchUp, Rescoping rescoping) {}

  private final LongSupplier limit;
  private final Sizes sizes = new Sizes();

  /** Copies that have ended, and that queries may still be reading. */
  private final Set<CompactStore> draining = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Kept current;
  private volatile @Nullable Kept next;
  private volatile long builds;
  private volatile CopyScope outOfRoom = CopyScope.NOTHING;
  private @Nullable Catalog heard;

  HeldCopies(long limitBytes) {
    this(() -> limitBytes);
  }

  HeldCopies(LongSupplier limit) {
    this.limit = limit;
  }

  @Nullable Kept current() {
    return current;
  }

  @Nullable Kept next() {
    return next;
  }

  long builds() {
    return builds;
  }

  @Override
  public synchronized void changed(dev.hindsight.catalog.Change change, Catalog after) {
    heard = after;
    for (Kept kept : all()) {
      kept.copy.changed(change, after);
    }
  }

  /** The record still names its stores, and carries its change. */
  @Override
  public void changedVaguely(CommitRecord record, Catalog after) {
    changed(record, after);
  }

  /** Only the copy in service goes on, so that the other stores' queries notice nothing. */
  @Override
  public synchronized void dropped(LayoutChange.DropStore change, Catalog after) {
    heard = after;
    for (Kept kept : all()) {
      if (kept == current) {
        kept.copy.dropped(Long.numberOfTrailingZeros(change.stores(after.layout())), after);
      } else {
        kept.copy.jumped(after);
      }
    }
  }

  @Override
  public synchronized void jumped(Catalog to) {
    heard = to;
    all().forEach(kept -> kept.copy.jumped(to));
  }

  synchronized List<Kept> all() {
    Kept serving = current;
    Kept building = next;
    if (serving == null || building == null) {
      return serving != null ? List.of(serving) : building != null ? List.of(building) : List.of();
    }
    return List.of(serving, building);
  }

  /** Makes a successor, which hears of every change after the catalog that it is given. */
  synchronized Kept begin(Function<Catalog, Kept> maker) {
    Kept kept = maker.apply(requireNonNull(heard));
    next = kept;
    return kept;
  }

  /**
   * Puts the successor in service, and says whether it did.
   *
   * @param anyhow even if it lags where the copy in service does not, or would after a staged load
   */
  boolean promote(Kept kept, boolean anyhow) {
    Kept replaced;
    synchronized (this) {
      replaced = current;
      if (!anyhow
          && replaced != null
          && ((kept.copy.lagging() & ~replaced.copy.lagging()) != 0
              || !replaced.copy.loads.isEmpty())) {
        return false;
      }
      current = kept;

      next = null;
      builds = builds + 1;
      outOfRoom = CopyScope.NOTHING;
    }
    if (replaced != null) {
      retire(replaced);
    }
    return true;
  }

  /**
   * Has some work done on the copy in service, and again on any that has taken over meanwhile. The
   * result completes normally even if the work fails.
   */
  CompletableFuture<?> onCurrent(Function<Kept, CompletableFuture<?>> work) {
    Kept serving = current;
    if (serving == null) {
      return CompletableFuture.completedFuture(null);
    }
    return work.apply(serving)
        .handle((_, _) -> isCurrent(serving))
        .thenCompose(same -> same ? CompletableFuture.completedFuture(null) : onCurrent(work));
  }

  /** Under the lock, so that a promotion either sees the work or is seen. */
  private synchronized boolean isCurrent(Kept kept) {
    return current == kept;
  }

  /** Its memory is freed once the queries that are reading it have ended. */
  void retire(Kept kept) {
    synchronized (this) {
      current = current == kept ? null : current;
      next = next == kept ? null : next;
    }
    kept.copy.end("it was replaced");
    CompactStore store = kept.copy.tables();
    if (store != null) {
      store.close();
      draining.removeIf(CompactStore::isReleased);
      draining.add(store);
    }
    Folders.deleteOrWarn(kept.copy.folder);
  }

  @Override
  public long limitBytes() {
    return limit.getAsLong();
  }

  @Override
  public Sizes sizes() {
    return sizes;
  }

  @Override
  public void makeFor(Copy copy, long bytes) {
    long left = limitBytes() - bytes;
    Kept serving = current;
    if (serving != null && serving.copy != copy && serving.copy.bytes() > left) {
      retire(serving);
    } else if (serving != null) {
      CopyIndexes.of(serving.copy).shrinkTo(left - serving.copy.bytes());
    }
    while (drainingBytes() > Math.max(left, 0)) {
      copy.checkOpen();
      Fiber.sleepNanos(RELEASE_PAUSE_NANOS);
    }
  }

  @Override
  public boolean isServedByAnother(Copy copy, int store) {
    Kept serving = current;
    return serving != null
        && serving.copy != copy
        && !serving.copy.hasEnded()
        && serving.copy.scope().equals(copy.scope())
        && (serving.copy.lagging() >>> store & 1) == 0;
  }

  @Override
  public void ranOutFor(CopyScope scope) {
    outOfRoom = scope;
  }

  @Override
  public long usedBytes() {
    Kept serving = current;
    Kept building = next;
    return drainingBytes()
        + (serving == null ? 0 : serving.copy.bytes())
        + (building == null ? 0 : building.copy.bytes());
  }

  /** Hears that the copy in service has all of a scope. */
  void hasRoomFor(CopyScope scope) {
    if (outOfRoom.equals(scope)) {
      outOfRoom = CopyScope.NOTHING;
    }
  }

  /** The last scope that ran out of room, unless a copy has had all of its own since. */
  CopyScope outOfRoom() {
    return outOfRoom;
  }

  private long drainingBytes() {
    draining.removeIf(CompactStore::isReleased);
    return draining.stream().mapToLong(CompactStore::bytes).sum();
  }
}
