package dev.hindsight.bench.report;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.report.Tally.Count;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one run measured. Reports of drivers that ran at the same time add up. */
public final class Report {
  /** The p99 latency up to which a rate counts as goodput. */
  public static final double P99_LIMIT_MILLIS = 40;

  /** The name under which the driver's own CPU time is listed. */
  public static final String DRIVER = "driver";

  /** How a problem that is a wrong answer begins. */
  public static final String WRONG = "wrong answer to ";

  private static final int FORMAT = 1;
  private static final int MOST_PROBLEMS = 6;

  public int format = FORMAT;

  /** The measured time, which leaves out the warm-up. */
  public double seconds;

  /** Queries a second, or 0 in a closed loop. */
  public double offeredRate;

  /** The requests that were due in the measured time. */
  public Tallies totals = new Tallies();

  public Tallies shapes = new Tallies();
  public Tallies baselineShapes = new Tallies();

  /** The requests that ended in each second, the warm-up included. */
  public List<Tallies> timeline = new ArrayList<>();

  /** The CPU time used in the measured time, by role. */
  public Map<String, Double> cpuSeconds = new TreeMap<>();

  /** Examples of wrong answers, and of each kind of error. */
  public Set<String> problems = new LinkedHashSet<>();

  public static Report read(Path file) throws IOException {
    try {
      Report report = new ObjectMapper().readValue(file.toFile(), Report.class);
      if (report.format != FORMAT) {
        throw new IOException(file + " has format " + report.format + ", not " + FORMAT);
      }
      return report;
    } catch (JacksonException bad) {
      throw new IOException(file + " is not a benchmark report: " + bad.getOriginalMessage(), bad);
    }
  }

  public void write(Path file) throws IOException {
    new ObjectMapper().writeValue(file.toFile(), this);
  }

  public void add(Report other) {
    seconds = Math.max(seconds, other.seconds);
    offeredRate += other.offeredRate;
    totals.add(other.totals);
    shapes.add(other.shapes);
    baselineShapes.add(other.baselineShapes);
    for (int second = 0; second < other.timeline.size(); second++) {
      if (second == timeline.size()) {
        timeline.add(new Tallies());
      }
      timeline.get(second).add(other.timeline.get(second));
    }
    other.cpuSeconds.forEach((role, used) -> cpuSeconds.merge(role, used, Double::sum));
    other.problems.forEach(this::problem);
  }

  public void problem(String example) {
    // Errors come in floods, and must not crowd out the first wrong answer.
    if (problems.size() < MOST_PROBLEMS
        || (example.startsWith(WRONG) && problems.stream().noneMatch(it -> it.startsWith(WRONG)))) {
      problems.add(example);
    }
  }

  /** The workload's queries, whichever plans they asked for. */
  public Tally queries() {
    return new Tally().add(totals.get(Tallies.QUERIES)).add(totals.get(Tallies.BASELINE));
  }

  /** Answered queries a second. */
  public double throughput() {
    return queries().answered() / seconds;
  }

  /** One series over the seconds from {@code first} up to, not including, {@code end}. */
  public Tally during(String series, int first, int end) {
    Tally sum = new Tally();
    for (int second = Math.max(0, first); second < Math.min(end, timeline.size()); second++) {
      sum.add(timeline.get(second).get(series));
    }
    return sum;
  }

  /** Wrong answers, stale reads and failed audits, those of the warm-up included. */
  public long wrong() {
    return totals.get(Tallies.AUDIT).count(Count.WRONG)
        + Stream.of(Tallies.QUERIES, Tallies.BASELINE, Tallies.PROBES, Tallies.PANELS)
            .mapToLong(series -> during(series, 0, timeline.size()).count(Count.WRONG))
            .sum();
  }

  /** Whether nothing was wrong and every acknowledged write could be checked. */
  public boolean correct() {
    return wrong() == 0 && totals.get(Tallies.AUDIT).unanswered() == 0;
  }

  /** Whether the offered rate counts as goodput. The writes must have kept up too. */
  public boolean sustained() {
    List<Tally> reads = List.of(queries(), totals.get(Tallies.PANELS));
    return correct()
        && reads.stream().anyMatch(it -> it.requests() > 0)
        && reads.stream()
            .allMatch(it -> it.millis(99) <= P99_LIMIT_MILLIS && Double.isFinite(it.millis(99.9)))
        && Stream.of(Tallies.WRITES, Tallies.REPORT_WRITES)
            .allMatch(series -> Double.isFinite(totals.get(series).millis(99.9)));
  }

  /** The CPU time of all the server's roles for each answered query, or 0 if it is unknown. */
  public double serverCpuMillisPerQuery() {
    return 1000 * serverCpuSeconds() / Math.max(1, queries().answered());
  }

  double serverCpuSeconds() {
    double all = cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
    return all - cpuSeconds.getOrDefault(DRIVER, 0.0);
  }
}
