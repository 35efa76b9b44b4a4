package dev.hindsight.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.wire.Network;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;

/** A node's {@link Courier}s: one on its side loop, or else one for each loop. Thread-safe. */
final class Couriers {
  private final Map<ScheduledExecutorService, Courier> byLoop = new ConcurrentHashMap<>();
  private final Network network;
  private final Function<ScheduledExecutorService, Courier> maker;

  /** {@code readers} are told which member leads, so that their rounds leave it alone. */
  Couriers(Network network, Members readers, Relays relays, long gapMicros, long limitMillis) {
    this.network = network;
    List<String> members = readers.preferred();
    maker =
        loop ->
            new Courier(
                network,
                new Home.Loop(loop),
                relays,
                members,
                gapMicros,
                limitMillis,
                readers::spare);
  }

  /** Runs a task on a courier's thread. The result completes on the caller's loop. */
  <T> CompletableFuture<T> with(Function<Courier, CompletableFuture<T>> task) {
    ScheduledExecutorService caller = Timers.current();
    ScheduledExecutorService home = requireNonNullElse(network.sideLoop(), caller);
    return CompletableFuture.completedFuture(byLoop.computeIfAbsent(home, maker))
        .thenComposeAsync(task, new Home.Loop(home))
        .whenCompleteAsync((_, _) -> {}, new Home.Loop(caller));
  }
}
