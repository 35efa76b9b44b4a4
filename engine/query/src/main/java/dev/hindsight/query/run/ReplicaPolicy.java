package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks a shard's replicas. Nothing else can answer, so it tries them several times. If all fail, it
 * looks whether the shard has moved since the query's snapshot.
 */
final class ReplicaPolicy implements CallPolicy {
  /** Once a page has been wanted for this long, replicas that have failed are not asked again. */
  private static final long RETRY_NANOS = 4_000_000_000L;

  private static final double HEDGE_SHARE = 0.05;
  private static final int WAITED_PER_LEFT = 7;

  /**
   * Replicas that cannot be reached are tried this often; one that is getting ready, until the
   * timeout.
   */
  private static final int PASSES = 3;

  private static final long PAUSE_BETWEEN_PASSES_NANOS = 10_000_000;

  private final QueryRun run;
  private final Shard shard;
  private final ReplicaSelector.View view;
  private Holders replicas;

  /** The mask of the replicas that the shard has left since the query's snapshot. */
  private long gone;

  /** The layout of a moment after all replicas had failed to give the page that is wanted. */
  private @Nullable CompletableFuture<Optional<Layout>> newLayout;

  private int passes = 1;
  private boolean gettingReady;
  private @Nullable HindsightException lastFailure;

  ReplicaPolicy(QueryRun run, Shard shard) {
    this.run = run;
    this.shard = shard;
    view = run.federation().selector().view();
    replicas = view.replicas(run.query().catalog().layout(), shard);
  }

  @Override
  public Holders nodes() {
    return replicas;
  }

  @Override
  public int next(long tried, long now) {
    return replicas.best(tried | gone, now);
  }

  @Override
  public double hedgeShare() {
    return HEDGE_SHARE;
  }

  @Override
  public long patienceNanos(ShardCall call) {
    return HEDGE_NANOS;
  }

  @Override
  public HindsightException explain(ShardCall call, HindsightException refusal) {
    return Arrays.stream(replicas.nodes()).allMatch(this::isSilent) ? silent(call) : refusal;
  }

  /** A pause may end, so silent replicas get most of the query's time. */
  @Override
  public long mayWaitNanos(ShardCall call, long now) {
    long spareNanos = leftNanos() - call.waitedNanos(now) / WAITED_PER_LEFT;
    if (spareNanos <= 0 && call.awaited().allMatch(this::isSilent)) {
      throw silent(call);
    }
    return Math.max(spareNanos, HEDGE_NANOS);
  }

  private boolean isSilent(NodeState node) {
    return run.federation().network().isSilent(node.name);
  }

  private static HindsightException silent(ShardCall call) {
    return call.unreachable("its replicas do not answer");
  }

  private long leftNanos() {
    return TimeUnit.MILLISECONDS.toNanos(run.query().deadline().remainingMillis());
  }

  @Override
  public void answered(ShardCall call) {
    passes = 1;
    lastFailure = null;
    newLayout = null;
  }

  @Override
  public void failed(ShardCall call, HindsightException failure) {
    // A replica that is only busy, or lacks the version, says more of the store than one that is
    // down.
    if (!isBusy() && (!lacksVersion() || failure.code() == ErrorCode.OVERLOADED)) {
      lastFailure = failure;
    }
    gettingReady |= failure.code() == ErrorCode.NOT_READY;
    if (failure.code() == ErrorCode.MEMORY_LIMIT) {
      throw new ShardCall.CutShort(failure.code(), failure.getMessage());
    }
    if (!CallPolicy.isAboutTheNode(failure)) {
      throw failure;
    }
    if (call.restarts() >= MOST_RESTARTS) {
      throw ShardCall.cutShort(run, shard.store(), failure.getMessage());
    }
  }

  private boolean isBusy() {
    return lastFailure != null && lastFailure.code() == ErrorCode.OVERLOADED;
  }

  private boolean lacksVersion() {
    return lastFailure != null && lastFailure.code() == ErrorCode.VERSION_GONE;
  }

  @Override
  public boolean isWellDespite(HindsightException failure, int node) {
    return !CallPolicy.isAboutTheNode(failure);
  }

  @Override
  public void failOver(ShardCall call, long now) {
    if (call.askAnother(now)) {
      return;
    }
    HindsightException failure = requireNonNull(lastFailure);
    if (isBusy()) {
      if (run.query().congestion().mayRefuse()) {
        throw failure;
      }
      // Replicas have turned it away for longer than it has left.
      if (call.waitedNanos(now) > leftNanos()) {
        throw new Refusal(failure.getMessage());
      }
      passes++;
      lastFailure = null;
    } else {
      boolean last = (passes++ >= PASSES && !gettingReady) || call.waitedNanos(now) > RETRY_NANOS;
      if (followMove(last)) {
        passes = 1;
        lastFailure = null;
        call.waitsFrom(Time.nanos());
      } else if (last) {
        throw lacksVersion() && !call.hasAnswered()
            ? requireNonNull(lastFailure)
            : call.unreachable(failure.getMessage());
      }
    }
    call.forgetTried();
    gettingReady = false;
    Fiber.sleepNanos(Math.min(passes, 10) * PAUSE_BETWEEN_PASSES_NANOS);
  }

  /**
   * Turns to the nodes that the shard has now, and says whether any of them is new. A new one that
   * lacks the query's version says so, and the query may then begin again.
   *
   * @param last whether the call would end otherwise, so that the layout is worth waiting for
   */
  private boolean followMove(boolean last) {
    if (newLayout == null) {
      newLayout = run.federation().layouts().get();
    }
    if (!last && !newLayout.isDone()) {
      return false;
    }
    long waitNanos = Math.min(RETRY_NANOS, leftNanos() / 2);
    Layout layout =
        Fiber.await(newLayout.completeOnTimeout(Optional.empty(), waitNanos, TimeUnit.NANOSECONDS))
            .orElse(null);
    if (layout == null
        || layout.epoch() <= run.query().catalog().layout().epoch()
        || shard.id() >= layout.shards().size()) {
      return false;
    }
    Shard now = layout.shard(shard.id());
    int before = replicas.nodes().length;
    if (!now.isDropped()) {
      replicas = view.widened(replicas, now);
      gone = replicas.goneFrom(now);
    }
    if (last && now.retired() && replicas.nodes().length == before) {
      // Its halves may be on other nodes by now.
      lastFailure = new HindsightException(ErrorCode.VERSION_GONE, "its shard is gone");
    }
    return replicas.nodes().length > before;
  }
}
