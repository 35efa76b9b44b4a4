package dev.hindsight.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.wire.Network;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A node's {@link Courier}s: one on its side loop, or else one for each loop. Thread-safe. */
final class Couriers {

  private record Loop(ScheduledExecutorService loop) implements Courier.Home {
    @Override
    public void execute(Runnable task) {
      Timers.run(loop, task);
    }

    @Override
    public long nowMicros() {
      return System.nanoTime() / 1_000;
    }

    @Override
    public void after(long micros, Runnable task) {
      loop.schedule(task, micros, TimeUnit.MICROSECONDS);
    }
  }

  private final Map<ScheduledExecutorService, Courier> byLoop = new ConcurrentHashMap<>();
  private final Network network;
  private final Function<ScheduledExecutorService, Courier> maker;

  /** {@code readers} are told which member leads, so that their rounds leave it alone. */
  Couriers(
      Network network, Members readers, List<String> relays, long gapMicros, long limitMillis) {
    this.network = network;
    List<Route> routes = Route.inOrder(relays, readers.preferred());
    maker =
        loop ->
            new Courier(network, new Loop(loop), routes, gapMicros, limitMillis, readers::spare);
  }

  /** Runs a task on a courier's thread. The result completes on the caller's loop. */
  <T> CompletableFuture<T> with(Function<Courier, CompletableFuture<T>> task) {
    ScheduledExecutorService caller = Timers.current();
    ScheduledExecutorService home = requireNonNullElse(network.sideLoop(), caller);
    return CompletableFuture.completedFuture(byLoop.computeIfAbsent(home, maker))
        .thenComposeAsync(task, new Loop(home))
        .whenCompleteAsync((_, _) -> {}, new Loop(caller));
  }
}
