package dev.hindsight.bench.scenario;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.heavy.HeavyShape;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.traffic.BulkFile;
import dev.hindsight.bench.traffic.HeavyTraffic;
import dev.hindsight.bench.traffic.HeavyTraffic.Draw;
import dev.hindsight.bench.traffic.Query;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToDoubleFunction;

/**
 * How near each heavy shape comes to its best plan after a few runs, one query at a time.
 *
 * <p>Its plans are timed against its baseline on queries that it has not learned from. The best
 * plan is what the gateway's search finds for each class of the shape, on the queries that it has.
 */
public final class Convergence {
  private static final double MOST_OVER_BEST = 2;
  private static final double MOST_OVER_BASELINE = 1.1;
  private static final int NEW_QUERIES = 12;
  private static final int TIMINGS = 5;
  private static final int SEARCH_SECONDS = 20;

  /**
   * How the shapes are taught.
   *
   * @param timedOut so many first runs of each get half of the time that the baseline needs
   */
  public record Settings(
      int runs, int learnSeconds, int timedOut, int timeoutSeconds, boolean copiesOff) {}

  /** One shape's queries, and what has been measured of them. */
  private static final class Pupil {
    final HeavyShape shape;
    final List<Draw> taught;
    final List<Draw> unseen;
    final List<Double> baselineMillis = new ArrayList<>();
    int failed;
    int learned;
    double millis;
    double overBaseline;
    double timeOverBest;
    double workOverBest;

    Pupil(HeavyShape shape, List<Draw> draws) {
      this.shape = shape;
      int split = Math.max(0, draws.size() - NEW_QUERIES);
      taught = draws.subList(0, split);
      unseen = draws.subList(split, draws.size());
    }
  }

  private final Endpoint gateway;
  private final HeavyTraffic traffic;
  private final Settings settings;

  public Convergence(Endpoint gateway, HeavyTraffic traffic, Settings settings) {
    this.gateway = gateway;
    this.traffic = traffic;
    this.settings = settings;
  }

  public void run(List<HeavyShape> shapes, Targets targets) throws IOException {
    List<Pupil> pupils =
        shapes.stream()
            .map(it -> new Pupil(it, traffic.examples(it, settings.runs + NEW_QUERIES)))
            .filter(pupil -> !pupil.taught.isEmpty())
            .toList();
    if (pupils.isEmpty()) {
      throw new IllegalArgumentException("this graph is too small for these shapes");
    }
    if (Counters.read(List.of(gateway)).of("samples_produced") > 0) {
      throw new IllegalArgumentException("this cluster has history already; load a new one");
    }
    // The baseline leaves no history, and warms the servers up.
    for (int run = 0; run < settings.runs; run++) {
      for (Pupil pupil : pupils) {
        pupil.baselineMillis.add(millis(taught(pupil, run), true, settings.timeoutSeconds));
      }
    }
    teach(pupils);
    Counters spent = Counters.read(List.of(gateway));
    // The search teaches nothing, but further queries would.
    for (Pupil pupil : pupils) {
      search(pupil);
      compareWithBaseline(pupil);
    }
    report(pupils, spent, targets);
  }

  private static Draw taught(Pupil pupil, int run) {
    return pupil.taught.get(run % pupil.taught.size());
  }

  private void teach(List<Pupil> pupils) throws IOException {
    long start = RealTime.nanos();
    for (int run = 0; run < settings.runs; run++) {
      for (Pupil pupil : pupils) {
        boolean isHurried = run < settings.timedOut;
        double seconds =
            isHurried
                ? Math.clamp(pupil.baselineMillis.get(run) / 2000, 0.001, settings.timeoutSeconds)
                : settings.timeoutSeconds;
        pupil.failed += Double.isInfinite(millis(taught(pupil, run), false, seconds)) ? 1 : 0;
      }
      long due =
          start + TimeUnit.SECONDS.toNanos(settings.learnSeconds) * (run + 1) / settings.runs;
      while (RealTime.nanos() < due) {
        LockSupport.parkNanos(due - RealTime.nanos());
      }
    }
  }

  private void search(Pupil pupil) throws IOException {
    String id = explain(pupil.taught.getFirst()).path("shape").asText();
    JsonNode found =
        new ObjectMapper()
            .readTree(
                gateway.request(
                    "POST", "shapes/regret?seconds=%d&shape=%s".formatted(SEARCH_SECONDS, id)));
    JsonNode millis = found.path("meanMillis");
    boolean searched = found.path("classesSearched").asInt() > 0;
    pupil.workOverBest = searched ? found.path("regret").asDouble() : Double.NaN;
    pupil.timeOverBest =
        searched ? millis.path("chosen").asDouble() / millis.path("best").asDouble() : Double.NaN;
  }

  /**
   * The two take turns, and the least time of each counts. Where the plan in use is the baseline, a
   * difference could only be noise, so one time stands for both.
   */
  private void compareWithBaseline(Pupil pupil) throws IOException {
    List<Draw> onLearned = new ArrayList<>();
    for (Draw draw : pupil.unseen) {
      JsonNode plan = explain(draw);
      if (!plan.path("plan").equals(plan.path("baselinePlan"))) {
        onLearned.add(draw);
      }
    }
    pupil.learned = onLearned.size();
    double ofBaseline = 0;
    for (Draw draw : pupil.unseen) {
      boolean differs = onLearned.contains(draw);
      double baseline = millis(draw, true, settings.timeoutSeconds);
      double usual = differs ? Double.POSITIVE_INFINITY : baseline;
      for (int turn = 0; differs && turn < TIMINGS; turn++) {
        usual = Math.min(usual, millis(draw, false, settings.timeoutSeconds));
        baseline = Math.min(baseline, millis(draw, true, settings.timeoutSeconds));
      }
      pupil.millis += Math.min(usual, 1000.0 * settings.timeoutSeconds) / pupil.unseen.size();
      ofBaseline += Math.min(baseline, 1000.0 * settings.timeoutSeconds) / pupil.unseen.size();
    }
    pupil.overBaseline = pupil.millis / ofBaseline;
  }

  private JsonNode explain(Draw draw) throws IOException {
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    gateway.post(
        "explain?" + Load.fields(true, settings.copiesOff, false).substring(1),
        "application/sparql-query",
        "application/json",
        draw.query().text().getBytes(StandardCharsets.UTF_8),
        answer);
    return new ObjectMapper().readTree(answer.toByteArray());
  }

  /** Infinite for a query that fails. A wrong answer ends the scenario. */
  private double millis(Draw draw, boolean baseline, double timeoutSeconds) throws IOException {
    String fields =
        Load.fields(true, settings.copiesOff, baseline)
            + String.format(Locale.ROOT, "&timeout=%.3f", timeoutSeconds);
    long start = RealTime.nanos();
    Answer answer;
    try {
      answer = gateway.ask(draw.query(), fields);
    } catch (IOException _) {
      return Double.POSITIVE_INFINITY;
    }
    double millis = (RealTime.nanos() - start) / 1e6;
    if (draw.query().judge(answer, BulkFile.State.ABSENT) == Query.Verdict.WRONG) {
      throw new IOException(Report.WRONG + draw.query().describe(answer));
    }
    return millis;
  }

  private void report(List<Pupil> pupils, Counters spent, Targets targets) {
    targets.note(
        "%-52s %7s %8s %8s %9s %9s %9s"
            .formatted("shape", "failed", "learned", "ms", "/baseline", "/best", "work/best"));
    for (Pupil it : pupils) {
      targets.note(
          "%-52s %7d %5d/%-2d %8.1f %9.2f %9.2f %9.2f"
              .formatted(
                  it.shape.name(),
                  it.failed,
                  it.learned,
                  it.unseen.size(),
                  it.millis,
                  it.overBaseline,
                  it.timeOverBest,
                  it.workOverBest));
    }
    judge(pupils, it -> it.timeOverBest, MOST_OVER_BEST, "its best plan's", targets);
    judge(pupils, it -> it.overBaseline, MOST_OVER_BASELINE, "its baseline's", targets);
    double usual = byTraffic(pupils, it -> it.millis);
    targets.note(
        "by traffic, learning gains %.2f, and the best plans would gain %.2f more; trials did %.1f s of work"
            .formatted(
                byTraffic(pupils, it -> it.millis / it.overBaseline) / usual,
                usual / byTraffic(pupils, it -> it.millis / it.timeOverBest),
                spent.of("trial_work_seconds")));
  }

  private static void judge(
      List<Pupil> pupils, ToDoubleFunction<Pupil> ratio, double most, String of, Targets targets) {
    Pupil worst = pupils.stream().max(Comparator.comparingDouble(ratio)).orElseThrow();
    long within = pupils.stream().filter(it -> ratio.applyAsDouble(it) <= most).count();
    targets.judge(
        within == pupils.size(),
        "the time of %d of %d shapes is within %.1f times %s; the worst is %s, with %.2f"
            .formatted(
                within, pupils.size(), most, of, worst.shape.name(), ratio.applyAsDouble(worst)));
  }

  private double byTraffic(List<Pupil> pupils, ToDoubleFunction<Pupil> value) {
    return pupils.stream()
        .mapToDouble(it -> requireNonNull(traffic.shares().get(it.shape)) * value.applyAsDouble(it))
        .sum();
  }
}
