package dev.hindsight.simulation;

import dev.hindsight.core.Clock;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Virtual time and messages between processes, on one thread, from one seed. */
public final class Simulator {
  private static final int LONGEST_SILENCE_MICROS = 4_000_000;

  private record Event(long micros, long order, Host host, Runnable task)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return micros == other.micros
          ? Long.compare(order, other.order)
          : Long.compare(micros, other.micros);
    }
  }

  /** One run of one process. Nothing happens in it once it is dead, or while it is paused. */
  public final class Host implements Network, Scheduler {
    private final String name;
    private final Map<Service, Handler> handlers = new EnumMap<>(Service.class);
    private final Set<Call<?>> unanswered = new LinkedHashSet<>();

    /** The machine that it reaches under each name. */
    public UnaryOperator<String> addresses = UnaryOperator.identity();

    private final String machine;
    private boolean dead;
    private long pausedUntilMicros;

    private Host(String machine, String name) {
      this.machine = machine;
      this.name = name;
    }

    public boolean isUp() {
      return !dead;
    }

    public void kill() {
      dead = true;
      unanswered.forEach(call -> call.giveUpAfter(silenceMicros()));
      unanswered.clear();
    }

    public void pause(long millis) {
      pausedUntilMicros = Math.max(pausedUntilMicros, nowMicros + 1_000 * millis);
    }

    @Override
    public String self() {
      return name;
    }

    @Override
    public int level() {
      return level;
    }

    @Override
    public long nowMicros() {
      return nowMicros;
    }

    @Override
    public void execute(Runnable task) {
      afterMicros(0, task);
    }

    @Override
    public void afterMicros(long micros, Runnable task) {
      events.add(new Event(nowMicros + micros, order++, this, task));
    }

    /** Runs a task after as long as a message or a sync takes. */
    public void soon(Runnable task) {
      afterMicros(delayMicros(), task);
    }

    /** Another thread of the process, whose tasks each take a while. */
    public Executor newThread() {
      AtomicLong busyUntil = new AtomicLong();
      return task ->
          afterMicros(
              busyUntil.updateAndGet(end -> Math.max(end, nowMicros) + delayMicros() / 2)
                  - nowMicros,
              task);
    }

    public void every(long millis, Runnable task) {
      afterMicros(
          1_000 * millis,
          () -> {
            task.run();
            every(millis, task);
          });
    }

    public Clock timers() {
      return new Clock() {
        @Override
        public long nanos() {
          return 1_000_000 * Simulator.this.nowMillis();
        }

        @Override
        public Runnable after(long nanos, Runnable task) {
          Host.this.afterMicros(nanos / 1_000, task);
          return () -> {};
        }
      };
    }

    @Override
    public void serve(Service service, Handler handler) {
      handlers.put(service, handler);
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      return call(
          node,
          Message.bodyOf(service, request),
          timeoutMillis,
          target -> target.handlers.get(service).handle(request));
    }

    /** A request and its reply, either of which may be lost or late. */
    public <T> CompletableFuture<T> call(
        String node,
        Object body,
        long timeoutMillis,
        Function<Host, CompletableFuture<T>> handler) {
      Call<T> call = new Call<>(this, hosts.get(addresses.apply(node)), body, handler);
      if (timeoutMillis > 0) {
        call.giveUpAfter(1_000 * timeoutMillis);
      }
      call.send();
      return call.result;
    }
  }

  private final class Call<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final Host from;
    private final Host to;
    private final Object body;
    private final Function<Host, CompletableFuture<T>> handler;

    // Drawn beforehand, since a member wakes those who wait in no fixed order.
    private final long replyMicros = delayMicros();
    private final long replyOrder = order++;
    private final long silenceMicros = silenceMicros();
    private final boolean replyLost = random.nextDouble() < lostShare;

    Call(Host from, Host to, Object body, Function<Host, CompletableFuture<T>> handler) {
      this.from = from;
      this.to = to;
      this.body = body;
      this.handler = handler;
    }

    void send() {
      Message message = new Message(from.machine, to.machine, body, false);

      if (from.dead || to.dead || lose.test(message) || random.nextDouble() < lostShare) {
        giveUpAfter(to.dead ? replyMicros : silenceMicros);
        return;
      }
      to.unanswered.add(this);
      to.afterMicros(
          delayMicros() + 1_000 * holdMillis.applyAsLong(message),
          () -> handle().whenComplete(this::reply));
      if (message.mayBeRepeated() && random.nextDouble() < repeatedShare) {
        to.afterMicros(silenceMicros(), this::handle);
      }
    }

    private CompletableFuture<T> handle() {
      try {
        return handler.apply(to);
      } catch (HindsightException refusal) {
        return CompletableFuture.failedFuture(refusal);
      }
    }

    private void reply(T answer, Throwable failure) {
      to.unanswered.remove(this);
      Message message = new Message(to.machine, from.machine, body, true);
      if (to.dead || replyLost || lose.test(message)) {
        giveUpAfter(silenceMicros);
      } else {
        end(
            replyMicros + 1_000 * holdMillis.applyAsLong(message),
            failure == null
                ? () -> result.complete(answer)
                : () -> result.completeExceptionally(HindsightException.of(failure)));
      }
    }

    void giveUpAfter(long micros) {
      end(
          micros,
          () -> {
            if (!result.isDone()) {
              result.completeExceptionally(
                  new HindsightException(ErrorCode.NODE_UNREACHABLE, to.name + " is silent"));
            }
          });
    }

    private void end(long micros, Runnable task) {
      events.add(new Event(nowMicros + micros, replyOrder, from, task));
    }
  }

  public final RandomGenerator random;

  /** The one that all processes know. */
  int level = Release.OWN.highestLevel();

  /** The lease of the members that start from now on. */
  long leaseMillis;

  /** Whether each gateway that starts from now on is a relay for the others. */
  boolean hasRelays;

  public Predicate<Message> lose = _ -> false;
  public ToLongFunction<Message> holdMillis = _ -> 0;

  /** The share of messages and syncs that take up to a second, and so arrive out of order. */
  public double slowShare;

  public double lostShare;

  /** The share of requests that arrive once more, seconds later. */
  public double repeatedShare;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, Host> hosts = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  private long nowMicros;
  private long order;

  public Simulator(long seed) {
    random = new SplittableRandom(seed);
  }

  public Host boot(String name) {
    return boot(name, name);
  }

  /** Ends the process that a machine has, and starts another. */
  public Host boot(String machine, String name) {
    Host host = new Host(machine, name);
    Host former = hosts.put(machine, host);
    if (former != null) {
      former.kill();
    }
    return host;
  }

  public Host host(String machine) {
    return hosts.get(machine);
  }

  public long nowMillis() {
    return nowMicros / 1_000;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private long delayMicros() {
    return 200L + random.nextInt(random.nextDouble() < slowShare ? 1_000_000 : 2_000);
  }

  private long silenceMicros() {
    return random.nextInt(LONGEST_SILENCE_MICROS / 4, LONGEST_SILENCE_MICROS);
  }

  public void mendNetwork() {
    lose = _ -> false;
    holdMillis = _ -> 0;
    slowShare = 0;
    lostShare = 0;
    repeatedShare = 0;
  }

  /** Adds to the story that is told if a promise is broken. */
  public void note(String event) {
    story.add(nowMillis() + " " + event);
  }

  public List<String> story() {
    return story;
  }

  public void run(long millis) {
    runUntil(() -> false, millis);
  }

  /** Stops right after the event that makes a condition true, and says whether one did. */
  public boolean runUntil(BooleanSupplier condition, long mostMillis) {
    long end = nowMicros + 1_000 * mostMillis;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().micros > end) {
        nowMicros = end;
        return false;
      }
      Event event = events.remove();
      nowMicros = event.micros;
      if (event.host.pausedUntilMicros > nowMicros) {
        events.add(new Event(event.host.pausedUntilMicros, event.order, event.host, event.task));
      } else if (!event.host.dead) {
        event.task.run();
      }
    }
    return true;
  }
}
