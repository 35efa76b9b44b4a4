package dev.hindsight.faults.load;

import dev.hindsight.faults.history.ChangeReplay;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.model.Patched;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays the change stream onto exports, and compares the result with later ones, on a thread of
 * its own. One reader keeps up, one comes back every minute, and one reads everything at the end.
 */
public final class ChangesClient implements AutoCloseable {
  private static final long ROUND_MICROS = 10_000_000;
  private static final long LAST_TRIES_MICROS = 60_000_000;
  private static final int ROUNDS_OF_LATE_READER = 6;
  private static final int DEADLINE_SECONDS = 60;
  private static final List<String> HEADERS =
      List.of("Accept", "application/n-quads, application/rdf-patch");

  /**
   * A token that may read all the first stores but one.
   *
   * @param secret the present one, since a forced start ends it
   */
  public record Limit(String hiddenStore, Supplier<String> secret) {}

  private record Export(Exchange exchange, Set<String> quads) {}

  private final class Reader {
    private Patched state;
    private Exchange origin;

    Reader(Export export) {
      state = new Patched(export.quads, export.exchange.version());
      origin = export.exchange;
    }

    Exchange read(String parameters) throws InterruptedException {
      Patched.Answer answer = state.nextAnswer();
      Exchange exchange =
          get("/changes?since=" + state.version() + "&" + parameters + "&", answer::accept);
      if (exchange.succeeded()) {
        answer.end(exchange.version());
      }
      return exchange;
    }

    /**
     * Says whether that came to a result. Otherwise it keeps its place, unless this was its last
     * try.
     */
    boolean replay(Export later, boolean lastTry) throws InterruptedException {
      long until = later.exchange.version();
      Exchange exchange = read("until=" + until);
      if (exchange.succeeded()) {
        state.compare(later.quads);
      }
      ChangeReplay replay =
          new ChangeReplay(
              limit != null, origin.version(), origin.start(), until, exchange, state.flaws());
      if (!exchange.succeeded() && !replay.isGone() && exchange.status() != 400 && !lastTry) {
        return false;
      }
      replays.add(replay);
      state = new Patched(later.quads, until);
      origin = later.exchange;
      return true;
    }
  }

  private final Gateways gateways;
  private final RunClock clock;
  private final @Nullable Limit limit;
  private final List<ChangeReplay> replays = new CopyOnWriteArrayList<>();
  private final FutureTask<Boolean> task = new FutureTask<>(this::follow);
  private volatile boolean stopped;

  /** Nothing is read until {@link #start}. */
  public ChangesClient(Gateways gateways, RunClock clock, @Nullable Limit limit) {
    this.limit = limit;
    this.gateways = gateways;
    this.clock = clock;
  }

  public void start() {
    Thread.ofPlatform().daemon().start(task);
  }

  private boolean follow() throws InterruptedException {
    Export first = null;
    while (first == null && !stopped) {
      first = export();
    }
    if (first == null) {
      return false;
    }
    Reader prompt = new Reader(first);
    Reader late = new Reader(first);
    Reader last = new Reader(first);
    for (int round = 1; !stopped; round++) {
      for (long end = clock.micros() + ROUND_MICROS; !stopped && clock.micros() < end; ) {
        prompt.read("wait=1");
      }
      Export later = stopped ? null : export();
      if (later != null && prompt.replay(later, false) && replays.getLast().isGone()) {
        // The others would only be told the same.
        late = new Reader(later);
        last = new Reader(later);
      } else if (later != null && round % ROUNDS_OF_LATE_READER == 0) {
        late.replay(later, false);
      }
    }
    conclude(List.of(prompt, late, last));
    return true;
  }

  /** If no export can be had, other checks say so. */
  private void conclude(List<Reader> readers) throws InterruptedException {
    Export end = null;
    for (long giveUp = clock.micros() + LAST_TRIES_MICROS;
        end == null && clock.micros() < giveUp; ) {
      end = export();
    }
    for (Reader reader : readers) {
      long giveUp = clock.micros() + LAST_TRIES_MICROS;
      for (long at = reader.state.version();
          end != null && !reader.replay(end, clock.micros() > giveUp);
          at = reader.state.version()) {
        giveUp = reader.state.version() > at ? clock.micros() + LAST_TRIES_MICROS : giveUp;
      }
    }
  }

  private @Nullable Export export() throws InterruptedException {
    Set<String> quads = ConcurrentHashMap.newKeySet();
    Exchange exchange = get("/data?", quads::add);
    return exchange.succeeded() ? new Export(exchange, quads) : null;
  }

  private Exchange get(String target, Gateways.Lines lines) throws InterruptedException {
    List<String> headers = new ArrayList<>(HEADERS);
    if (limit != null) {
      headers.addAll(List.of("Authorization", "Bearer " + limit.secret.get()));
    }
    String hidden = limit == null ? null : limit.hiddenStore;
    AtomicReference<String> leak = new AtomicReference<>();
    Gateways.Lines watched =
        line -> {
          if (hidden != null
              && (line.endsWith("<urn:store:" + hidden + "> .")
                  || line.equals("H store \"" + hidden + "\" ."))) {
            leak.set("its token was shown " + line);
          }
          lines.accept(line);
        };
    Gateways.Request request = new Gateways.Request("GET", target, headers, "");
    int seconds = stopped ? DEADLINE_SECONDS : Exchange.DEADLINE_SECONDS;
    Exchange exchange = gateways.send(gateways.choose(), request, seconds, watched).exchange();
    // Other failures are tried again, but no fault explains these.
    if (leak.get() != null
        || exchange.status() == 500
        || exchange.code().equals(Exchange.MALFORMED)) {
      replays.add(
          new ChangeReplay(
              limit != null, 0, 0, 0, exchange, Stream.ofNullable(leak.get()).toList()));
    }
    if (!exchange.succeeded()) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    return exchange;
  }

  /** Has each reader catch up, and gives all that was compared. */
  public List<ChangeReplay> finish() throws IOException, InterruptedException {
    stopped = true;
    try {
      task.get();
    } catch (ExecutionException failure) {
      throw new IOException("could not follow the changes: " + failure.getCause(), failure);
    }
    return List.copyOf(replays);
  }

  @Override
  public void close() {
    task.cancel(true);
  }
}
