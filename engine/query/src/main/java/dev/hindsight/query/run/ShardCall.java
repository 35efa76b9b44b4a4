package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One fragment on one shard, or on a part's tables. It asks another node when the first fails or is
 * slow, as far as its {@link CallPolicy} allows, and reads on from the one that answers first. If
 * that one fails or falls silent midway, another starts afresh, and the rows that have been {@link
 * Delivered} are left out.
 */
final class ShardCall implements StoreCall {
  /** Once its replicas have been silent for this long, a hedge needs no budget. */
  private static final long OVERDUE_NANOS = NodeState.OVERDUE_NANOS;

  /**
   * A replica that is alive may keep a request for so long. The network finds out one that is not.
   */
  private static final long TIMEOUT_MILLIS = 30_000;

  /** Starting afresh repeats work, so the wait for a silent replica grows with the call's age. */
  private static final long MOST_PATIENCE_NANOS = 1_000_000_000;

  /** The rows so far cannot be completed. The query may start again. */
  static final class CutShort extends HindsightException {
    CutShort(ErrorCode code, String message) {
      super(code, message);
    }
  }

  /** A request to the replica of that index, for its first page or for its next. */
  private record Attempt(int replica, boolean opens, CompletableFuture<byte[]> reply) {}

  private final QueryRun run;
  private final Shard shard;
  private final CallPolicy policy;
  private final Fragment fragment;
  private final byte[] request;
  private final ReplicaSelector.View view;
  private final List<Attempt> attempts = new ArrayList<>(1);

  private final ArrivedPages arrived;

  private long startNanos;
  private long wantedNanos;
  private long sentNanos;
  private long tried;
  private int restarts;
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

  /** Notes the call with its run. */
  private ShardCall(
      QueryRun run,
      Shard shard,
      CallPolicy policy,
      Fragment fragment,
      byte[] request,
      long keyTerms) {
    this.policy = policy;
    this.run = run;
    this.shard = shard;
    this.fragment = fragment;
    this.request = request;
    arrived = new ArrivedPages(run.account());
    view = run.federation().selector().view();
    view.called(policy.hedgeShare());
    // A long query's requests give way at a replica, so their time says nothing of its capacity.
    if (!Fiber.isLong()) {
      if (run.query()
          .congestion()
          .asks(storeName(), run.calls()::sendRound, refusal -> policy.explain(this, refusal))) {
        run.disturbed();
      }
      asking = true;
    }
    run.calls().opened(this, keyTerms);
    run.reads(shard);
    run.calls().requested();
  }

  static ShardCall onReplicas(
      QueryRun run, Shard shard, Fragment fragment, byte[] request, long keyTerms) {
    return new ShardCall(run, shard, new ReplicaPolicy(run, shard), fragment, request, keyTerms);
  }

  /** Its {@link #page} throws {@link HolderPolicy.Unserved} if no holder gives one. */
  static ShardCall onHolders(
      QueryRun run, Destination to, Fragment fragment, byte[] request, long keyTerms) {
    CallPolicy policy = new HolderPolicy(run, requireNonNull(to.part()).holders());
    return new ShardCall(run, to.shards().getFirst(), policy, fragment, request, keyTerms);
  }

  /** Sends the first requests of calls that were made together. */
  static void start(List<ShardCall> calls) {
    long now = Time.nanos();
    List<Holders> nodes = new ArrayList<>(calls.size());
    for (ShardCall call : calls) {
      nodes.add(call.policy.nodes());
    }
    // A long query's requests are worth spreading over the replicas' cores.
    int[] choices = Fiber.isLong() ? null : Round.choose(nodes, now);
    for (int i = 0; i < calls.size(); i++) {
      ShardCall call = calls.get(i);

      call.startNanos = now;
      call.wantedNanos = now;
      call.ask(choices == null ? call.policy.next(0, now) : choices[i], now);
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
      run.calls().requested();
      byte[] next = FragmentRequests.next(cursor, rows);
      cursor = 0;
      send(chosen, false, next, Time.nanos());
    }
  }

  @Override
  public Page page(int rows) {
    readAhead(rows);
    run.calls().needsReply();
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
        policy.failOver(this, now);
        continue;
      }
      long mayWait = policy.mayWaitNanos(this, now);
      run.query().deadline().check();
      long patience = patienceNanos();
      if (now - sentNanos >= patience) {
        sentNanos = now;
        hedge(now, patience);
        run.calls().hedgeLateCalls(now);
        continue;
      }
      waitForAny(Math.min(patience - (now - sentNanos), mayWait));
    }
  }

  /** Whether the rows that have been taken are known to fit together. */
  boolean isBorneOut() {
    return finished || delivered == null || delivered.isBorneOut();
  }

  /** How often a node has taken over from one that had given pages. */
  int restarts() {
    return restarts;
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
      run.calls().callEnded();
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
        .tell(node(replica).name, Service.FRAGMENT, FragmentRequests.close(waiting));
  }

  private long patienceNanos() {
    long least = Fiber.isLong() ? OVERDUE_NANOS / 2 : policy.patienceNanos(this);
    return Math.min(least + (sentNanos - startNanos) / 4, MOST_PATIENCE_NANOS);
  }

  private void hedge(long now, long patience) {
    if (Math.max(patience, waitedNanos(now)) >= CallPolicy.HEDGE_NANOS) {
      disturbed();
    }
    boolean worthIt =
        chosen < 0
            || (restarts < CallPolicy.MOST_RESTARTS / 2
                && requireNonNull(delivered).isComplete()
                && isStalled(node(chosen), now, patience));
    if (!worthIt) {
      return;
    }
    int other = policy.next(tried, now);
    if (other >= 0 && (view.takeHedge() || isUnheard(now))) {
      ask(other, now);
    } else {
      policy.cannotHedge(this, now);
    }
  }

  /** This process is running, so its own replica is most likely only waiting for its turn. */
  private static boolean isStalled(NodeState node, long now, long patience) {
    return node.silenceNanos(now)
        > (node.isSelf ? Math.max(patience, OVERDUE_NANOS) : patience) / 2;
  }

  /** For a call that nothing waits for yet. It asks a second node if the first is late. */
  void hedgeIfLate(long now) {
    if (!hasAnswered()
        && attempts.size() == 1
        && !attempts.getFirst().reply.isDone()
        && now - sentNanos >= patienceNanos()) {
      int other = policy.next(tried, now);
      if (other >= 0 && view.takeHedge()) {
        ask(other, now);
      }
    }
  }

  /** Replicas that answer other requests are only busy, and asking more would add to that. */
  boolean isUnheard(long now) {
    return awaited().allMatch(node -> node.silenceNanos(now) > OVERDUE_NANOS);
  }

  Stream<NodeState> awaited() {
    return attempts.stream().map(attempt -> node(attempt.replica));
  }

  /** The node of the latest request that is still awaited. */
  NodeState lastAsked() {
    return node(attempts.getLast().replica);
  }

  private NodeState node(int replica) {
    return policy.nodes().nodes()[replica];
  }

  int requestBytes() {
    return request.length;
  }

  /** Whether a node has given a page. */
  boolean hasAnswered() {
    return chosen >= 0;
  }

  /** For how long the next page has been wanted. */
  long waitedNanos(long now) {
    return now - wantedNanos;
  }

  void waitsFrom(long now) {
    wantedNanos = now;
  }

  /** Lets all nodes be asked again. */
  void forgetTried() {
    tried = 0;
  }

  private Page accept(Attempt winner) {
    abandonAttempts();
    Page page = new Page(winner.reply.resultNow());
    policy.answered(this);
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
    policy.failed(this, failure);
  }

  private void disturbed() {
    stalled = true;
    run.disturbed();
  }

  private void heard() {
    if (asking) {
      asking = false;
      run.query().congestion().heardFrom(storeName());
    }
  }

  private CutShort cutShort(String cause) {
    return cutShort(run, shard.store(), cause);
  }

  static CutShort cutShort(QueryRun run, int store, String cause) {
    return new CutShort(ErrorCode.STORE_UNREACHABLE, describe(run, store, cause));
  }

  HindsightException unreachable(String cause) {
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

  /** Asks a node that has not been tried, and says whether there was one. */
  boolean askAnother(long now) {
    int best = policy.next(tried, now);
    if (best >= 0) {
      ask(best, now);
    }
    return best >= 0;
  }

  private void ask(int replica, long now) {
    if (policy.nodes().standsIn(replica, now)) {
      run.disturbed();
    }
    tried |= 1L << replica;
    send(replica, true, request, now);
  }

  private void send(int replica, boolean opens, byte[] message, long now) {
    NodeState node = node(replica);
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
                  now,
                  failure == null || policy.isWellDespite(HindsightException.of(failure), replica));
              if (failure == null) {
                heard();
                long answered = node.typical.answeredNanos();
                policy.nodes().answered(answered - now, answered);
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
}
