package dev.hindsight.bench.report;

import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.report.Tally.Served;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints measurements for people. */
public final class Summary {
  /** A shape needs so many queries before its median is quoted. */
  private static final int LEAST_QUERIES = 5;

  private static final int WORST_SHAPES = 10;

  private Summary() {}

  /** One line for a tally. */
  public static String line(Tally tally) {
    return "%,9d answered  p50 %7.2f  p99 %8.2f  p99.9 %8.2f ms  %,d refused, %,d failed, %,d wrong"
        .formatted(
            tally.answered(),
            tally.millis(50),
            tally.millis(99),
            tally.millis(99.9),
            tally.count(Count.REFUSED),
            tally.count(Count.FAILED),
            tally.count(Count.WRONG));
  }

  /** The shares of the answers by what served them, or nothing if the server does not say. */
  public static String served(Tally tally) {
    return Stream.of(Served.values())
        .filter(source -> tally.served(source) > 0)
        .map(
            source ->
                "%.1f%% %s"
                    .formatted(100.0 * tally.served(source) / tally.answered(), source.label))
        .collect(Collectors.joining(", "));
  }

  /** The series that a run is about: queries or panels, or writes if it has neither. */
  public static List<String> mainSeries(Tallies tallies) {
    Set<String> counted = tallies.all().keySet();
    List<String> reads =
        Stream.of(Tallies.QUERIES, Tallies.PANELS).filter(counted::contains).toList();
    if (!reads.isEmpty()) {
      return reads;
    }
    return List.of(counted.contains(Tallies.WRITES) ? Tallies.WRITES : Tallies.QUERIES);
  }

  public static void print(Report report, PrintWriter out) {
    List<String> main = mainSeries(report.totals);
    long answered = 0;
    for (String series : main) {
      Tally tally = series.equals(Tallies.QUERIES) ? report.queries() : report.totals.get(series);
      answered += tally.answered();
      double offered =
          series.equals(Tallies.PANELS) ? tally.requests() / report.seconds : report.offeredRate;
      out.printf(
          "%,.0f %s/s answered over %.0f s, %s%n",
          tally.answered() / report.seconds,
          series,
          report.seconds,
          offered > 0 ? "%,.0f offered".formatted(offered) : "closed loop");
    }
    report.totals.all().forEach((name, tally) -> out.printf("  %-10s %s%n", name, line(tally)));
    if (main.contains(Tallies.QUERIES)) {
      printQueries(report, out);
    }
    if (main.contains(Tallies.PANELS)) {
      printPanels(report.totals.get(Tallies.PANELS), out);
    }
    String unit =
        main.size() > 1
            ? "query or panel"
            : main.getFirst().replaceAll("ies$", "y").replaceAll("s$", "");
    printCosts(report, Math.max(1, answered), unit, out);
    printProblems(report, out);
    if (main.contains(Tallies.PANELS)
        || (report.offeredRate > 0 && main.contains(Tallies.QUERIES))) {
      out.println("  counts as goodput: " + (report.sustained() ? "yes" : "no"));
    }
    out.flush();
  }

  /** Prints the shapes that took the most time in all, and then one line with the main figures. */
  public static void printWeight(Report report, int timeoutSeconds, PrintWriter out) {
    ToDoubleFunction<Tally> millis =
        it -> it.answered() * it.meanMillis() + 1000.0 * timeoutSeconds * it.count(Count.FAILED);
    Map<String, Tally> shapes = new Tallies().add(report.shapes).add(report.baselineShapes).all();
    double all = shapes.values().stream().mapToDouble(millis).sum();
    shapes.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(millis).reversed()))
        .limit(WORST_SHAPES)
        .forEach(
            shape -> {
              Tally it = shape.getValue();
              out.printf(
                  "  %4.1f%% of the time: %s, %d sent, %d unanswered, p50 %.0f ms, max %.0f ms%n",
                  100 * millis.applyAsDouble(it) / all,
                  shape.getKey(),
                  it.requests(),
                  it.unanswered(),
                  it.millis(50),
                  it.mostMillis());
            });
    Tally queries = report.queries();
    out.printf(
        "%.1f ms of CPU a query, %.1f queries/s, p50 %.1f ms, p99 %.0f ms, max answered %.0f ms,"
            + " %d sent, %d timed out, %d refused, %d failed in all, %d wrong%n",
        report.serverCpuMillisPerQuery(),
        report.throughput(),
        queries.millis(50),
        queries.millis(99),
        queries.mostMillis(),
        queries.requests(),
        report.totals.get(Tallies.TIMEOUTS).requests(),
        queries.count(Count.REFUSED),
        queries.count(Count.FAILED),
        report.wrong());
  }

  private static void printPanels(Tally panels, PrintWriter out) {
    double answered = Math.max(1, panels.answered());
    out.printf(
        "  panels: %.1f%% right at a fresh version; %.1f KB each%n",
        100 * panels.count(Count.VERIFIED) / answered, panels.count(Count.BYTES) / answered / 1000);
    if (!served(panels).isEmpty()) {
      out.println("  panels served by: " + served(panels));
    }
  }

  private static void printQueries(Report report, PrintWriter out) {
    Tally queries = report.queries();
    double answered = Math.max(1, queries.answered());
    out.printf(
        "  answers: %.1f%% compared with the expected one, the rest with their first; %.1f KB each%n",
        100 * queries.count(Count.VERIFIED) / answered,
        queries.count(Count.BYTES) / answered / 1000);
    out.printf(
        "  traffic: %.1f%% one-off shapes, %.1f%% on learned plans%n",
        100
            * (report.shapes.get("one-off").answered()
                + report.baselineShapes.get("one-off").answered())
            / answered,
        100 * queries.count(Count.LEARNED) / answered);
    if (!served(queries).isEmpty()) {
      out.println("  served by: " + served(queries));
    }
  }

  private static void printCosts(Report report, long answered, String unit, PrintWriter out) {
    slowest(report).stream()
        .limit(3)
        .forEach(
            shape ->
                out.printf(
                    "  slow shape %s: median %.2f ms%n",
                    shape.getKey(), shape.getValue().millis(50)));
    report.cpuSeconds.forEach(
        (role, used) ->
            out.printf(
                "  CPU of %-8s %7.3f ms a %s, %5.2f cores%n",
                role, 1000 * used / answered, unit, used / report.seconds));
    if (report.cpuSeconds.size() > 1) {
      out.printf(
          "  CPU of the server in all: %.3f ms a %s%n",
          1000 * report.serverCpuSeconds() / answered, unit);
    }
  }

  private static void printProblems(Report report, PrintWriter out) {
    List<String> wrong =
        Stream.of(report.shapes, report.baselineShapes)
            .flatMap(shapes -> shapes.all().entrySet().stream())
            .filter(shape -> shape.getValue().count(Count.WRONG) > 0)
            .map(Map.Entry::getKey)
            .distinct()
            .toList();
    if (!wrong.isEmpty()) {
      out.println("  shapes with wrong answers: " + String.join(" ", wrong));
    }
    report.problems.forEach(problem -> out.println("  problem: " + problem));
  }

  private static List<Map.Entry<String, Tally>> slowest(Report report) {
    return report.shapes.all().entrySet().stream()
        .filter(shape -> shape.getValue().requests() >= LEAST_QUERIES)
        .sorted(Comparator.comparingDouble(shape -> -shape.getValue().millis(50)))
        .toList();
  }
}
