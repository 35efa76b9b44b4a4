package dev.hindsight.gateway.audit;

import dev.hindsight.gateway.http.Json;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.Timers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes events as lines of JSON, on a thread of its own. It says how many it had to leave out. */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final long FILE_BYTES = 64 << 20;
  private static final int KEPT_FILES = 15;
  private static final int MAX_WAITING = 65_536;
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration LAST_WORDS = Duration.ofSeconds(2);

  /** Anyone can be refused, and must not be able to push the other lines out of the files. */
  static final int REFUSALS_PER_MINUTE = 600;

  private record Event(long millis, Map<String, ?> fields, CompletableFuture<Void> done) {
    Event(long millis, Map<String, ?> fields) {
      this(millis, fields, new CompletableFuture<>());
    }
  }

  private final AuditFile file;
  private final Queue<Event> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicInteger waitingCount = new AtomicInteger();
  private final AtomicInteger refusals = new AtomicInteger();
  private final AtomicLong lost = new AtomicLong();
  private final AtomicBoolean waking = new AtomicBoolean();
  private volatile boolean closed;
  private final Thread thread = Thread.ofPlatform().name("audit").daemon().unstarted(this::run);
  private long reportedLost;
  private boolean endsWhole;
  private volatile boolean stuck;

  public AuditLog(Path path) {
    this(new AuditFile(path, FILE_BYTES, KEPT_FILES));
  }

  AuditLog(AuditFile file) {
    this.file = file;
    thread.start();
  }

  public void add(Map<String, ?> fields) {
    var _ = enqueue(fields);
  }

  /** Waits until the line is on the disk, unless the disk fails or has stopped answering. */
  public void addDurably(Map<String, ?> fields) {
    CompletableFuture<Void> done = enqueue(fields);
    if (!stuck) {
      Runnable cancel =
          Timers.SYSTEM.after(
              PATIENCE.toMillis(),
              () -> {
                if (!done.isDone()) {
                  stuck = true;
                  done.complete(null);
                }
              });
      try {
        Fiber.await(done);
      } finally {
        cancel.run();
      }
    }
  }

  private CompletableFuture<Void> enqueue(Map<String, ?> fields) {
    Event event = new Event(System.currentTimeMillis(), fields);
    if (waitingCount.incrementAndGet() > MAX_WAITING) {
      waitingCount.decrementAndGet();
      lost.incrementAndGet();
      event.done().complete(null);
      return event.done();
    }
    waiting.add(event);
    if (!waking.getAndSet(true)) {
      // The writes of one commit end together, and should share one sync.
      var loop = Fiber.currentLoop();
      if (loop == null || loop.isShuttingDown()) {
        wake();
      } else {
        loop.execute(this::wake);
      }
    }
    return event.done();
  }

  private void wake() {
    waking.set(false);
    LockSupport.unpark(thread);
  }

  /** Past a rate, refusals are only counted. */
  public void addRefusal(Map<String, ?> fields) {
    if (refusals.incrementAndGet() <= REFUSALS_PER_MINUTE) {
      add(fields);
    }
  }

  /** The events that the disk did not take. */
  public long lost() {
    return lost.get();
  }

  private void run() {
    long minuteStart = System.nanoTime();
    while (!closed) {
      LockSupport.parkNanos(PAUSE.toNanos());
      if (System.nanoTime() - minuteStart > TimeUnit.MINUTES.toNanos(1)) {
        minuteStart = System.nanoTime();
        countRefusals();
      }
      write();
    }
    countRefusals();
    write();
  }

  private void countRefusals() {
    int unlisted = refusals.getAndSet(0) - REFUSALS_PER_MINUTE;
    if (unlisted > 0) {
      add(Json.object("event", "more-refusals", "count", unlisted));
    }
  }

  private void write() {
    stuck = false;
    List<Event> events = new ArrayList<>();
    for (Event next; events.size() < MAX_WAITING && (next = waiting.poll()) != null; ) {
      events.add(next);
    }
    int count = events.size();
    waitingCount.addAndGet(-count);
    if (count == 0) {
      return;
    }
    long lostNow = lost.get();
    if (lostNow > reportedLost) {
      events.addFirst(
          new Event(
              events.getFirst().millis(),
              Json.object("event", "lost-lines", "count", lostNow - reportedLost)));
    }
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (Event event : events) {
      Map<String, Object> line =
          Json.object("time", Instant.ofEpochMilli(event.millis()).toString());
      line.putAll(event.fields());
      lines.writeBytes(Json.write(line));
      lines.write('\n');
    }
    try {
      if (!endsWhole) {
        file.endCutLine();
      }
      endsWhole = false;
      file.append(lines.toByteArray());
      endsWhole = true;
      reportedLost = lostNow;
    } catch (IOException failure) {
      if (lost.getAndAdd(count) == reportedLost) {
        LOG.warn("Cannot write {}: {}", file.path(), failure.toString());
      }
    }
    events.forEach(event -> event.done().complete(null));
  }

  @Override
  public void close() {
    closed = true;
    wake();
    try {
      thread.join(LAST_WORDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
