package dev.hindsight.gateway.forward;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.placement.Demands;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Job;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.gateway.call.ReadScope;
import dev.hindsight.gateway.forward.Forward.Outcome;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.reasoning.Reader;
import dev.hindsight.gateway.reasoning.Rules;
import dev.hindsight.learning.Learner;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.views.Views;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the queries that other gateways forward. */
public final class HolderService implements Network.Handler {
  private static final long LOOK_MILLIS = 500;

  private final Backend backend;
  private final Learner learner;
  private final Demands demands;
  private final Views views;
  private final RightsStamp stamp = new RightsStamp();
  private final Map<Long, Deadline> running = new ConcurrentHashMap<>();

  public HolderService(Backend backend, Learner learner, Demands demands, Views views) {
    this.views = views;
    this.backend = backend;
    this.learner = learner;
    this.demands = demands;
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    Forward.Kind kind = in.oneOf(Forward.Kind.values());
    long id = in.fixed();
    if (kind == Forward.Kind.PING || kind == Forward.Kind.CANCEL) {
      Deadline unwanted = kind == Forward.Kind.CANCEL ? running.get(id) : null;
      if (unwanted != null) {
        unwanted.cancel();
      }
      return CompletableFuture.completedFuture(new byte[0]);
    }
    Run run = new Run(kind, Deadline.afterMillis(in.number()), in.number(), Forward.decode(in));
    running.put(id, run.deadline);
    CompletableFuture<byte[]> answer =
        Fiber.start(
            requireNonNull(Fiber.currentLoop()),
            () -> {
              try {
                return run.answer();
              } catch (RowWriter.TooLong _) {
                return reply(Outcome.TOO_LONG).toBytes();
              } catch (HindsightException failure) {
                if (failure.code() != ErrorCode.OVERLOADED && !run.refused) {
                  throw failure;
                }
                return reply(Outcome.REFUSED).toBytes();
              } finally {
                running.remove(id, run.deadline);
                run.close();
              }
            });
    run.refuseIfHeldUp(answer);
    return answer;
  }

  private static Encoder reply(Outcome outcome) {
    return new Encoder().number(outcome.ordinal());
  }

  private final class Run extends Job {
    final Deadline deadline;
    private final long arrivalNanos;
    private final Forward.Kind kind;
    private final Forward forward;
    private final RequestMemory memory = new RequestMemory(MemoryAccount.PROCESS);

    private boolean finished;
    private boolean refused;
    private boolean outdated;
    private boolean allowsCaching = true;

    Run(Forward.Kind kind, Deadline deadline, long ageNanos, Forward forward) {
      super(
          backend.admission(),
          requireNonNull(Fiber.currentLoop()),
          forward.client().key(),
          forward.client()::name,
          forward.client().cores());
      arrivalNanos = Time.nanos() - ageNanos;
      this.kind = kind;
      this.deadline = deadline;
      this.forward = forward;
    }

    /** Its sender cannot see its waits, and must hear of them in time to tell its client. */
    void refuseIfHeldUp(CompletableFuture<byte[]> answer) {
      Runnable review =
          () -> {
            if (isHeldUp()) {
              stop(heldUp());
              answer.complete(reply(Outcome.REFUSED).toBytes());
            }
          };
      long millis = deadline.remainingMillis();
      Future<?> timer =
          requireNonNull(Fiber.currentLoop())
              .schedule(review, millis - millis / 8, TimeUnit.MILLISECONDS);
      answer.whenComplete((_, _) -> timer.cancel(false));
    }

    byte[] answer() {
      // Its sender should not wait in this gateway's queue just to hear that.
      if (!backend.copy().isBuilt()) {
        return reply(Outcome.UNCOVERED).toBytes();
      }
      enter(Admission.Kind.FORWARDED, () -> {});
      long waitedNanos = waitedNanos();
      deadline.check();
      ParsedQuery parsed = forward.entailment().parse(forward.text());
      boolean admitted = kind == Forward.Kind.EXPLAIN || admitsEarly(parsed);
      Query query = query(parsed);
      Outcome miss = miss(query);
      if (miss == null && !admitted && backend.admit(query, this)) {
        query = query(parsed);
        miss = miss(query);
      }
      if (miss != null) {
        return reply(miss).toBytes();
      }
      long version = query.catalog().version();
      if (kind != Forward.Kind.RUN) {
        boolean runs = kind == Forward.Kind.ANALYZE;
        Map<String, Object> report =
            learner.explain(runs ? OutageGate.checked(query) : query, runs);
        report.put("served", views.explain(query));
        return reply(Outcome.ANSWERED).number(version).bytes(Json.write(report)).toBytes();
      }
      Encoder packed = Encoder.SPARES.borrow();
      RowWriter rows = new RowWriter(packed, memory.hold());
      backend.runner().run(query, rows);
      finished = true;
      byte[] answer =
          rows.after(
              reply(Outcome.ANSWERED)
                  .number(version)
                  .number(Owners.Verdict.of(rows.isFromView(), waitedNanos).ordinal()));
      Encoder.SPARES.giveBack(packed);
      return answer;
    }

    /** See {@link Job#hasSlowBacklog}. */
    private boolean admitsEarly(ParsedQuery parsed) {
      Catalog known =
          forward.version() == ReadScope.NEWEST && forward.entailment().isNone() && hasSlowBacklog()
              ? backend.ledger().latest()
              : null;
      Query early = known == null ? null : query(parsed, known);
      if (early == null || miss(early) != null) {
        return false;
      }
      backend.admit(early, this);
      return true;
    }

    /** On a snapshot begun after the query arrived here, and so after it arrived anywhere. */
    private Query query(ParsedQuery parsed) {
      Catalog catalog = snapshot();
      outdated = !Arrays.equals(stamp.of(catalog), forward.stamp());
      Catalog read = backend.catalogAt(forward.version(), catalog, forward.stores());
      return query(
          outdated || forward.entailment().isNone() ? parsed : entailed(parsed, catalog, read),
          read);
    }

    private ParsedQuery entailed(ParsedQuery parsed, Catalog snapshot, Catalog read) {
      Reader reader =
          new Reader(
              snapshot,
              backend.catalogAt(forward.version(), snapshot, forward.readable()),
              forward.readable(),
              deadline,
              backend.copy(),
              this,
              memory.hold());
      Rules rules = backend.reasoner().rules(forward.entailment(), reader);
      allowsCaching = rules.allowCaching();
      return rules.rewriting(parsed, forward.dataset(), read, forward.stores()).applyTo(parsed);
    }

    private Query query(ParsedQuery parsed, Catalog read) {
      return new Query(
          parsed.shape(),
          parsed.parameters(),
          forward.dataset(),
          read,
          forward.stores(),
          deadline,
          forward.baseline(),
          forward.cache() && allowsCaching,
          null,
          null,
          backend.copy(),
          this);
    }

    @Override
    protected long ageNanos() {
      return Time.nanos() - arrivalNanos;
    }

    @Override
    protected long leftNanos() {
      return TimeUnit.MILLISECONDS.toNanos(deadline.remainingMillis());
    }

    /** Nothing tells it of its end, so it looks now and then. */
    @Override
    protected void await(CompletableFuture<?> permit) {
      while (!Fiber.await(
          permit
              .thenApply(_ -> true)
              .completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS))) {
        deadline.check();
      }
    }

    @Override
    protected void stop(HindsightException cause) {
      refused = cause.code() == ErrorCode.OVERLOADED;
      deadline.cancel();
    }

    @Override
    protected boolean isAnswering() {
      return false;
    }

    @Override
    public boolean mayRefuse() {
      return false;
    }

    @Override
    public MemoryAccount memory(MemoryAccount otherwise) {
      return memory;
    }

    /** A sender that could answer by itself may well reach the ledger while this gateway cannot. */
    private Catalog snapshot() {
      Catalog recent =
          forward.version() == ReadScope.NEWEST ? backend.ledger().reusableSnapshot() : null;
      if (recent != null) {
        return recent;
      }
      CompletableFuture<Catalog> snapshot = backend.ledger().snapshotUnlessBehind();
      if (forward.senderCovers()
          && !Fiber.await(
              Fiber.soon(
                  snapshot
                      .thenApply(_ -> true)
                      .completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS)))) {
        throw new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "the ledger is slow to answer");
      }
      return Fiber.await(Fiber.soon(snapshot));
    }

    private @Nullable Outcome miss(Query query) {
      Catalog catalog = query.catalog();
      if (outdated) {
        return Outcome.OUTDATED;
      }
      Coverage own = backend.copy().at(catalog).coverage();
      if (demands.of(query.shape(), query.stores(), catalog).isCoveredBy(own)) {
        return null;
      }
      return forward.version() == ReadScope.NEWEST ? Outcome.UNCOVERED : Outcome.TOO_OLD;
    }

    @Override
    public void close() {
      memory.close();
      runs().endRuns(finished);
      super.close();
    }
  }
}
