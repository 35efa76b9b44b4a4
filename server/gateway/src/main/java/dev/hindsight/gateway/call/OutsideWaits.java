package dev.hindsight.gateway.call;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.OutOfRoom;
import dev.hindsight.gateway.http.ClientShares;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One call's waits for servers outside the cluster, which may never answer. It gives its permits to
 * others during a long one. What bounds such calls is each client's share of memory.
 */
final class OutsideWaits implements AutoCloseable {
  /** The memory of the calls that have had to wait for long. */
  private static final ClientShares WAITERS =
      new ClientShares(MemoryAccount.PROCESS.limitBytes() / 3);

  /** A thread, a connection with its buffers, and the batches of the steps before. */
  private static final long WAITER_BYTES = 256 << 10;

  /** Each holds a thread, so no heap is large enough for any number. */
  private static final int MOST_WAITERS = 1024;

  private static final Pattern SERVER = Pattern.compile("(//[^/?#]*).*");
  private static final int LEAST_WAITERS = 12;
  private static final long BRIEF_MILLIS = 100;
  private static final long LASTING_MILLIS = 2000;

  /** The client has too many requests that wait for the server. */
  static final class Crowded extends OutOfRoom {
    private final transient Route route;

    private Crowded(Route route) {
      super("too many requests are waiting for " + route.server);
      this.route = route;
    }

    @Override
    public boolean isOver() {
      return WAITERS.hasRoom(route);
    }
  }

  /** A server that hangs leaves a client its calls to others. */
  private record Route(Object client, String server) {}

  private final Exchange exchange;
  private final Object client;
  private final Supplier<Runnable> stepAside;
  private final MemoryAccount.Holding memory;
  private @Nullable Runnable giveBack;
  private Runnable stepBack = () -> {};

  /** {@code stepAside} gives the call's permits to others, and returns what takes them back. */
  OutsideWaits(Exchange exchange, Object client, Supplier<Runnable> stepAside) {
    this.exchange = exchange;
    this.client = client;
    this.stepAside = stepAside;
    memory = exchange.memory().open();
  }

  <T> T await(String address, Supplier<T> wait) {
    Route route = new Route(client, SERVER.matcher(address).replaceFirst("$1"));
    if (giveBack == null && !exchange.response().isCommitted() && !WAITERS.hasRoom(route)) {
      Crowded refusal = new Crowded(route);
      if (exchange.mayRefuse()) {
        // An operator could take a mere exception for a cue to move to disk, and go on.
        exchange.interrupt(refusal);
      }
      throw refusal;
    }
    memory.resize(WAITER_BYTES);
    // Large ones count at once, or a burst would all find room before the first had settled down.
    Runnable endCount =
        giveBack == null && exchange.memory().isGathering() ? count(route) : () -> {};
    Future<?> brief =
        after(
            BRIEF_MILLIS,
            () -> {
              endCount.run();
              settleDown(route);
            });
    Future<?> lasting = after(LASTING_MILLIS, exchange.memory()::linger);
    T result;
    try {
      // A crowd whose clients have gone must not stand in the loop's queue, as if it were work.
      result = Fiber.promptly(wait);
    } finally {
      if (brief.cancel(false)) {
        endCount.run();
      }
      lasting.cancel(false);
      stepBack.run();
      stepBack = () -> {};
      memory.close();
    }
    Fiber.queueUp();
    return result;
  }

  private Future<?> after(long millis, Runnable task) {
    return exchange.loop().schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  /** It counts against its client's share from now until it ends. */
  private void settleDown(Route route) {
    close();
    giveBack = count(route);
    stepBack = stepAside.get();
  }

  /** Returns what gives the share back. */
  private Runnable count(Route route) {
    long pool = WAITERS.poolBytes();
    return WAITERS.hold(
        route,
        Math.clamp(exchange.memory().chargedBytes(), pool / MOST_WAITERS, pool / LEAST_WAITERS));
  }

  @Override
  public void close() {
    memory.close();
    if (giveBack != null) {
      giveBack.run();
    }
  }
}
