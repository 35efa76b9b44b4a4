package dev.hindsight.gateway.call;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.AdmissionPolicy;
import dev.hindsight.gateway.admission.Door;
import dev.hindsight.gateway.admission.Forecast;
import dev.hindsight.gateway.admission.Job;
import dev.hindsight.gateway.admission.Permits;
import dev.hindsight.gateway.admission.Permits.Permit;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The permits of a request that a client sent to this gateway. */
public final class CallJob extends Job {
  /** A request that has waited so long for memory shows an overload. */
  private static final long MEMORY_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Exchange exchange;
  private final Object client;
  private long timeoutNanos;
  private boolean lacksSnapshot;
  private long askedLedgerNanos;
  private @Nullable OutsideWaits outside;
  private @Nullable Permit rivalsTurn;
  private @Nullable Permit memoryTurn;
  private @Nullable UploadPermits upload;

  CallJob(
      Admission admission, Exchange exchange, Object client, Supplier<String> name, double cores) {
    super(admission, exchange.loop(), client, name, cores);
    this.exchange = exchange;
    this.client = client;
    exchange.recipient().is(client);
  }

  void limitTo(long timeoutMillis) {
    timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  /** Lets the request in or refuses it, runs {@code placed}, and waits for the loop. */
  void enter(Admission.Kind kind, long timeoutMillis, Runnable placed) {
    limitTo(timeoutMillis);
    if (kind == Admission.Kind.LIGHT && mayRefuse()) {
      exchange.recipient().checkRoom();
    }
    if ((kind == Admission.Kind.LIGHT || kind == Admission.Kind.WRITE) && mayRefuse()) {
      exchange.proxyStartNanos().ifPresent(nanos -> screenWaitIn(exchange.peer(), nanos, kind));
    }
    exchange.response().whenStalled(this::standAside);
    exchange.reviewWith(this::review);
    enter(kind, placed);
  }

  /** Runs the wait for a snapshot. */
  <T> T awaitLedger(Supplier<T> wait) {
    askedLedgerNanos = Time.nanos();
    lacksSnapshot = true;
    T snapshot = awaitSnapshot(wait);
    lacksSnapshot = false;
    return snapshot;
  }

  /** Gives up a request that has little time left, beside what it has lost to others. */
  private @Nullable HindsightException review() {
    long ageNanos = exchange.ageNanos();
    if (!AdmissionPolicy.refuses(
            new Forecast.HeldUp(waitedNanos()), ageNanos, timeoutNanos - ageNanos)
        || !isHeldUp()) {
      return null;
    }
    return lacksSnapshot
            && Time.nanos() - askedLedgerNanos > timeoutNanos / 2
            && admission.snapshots().isSilentSince(askedLedgerNanos)
        ? new HindsightException(
            ErrorCode.LEDGER_UNREACHABLE, "the ledger did not answer within the request's timeout")
        : heldUp();
  }

  /** Waits for an upload's permits. */
  UploadPermits upload(int store) {
    upload = new UploadPermits(admission, client);
    upload.take(this, store);
    return upload;
  }

  @Override
  public boolean mayRefuse() {
    return exchange.mayRefuse();
  }

  @Override
  protected long ageNanos() {
    return exchange.ageNanos();
  }

  long timeoutNanos() {
    return timeoutNanos;
  }

  @Override
  public long leftNanos() {
    return timeoutNanos - (Time.nanos() - exchange.arrivalNanos());
  }

  @Override
  protected void await(CompletableFuture<?> permit) {
    exchange.await(permit);
  }

  @Override
  protected void stop(HindsightException refusal) {
    exchange.interrupt(refusal);
  }

  @Override
  protected boolean isAnswering() {
    return exchange.response().isCommitted();
  }

  @Override
  protected long idleNanos() {
    return exchange.idleNanos();
  }

  @Override
  protected void refusedAtOnce(Admission.Kind as, Door by) {
    if (as == Admission.Kind.LIGHT) {
      exchange.refusedBy(by);
    }
    long holdNanos = by.refused(exchange.ignoresRetryAfter(), ageNanos(), Time.nanos());
    if (holdNanos > 0) {
      // A refusal must not wait behind the work that caused it.
      var _ =
          Fiber.promptly(
              () -> {
                Fiber.sleepNanos(holdNanos);
                return true;
              });
    }
  }

  @Override
  public MemoryAccount memory(MemoryAccount otherwise) {
    return exchange.memory();
  }

  @Override
  public boolean worked(long remoteNanos) {
    RequestMemory memory = exchange.memory();
    // By the time that it ran out of room it would be too old to refuse.
    if (memory.isGathering()
        && mayRefuse()
        && (memory.isUnlikelyToFit()
            || admission.memory().longestWaitNanos() > MEMORY_BACKLOG_NANOS)) {
      HindsightException refusal = MemoryAccount.spent();
      stop(refusal);
      throw refusal;
    }
    if (memoryTurn != null && memory.isAnswering()) {
      endMemoryTurn();
    }
    return super.worked(remoteNanos);
  }

  /** Waits until it alone, of those that ran short of memory, may begin again. */
  void takeMemoryTurn() {
    memoryTurn = takePatiently(admission.memory());
  }

  void endMemoryTurn() {
    if (memoryTurn != null) {
      memoryTurn.release();
      memoryTurn = null;
    }
  }

  /** Waits for its turn among rival updates. It keeps that while it waits for anything else. */
  public void takeTurn(Permits rivals) {
    if (rivalsTurn != null) {
      rivalsTurn.abandon();
    }
    rivalsTurn = take(rivals);
  }

  @Override
  public Runnable stepAside() {
    endMemoryTurn();
    Runnable asQuery = super.stepAside();
    if (upload == null) {
      return asQuery;
    }
    Runnable asUpload = upload.stepAside();
    return () -> {
      asQuery.run();
      asUpload.run();
    };
  }

  @Override
  public <T> T awaitServer(String address, Supplier<T> wait) {
    if (outside == null) {
      outside = new OutsideWaits(exchange, client, this::stepAside);
    }
    try {
      return outside.await(address, wait);
    } finally {
      runs().resumePace();
    }
  }

  @Override
  public void close() {
    runs().endRuns(exchange.response().isCommitted() && exchange.failure() == null);
    endMemoryTurn();
    if (outside != null) {
      outside.close();
    }
    if (rivalsTurn != null) {
      rivalsTurn.release();
    }
    if (upload != null) {
      upload.close();
    }
    super.close();
  }
}
