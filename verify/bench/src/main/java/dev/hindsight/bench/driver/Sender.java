package dev.hindsight.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.answer.JsonResults;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.report.Tally.Served;
import dev.hindsight.bench.traffic.BulkFile;
import dev.hindsight.bench.traffic.Query;
import dev.hindsight.bench.traffic.Query.Verdict;
import dev.hindsight.bench.traffic.Traffic;
import dev.hindsight.bench.traffic.Writes;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's part of one run: it sends what is due, and checks and counts what returns. */
final class Sender {
  /** Requests that fall due within this time share one wake-up. Their wait counts as latency. */
  private static final long LEAST_SLEEP_NANOS = 250_000;

  /** How long a closed-loop client rests after an error, so that it does not spin. */
  private static final long REST_NANOS = 5_000_000;

  private static final int MOST_ERROR_EXAMPLES = 2;
  private static final AsciiString PLAN = AsciiString.cached("hindsight-plan");
  private static final AsciiString PLAN_SOURCE = AsciiString.cached("hindsight-plan-source");
  private static final AsciiString SERVED = AsciiString.cached("hindsight-served");
  private static final byte[] NO_FIELDS = {};

  /** Completes once the time is up and every request has its outcome. */
  final CompletableFuture<Report> finished = new CompletableFuture<>();

  private final Pool pool;
  private final Traffic traffic;
  private final @Nullable Writes writes;
  private final BulkFile bulk;
  private final Load load;
  private final byte[] learnedFields;
  private final byte[] baselineFields;
  private final SplittableRandom random =
      new SplittableRandom(ThreadLocalRandom.current().nextLong());
  private final Report report = new Report();
  private Tallies second = new Tallies();
  private long measureFrom;
  private long end;
  private long nextDue;
  private int inFlight;
  private int errorExamples;
  private boolean sending = true;

  Sender(Pool pool, Traffic traffic, BulkFile bulk, Load load) {
    this.pool = pool;
    this.traffic = traffic;
    this.writes = load.writeShare() > 0 ? traffic.writes().orElse(null) : null;
    this.bulk = bulk;
    this.load = load;
    this.learnedFields = load.fields(false).getBytes(UTF_8);
    this.baselineFields = load.fields(true).getBytes(UTF_8);
  }

  /** Starts at the given time, with this loop's share of the rate or of the clients. */
  void start(long startNanos, double rate, int clients) {
    measureFrom = startNanos + TimeUnit.SECONDS.toNanos(load.warmupSeconds());
    end = measureFrom + TimeUnit.SECONDS.toNanos(load.seconds());
    nextDue = startNanos;
    if (rate > 0) {
      at(startNanos, () -> tick(1e9 / rate / Math.max(1, load.writeShare())));
      return;
    }
    for (int client = 0; client < clients; client++) {
      at(startNanos, this::nextInClosedLoop);
    }
    at(end, this::stop);
  }

  /** Hands over what has ended since the last call. */
  CompletableFuture<Tallies> drain() {
    return CompletableFuture.supplyAsync(
        () -> {
          Tallies drained = second;
          second = new Tallies();
          return drained;
        },
        pool.loop());
  }

  /** The queries that check this loop's writes, once it has finished. */
  List<Query> audit() {
    return writes == null ? List.of() : writes.audit();
  }

  /** Poisson arrivals, on a schedule that nothing the server does can delay. */
  private void tick(double meanGapNanos) {
    long now = System.nanoTime();
    while (nextDue - now <= 0 && nextDue - end < 0) {
      send(nextDue);
      nextDue += (long) (random.nextExponential() * meanGapNanos);
    }
    if (nextDue - end < 0) {
      at(Math.max(nextDue, now + LEAST_SLEEP_NANOS), () -> tick(meanGapNanos));
    } else {
      stop();
    }
  }

  private void nextInClosedLoop() {
    long now = System.nanoTime();
    if (now - end < 0) {
      send(now);
    }
  }

  /** An arrival always brings the more frequent of a query and a write, and sometimes the other. */
  private void send(long due) {
    if (load.writeShare() <= 1 || random.nextDouble() * load.writeShare() < 1) {
      boolean baseline = random.nextDouble() < load.baselineShare();
      String series = baseline && load.baselineShare() < 1 ? Tallies.BASELINE : Tallies.QUERIES;
      pool.submit(new Read(due, series, traffic.next(random), baseline));
    }
    if (writes != null && random.nextDouble() < load.writeShare()) {
      pool.submit(new Update(due, writes, writes.next(random)));
    }
  }

  private void stop() {
    sending = false;
    finishIfIdle();
  }

  private void finishIfIdle() {
    if (!sending && inFlight == 0) {
      finished.complete(report);
    }
  }

  private void at(long nanos, Runnable task) {
    pool.loop().schedule(task, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private abstract class Request implements Call {
    private final long due;
    final String series;

    Request(long due, String series) {
      this.due = due;
      this.series = series;
      inFlight++;
    }

    /** Takes a successful response, and returns what to count for it beside its latency. */
    abstract Consumer<Tally> succeeded(HttpResponse head, byte[] body, int length);

    @Override
    public long due() {
      return due;
    }

    @Override
    public void responded(HttpResponse head, byte[] body, int length, long sentNanos) {
      long now = System.nanoTime();
      long micros = Math.max(0, now - due) / 1000;
      int status = head.status().code();
      if (status / 100 == 2) {
        end(succeeded(head, body, length).andThen(tally -> tally.answered(micros)), true);
      } else if (status == 429) {
        count(tally -> tally.answered(micros), Tallies.REFUSALS);
        count(tally -> tally.answered((now - sentNanos) / 1000), Tallies.REFUSALS_ONCE_SENT);
        end(tally -> tally.count(Count.REFUSED, 1), false);
      } else {
        failed(Endpoint.excerpt(status, body, length));
      }
    }

    @Override
    public void failed(String cause) {
      if (errorExamples++ < MOST_ERROR_EXAMPLES) {
        report.problem(series + ": " + cause);
      }
      end(tally -> tally.count(Count.FAILED, 1), false);
    }

    @Override
    public void resent() {
      count(tally -> tally.count(Count.FAILED, 1), Tallies.RESENT);
    }

    void count(Consumer<Tally> outcome, String name) {
      outcome.accept(second.get(name));
      if (isMeasured()) {
        outcome.accept(report.totals.get(name));
      }
    }

    boolean isMeasured() {
      return due - measureFrom >= 0;
    }

    void end(Consumer<Tally> outcome, boolean answered) {
      count(outcome, series);
      inFlight--;
      finishIfIdle();
    }
  }

  private final class Read extends Request {
    private final Query query;
    private final boolean baseline;
    private final int sentPhase = bulk.phase();

    Read(long due, String series, Query query, boolean baseline) {
      super(due, series);
      this.query = query;
      this.baseline = baseline;
    }

    @Override
    public byte[] form() {
      return query.form();
    }

    @Override
    public byte[] fields() {
      return baseline ? baselineFields : learnedFields;
    }

    @Override
    public boolean isUpdate() {
      return false;
    }

    @Override
    Consumer<Tally> succeeded(HttpResponse head, byte[] body, int length) {
      Answer answer = JsonResults.read(body, length);
      Verdict verdict = query.judge(answer, bulk.since(sentPhase));
      if (verdict == Verdict.WRONG) {
        report.problem(Report.WRONG + query.describe(answer));
      }
      String plan = head.headers().get(PLAN);
      boolean changed = plan != null && !baseline && query.changedPlan(plan);
      boolean learned = head.headers().contains(PLAN_SOURCE, "learned", false);
      Served served = Served.of(head.headers().get(SERVED));
      return tally -> {
        if (served != null) {
          tally.servedBy(served);
        }
        tally.count(Count.BYTES, length);
        tally.count(Count.WRONG, verdict == Verdict.WRONG ? 1 : 0);
        tally.count(Count.VERIFIED, verdict == Verdict.CONSISTENT ? 0 : 1);
        tally.count(Count.LEARNED, learned ? 1 : 0);
        tally.count(Count.PLAN_CHANGES, changed ? 1 : 0);
      };
    }

    @Override
    void end(Consumer<Tally> outcome, boolean answered) {
      if (!series.equals(Tallies.PROBES)) {
        boolean main = series.equals(Tallies.QUERIES);
        if (isMeasured()) {
          outcome.accept((main ? report.shapes : report.baselineShapes).get(query.shape()));
        }
        String group = load.groups().get(query.shape());
        if (group != null && main) {
          count(outcome, group);
        }
        if (load.rate() == 0 && answered) {
          nextInClosedLoop();
        } else if (load.rate() == 0) {
          at(System.nanoTime() + REST_NANOS, Sender.this::nextInClosedLoop);
        }
      }
      super.end(outcome, answered);
    }
  }

  private final class Update extends Request {
    private final Writes stream;
    private final Writes.Write write;
    private final byte[] form;

    Update(long due, Writes stream, Writes.Write write) {
      super(due, Tallies.WRITES);
      this.stream = stream;
      this.write = write;
      this.form = stream.form(write);
    }

    @Override
    public byte[] form() {
      return form;
    }

    @Override
    public byte[] fields() {
      return NO_FIELDS;
    }

    @Override
    public boolean isUpdate() {
      return true;
    }

    @Override
    Consumer<Tally> succeeded(HttpResponse head, byte[] body, int length) {
      // The probe takes the next free connection, which is often to another gateway.
      stream
          .acknowledged(write, random)
          .ifPresent(
              probe -> pool.submit(new Read(System.nanoTime(), Tallies.PROBES, probe, false)));
      return _ -> {};
    }
  }
}
