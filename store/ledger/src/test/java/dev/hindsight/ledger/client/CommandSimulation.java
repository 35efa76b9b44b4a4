package dev.hindsight.ledger.client;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.relay.RelayedCommands;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Real senders and relays, with scripted members, in virtual time on one thread. A command is a
 * {@link Command.Recall} whose key names it, and the leader answers with the number in that key.
 */
final class CommandSimulation {
  static final List<String> MEMBERS = List.of("l0", "l1", "l2", "l3", "l4");

  private record Event(long micros, long order, String node, Runnable task) {}

  final Random random;

  /** How often each command has been executed. */
  final Map<Long, Integer> executions = new HashMap<>();

  final Map<String, Integer> messagesTo = new HashMap<>();
  final Map<String, Set<String>> callersOf = new HashMap<>();

  /** Members that take themselves for the leader. */
  final Set<String> leaders = new HashSet<>();

  /** Whether messages from the first node to the second are lost. */
  java.util.function.BiPredicate<String, String> lose = (_, _) -> false;

  long commitMicros = 5_000;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::micros).thenComparingLong(Event::order));
  private final Map<String, Long> pausedUntil = new HashMap<>();
  private final Map<String, CommandSender> relays = new LinkedHashMap<>();
  private long now;
  private long order;

  CommandSimulation(long seed, int relayCount) {
    random = new Random(seed);
    for (int i = 0; i < relayCount; i++) {
      relays.put(
          "r" + i,
          sender(
              "r" + i,
              List.of(),
              RelayedCommands.gapMicros(relayCount),
              RelayedCommands.LIMIT_MILLIS));
    }
  }

  CommandSender gateway(String name) {
    List<String> own = new ArrayList<>(relays.keySet());
    Collections.shuffle(own, random);
    return sender(name, own, 1_000, 6_000);
  }

  private CommandSender sender(
      String name, List<String> through, long gapMicros, long limitMillis) {
    Host host = new Host(name);
    List<String> members = new ArrayList<>(MEMBERS);
    Collections.shuffle(members, random);
    return new CommandSender(
        host, host, new Relays(host, host, through), members, gapMicros, limitMillis, _ -> {});
  }

  static byte[] command(long number) {
    return Codec.command(new Encoder(), new Command.Recall("" + number)).toBytes();
  }

  long nowMillis() {
    return now / 1_000;
  }

  void pause(String node, long millis) {
    pausedUntil.put(node, now + millis * 1_000);
  }

  boolean isIdle() {
    return events.isEmpty();
  }

  void run(long millis) {
    long end = now + millis * 1_000;
    while (!events.isEmpty() && events.element().micros <= end) {
      Event event = events.remove();
      now = event.micros;
      long wait = pausedUntil.getOrDefault(event.node, 0L) - now;
      if (wait > 0) {
        later(event.node, wait, event.task);
      } else {
        event.task.run();
      }
    }
    now = end;
  }

  private void later(String node, long micros, Runnable task) {
    events.add(new Event(now + micros, order++, node, task));
  }

  private CompletableFuture<byte[]> handle(String node, byte[] request) {
    if (LedgerRequest.of(new Decoder(request)) == LedgerRequest.STATUS) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    List<Command> commands = Codec.commands(new Decoder(request, 1, request.length - 1));
    CommandSender relay = relays.get(node);
    if (relay != null) {
      return RelayedCommands.passOn(node, relay, commands);
    }
    if (!leaders.contains(node)) {
      throw new HindsightException(ErrorCode.NOT_READY, node + " does not lead");
    }
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    later(node, commands.isEmpty() ? 0 : commitMicros, () -> commit(node, commands, reply));
    return reply;
  }

  private void commit(String node, List<Command> commands, CompletableFuture<byte[]> reply) {
    boolean deposed = !leaders.contains(node);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    // A deposed leader's last entry may still commit.
    for (Command command : deposed && random.nextBoolean() ? List.<Command>of() : commands) {
      long number = Long.parseLong(((Command.Recall) command).idempotencyKey());
      executions.merge(number, 1, Integer::sum);
      outcomes.add(CompletableFuture.completedFuture(new Outcome.Duplicate(number)));
    }
    if (deposed) {
      reply.completeExceptionally(
          new HindsightException(ErrorCode.WRITE_OUTCOME_UNKNOWN, "deposed"));
    } else {
      reply.complete(Codec.outcomes(outcomes).join());
    }
  }

  private final class Host implements Network, Scheduler {
    private final String name;

    Host(String name) {
      this.name = name;
    }

    @Override
    public String self() {
      return name;
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      CompletableFuture<byte[]> result = new CompletableFuture<>();
      messagesTo.merge(node, 1, Integer::sum);
      callersOf.computeIfAbsent(node, _ -> new HashSet<>()).add(name);
      afterMicros(
          timeoutMillis * 1_000,
          () ->
              result.completeExceptionally(
                  new HindsightException(ErrorCode.NODE_UNREACHABLE, "silent")));
      send(
          name,
          node,
          () ->
              CompletableFuture.completedFuture(request)
                  .thenCompose(bytes -> handle(node, bytes))
                  .whenComplete(
                      (reply, failure) ->
                          send(
                              node,
                              name,
                              failure == null
                                  ? () -> result.complete(reply)
                                  : () -> result.completeExceptionally(failure))));
      return result;
    }

    private void send(String from, String to, Runnable arrival) {
      if (!lose.test(from, to)) {
        later(to, 1_000L + random.nextInt(1_000), arrival);
      }
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public long nowMicros() {
      return now;
    }

    @Override
    public void afterMicros(long micros, Runnable task) {
      later(name, micros, task);
    }
  }
}
