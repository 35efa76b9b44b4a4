package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.operators.Footprint;
import dev.hindsight.operators.fragment.Delivered;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.operators.fragment.FragmentRequests;
import dev.hindsight.operators.fragment.Page;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Service;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One fragment on one shard. It asks another replica when the first fails or is slow, and reads on
 * from the one that answers first. If that one fails or falls silent midway, another starts afresh,
 * and the rows that have been {@link Delivered} are left out. If all fail, it looks whether the
 * shard has moved since the query's snapshot.
 *
 * <p>The holders of a part's tables are asked in the same way, but given up soon, since a {@link
 * PartCall} can turn to the shards.
 */
final class ShardCall implements StoreCall {
  private static final long HEDGE_NANOS = 20_000_000;

  /**
   * A holder is hedged once it takes twice its usual time, but never before it would end a page.
   */
  private static final long LEAST_HEDGE_NANOS = 6_000_000;

  private static final int MOST_LIGHT_BYTES = 4096;
  private static final int MOST_LIGHT_ENTRIES = 10_000;
  private static final int MOST_HOLDERS_TRIED = 3;

  /** Once its replicas have been silent for this long, a hedge needs no budget. */
  private static final long OVERDUE_NANOS = ReplicaSelector.OVERDUE_NANOS;

  /** Once a page has been wanted for this long, replicas that have failed are not asked again. */
  private static final long RETRY_NANOS = 4_000_000_000L;

  /**
   * A replica that is alive may keep a request for so long. The network finds out one that is not.
   */
  private static final long TIMEOUT_MILLIS = 30_000;

  /** Starting afresh repeats work, so the wait for a silent replica grows with the call's age. */
  private static final long MOST_PATIENCE_NANOS = 1_000_000_000;

  private static final int WAITED_PER_LEFT = 7;

  /** A fault in the fragment itself would stop every replica at the same row. */
  private static final int MOST_RESTARTS = 8;

  /**
   * Replicas that cannot be reached are tried this often; one that is getting ready, until the
   * timeout.
   */
  private static final int PASSES = 3;

  private static final long PAUSE_BETWEEN_PASSES_NANOS = 10_000_000;

  /** The rows so far cannot be completed. The query may start again. */
  static final class CutShort extends HindsightException {
    CutShort(ErrorCode code, String message) {
      super(code, message);
    }
  }

  /** No holder of a part will give the next page. */
  static final class Unserved extends RuntimeException {
    Unserved() {
      super(null, null, false, false);
    }
  }

  /** A request to the replica of that index, for its first page or for its next. */
  private record Attempt(int replica, boolean opens, CompletableFuture<byte[]> reply) {}

  private final QueryRun run;
  private final Shard shard;
  private final boolean isOfPart;
  private final Fragment fragment;
  private final byte[] request;
  private final ReplicaSelector.View view;
  private final List<Attempt> attempts = new ArrayList<>(1);

  private final ArrivedPages arrived;
  private ReplicaSelector.Holders replicas;

  /** The mask of the replicas that the shard has left since the query's snapshot. */
  private long gone;

  /** The layout of a moment after all replicas had failed to give the page that is wanted. */
  private @Nullable CompletableFuture<Optional<Layout>> newLayout;

  private long startNanos;
  private long wantedNanos;
  private long sentNanos;
  private long tried;
  private int passes = 1;
  private int restarts;
  private boolean gettingReady;
  private boolean finished;
  private boolean stalled;

  /** Whether it holds a permit to ask its store, as it does until the first page comes. */
  private boolean asking;

  /** The replica whose rows are being read, once one has answered. */
  private int chosen = -1;

  /** Where that replica waits, or 0 if it does not. */
  private long cursor;

  /** Null while no page has left rows to come. */
  private @Nullable Delivered delivered;

  private @Nullable HindsightException lastFailure;

  /**
   * Notes the call with its run.
   *
   * @param holders those of a part that has the shard, or null to ask the shard's replicas
   */
  ShardCall(
      QueryRun run,
      Shard shard,
      ReplicaSelector.@Nullable Holders holders,
      Fragment fragment,
      byte[] request,
      long keyTerms) {
    isOfPart = holders != null;
    this.run = run;
    this.shard = shard;
    this.fragment = fragment;
    this.request = request;
    arrived = new ArrivedPages(run.account());
    view = run.federation().selector().view();
    view.called();
    replicas = holders != null ? holders : view.replicas(run.query().catalog().layout(), shard);
    // A long query's requests give way at a replica, so their time says nothing of its capacity.
    if (!Fiber.isLong()) {
      if (run.query().congestion().asks(storeName(), run::sendRound, this::explain)) {
        run.disturbed();
      }
      asking = true;
    }
    run.opened(this, shard, keyTerms);
    run.requested();
  }

  private HindsightException explain(HindsightException refusal) {
    return !isOfPart && Arrays.stream(replicas.nodes()).allMatch(this::isSilent)
        ? silent()
        : refusal;
  }

  private boolean isSilent(ReplicaSelector.Node node) {
    return run.federation().network().isSilent(node.name);
  }

  private HindsightException silent() {
    return unreachable("its replicas do not answer");
  }

  /** Sends the first requests of calls that were made together. */
  static void start(List<ShardCall> calls) {
    long now = Time.nanos();
    // A long query's requests are worth spreading over the replicas' cores.
    int[] choices =
        Fiber.isLong()
            ? null
            : Round.choose(calls.stream().map(call -> call.replicas).toList(), now);
    for (int i = 0; i < calls.size(); i++) {
      ShardCall call = calls.get(i);

      call.startNanos = now;
      call.wantedNanos = now;
      call.ask(choices == null ? call.replicas.best(0, now) : choices[i], now);
    }
  }

  @Override
  public List<Shard> shards() {
    return List.of(shard);
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void readAhead(int rows) {
    if (cursor != 0) {
      run.requested();
      byte[] next = FragmentRequests.next(cursor, rows);
      cursor = 0;
      send(chosen, false, next, Time.nanos());
    }
  }

  @Override
  public Page page(int rows) {
    readAhead(rows);
    run.needsReply();
    if (chosen >= 0) {
      wantedNanos = Time.nanos();
    }
    while (true) {
      for (int i = 0; i < attempts.size(); i++) {
        Attempt attempt = attempts.get(i);
        if (attempt.reply.isDone()) {
          attempts.remove(i--);
          if (!attempt.reply.isCompletedExceptionally()) {
            if (i >= 0) {
              view.returnHedge();
            }
            return accept(attempt);
          }
          failed(HindsightException.of(attempt.reply.exceptionNow()));
        }
      }
      long now = Time.nanos();
      if (attempts.isEmpty()) {
        failOver(now);
        continue;
      }

      // A pause may end, so silent replicas get most of the query's time.
      long spareNanos = leftNanos() - (now - wantedNanos) / WAITED_PER_LEFT;
      if (!isOfPart && spareNanos <= 0 && awaited().allMatch(this::isSilent)) {
        throw silent();
      }
      run.query().deadline().check();
      long patience = patienceNanos();
      if (now - sentNanos >= patience) {
        sentNanos = now;
        hedge(now, patience);
        continue;
      }
      waitForAny(Math.min(patience - (now - sentNanos), Math.max(spareNanos, HEDGE_NANOS)));
    }
  }

  /** Whether the rows that have been taken are known to fit together. */
  boolean isBorneOut() {
    return finished || delivered == null || delivered.isBorneOut();
  }

  /** Whether a replica has taken over from one that had given pages. */
  boolean hasRestarted() {
    return restarts > 0;
  }

  /**
   * Ends the call, and leaves what is known of its rows, if it had any, for the caller to close.
   */
  @Nullable Delivered handOver() {
    Delivered taken = delivered;
    delivered = null;
    close();
    return taken;
  }

  @Override
  public void stop() {
    while (!isBorneOut()) {
      page(run.federation().limits().pageRows());
    }
    close();
  }

  @Override
  public void close() {
    finish();
    if (cursor != 0) {
      release(chosen, cursor);
      cursor = 0;
    }
    abandonAttempts();
    if (delivered != null) {
      delivered.close();
      delivered = null;
    }
  }

  private void finish() {
    if (!finished) {
      finished = true;
      heard();
      arrived.close();
      run.callEnded();
    }
  }

  private void abandonAttempts() {
    for (Attempt attempt : attempts) {
      attempt.reply.thenAccept(reply -> discard(attempt.replica, reply));
    }
    attempts.clear();
  }

  private void discard(int replica, byte[] reply) {
    Page page = new Page(reply);
    if (!page.isLast()) {
      release(replica, page.cursor());
    }
  }

  private void release(int replica, long waiting) {
    run.federation()
        .network()
        .tell(replicas.nodes()[replica].name, Service.FRAGMENT, FragmentRequests.close(waiting));
  }

  private long patienceNanos() {
    long least = Fiber.isLong() ? OVERDUE_NANOS / 2 : usualPatienceNanos();
    return Math.min(least + (sentNanos - startNanos) / 4, MOST_PATIENCE_NANOS);
  }

  private long usualPatienceNanos() {
    if (!isOfPart || chosen >= 0 || attempts.size() != 1 || !isLight()) {
      return HEDGE_NANOS;
    }
    long typical = replicas.nodes()[attempts.getFirst().replica].typicalNanos();
    return Math.clamp(2 * typical, LEAST_HEDGE_NANOS, HEDGE_NANOS);
  }

  /** A heavy fragment is late by its own work, which a hedge would only repeat. */
  private boolean isLight() {
    return request.length <= MOST_LIGHT_BYTES && run.entriesRead() <= MOST_LIGHT_ENTRIES;
  }

  private boolean hasOthers() {
    return Long.bitCount(tried | gone)
        < Math.min(replicas.nodes().length, isOfPart ? MOST_HOLDERS_TRIED : Long.SIZE);
  }

  private void hedge(long now, long patience) {
    if (patience >= HEDGE_NANOS) {
      disturbed();
    }
    boolean worthIt =
        chosen < 0
            || (restarts < MOST_RESTARTS / 2
                && requireNonNull(delivered).isComplete()
                && replicas.nodes()[chosen].silenceNanos(now) > patience / 2);
    if (worthIt && hasOthers() && (view.takeHedge() || isUnheard(now))) {
      askAnother(now);
    } else if (worthIt
        && isOfPart
        && (isUnheard(now) || (chosen < 0 && !replicas.hasAnyToAsk(now)))) {
      throw new Unserved();
    }
  }

  /** Replicas that answer other requests are only busy, and asking more would add to that. */
  private boolean isUnheard(long now) {
    return awaited().allMatch(node -> node.silenceNanos(now) > OVERDUE_NANOS);
  }

  private Stream<ReplicaSelector.Node> awaited() {
    return attempts.stream().map(attempt -> replicas.nodes()[attempt.replica]);
  }

  private long leftNanos() {
    return TimeUnit.MILLISECONDS.toNanos(run.query().deadline().remainingMillis());
  }

  private Page accept(Attempt winner) {
    abandonAttempts();
    Page page = new Page(winner.reply.resultNow());
    if (isOfPart && chosen < 0) {
      run.federation().selector().partAnswers.increment();
    }
    chosen = winner.replica;
    cursor = page.cursor();
    if (delivered == null && page.isLast()) {
      finish();
      return page;
    }
    if (stalled) {
      // Pages are cut by time too, and another replica repeats what the last one did.
      run.detoured();
    }
    tried = 1L << chosen;
    passes = 1;
    lastFailure = null;
    newLayout = null;
    if (delivered == null) {
      delivered = new Delivered(fragment, run.federation().scratch(), run.account());
    } else if (winner.opens) {
      restarts++;
      startAfresh(run, delivered, shard.store());
    }
    delivered.admit(page);
    if (page.isLast()) {
      if (!delivered.isBorneOut()) {
        throw cutShort("a replica was lost midway, and the next chose other rows");
      }
      close();
    }
    return page;
  }

  /** Prepares for the first page of another node than the one whose rows have been taken. */
  static void startAfresh(QueryRun run, Delivered delivered, int store) {
    // Only a last page says what was read, so nothing tells what the earlier rows depend on.
    Footprint footprint = run.footprint();
    if (footprint != null) {
      footprint.overflow();
    }
    if (!delivered.startAfresh()) {
      throw cutShort(
          run, store, "a replica was lost midway, and the gateway had no room to note its rows");
    }
  }

  private void failed(HindsightException failure) {
    if (failure instanceof MemoryAccount.Spent) {
      // There was no room here for a page, and another replica's would be no smaller.
      throw failure;
    }
    run.query().deadline().check();
    disturbed();
    if (isOfPart
        && (failure.code() == ErrorCode.VERSION_GONE
            || failure.code() == ErrorCode.MEMORY_LIMIT
            || restarts >= MOST_RESTARTS)) {
      // Other holders would do no better. Shards keep older versions, and each has fewer rows.
      throw new Unserved();
    }
    // A replica that is only busy, or lacks the version, says more of the store than one that is
    // down.
    if (!isBusy() && (!lacksVersion() || failure.code() == ErrorCode.OVERLOADED)) {
      lastFailure = failure;
    }
    gettingReady |= failure.code() == ErrorCode.NOT_READY;
    if (failure.code() == ErrorCode.MEMORY_LIMIT) {
      throw new CutShort(failure.code(), failure.getMessage());
    }
    if (!isAboutTheReplica(failure)) {
      throw failure;
    }
    if (restarts >= MOST_RESTARTS) {
      throw cutShort(failure.getMessage());
    }
  }

  private void disturbed() {
    stalled = true;
    run.disturbed();
  }

  private boolean isBusy() {
    return lastFailure != null && lastFailure.code() == ErrorCode.OVERLOADED;
  }

  private boolean lacksVersion() {
    return lastFailure != null && lastFailure.code() == ErrorCode.VERSION_GONE;
  }

  private void failOver(long now) {
    if (isOfPart && !(hasOthers() && replicas.hasAnyToAsk(now))) {
      throw new Unserved();
    }
    if (askAnother(now)) {
      return;
    }
    HindsightException failure = requireNonNull(lastFailure);
    if (isBusy()) {
      if (run.query().congestion().mayRefuse()) {
        throw failure;
      }
      // Replicas have turned it away for longer than it has left.
      if (now - wantedNanos > leftNanos()) {
        throw new Refusal(failure.getMessage());
      }
      passes++;
      lastFailure = null;
    } else {
      boolean last = (passes++ >= PASSES && !gettingReady) || isOverdue(now);
      if (followMove(last)) {
        passes = 1;
        lastFailure = null;
        wantedNanos = Time.nanos();
      } else if (last) {
        throw lacksVersion() && chosen < 0
            ? requireNonNull(lastFailure)
            : unreachable(failure.getMessage());
      }
    }
    tried = 0;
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

  private void heard() {
    if (asking) {
      asking = false;
      run.query().congestion().heardFrom(storeName());
    }
  }

  private boolean isOverdue(long now) {
    return now - wantedNanos > RETRY_NANOS;
  }

  private CutShort cutShort(String cause) {
    return cutShort(run, shard.store(), cause);
  }

  static CutShort cutShort(QueryRun run, int store, String cause) {
    return new CutShort(ErrorCode.STORE_UNREACHABLE, describe(run, store, cause));
  }

  private HindsightException unreachable(String cause) {
    return chosen >= 0
        ? cutShort(cause)
        : new HindsightException(ErrorCode.STORE_UNREACHABLE, describe(run, shard.store(), cause));
  }

  private static String describe(QueryRun run, int store, String cause) {
    return "store "
        + run.query().catalog().layout().store(store).name()
        + " is unreachable: "
        + cause;
  }

  private String storeName() {
    return run.query().catalog().layout().store(shard.store()).name();
  }

  private boolean askAnother(long now) {
    int best = replicas.best(tried | gone, now);
    if (best >= 0) {
      ask(best, now);
    }
    return best >= 0;
  }

  private void ask(int replica, long now) {
    if (replicas.standsIn(replica, now)) {
      run.disturbed();
    }
    tried |= 1L << replica;
    send(replica, true, request, now);
  }

  private void send(int replica, boolean opens, byte[] message, long now) {
    ReplicaSelector.Node node = replicas.nodes()[replica];
    sentNanos = now;
    view.sending(node, now);
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    attempts.add(new Attempt(replica, opens, reply));
    run.federation()
        .network()
        .call(node.name, Service.FRAGMENT, message, TIMEOUT_MILLIS)
        .whenComplete(
            (bytes, failure) -> {
              node.answered(
                  now, failure == null || isWellDespite(HindsightException.of(failure), replica));
              if (failure == null) {
                heard();
              }
              if (failure != null) {
                reply.completeExceptionally(failure);
              } else if (arrived.admit(bytes.length)) {
                reply.complete(bytes);
              } else {
                discard(replica, bytes);
                reply.completeExceptionally(MemoryAccount.spent());
              }
            });
  }

  /** What a node says of one part's tables says nothing of its shards, or of other parts. */
  private boolean isWellDespite(HindsightException failure, int replica) {
    if (!isOfPart || !isAboutTheReplica(failure)) {
      return !isAboutTheReplica(failure);
    }
    if (failure.code() != ErrorCode.VERSION_GONE && failure.code() != ErrorCode.OVERLOADED) {
      replicas.lacksTables(replica, Time.nanos());
    }
    return failure.code() != ErrorCode.NODE_UNREACHABLE;
  }

  private void waitForAny(long nanos) {
    CompletableFuture<Boolean> wake = new CompletableFuture<>();
    for (Attempt attempt : attempts) {
      attempt.reply.whenComplete((_, _) -> wake.complete(true));
    }
    EventExecutor loop = Fiber.currentLoop();
    if (loop == null) {
      wake.completeOnTimeout(false, nanos, TimeUnit.NANOSECONDS).join();
    } else {
      var timer = loop.schedule(() -> wake.complete(false), nanos, TimeUnit.NANOSECONDS);
      if (Fiber.await(wake)) {
        timer.cancel(false);
      }
    }
  }

  /** Whether another replica might do better. */
  private static boolean isAboutTheReplica(HindsightException failure) {
    return failure.code() == ErrorCode.OVERLOADED
        || (failure.code().httpStatus() >= 500 && failure.code() != ErrorCode.DEADLINE);
  }
}
