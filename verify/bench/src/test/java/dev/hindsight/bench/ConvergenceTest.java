package dev.hindsight.bench;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.heavy.HeavyShape;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.scenario.Convergence;
import dev.hindsight.bench.scenario.Targets;
import dev.hindsight.bench.traffic.HeavyTraffic;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConvergenceTest {
  private static final String SEARCH =
      """
      {"regret": 1, "classesSearched": %d, "meanMillis": {"chosen": 30, "baseline": 30, "best": %d}}""";

  private final Workload workload = Workload.of(Workload.Name.HEAVY, 100_000, 7).resized(30_000);

  @Test
  void itJudgesByWhatTheSearchTimesAndChecksEveryAnswer() throws IOException {
    try (Judge judge = new Judge()) {
      Endpoint gateway = new Endpoint(judge.url(), null, null);
      Loader.send(
          workload.firstLoad(0, 1, 1), Loader.gateways(List.of(gateway), false), 2, _ -> {});
      judge.serve("/explain", "{\"shape\": \"s\", \"plan\": \"1\", \"baselinePlan\": \"1\"}");

      judge.serve("/metrics", "hindsight_samples_produced_total 5");
      assertThrows(IllegalArgumentException.class, () -> verdicts(gateway));
      judge.serve("/metrics", "hindsight_samples_produced_total 0");

      judge.serve("/shapes/regret", SEARCH.formatted(1, 16));
      assertTrue(verdicts(gateway).contains("2 of 2 targets met"));
      judge.serve("/shapes/regret", SEARCH.formatted(1, 14));
      assertTrue(verdicts(gateway).contains("MISSED  the time of 0 of 1 shapes is within 2"));
      // A shape that was not searched has shown nothing.
      judge.serve("/shapes/regret", SEARCH.formatted(0, 30));
      assertTrue(verdicts(gateway).contains("1 of 2 targets met"));

      judge.fault = Judge.Fault.DROP_A_ROW;
      IOException wrong = assertThrows(IOException.class, () -> verdicts(gateway));
      assertTrue(wrong.getMessage().startsWith(Report.WRONG));
    }
  }

  private String verdicts(Endpoint gateway) throws IOException {
    HeavyTraffic traffic = new HeavyTraffic(workload, 0);
    List<HeavyShape> one =
        traffic.shares().keySet().stream()
            .filter(shape -> shape.name().equals("split-outcomes-by-year"))
            .toList();
    StringWriter text = new StringWriter();
    Targets targets = new Targets(new PrintWriter(text));
    new Convergence(gateway, traffic, new Convergence.Settings(2, 0, 1, 30, false))
        .run(one, targets);
    targets.conclude();
    return text.toString();
  }
}
