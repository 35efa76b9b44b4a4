package dev.hindsight.gateway.call;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.SnapshotReuse;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Region;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Caller;
import dev.hindsight.gateway.access.Limits;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.access.TokenTerm;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.http.Parameters;
import dev.hindsight.operators.Deadline;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An authenticated request. */
public final class Call implements AutoCloseable {
  public static final AsciiString VERSION = AsciiString.cached("Hindsight-Version");
  public static final long USUAL_TIMEOUT_MILLIS = Exchange.USUAL_TIMEOUT_MILLIS;

  /** The listed state of a read that waits for its answer to change. */
  public static final String WATCHING = "watching";

  private static final int LISTED_CHARACTERS = 2000;

  /** Without a token, programs on one machine are still told apart by what they call themselves. */
  private record Anonymous(Object address, @Nullable String program) {}

  private final Backend backend;
  private final Exchange exchange;
  private final Caller caller;
  private final TokenTerm term;
  private final Object client;
  private @Nullable Catalog catalog;
  private boolean hadSnapshot;
  private ReadScope scope = ReadScope.WHOLE;
  private @Nullable Deadline deadline;
  private final long id;
  private final CallJob job;
  private final Limits limits;
  private boolean loggedIfSlow;
  private final CallParser parser = new CallParser(this);
  private final CallQueries queries = new CallQueries(this);
  private final AtomicLong neededStores = new AtomicLong();
  private final AtomicInteger fetches = new AtomicInteger();
  private @Nullable UploadWatch watch;
  private RunningCalls.@Nullable Entry listing;
  private final boolean mayReuse;
  private boolean reused;
  private long snapshotNanos;
  private volatile String text = "";
  private volatile boolean cancelled;
  private volatile boolean watching;
  private volatile @Nullable CallAccess access;

  /** Refuses a caller with no valid token. */
  public Call(Backend backend, Exchange exchange) {
    this(backend, exchange, false);
  }

  /**
   * @param mayReuse whether its first snapshot may be a recent one, where {@link SnapshotReuse} is
   *     on
   */
  public Call(Backend backend, Exchange exchange, boolean mayReuse) {
    this(backend, exchange, mayReuse, null);
  }

  /** {@code first} is the call of the same request whose caller, term and id it shares, if any. */
  private Call(Backend backend, Exchange exchange, boolean mayReuse, @Nullable Call first) {
    this.mayReuse = mayReuse;
    this.backend = backend;
    this.exchange = exchange;
    id = first != null ? first.id : ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    caller = first != null ? first.caller : backend.callers().recognise(exchange, this::catalog);
    term = first != null ? first.term : TokenTerm.of(caller, exchange);
    client =
        caller.isAnonymous() || caller.isRoot()
            ? new Anonymous(exchange.client(), exchange.header(HttpHeaderNames.USER_AGENT))
            : caller.identity();
    limits = backend.callers().limits(caller);
    job = new CallJob(backend.admission(), exchange, client, this::clientName, limits.mostCores());
    job.client().listTimeLimit(Objects.requireNonNullElse(limits.timeoutMillis(), 0L));
    exchange.spoolIn(backend.scratch());
  }

  private String clientName() {
    return client instanceof Anonymous
        ? caller.name() + "@" + exchange.client().getHostAddress()
        : caller.name();
  }

  public CallJob job() {
    return job;
  }

  public CallParser parser() {
    return parser;
  }

  public CallQueries queries() {
    return queries;
  }

  public Backend backend() {
    return backend;
  }

  public Exchange exchange() {
    return exchange;
  }

  public Parameters parameters() {
    return exchange.parameters();
  }

  public Caller caller() {
    return caller;
  }

  public TokenTerm term() {
    return term;
  }

  /** Equal for callers that share their turns. */
  public Object client() {
    return client;
  }

  /**
   * Refuses a caller without this right, now and at each later snapshot. It takes no snapshot
   * unless what the gateway has last heard speaks against the caller, since the call may yet have
   * to queue.
   */
  public void require(Right right) {
    CallAccess needed = new CallAccess(backend.callers(), caller, term, right);
    if (catalog != null || needed.objection() != null) {
      needed.admit(catalog());
    }
    access = needed;
  }

  /** Stops the call if its token has ended or has lost rights, and says so. Any thread may ask. */
  public boolean stopIfAccessEnded() {
    CallAccess known = access;
    HindsightException objection = known == null ? null : known.objection();
    if (objection != null) {
      Runnable stop =
          () -> {
            backend.callers().challenge(exchange, objection);
            exchange.interrupt(objection);
          };
      if (exchange.loop().inEventLoop()) {
        stop.run();
      } else {
        exchange.loop().execute(stop);
      }
    }
    return objection != null;
  }

  /** Throws if the call's token has ended or has lost rights. For the call's own fiber. */
  public void checkAccess() {
    stopIfAccessEnded();
    exchange.check();
  }

  /** The caller's rights as of this call's snapshot. */
  public Rights rights() {
    return backend.callers().rights(caller, this::catalog);
  }

  /** This call's snapshot, taken when first asked for. */
  public Catalog catalog() {
    return catalog != null ? catalog : renewCatalog();
  }

  /** Narrows what its queries read. */
  public void readWithin(ReadScope asked) {
    scope = asked;
  }

  public ReadScope scope() {
    return scope;
  }

  /** The catalog of the version that its queries read. Rights come from its own snapshot. */
  public Catalog readCatalog() {
    if (catalog().version() < scope.version() && reused) {
      // Another gateway may have shown the client that version.
      renewCatalog();
    }
    return backend.catalogAt(scope.version(), catalog(), readStores());
  }

  /** The mask of the stores that its queries read. */
  public long readStores() {
    return scope.stores(rights(), catalog().layout());
  }

  public Catalog renewCatalog() {
    Catalog snapshot;
    try {
      snapshot =
          backend
              .admission()
              .snapshots()
              .timed(
                  // It has no job while its caller is being recognised.
                  () -> deadline == null ? awaitSnapshot() : job.awaitLedger(this::awaitSnapshot),
                  exchange::isInterrupted,
                  backend.ledger()::snapshot);
    } catch (HindsightException failure) {
      throw backend.callers().asToldTo(caller, failure);
    }
    CallAccess known = access;
    if (known != null) {
      known.admit(snapshot);
    }
    long ageNanos = reused ? SnapshotReuse.LONGEST.toNanos() : 0;
    backend.handover().renew(snapshot, exchange.arrivalNanos() - ageNanos);
    catalog = snapshot;
    snapshotNanos = Time.nanos();
    return snapshot;
  }

  /**
   * Holds a change's success back until all queries see the snapshot that it was judged on. A
   * commit has taken that long anyway, but a write that found nothing to do has not.
   */
  public void holdSuccess() {
    if (catalog != null) {
      exchange.response().holdUntil(backend.ledger().untilSeenByAll(catalog, snapshotNanos));
    }
  }

  /** A gateway that is behind the feed refuses calls that are young and have done nothing yet. */
  private Catalog awaitSnapshot() {
    Catalog recent = mayReuse && !hadSnapshot ? backend.ledger().reusableSnapshot() : null;
    reused = recent != null;
    if (recent != null) {
      hadSnapshot = true;
      return recent;
    }
    if (!hadSnapshot) {
      hadSnapshot = true;
      try {
        return exchange.await(Fiber.soon(backend.ledger().snapshotUnlessBehind()));
      } catch (HindsightException failure) {
        if (failure.code() != ErrorCode.OVERLOADED || mayRefuse()) {
          throw failure;
        }
      }
    }
    return exchange.await(Fiber.soon(backend.ledger().snapshot()));
  }

  /** Passes admission, starts the clock, lists the call as running, and waits its turn. */
  public void enter(Admission.Kind kind, String description, long usualTimeoutMillis) {
    enter(kind, description, usualTimeoutMillis, () -> {});
  }

  /**
   * Passes admission and waits its turn, with something that may still refuse the call before it
   * waits.
   */
  public void enter(
      Admission.Kind kind, String description, long usualTimeoutMillis, Runnable check) {
    job.enter(kind, timeoutMillis(usualTimeoutMillis), () -> begin(description, check));
    // Transfers of whole graphs are slow by nature.
    loggedIfSlow = usualTimeoutMillis == USUAL_TIMEOUT_MILLIS;
  }

  /**
   * Passes admission as an upload, which waits with others to its store.
   *
   * @param store negative if it is not known
   * @param unwritable finds the mask of the stores that take no writes
   */
  public void enterLoad(
      int store,
      String description,
      long usualTimeoutMillis,
      Supplier<CompletableFuture<Long>> unwritable) {
    enter(Admission.Kind.LOAD, description, usualTimeoutMillis, () -> checkWrite(Set.of()));
    watch =
        new UploadWatch(
            exchange,
            job.upload(store),
            store < 0 ? 0 : 1L << store,
            neededStores::get,
            () -> fetches.get() > 0,
            unwritable);
  }

  /** Notes a store that an upload writes to. Any thread may. */
  public void needs(int store) {
    if ((neededStores.get() >>> store & 1) == 0) {
      neededStores.updateAndGet(known -> known | 1L << store);
    }
  }

  private long timeoutMillis(long usual) {
    return limits.cut(parameters().millis("timeout", usual));
  }

  private void begin(String description, Runnable check) {
    deadline = exchange.limitTo(TimeUnit.NANOSECONDS.toMillis(timeoutNanos()));
    list(description);
    check.run();
  }

  /** Starts the clock of a call that must not wait behind others, and so passes no admission. */
  public void startClock(long usualTimeoutMillis) {
    long millis = timeoutMillis(usualTimeoutMillis);
    job.limitTo(millis);
    deadline = exchange.limitTo(millis);
  }

  /** Lists it as running, so that it can be cancelled and renewed, and ends with its token. */
  public void list(String description) {
    text = description;
    if (listing == null) {
      listing = backend.running().add(this);
    }
  }

  /** Whether it has a deadline, or leaves that to its runs. */
  public boolean isTimed() {
    return deadline != null || watching;
  }

  /**
   * Lists a read that waits for its answer to change. From now on it works only in its {@linkplain
   * #nextRun runs}, each of which is held to the rights of its own time.
   */
  public void watch(String description) {
    watching = true;
    access = null;
    list(description);
  }

  public boolean isWatching() {
    return watching;
  }

  /** A call for one run of a read that waits. The caller closes it. */
  public Call nextRun() {
    return new Call(backend, exchange, false, this);
  }

  /** See {@link CallJob#screen}. */
  public void screen(Admission.Kind kind) {
    job.screen(kind);
  }

  /** Refuses a write that might not finish in time, unless it is too late for that. */
  public void checkWrite(Set<Region> reads) {
    Admission admission = backend.admission();
    if (mayRefuse()) {
      admission
          .writes()
          .check(reads, visibleStores(), admission.isStrained(), timeoutNanos(), Time.nanos());
    }
  }

  /** The mask of the stores that the caller may read, without waiting for a snapshot. */
  public long visibleStores() {
    return backend.callers().lastKnownRights(caller).read();
  }

  /** See {@link Thresholds#REFUSABLE_NANOS}. */
  public boolean mayRefuse() {
    return exchange.mayRefuse();
  }

  /**
   * Does the call's work, which may begin again: see {@link MemoryRetry}. What one try has parsed
   * is no longer charged after it, so the work must not keep that.
   */
  public <T> T carryThrough(Supplier<T> work) {
    return new MemoryRetry(
            exchange,
            job,
            backend.admission().memory(),
            () -> scope.version() == ReadScope.NEWEST && queries.queried() != null)
        .run(
            work,
            () -> {
              // Requests that each kept half of their links would wait for each other for ever.
              queries.close();
              catalog = null;
            });
  }

  /** See {@link OutsideWaits}. For the call's own fiber. */
  public <T> T awaitServer(String address, Supplier<T> wait) {
    return job.awaitServer(address, wait);
  }

  /** Fetches a document that a file refers to, on a thread that reads the file. */
  public byte[] fetchForFile(String address, String accept) {
    fetches.incrementAndGet();
    try {
      return backend.fetcher().fetch(address, accept, deadline()).body();
    } finally {
      fetches.decrementAndGet();
    }
  }

  public long ageNanos() {
    return exchange.ageNanos();
  }

  public long timeoutNanos() {
    return job.timeoutNanos();
  }

  public Deadline deadline() {
    return requireNonNull(deadline);
  }

  /** Stops the call. Any thread may ask. */
  public void cancel() {
    cancelled = true;
    if (deadline != null) {
      deadline.cancel();
    }
    exchange
        .loop()
        .execute(
            () ->
                exchange.interrupt(
                    new HindsightException(ErrorCode.CANCELLED, "the request was cancelled")));
  }

  String id() {
    return Long.toString(id, Character.MAX_RADIX);
  }

  /** An entry in the list of running calls. Any thread may ask. */
  public Map<String, Object> describe() {
    return Json.object(
        "id",
        id(),
        "seconds",
        TimeUnit.NANOSECONDS.toMillis(exchange.ageNanos()) / 1000.0,
        "state",
        cancelled ? "cancelled" : watching ? WATCHING : job.isWaiting() ? "waiting" : "running",
        "caller",
        caller.name(),
        "client",
        exchange.client().getHostAddress(),
        "shape",
        queries.shape(),
        "text",
        text.substring(0, Math.min(text.length(), LISTED_CHARACTERS)));
  }

  /** A failure as its client is to hear it. A queue that its own limit may have caused says so. */
  public HindsightException explained(HindsightException failure) {
    return failure instanceof Refusal && limits.cores() != null
        ? new Refusal(
            "this client is held to its limit of %s cores on each gateway, and %s"
                .formatted(limits.cores(), failure.getMessage()))
        : failure;
  }

  /** Hears of the failure that ends it. */
  public void failed(HindsightException failure) {
    HindsightException told = Objects.requireNonNullElse(exchange.failedWith(), failure);
    if (told.code() == ErrorCode.OVERLOADED) {
      job.client().wasRefused(told.getMessage());
    }
  }

  @Override
  public void close() {
    if (listing != null) {
      listing.remove();
      listing = null;
    }
    if (watch != null) {
      watch.close();
    }
    if (loggedIfSlow && Time.nanos() - exchange.arrivalNanos() > SlowCalls.SLOW_NANOS) {
      backend.running().slow().add(this, text);
    }
    queries.close();
    job.close();
  }
}
