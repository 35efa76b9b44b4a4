package dev.hindsight.wire;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Long work that needs no connection, and so may run on any loop. A request's loop is that of its
 * connection, so two long ones would otherwise share a core while others idle.
 *
 * <p>If the caller's loop is busy and another is idle, a guest fiber does the work there, for the
 * same client and at the caller's level and pace. The two take turns and never run at once, so the
 * work may use what is the caller's alone. What must stay on the caller's loop goes through {@link
 * #atHome}.
 */
public final class Computation {
  /** For work that stays in its caller. */
  public static final Computation AT_HOME = new Computation();

  /** What one fiber tells the other when it hands over. The last has no errand and no reply. */
  private record Turn(
      Fiber.Standing standing,
      @Nullable Runnable errand,
      @Nullable CompletableFuture<Turn> reply) {}

  /** A result, or the failure in its place, which is thrown as it is. */
  private static final class Outcome<T extends @Nullable Object> {
    private Supplier<T> result =
        () -> {
          throw new IllegalStateException("the work has not ended");
        };

    void take(Supplier<T> work) {
      try {
        T value = work.get();
        result = () -> value;
      } catch (RuntimeException | Error failure) {
        result =
            () -> {
              throw failure;
            };
      }
    }
  }

  /** Where the fiber that waits is to be told that it is its turn. */
  private @Nullable CompletableFuture<Turn> waiting;

  private @Nullable Fiber guest;

  private Computation() {}

  /** Does the work in the caller or on an idle loop, and gives its result or throws its failure. */
  public static <T extends @Nullable Object> T run(Function<Computation, T> work) {
    Fiber caller = Fiber.current();
    if (caller == null || caller.isComputing) {
      return work.apply(AT_HOME);
    }
    EventExecutor idle = takeIdleLoop(caller.loop);
    RunQueue own = RunQueue.of(caller.loop);
    caller.isComputing = true;
    own.computations.addAndGet(idle == null ? 1 : 0);
    try {
      return idle == null ? work.apply(AT_HOME) : new Computation().runOn(idle, caller, work);
    } finally {
      own.computations.addAndGet(idle == null ? -1 : 0);
      caller.isComputing = false;
    }
  }

  private static @Nullable EventExecutor takeIdleLoop(EventExecutor own) {
    long now = Time.nanos();
    EventExecutorGroup loops = own.parent();
    if (loops == null || RunQueue.isIdle(own, now)) {
      return null;
    }
    for (EventExecutor loop : loops) {
      if (loop != own && !loop.isShuttingDown() && RunQueue.takeIfIdle(loop, now)) {
        return loop;
      }
    }
    return null;
  }

  /** Whether the code that asks is the guest. */
  public boolean isAway() {
    return guest != null && guest == Fiber.current();
  }

  /** Has the caller of {@link #run} do something, and gives the result or throws the failure. */
  public <T extends @Nullable Object> T atHome(Supplier<T> errand) {
    if (!isAway()) {
      return errand.get();
    }
    Outcome<T> outcome = new Outcome<>();
    handOver(() -> outcome.take(errand));
    return outcome.result.get();
  }

  private <T extends @Nullable Object> T runOn(
      EventExecutor loop, Fiber caller, Function<Computation, T> work) {
    Outcome<T> outcome = new Outcome<>();
    Fiber.Standing standing = caller.standing();
    CpuAccount account = caller.share.account;
    CompletableFuture<Turn> first = new CompletableFuture<>();
    waiting = first;
    Fiber.start(
        loop,
        () -> {
          Fiber own = requireNonNull(Fiber.current());
          guest = own;
          own.share = new ClientShare(account);
          own.isComputing = true;
          own.goOnFrom(standing);
          outcome.take(() -> work.apply(this));
          RunQueue.of(loop).computations.decrementAndGet();
          return requireNonNull(waiting).complete(new Turn(own.standing(), null, null));
        });
    for (Runnable errand = awaitTurn(first); errand != null; errand = handOver(null)) {
      errand.run();
    }
    return outcome.result.get();
  }

  /** Lets the other fiber go on, and returns the errand with which it hands back, if any. */
  private @Nullable Runnable handOver(@Nullable Runnable errand) {
    CompletableFuture<Turn> reply = new CompletableFuture<>();
    requireNonNull(waiting)
        .complete(new Turn(requireNonNull(Fiber.current()).standing(), errand, reply));
    return awaitTurn(reply);
  }

  private @Nullable Runnable awaitTurn(CompletableFuture<Turn> coming) {
    Turn turn = Fiber.promptly(() -> Fiber.await(coming));
    requireNonNull(Fiber.current()).goOnFrom(turn.standing);
    waiting = turn.reply;
    return turn.errand;
  }
}
