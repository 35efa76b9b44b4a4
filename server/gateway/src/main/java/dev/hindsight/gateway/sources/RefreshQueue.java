package dev.hindsight.gateway.sources;

import static java.util.Objects.requireNonNull;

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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the refreshes of this gateway: one at a time for a store, and a few in all. For any thread.
 */
final class RefreshQueue {
  private static final Logger LOG = LoggerFactory.getLogger(RefreshQueue.class);
  private static final int AT_ONCE = 4;
  private static final Duration CLOSING = Duration.ofSeconds(10);
  private static final int MAX_FAILURE_CHARACTERS = 1000;

  private final Backend backend;
  private final StatusBoard board;
  private final AuditLog audit;
  private final String self;

  /** By store, in the order in which they were asked for. */
  private final Map<String, CompletableFuture<Map<String, Object>>> waiting = new LinkedHashMap<>();

  private final Set<String> busy = new HashSet<>();
  private final Set<Refresh> running = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  RefreshQueue(Backend backend, StatusBoard board, AuditLog audit, String self) {
    this.backend = backend;
    this.board = board;
    this.audit = audit;
    this.self = self;
  }

  /** A refresh that begins after this call. It gives the source's description. */
  synchronized CompletableFuture<Map<String, Object>> next(String store) {
    var next = waiting.computeIfAbsent(store, _ -> new CompletableFuture<>());
    startSome();
    return next;
  }

  /** Asks for a refresh if none is under way, and one is due by the outcome of the last. */
  synchronized void nextIf(String store, BooleanSupplier due) {
    if (!busy.contains(store) && due.getAsBoolean()) {
      var _ = next(store);
    }
  }

  private void startSome() {
    for (String store : List.copyOf(waiting.keySet())) {
      if (!closed && busy.size() < AT_ONCE && busy.add(store)) {
        var outcome = requireNonNull(waiting.remove(store));
        backend.workers().execute(() -> run(store, outcome));
      }
    }
  }

  private void run(String store, CompletableFuture<Map<String, Object>> outcome) {
    try {
      outcome.complete(refresh(store));
    } catch (RuntimeException | Error failure) {
      outcome.completeExceptionally(failure);
    } finally {
      synchronized (this) {
        busy.remove(store);
        notifyAll();
        startSome();
      }
    }
  }

  private Map<String, Object> refresh(String store) {
    Catalog snapshot = Fiber.await(backend.ledger().snapshot());
    Source source = Source.of(snapshot, store);
    if (source == null || !source.gateway().equals(self)) {
      throw new Refresh.Superseded();
    }
    Refresh refresh = new Refresh(backend, source, snapshot);
    running.add(refresh);
    try {
      if (closed) {
        throw new Refresh.Superseded();
      }
      SourceStatus.Fresh fresh = refresh.run();
      board.change(source, known -> known.succeeded(fresh, ScaledTime.nanos()));
      if (fresh.counts().deleted() + fresh.counts().added() > 0) {
        Map<String, Object> line = lineOf(source, "OK");
        line.putAll(
            Json.object(
                "version",
                fresh.version(),
                "inserted",
                fresh.counts().added(),
                "deleted",
                fresh.counts().deleted()));
        audit.addDurably(line);
      }
      return board.describe(source);
    } catch (Refresh.Superseded superseded) {
      throw superseded;
    } catch (RuntimeException | Error thrown) {
      throw failed(source, HindsightException.of(thrown));
    } finally {
      running.remove(refresh);
    }
  }

  private HindsightException failed(Source source, HindsightException failure) {
    String why = failure.getMessage();
    if (failure.code() == ErrorCode.INTERNAL) {
      LOG.error("The refresh of store {} failed", source.store(), failure);
      why = "an internal error; see the log of " + self;
    }
    String told = why.substring(0, Math.min(why.length(), MAX_FAILURE_CHARACTERS));
    LOG.warn("Store {} was not refreshed: {}", source.store(), told);
    board.change(source, known -> known.failed(told, ScaledTime.nanos()));
    audit.add(lineOf(source, failure.code().name()));
    return new HindsightException(failure.code(), told);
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
    waiting.values().forEach(next -> next.completeExceptionally(new Refresh.Superseded()));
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
