package dev.hindsight.gateway.sources;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.audit.AuditLog;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.wire.Fiber;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the refreshes of this gateway: one at a time for a store, and a few in all. For any thread.
 */
final class RefreshQueue {
  private static final Logger LOG = LoggerFactory.getLogger(RefreshQueue.class);
  private static final int AT_ONCE = 4;
  private static final Duration CLOSING = Duration.ofSeconds(10);

  /** A refresh that has not begun, and all who have asked for it. */
  private record Asked(CompletableFuture<Map<String, Object>> outcome, Set<Mandate> mandates) {}

  private final Backend backend;
  private final StatusBoard board;
  private final AuditLog audit;
  private final ToLongFunction<Catalog> confined;
  private final String self;

  /** By store, in the order in which they were asked for. */
  private final Map<String, Asked> waiting = new LinkedHashMap<>();

  private final Set<String> busy = new HashSet<>();
  private final Set<Refresh> running = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  RefreshQueue(
      Backend backend,
      StatusBoard board,
      AuditLog audit,
      ToLongFunction<Catalog> confined,
      String self) {
    this.confined = confined;
    this.backend = backend;
    this.board = board;
    this.audit = audit;
    this.self = self;
  }

  /** A refresh that begins after this call. It gives the source's description. */
  synchronized CompletableFuture<Map<String, Object>> next(String store, Mandate mandate) {
    Asked next =
        waiting.computeIfAbsent(store, _ -> new Asked(new CompletableFuture<>(), new HashSet<>()));
    next.mandates.add(mandate);
    startSome();
    return next.outcome;
  }

  /** Asks for a refresh if none is under way, and one is due by the outcome of the last. */
  synchronized void nextIf(String store, BooleanSupplier due) {
    if (!busy.contains(store) && due.getAsBoolean()) {
      var _ = next(store, Mandate.SCHEDULE);
    }
  }

  private void startSome() {
    for (String store : List.copyOf(waiting.keySet())) {
      if (!closed && busy.size() < AT_ONCE && busy.add(store)) {
        Asked asked = requireNonNull(waiting.remove(store));
        backend.workers().execute(() -> run(store, asked));
      }
    }
  }

  private void run(String store, Asked asked) {
    try {
      asked.outcome.complete(refresh(store, asked.mandates));
    } catch (RuntimeException | Error failure) {
      asked.outcome.completeExceptionally(failure);
    } finally {
      synchronized (this) {
        busy.remove(store);
        notifyAll();
        startSome();
      }
    }
  }

  private Map<String, Object> refresh(String store, Set<Mandate> mandates) {
    Catalog snapshot = Fiber.await(backend.ledger().snapshot());
    Source source = Source.of(snapshot, store);
    if (source == null || !source.gateway().equals(self)) {
      throw new Refresh.Superseded();
    }
    long sequence = board.of(source).nextSequence();
    Refresh refresh = new Refresh(backend, source, snapshot, mandates);
    running.add(refresh);
    try {
      if (closed) {
        throw new Refresh.Superseded();
      }
      return succeeded(source, refresh.run(), textsOf(source, snapshot));
    } catch (Refresh.Superseded superseded) {
      throw superseded;
    } catch (RuntimeException | Error thrown) {
      throw failed(source, sequence, HindsightException.of(thrown), textsOf(source, snapshot));
    } finally {
      running.remove(refresh);
    }
  }

  private StatusText textsOf(Source source, Catalog snapshot) {
    Catalog latest = requireNonNullElse(backend.ledger().latest(), snapshot);
    long stores = confined.applyAsLong(snapshot) | confined.applyAsLong(latest);
    return new StatusText((stores & source.storeIn(snapshot).mask()) != 0);
  }

  private Map<String, Object> succeeded(Source source, Refresh.Outcome outcome, StatusText texts) {
    SourceStatus.Fresh fresh = outcome.fresh();
    String note = texts.of(outcome.remarks());
    board.change(source, known -> known.succeeded(fresh, note, ScaledTime.nanos()));
    if (!outcome.changes().isEmpty()) {
      Map<String, Object> line = lineOf(source, "OK");
      line.put("version", fresh.version());
      line.putAll(outcome.changes());
      line.putAll(
          Json.object("inserted", fresh.counts().added(), "deleted", fresh.counts().deleted()));
      audit.addDurably(line);
    }
    Map<String, Object> description = board.describe(source);
    if (!note.isEmpty()) {
      description.put("note", new StatusText(false).of(outcome.remarks()));
    }
    return description;
  }

  /** Gives the failure for those who asked, who may read the store. */
  private HindsightException failed(
      Source source, long sequence, HindsightException thrown, StatusText texts) {
    HindsightException failure = thrown;
    if (thrown.code() == ErrorCode.INTERNAL) {
      LOG.error("The refresh of store {} failed", source.store(), thrown);
      failure = new HindsightException(thrown.code(), "an internal error; see the log of " + self);
    }
    String kept = texts.of(failure);
    LOG.warn("Store {} was not refreshed: {}", source.store(), kept);
    board.change(source, known -> known.failed(sequence, kept, ScaledTime.nanos()));
    audit.add(lineOf(source, failure.code().name()));
    return new HindsightException(failure.code(), StatusText.line(failure.getMessage()));
  }

  private static Map<String, Object> lineOf(Source source, String result) {
    return Json.object(
        "event",
        "refresh",
        "store",
        source.store(),
        "address",
        source.order().address(),
        "result",
        result);
  }

  Set<Refresh> running() {
    return running;
  }

  /**
   * Sends those who wait to another gateway, and gives commits that are under way a moment to end.
   */
  synchronized void close() {
    closed = true;
    running.forEach(refresh -> refresh.stop(new Refresh.Superseded()));
    waiting.values().forEach(next -> next.outcome.completeExceptionally(new Refresh.Superseded()));
    long endNanos = Time.nanos() + CLOSING.toNanos();
    try {
      while (!busy.isEmpty() && Time.nanos() - endNanos < 0) {
        TimeUnit.NANOSECONDS.timedWait(this, endNanos - Time.nanos());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
