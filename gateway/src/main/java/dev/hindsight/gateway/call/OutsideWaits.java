package dev.hindsight.gateway.call;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.ClientShares;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call's waits for servers outside the cluster, which may never answer. It gives its place in a
 * lane to another during a long one. What bounds such calls is each client's share of them.
 */
final class OutsideWaits implements AutoCloseable {
  /** Each holds a thread and a connection while it waits. */
  private static final ClientShares CALLERS = new ClientShares(1024);

  private static final long BRIEF_MILLIS = 100;
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A server that hangs leaves a client its calls to others. */
  private record Route(Object client, String server) {}

  private final Exchange exchange;
  private final Object client;
  private final Supplier<Runnable> stepAside;
  private @Nullable Runnable giveBack;
  private Runnable stepBack = () -> {};

  /** {@code stepAside} gives the call's place to another, and returns what takes it back. */
  OutsideWaits(Exchange exchange, Object client, Supplier<Runnable> stepAside) {
    this.exchange = exchange;
    this.client = client;
    this.stepAside = stepAside;
  }

  <T> T await(String address, Supplier<T> wait) {
    Future<?> timer =
        exchange
            .loop()
            .schedule(
                () -> {
                  stepBack = stepAside.get();
                },
                BRIEF_MILLIS,
                TimeUnit.MILLISECONDS);
    try {
      if (giveBack == null) {
        giveBack = takeShare(new Route(client, address.replaceFirst("(//[^/?#]*).*", "$1")));
      }
      return wait.get();
    } finally {
      timer.cancel(false);
      stepBack.run();
      stepBack = () -> {};
    }
  }

  private Runnable takeShare(Route route) {
    while (!CALLERS.hasRoom(route)) {
      if (exchange.mayRefuse()) {
        // An operator could take a mere exception for a cue to move to disk, and go on.
        exchange.interrupt(
            new HindsightException(
                ErrorCode.OVERLOADED, "too many requests are waiting for " + route.server));
      } else {
        Fiber.sleepNanos(LOOK_NANOS);
      }
      exchange.check();
    }
    return CALLERS.hold(route, 1);
  }

  @Override
  public void close() {
    if (giveBack != null) {
      giveBack.run();
    }
  }
}
