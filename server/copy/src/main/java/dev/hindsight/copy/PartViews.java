package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.wire.Fiber;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Opens a part's tables as of a query's version, if they provably hold just the commits up to that.
 * It waits a moment for a commit that is on its way. Otherwise it refuses: as {@code NOT_READY} if
 * another holder may do better, and as {@code VERSION_GONE} if only the shards will. For any
 * thread.
 */
final class PartViews {
  /** By then asking the shards would have been quicker. */
  private static final long MOST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A commit that the feed has not pushed by then is asked for. */
  private static final long PUSH_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Request(
      int number, long history, long version, long lastCommit, long sinceNanos) {}

  private final StorePart part;
  private final HeldCopies held;
  private final LedgerClient ledger;
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> progress =
      new AtomicReference<>();
  private volatile boolean asked;

  /** A commit that was waited for in vain. Until the tables have it, nothing waits. */
  private volatile long overdue = -1;

  PartViews(StorePart part, HeldCopies held, LedgerClient ledger) {
    this.part = part;
    this.held = held;
    this.ledger = ledger;
  }

  /** Whether a request has come since the last call. */
  boolean takeWhetherAsked() {
    boolean was = asked;
    asked = false;
    return was;
  }

  /** Hears that the tables are exact at a further version. */
  void published() {
    CompletableFuture<Boolean> awaited = progress.get() == null ? null : progress.getAndSet(null);
    if (awaited != null) {
      awaited.complete(true);
    }
  }

  CompletableFuture<ShardView> open(int number, long history, long version, long lastCommit) {
    if (!asked) {
      asked = true;
    }
    return open(new Request(number, history, version, lastCommit, Time.nanos()));
  }

  private CompletableFuture<ShardView> open(Request request) {
    try {
      ShardView view = tryOpen(request);
      if (view != null) {
        return CompletableFuture.completedFuture(view);
      }
      // It looks again once it is sure to hear of the next version.
      CompletableFuture<Boolean> next =
          requireNonNull(
              progress.updateAndGet(known -> known == null ? new CompletableFuture<>() : known));
      view = tryOpen(request);
      return view != null ? CompletableFuture.completedFuture(view) : openAfter(next, request);
    } catch (HindsightException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  private CompletableFuture<ShardView> openAfter(CompletableFuture<Boolean> next, Request request) {
    long waited = Time.nanos() - request.sinceNanos;
    Copy copy = current();
    boolean isStuck = copy.exactThrough() < overdue;
    if ((isStuck || waited >= PUSH_WAIT_NANOS) && copy.published().version() < request.lastCommit) {
      var _ = ledger.snapshot();
    }
    if (isStuck || waited >= MOST_WAIT_NANOS) {
      overdue = isStuck ? overdue : request.lastCommit;
      throw notReady("have not caught up");
    }
    long patience = (waited < PUSH_WAIT_NANOS ? PUSH_WAIT_NANOS : MOST_WAIT_NANOS) - waited;
    return next.copy()
        .completeOnTimeout(false, patience, TimeUnit.NANOSECONDS)
        .thenComposeAsync(
            _ -> open(request),
            Objects.<Executor>requireNonNullElse(Fiber.currentLoop(), ForkJoinPool.commonPool()));
  }

  /** Null if a commit that the request needs is yet to be applied. */
  private @Nullable ShardView tryOpen(Request request) {
    Copy copy = current();
    Catalog heard = copy.published();
    if (heard.timeline().name() != request.history
        || !part.equals(StorePart.of(request.number, heard.layout()))) {
      throw notReady("are of another history or layout than the request");
    }
    // The catalog of a past version may name a later commit.
    boolean namesItsCommit = request.lastCommit <= request.version;
    if (heard.version() < Math.min(request.version, request.lastCommit)) {
      return null;
    }
    long own = lastCommit(heard);
    if (namesItsCommit && own <= request.version && own != request.lastCommit) {
      throw notReady("do not have the commits of the ledger's history");
    }
    boolean isUnchangedSince = own <= request.version;
    ServingCopy.State state = copy.at(isUnchangedSince ? heard.version() : request.version);
    if (!covers(state) && namesItsCommit) {
      long exactThrough = copy.exactThrough();
      state = copy.at(request.lastCommit);
      if (!covers(state) && exactThrough < request.lastCommit) {
        return null;
      }
      // A commit that was applied late counts for all the versions up to the next one.
      state = covers(state) || exactThrough > request.version ? state : copy.at(exactThrough);
    }
    ShardView view = covers(state) ? state.open(1L << part.store()) : null;
    if (view == null) {
      throw new HindsightException(
          ErrorCode.VERSION_GONE, "the tables no longer have version " + request.version);
    }
    return view;
  }

  private long lastCommit(Catalog catalog) {
    long last = 0;
    for (Shard shard : catalog.layout().shardsOf(part.store())) {
      last = part.keys().contains(shard) ? Math.max(last, catalog.lastCommit(shard.id())) : last;
    }
    return last;
  }

  private boolean covers(ServingCopy.State state) {
    return (state.coverage().stores(null) >>> part.store() & 1) != 0;
  }

  private Copy current() {
    HeldCopies.Kept serving = held.current();
    if (serving == null) {
      throw notReady("are not built");
    }
    return serving.copy();
  }

  private static HindsightException notReady(String why) {
    return new HindsightException(ErrorCode.NOT_READY, "the node's tables " + why);
  }
}
