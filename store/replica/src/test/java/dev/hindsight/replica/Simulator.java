package dev.hindsight.replica;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.writer.protocol.Timers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Virtual time and messages between processes, on one thread, from one seed. */
final class Simulator {
  /** What a test may pick to lose. */
  record Message(String from, String to, Object body) {}

  static final String REPLY = "reply";

  private record Event(long millis, long order, Host host, Runnable task) {}

  /** One run of one process. Nothing happens in it once it is dead, or while it is paused. */
  final class Host implements Timers {
    final String name;
    boolean dead;
    long pausedUntil;

    Host(String name) {
      this.name = name;
    }

    @Override
    public long nowMillis() {
      return now;
    }

    @Override
    public Runnable after(long millis, Runnable task) {
      events.add(new Event(now + millis, order++, this, task));
      return () -> {};
    }

    void every(long millis, Runnable task) {
      after(
          millis,
          () -> {
            task.run();
            every(millis, task);
          });
    }
  }

  final Random random;
  Predicate<Message> lose = _ -> false;

  /** The share of messages and syncs that take up to a second, and so arrive out of order. */
  double slowShare;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));
  private final Map<String, Host> hosts = new HashMap<>();
  private long now;
  private long order;

  Simulator(long seed) {
    random = new Random(seed);
  }

  Host boot(String name) {
    Host host = new Host(name);
    Host former = hosts.put(name, host);
    if (former != null) {
      former.dead = true;
    }
    return host;
  }

  Host host(String name) {
    return hosts.get(name);
  }

  long delay() {
    return 1L + random.nextInt(random.nextDouble() < slowShare ? 1_000 : 4);
  }

  void run(long millis) {
    long end = now + millis;
    while (!events.isEmpty() && events.peek().millis() <= end) {
      Event event = events.remove();
      now = event.millis();
      if (event.host().pausedUntil > now) {
        event.host().after(event.host().pausedUntil - now, event.task());
      } else if (!event.host().dead) {
        event.task().run();
      }
    }
    now = end;
  }

  /** A request and its reply, either of which may be lost or late. */
  <T> CompletableFuture<T> call(
      Host from,
      String to,
      Object body,
      long timeoutMillis,
      ErrorCode silence,
      Supplier<CompletableFuture<T>> handler) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Host target = host(to);
    from.after(
        target.dead ? delay() : timeoutMillis,
        () -> result.completeExceptionally(new HindsightException(silence, to + " is silent")));
    if (!lose.test(new Message(from.name, to, body))) {
      target.after(
          delay(),
          () ->
              handler
                  .get()
                  .whenComplete(
                      (reply, failure) -> {
                        if (!lose.test(new Message(to, from.name, REPLY))) {
                          from.after(
                              delay(),
                              failure == null
                                  ? () -> result.complete(reply)
                                  : () -> result.completeExceptionally(failure));
                        }
                      }));
    }
    return result;
  }
}
