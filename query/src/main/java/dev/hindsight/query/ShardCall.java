package dev.hindsight.query;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.engine.fragment.Page;
import dev.hindsight.engine.fragment.Requests;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One fragment on one shard. It asks another copy when the first fails or is slow, and takes all
 * its rows from the one that answers first.
 */
final class ShardCall {
  private static final long HEDGE_NANOS = 20_000_000;

  /** After this long, a hedge needs no budget. */
  private static final long OVERDUE_NANOS = 400_000_000;

  private static final long TIMEOUT_MILLIS = 4000;

  /**
   * Copies that cannot be reached are tried this often; one that is getting ready, until the
   * timeout.
   */
  private static final int PASSES = 3;

  private static final long PAUSE_BETWEEN_PASSES_NANOS = 10_000_000;

  /** The copy that was answering has failed. The query may start again. */
  static final class CutShort extends HindsightException {
    CutShort(ErrorCode code, String message) {
      super(code, message);
    }
  }

  private record Attempt(Replicas.Node node, CompletableFuture<byte[]> reply) {}

  private final QueryRun run;
  private final Shard shard;
  private final byte[] request;
  private final Replicas.View view;
  private final Replicas.Copies copies;
  private final List<Attempt> attempts = new ArrayList<>(1);
  private final long startNanos = System.nanoTime();
  private long sentNanos = startNanos;
  private long tried;
  private int passes = 1;
  private boolean gettingReady;

  /** The copy whose rows are being read, once one has answered. */
  private Replicas.@Nullable Node chosen;

  private long cursor;
  private @Nullable HindsightException lastFailure;

  ShardCall(QueryRun run, Shard shard, byte[] request, long keyTerms) {
    this.run = run;
    this.shard = shard;
    this.request = request;
    view = run.federation().replicas().view();
    copies = view.copies(run.query().catalog().layout(), shard);
    run.opened(this, shard, keyTerms);
    run.requested();
    askAnother(startNanos);
  }

  Shard shard() {
    return shard;
  }

  boolean isFinished() {
    return chosen != null && cursor == 0 && attempts.isEmpty();
  }

  /** Asks for the next page ahead of need. */
  void readAhead(int rows) {
    if (chosen != null && cursor != 0 && attempts.isEmpty()) {
      run.requested();
      send(chosen, Requests.next(cursor, rows), System.nanoTime());
    }
  }

  /** Waits for the first page, or the next. */
  Page page(int rows) {
    readAhead(rows);
    run.needsReply();
    while (true) {
      for (int i = 0; i < attempts.size(); i++) {
        Attempt attempt = attempts.get(i);
        if (attempt.reply.isDone()) {
          attempts.remove(i--);
          if (!attempt.reply.isCompletedExceptionally()) {
            return accept(attempt);
          }
          failed(HindsightException.of(attempt.reply.exceptionNow()));
        }
      }
      long now = System.nanoTime();
      if (attempts.isEmpty()) {
        failOver(now);
        continue;
      }
      if (chosen == null && now - sentNanos >= HEDGE_NANOS) {
        run.disturbed();
        sentNanos = now;
        if (Long.bitCount(tried) < copies.nodes().length
            && (view.takeHedge() || now - startNanos > OVERDUE_NANOS)) {
          askAnother(now);
          continue;
        }
      }
      waitForAny(chosen == null ? HEDGE_NANOS - (now - sentNanos) : OVERDUE_NANOS);
      run.query().deadline().check();
    }
  }

  /** Stops whatever replicas still do or hold for this call. */
  void close() {
    if (chosen != null && cursor != 0 && attempts.isEmpty()) {
      run.federation().network().tell(chosen.name, Service.FRAGMENT, Requests.close(cursor));
    }
    cursor = 0;
    Network network = run.federation().network();
    for (Attempt attempt : attempts) {
      attempt.reply.thenAccept(
          reply -> {
            Page page = new Page(reply);
            if (!page.isLast()) {
              network.tell(attempt.node.name, Service.FRAGMENT, Requests.close(page.cursor()));
            }
          });
    }
    attempts.clear();
  }

  private Page accept(Attempt winner) {
    close();
    Page page = new Page(winner.reply.resultNow());
    chosen = winner.node;
    cursor = page.cursor();
    return page;
  }

  private void failed(HindsightException failure) {
    run.query().deadline().check();
    run.disturbed();
    lastFailure = failure;
    gettingReady |= failure.code() == ErrorCode.NOT_READY;
    if (failure.code() == ErrorCode.MEMORY_LIMIT) {
      throw new CutShort(failure.code(), failure.getMessage());
    }
    if (!isAboutTheCopy(failure)) {
      throw failure;
    }
    if (chosen != null) {
      cursor = 0;
      throw new CutShort(ErrorCode.STORE_UNREACHABLE, unreachable(failure));
    }
  }

  private void failOver(long now) {
    if (askAnother(now)) {
      return;
    }
    HindsightException failure = requireNonNull(lastFailure);
    if (failure.code() == ErrorCode.OVERLOADED) {
      throw failure;
    }
    if ((passes++ >= PASSES && !gettingReady)
        || now - startNanos > TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS)) {
      throw new HindsightException(ErrorCode.STORE_UNREACHABLE, unreachable(failure));
    }
    tried = 0;
    gettingReady = false;
    Fiber.sleepNanos(Math.min(passes, 10) * PAUSE_BETWEEN_PASSES_NANOS);
  }

  private String unreachable(HindsightException failure) {
    return "store "
        + run.query().catalog().layout().store(shard.store()).name()
        + " is unreachable: "
        + failure.getMessage();
  }

  private boolean askAnother(long now) {
    int best = copies.best(tried, now);
    if (best >= 0) {
      tried |= 1L << best;
      send(copies.nodes()[best], request, now);
    }
    return best >= 0;
  }

  private void send(Replicas.Node node, byte[] message, long now) {
    sentNanos = now;
    node.sent(now);
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    attempts.add(new Attempt(node, reply));
    run.federation()
        .network()
        .call(node.name, Service.FRAGMENT, message, TIMEOUT_MILLIS)
        .whenComplete(
            (bytes, failure) -> {
              node.answered(
                  now, failure == null || !isAboutTheCopy(HindsightException.of(failure)));
              if (failure == null) {
                reply.complete(bytes);
              } else {
                reply.completeExceptionally(failure);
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

  /** Whether another copy might do better. */
  private static boolean isAboutTheCopy(HindsightException failure) {
    return failure.code() == ErrorCode.OVERLOADED
        || (failure.code().httpStatus() >= 500 && failure.code() != ErrorCode.DEADLINE);
  }
}
