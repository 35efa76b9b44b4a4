package dev.hindsight.ledger.client;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;

/**
 * A node's {@link CommandSender}s: one on its side loop, or else one for each loop. Thread-safe.
 */
public final class CommandSenders {
  private final Map<ScheduledExecutorService, CommandSender> byLoop = new ConcurrentHashMap<>();
  private final Network network;
  private final Function<ScheduledExecutorService, CommandSender> maker;

  /** {@code readers} are told which member leads, so that their rounds leave it alone. */
  public CommandSenders(
      Network network, MemberCalls readers, Relays relays, long gapMicros, long limitMillis) {
    this.network = network;
    List<String> members = readers.preferred();
    maker =
        loop ->
            new CommandSender(
                network,
                new Scheduler.Loop(loop),
                relays,
                members,
                gapMicros,
                limitMillis,
                readers::spare);
  }

  /** Runs a task on a sender's thread. The result completes on the caller's loop. */
  public <T> CompletableFuture<T> with(Function<CommandSender, CompletableFuture<T>> task) {
    ScheduledExecutorService caller = LoopTimers.current();
    ScheduledExecutorService home = requireNonNullElse(network.sideLoop(), caller);
    return CompletableFuture.completedFuture(byLoop.computeIfAbsent(home, maker))
        .thenComposeAsync(task, new Scheduler.Loop(home))
        .whenCompleteAsync((_, _) -> {}, new Scheduler.Loop(caller));
  }
}
