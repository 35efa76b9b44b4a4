package dev.hindsight.bench.report;

import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.report.Tally.Served;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints measurements for people. */
public final class Summary {
  /** A shape needs so many queries before its median is quoted. */
  private static final int LEAST_QUERIES = 5;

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

  public static void print(Report report, PrintWriter out) {
    Tally queries = report.queries();
    double answered = Math.max(1, queries.answered());
    out.printf(
        "%,.0f queries/s answered over %.0f s, %s%n",
        report.throughput(),
        report.seconds,
        report.offeredRate > 0 ? "%,.0f offered".formatted(report.offeredRate) : "closed loop");
    report.totals.all().forEach((name, tally) -> out.printf("  %-10s %s%n", name, line(tally)));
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
                "  CPU of %-8s %7.3f ms a query, %5.2f cores%n",
                role, 1000 * used / answered, used / report.seconds));
    if (report.cpuSeconds.size() > 1) {
      out.printf("  CPU of the server in all: %.3f ms a query%n", report.serverCpuMillisPerQuery());
    }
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
    if (report.offeredRate > 0) {
      out.println("  counts as goodput: " + (report.sustained() ? "yes" : "no"));
    }
    out.flush();
  }

  private static List<Map.Entry<String, Tally>> slowest(Report report) {
    return report.shapes.all().entrySet().stream()
        .filter(shape -> shape.getValue().requests() >= LEAST_QUERIES)
        .sorted(Comparator.comparingDouble(shape -> -shape.getValue().millis(50)))
        .toList();
  }
}
