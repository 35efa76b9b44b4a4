package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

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
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "time",
    mixinStandardHelpOptions = true,
    description = "Time the heavy workload's shapes one query at a time, and check the answers.")
final class TimeCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;
  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin ServerOptions server = new ServerOptions();
  @Mixin CopiesOption copies = new CopiesOption();
  @Mixin HeavyShapeOptions chosen = new HeavyShapeOptions();

  @Option(names = "--each", description = "Different queries of each shape. Default: 3.")
  int each = 3;

  @Option(names = "--warmups", description = "Untimed passes over a shape's queries. Default: 1.")
  int warmups = 1;

  @Option(names = "--baseline", description = "Send queries with planner=baseline.")
  boolean baseline;

  @Option(names = "--texts", description = "Print the queries instead of sending them.")
  boolean texts;

  private final List<String> wrong = new ArrayList<>();

  /** Sums over queries that each stand for a share of the traffic. */
  private static final class Cost {
    double share;
    double entries;
    double millis;
    double cpuMillis;
    double mostMillis;
    int failed;

    void add(Cost other) {
      share += other.share;
      entries += other.entries;
      millis += other.millis;
      cpuMillis += other.cpuMillis;
      mostMillis = Math.max(mostMillis, other.mostMillis);
      failed += other.failed;
    }

    String line(String name) {
      return "%-58s %5.1f%% %,9.0f %8.1f %8.1f %8.1f %8.0f %6d"
          .formatted(
              name,
              100 * share,
              entries / share,
              millis / share,
              mostMillis,
              cpuMillis / share,
              1e6 * millis / entries,
              failed);
    }
  }

  @Override
  public Integer call() throws IOException {
    if (!workload.name.equals("heavy") || each < 1 || warmups < 0) {
      throw new IllegalArgumentException(
          "this needs --workload heavy, --each of at least 1, and --warmups of at least 0");
    }
    HeavyTraffic traffic = new HeavyTraffic(workload.create(), 0);
    List<HeavyShape> shapes = chosen.among(traffic);
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    if (texts) {
      for (HeavyShape shape : shapes) {
        for (Draw it : traffic.examples(shape, each)) {
          out.printf("# %s: %,d entries%n%s%n", shape.name(), it.entries(), it.query().text());
        }
      }
    } else {
      printTimes(traffic, shapes, out);
    }
    out.flush();
    if (!wrong.isEmpty()) {
      throw new IOException(Report.WRONG + String.join("\n" + Report.WRONG, wrong));
    }
    return 0;
  }

  private void printTimes(HeavyTraffic traffic, List<HeavyShape> shapes, PrintWriter out)
      throws IOException {
    Endpoint endpoint = server.endpoints().getFirst();
    endpoint.get("ready");
    out.printf(
        "%-58s %6s %9s %8s %8s %8s %8s %6s%n",
        "shape", "share", "entries", "mean ms", "most ms", "CPU ms", "ns/entry", "failed");
    Map<String, Cost> kinds = new LinkedHashMap<>();
    Cost all = new Cost();
    for (HeavyShape shape : shapes) {
      List<Draw> draws = traffic.examples(shape, each);
      double share = requireNonNull(traffic.shares().get(shape));
      Cost cost = pass(endpoint, draws, share);
      for (int pass = 0; pass < warmups; pass++) {
        cost = pass(endpoint, draws, share);
      }
      out.println(cost.line(shape.name()));
      out.flush();
      kinds.computeIfAbsent(shape.kind(), _ -> new Cost()).add(cost);
      all.add(cost);
    }
    kinds.forEach((kind, cost) -> out.println(cost.line(kind)));
    out.println(all.line("all, weighted by traffic"));
  }

  /** A query that fails counts with the time that it took. */
  private Cost pass(Endpoint endpoint, List<Draw> draws, double share) throws IOException {
    String fields = Load.fields(true, copies.off, baseline) + "&timeout=" + chosen.timeoutSeconds;
    double weight = share / Math.max(1, draws.size());
    Cost cost = new Cost();
    cost.share = share;
    double cpuBefore = server.processes().cpuSeconds();
    for (Draw draw : draws) {
      long start = RealTime.nanos();
      try {
        Answer answer = endpoint.ask(draw.query(), fields);
        if (draw.query().judge(answer, BulkFile.State.ABSENT) == Query.Verdict.WRONG) {
          wrong.add(draw.query().describe(answer));
        }
      } catch (IOException failed) {
        cost.failed++;
        requireNonNull(spec).commandLine().getErr().println(failed.getMessage());
      }
      double millis = (RealTime.nanos() - start) / 1e6;
      cost.entries += weight * draw.entries();
      cost.millis += weight * millis;
      cost.mostMillis = Math.max(cost.mostMillis, millis);
    }
    cost.cpuMillis = 1000 * weight * (server.processes().cpuSeconds() - cpuBefore);
    return cost;
  }
}
