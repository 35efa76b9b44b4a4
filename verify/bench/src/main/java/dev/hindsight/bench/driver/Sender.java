package dev.hindsight.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.answer.Answer;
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
  /** How long a closed-loop client rests after an error, so that it does not spin. */
  private static final long REST_NANOS = 5_000_000;

  private static final AsciiString PLAN = AsciiString.cached("hindsight-plan");
  private static final AsciiString PLAN_SOURCE = AsciiString.cached("hindsight-plan-source");

  private final Pool pool;
  private final Traffic traffic;
  private final @Nullable Writes writes;
  private final BulkFile bulk;
  private final Load load;
  private final @Nullable Viewing viewing;
  private final byte[] learnedFields;
  private final byte[] baselineFields;
  private final SplittableRandom random =
      new SplittableRandom(ThreadLocalRandom.current().nextLong());
  private final Score score = new Score();

  Sender(Pool pool, Traffic traffic, BulkFile bulk, Load load, @Nullable Viewing viewing) {
    this.pool = pool;
    this.traffic = traffic;
    this.writes = load.writeShare() > 0 ? traffic.writes().orElse(null) : null;
    this.bulk = bulk;
    this.load = load;
    this.viewing = viewing;
    this.learnedFields = load.fields(false).getBytes(UTF_8);
    this.baselineFields = load.fields(true).getBytes(UTF_8);
  }

  /** Starts at the given time, with the share of the loop that has this index among so many. */
  void start(long startNanos, int index, int loops) {
    score.measureFrom = startNanos + TimeUnit.SECONDS.toNanos(load.warmupSeconds());
    score.end = score.measureFrom + TimeUnit.SECONDS.toNanos(load.seconds());
    pool.at(
        startNanos,
        () -> {
          score.begin();
          pool.at(score.end, score::finish);
          if (load.rate() > 0) {
            double rate =
                load.rate() / loops * (load.writesOnly() ? 1 : Math.max(1, load.writeShare()));
            Arrivals.poisson(pool, score, rate, random, this::send).start(startNanos);
          } else {
            for (int client = (load.clients() + index) / loops; client > 0; client--) {
              nextInClosedLoop();
            }
          }
          if (viewing != null) {
            new PanelSender(pool, score, viewing, random).start(startNanos, index, loops);
          }
        });
  }

  /** Completes once the time is up and every request has its outcome. */
  CompletableFuture<Report> finished() {
    return score.finished;
  }

  /** Hands over what has ended since the last call. */
  CompletableFuture<Tallies> drain() {
    return CompletableFuture.supplyAsync(score::drain, pool.loop());
  }

  /** The queries that check this loop's writes, once it has finished. */
  List<Query> audit() {
    return writes == null ? List.of() : writes.audit();
  }

  private void nextInClosedLoop() {
    long now = RealTime.nanos();
    if (now - score.end < 0) {
      send(now);
    }
  }

  /** An arrival always brings the more frequent of a query and a write, and sometimes the other. */
  private void send(long due) {
    if (!load.writesOnly()
        && (load.writeShare() <= 1 || random.nextDouble() * load.writeShare() < 1)) {
      boolean baseline = random.nextDouble() < load.baselineShare();
      String series = baseline && load.baselineShare() < 1 ? Tallies.BASELINE : Tallies.QUERIES;
      pool.submit(new Read(due, series, traffic.next(random), baseline));
    }
    if (writes != null && random.nextDouble() < load.writeShare()) {
      pool.submit(new Update(due, writes, writes.next(random)));
    }
  }

  /** A request after which, in a closed loop, its client may send the next. */
  private abstract class Turn extends Request {
    private boolean answered = true;

    Turn(long due, String series, byte[] form, byte[] fields) {
      super(Sender.this.score, due, series, form, fields);
    }

    @Override
    void unanswered(boolean refused) {
      answered = false;
    }

    void next() {
      if (load.rate() == 0 && answered) {
        nextInClosedLoop();
      } else if (load.rate() == 0) {
        pool.at(RealTime.nanos() + REST_NANOS, Sender.this::nextInClosedLoop);
      }
    }
  }

  private final class Read extends Turn {
    private final Query query;
    private final boolean baseline;
    private final int sentPhase = bulk.phase();

    Read(long due, String series, Query query, boolean baseline) {
      super(due, series, query.form(), baseline ? baselineFields : learnedFields);
      this.query = query;
      this.baseline = baseline;
    }

    @Override
    Consumer<Tally> succeeded(HttpResponse head, byte[] body, int length) {
      Answer answer = query.read(body, length);
      Verdict verdict = query.judge(answer, bulk.since(sentPhase));
      if (verdict == Verdict.WRONG) {
        score.report.problem(Report.WRONG + query.describe(answer));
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
    void ended(Consumer<Tally> outcome) {
      if (series.equals(Tallies.PROBES)) {
        return;
      }
      boolean main = series.equals(Tallies.QUERIES);
      if (isMeasured()) {
        Report report = score.report;
        outcome.accept((main ? report.shapes : report.baselineShapes).get(query.shape()));
      }
      String group = load.groups().get(query.shape());
      if (group != null && main) {
        count(outcome, group);
      }
      next();
    }
  }

  private final class Update extends Turn {
    private final Writes stream;
    private final Writes.Write write;

    Update(long due, Writes stream, Writes.Write write) {
      super(due, Tallies.WRITES, stream.form(write), NO_FIELDS);
      this.stream = stream;
      this.write = write;
    }

    @Override
    Consumer<Tally> succeeded(HttpResponse head, byte[] body, int length) {
      if (viewing != null) {
        viewing.dashboards().history().acknowledged(version(head));
      }
      // The probe takes the next free connection, which is often to another gateway.
      stream
          .acknowledged(write, random)
          .ifPresent(
              probe -> pool.submit(new Read(RealTime.nanos(), Tallies.PROBES, probe, false)));
      return _ -> {};
    }

    @Override
    void ended(Consumer<Tally> outcome) {
      if (load.writesOnly()) {
        next();
      }
    }
  }
}
