package dev.hindsight.gateway.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Time;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LoopClock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private static final int MAX_WAITING_BYTES = 16 << 20;
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration LAST_WORDS = Duration.ofSeconds(2);

  private record Event(long nanos, byte[] line, CompletableFuture<Void> done) {}

  private final AuditFile file;
  private final OpenMark mark;

  /** An event stays here until it is written or lost. */
  private final Queue<Event> waiting = new ConcurrentLinkedQueue<>();

  private final AtomicInteger waitingBytes = new AtomicInteger();
  private final RefusalQuota refusals = new RefusalQuota();
  private final AtomicLong lost = new AtomicLong();
  private final AtomicBoolean waking = new AtomicBoolean();
  private volatile boolean closed;
  private final Thread thread = Thread.ofPlatform().name("audit").daemon().unstarted(this::run);
  private volatile long reportedLost;
  private volatile boolean marked;
  private boolean endsWhole;
  private volatile boolean stuck;

  public AuditLog(Path path) {
    this(new AuditFile(path, FILE_BYTES, KEPT_FILES));
  }

  AuditLog(AuditFile file) {
    this.file = file;
    mark = OpenMark.beside(file.path());
    thread.start();
  }

  public void add(Map<String, ?> fields) {
    var _ = enqueue(lineOf(fields));
  }

  /** Waits until the line is on the disk, unless the disk fails or has stopped answering. */
  public void addDurably(Map<String, ?> fields) {
    CompletableFuture<Void> done = enqueue(lineOf(fields));
    if (!stuck) {
      Runnable cancel =
          LoopClock.CALLERS.afterMillis(
              PATIENCE.toMillis(),
              () -> {
                if (!done.isDone()) {
                  if (!stuck) {
                    LOG.warn("Writes go on while their lines wait for the disk of {}", file.path());
                  }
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

  private static byte[] lineOf(Map<String, ?> fields) {
    Map<String, Object> line =
        Json.object("time", Instant.ofEpochMilli(Time.epochMillis()).toString());
    line.putAll(fields);
    return (new String(Json.write(line), UTF_8) + "\n").getBytes(UTF_8);
  }

  static Map<String, Object> lostLines(long count) {
    return Json.object("event", "lost-lines", "count", count);
  }

  private CompletableFuture<Void> enqueue(byte[] line) {
    Event event = new Event(Time.nanos(), line, new CompletableFuture<>());
    if (waitingBytes.addAndGet(line.length) > MAX_WAITING_BYTES) {
      waitingBytes.addAndGet(-line.length);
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

  /** For a request that failed and changed nothing. Past a rate, they are only counted. */
  public void addRefusal(Map<String, ?> fields) {
    byte[] line = lineOf(fields);
    if (refusals.admits(fields.get("caller"), line.length)) {
      var _ = enqueue(line);
    }
  }

  /** The events that the disk did not take, or had no room to keep. */
  public long lost() {
    return lost.get();
  }

  /** The events that wait for a disk which has stopped answering. */
  public int overdue() {
    Event first = waiting.peek();
    return first != null && Time.nanos() - first.nanos() >= PATIENCE.toNanos() ? waiting.size() : 0;
  }

  private void run() {
    long minuteStart = Time.nanos();
    while (!closed) {
      LockSupport.parkNanos(PAUSE.toNanos());
      if (Time.nanos() - minuteStart > TimeUnit.MINUTES.toNanos(1)) {
        minuteStart = Time.nanos();
        refusals.reset().forEach(this::add);
      }
      write();
    }
    refusals.reset().forEach(this::add);
    write();
  }

  private void write() {
    stuck = false;
    List<Event> events = List.copyOf(waiting);
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    events.forEach(event -> lines.writeBytes(event.line()));
    try {
      markGaps();
      if (!events.isEmpty()) {
        append(lines.toByteArray());
      }
    } catch (IOException | UncheckedIOException failure) {
      if (!events.isEmpty() && lost.getAndAdd(events.size()) == reportedLost) {
        LOG.warn("Cannot write {}: {}", file.path(), failure.toString());
      }
    }
    waitingBytes.addAndGet(-lines.size());
    events.forEach(_ -> waiting.remove().done().complete(null));
  }

  private void markGaps() throws IOException {
    if (!marked) {
      Optional<Map<String, Object>> earlier = mark.gap();
      if (earlier.isPresent()) {
        append(lineOf(earlier.get()));
        mark.close(0);
      }
      mark.set();
      marked = true;
    }
    long lostNow = lost.get();
    if (lostNow > reportedLost) {
      append(lineOf(lostLines(lostNow - reportedLost)));
      reportedLost = lostNow;
    }
  }

  private void append(byte[] lines) throws IOException {
    if (!endsWhole) {
      file.endCutLine();
    }
    lost.addAndGet(file.rotateIfFull());
    endsWhole = false;
    file.append(lines);
    endsWhole = true;
  }

  /** Leaves the next run the number of the lines that are missing unmarked. */
  private void closeMark() {
    long missing = waiting.size() + lost.get() - reportedLost;
    if (missing > 0) {
      LOG.warn("{} lines never reached {}", missing, file.path());
    }
    try {
      if (marked || (missing > 0 && mark.gap().isEmpty())) {
        mark.close(missing);
      }
    } catch (IOException failure) {
      LOG.warn("Cannot write {}: {}", mark.path(), failure.toString());
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
    try {
      thread.join(LAST_WORDS);
      // Its disk may hang too.
      Thread.ofPlatform().daemon().start(this::closeMark).join(LAST_WORDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
