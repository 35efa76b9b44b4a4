package dev.hindsight.gateway.waiting;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.call.ReadScope;
import dev.hindsight.gateway.http.ClientShares;
import dev.hindsight.gateway.http.Conditions;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.RunScope;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.query.cache.ResultCache;
import dev.hindsight.query.cache.Watch;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers reads, at once or when their answers have changed. */
public final class WaitingReads {
  /** For a waiting request's fiber and objects. Its connection and its text are booked apart. */
  private static final int WAITER_BYTES = 5 << 10;

  private static final long POOL_BYTES = MemoryAccount.PROCESS.limitBytes() / 3;

  /**
   * A read that has run again in vain pauses for so long. One that is refused pauses longer each
   * time.
   */
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int MOST_DOUBLINGS = 3;

  /** A read that may be run many times, each with a call of its own. */
  public interface Read {
    /** Passes admission, and gives the whole answer unfinished. */
    Answer run(Call call, @Nullable Conditions conditions);

    /** Whether it would still run the query that it last ran. */
    default boolean isSameAt(Catalog catalog) {
      return true;
    }
  }

  private final ResultCache results;
  private final IdentityHashMap<EventExecutor, WaitingRoom> rooms = new IdentityHashMap<>();
  private final ClientShares shares = new ClientShares(POOL_BYTES);
  private final LongAdder waiting = new LongAdder();
  private final LongAdder reruns = new LongAdder();

  public WaitingReads(
      Iterable<? extends EventExecutor> loops, LedgerClient ledger, ResultCache results) {
    this.results = results;
    loops.forEach(loop -> rooms.put(loop, new WaitingRoom(loop, ledger)));
  }

  /** By their names in the Prometheus text format. */
  public Map<String, Number> metrics() {
    return Map.of(
        "hindsight_waiting_reads",
        waiting.sum(),
        "hindsight_waiting_read_runs_total",
        reruns.sum());
  }

  /** Responds to a read whose call has not passed admission yet. */
  public void serve(Call call, String description, Read read) {
    Exchange exchange = call.exchange();
    Conditions conditions = Conditions.of(exchange);
    if (conditions == null || conditions.waitSeconds() == 0) {
      read.run(call, conditions).finish();
      return;
    }
    exchange.response().header("Preference-Applied", "wait=" + conditions.waitSeconds());
    call.watch(description);
    Wait wait = new Wait(call, read, conditions);
    Waiter waiter = wait.run(false);
    while (waiter != null) {
      waiter = wait.runAfter(waiter);
    }
  }

  /** One request's runs. */
  private final class Wait {
    private final Call first;
    private final Exchange exchange;
    private final Read read;
    private final Conditions conditions;
    private final long endNanos;
    private int refusals;

    Wait(Call first, Read read, Conditions conditions) {
      this.first = first;
      this.read = read;
      this.conditions = conditions;
      exchange = first.exchange();
      endNanos = exchange.arrivalNanos() + TimeUnit.SECONDS.toNanos(conditions.waitSeconds());
    }

    @Nullable Waiter runAfter(Waiter waiter) {
      WaitingRoom room = requireNonNull(rooms.get(exchange.loop()));
      try {
        rest(room, waiter);
        exchange.arriveAgain();
        reruns.increment();
        return run(true);
      } finally {
        room.leave(waiter);
      }
    }

    private void rest(WaitingRoom room, Waiter waiter) {
      exchange.rest();
      if (!shares.hasRoom(first.client())) {
        throw new Refusal("this client has too many reads that wait for a change");
      }
      // Its text is too short to have been booked, as a rule, but thousands of such add up.
      long bytes =
          WAITER_BYTES
              + waiter.bytes()
              + exchange.memory().heldBytes()
              + 2L * exchange.target().length();
      try (MemoryAccount.Holding booked = MemoryAccount.PROCESS.openExact()) {
        booked.resize(bytes - exchange.memory().heldBytes());
        Runnable giveBack = shares.hold(first.client(), bytes);
        waiting.increment();
        try {
          room.enter(waiter);
          exchange.await(waiter.woken);
        } finally {
          waiting.decrement();
          giveBack.run();
        }
      }
    }

    /**
     * Responds and gives null, or gives what is to wait. Each run has a fiber of its own, since
     * admission judges a fiber by all that it has computed.
     */
    @Nullable Waiter run(boolean wasWoken) {
      return Fiber.await(Fiber.start(exchange.loop(), () -> runInOwnFiber(wasWoken))).orElse(null);
    }

    private Optional<Waiter> runInOwnFiber(boolean wasWoken) {
      exchange.check();
      boolean isLast = Time.nanos() - endNanos >= 0 || exchange.isDraining();
      try (Call call = first.nextRun()) {
        call.require(Right.READ);
        RunScope scope = new RunScope(exchange);
        Catalog latest = call.backend().ledger().latest();
        Catalog heard = latest != null ? latest : call.catalog();
        long readable = call.visibleStores();
        Answer answer;
        try {
          answer = read.run(call, conditions);
        } catch (HindsightException failure) {
          if (!wasWoken || isLast || !mayTryLater(failure)) {
            throw failure;
          }
          call.failed(failure);
          scope.undo();
          long pauseNanos = PAUSE_NANOS << Math.min(refusals++, MOST_DOUBLINGS);
          return Optional.of(
              new Waiter(first, null, read::isSameAt, readable, pauseNanos, endNanos));
        }
        refusals = 0;
        if (isLast || !answer.isUnchanged()) {
          answer.finish();
          return Optional.empty();
        }
        boolean entails = !call.queries().entailment().isNone();
        Watch watch = watchOf(call, answer, entails, heard);
        List<Term> schema = entails ? SchemaGraphs.in(heard) : null;
        Predicate<Catalog> isSame =
            later ->
                read.isSameAt(later)
                    && (!entails || Objects.equals(schema, SchemaGraphs.in(later)));
        answer.discard();
        scope.undo();
        return Optional.of(
            new Waiter(first, watch, isSame, readable, wasWoken ? PAUSE_NANOS : 0, endNanos));
      }
    }

    /**
     * Its client has time, and would only send it again. A run that was stopped is answered
     * already.
     */
    private boolean mayTryLater(HindsightException failure) {
      return failure.code() == ErrorCode.OVERLOADED
          && !exchange.isInterrupted()
          && !exchange.response().isCommitted();
    }

    /** Null if nothing can tell when the answer changes, so that it is simply computed again. */
    private @Nullable Watch watchOf(Call call, Answer answer, boolean entails, Catalog heard) {
      if (!entails && answer.watch() != null) {
        return answer.watch();
      }
      // It is from a view or another gateway, or the cache has had no part in it.
      Catalog before = noNewerThanAnswer(call, heard);
      if (before == null) {
        return null;
      }
      ParsedQuery query = Objects.requireNonNullElse(answer.query(), Lookups.allQuads());
      Watch own = results.watch(query.shape(), query.parameters(), before, call.readStores());
      if (!entails && query.form() != ParsedQuery.Form.DESCRIBE) {
        return own;
      }
      // Any write may change a description, a schema or links.
      ParsedQuery all = Lookups.allQuads();
      long stores = entails ? call.rights().read() : call.readStores();
      Watch wide = results.watch(all.shape(), all.parameters(), before, stores);
      return own.dependsOnDataAlone() ? wide : wide.andOnMoreThanData();
    }

    /** Another gateway may have answered from an older snapshot than this one had heard of. */
    private @Nullable Catalog noNewerThanAnswer(Call call, Catalog heard) {
      String version = exchange.response().header(Call.VERSION);
      if (version == null || call.scope().version() != ReadScope.NEWEST) {
        return heard;
      }
      try {
        long oldest = Math.min(heard.version(), Long.parseLong(version));
        return call.backend().catalogAt(oldest, heard, call.readStores());
      } catch (HindsightException _) {
        return null; // A shard has been split or dropped in between.
      }
    }
  }
}
