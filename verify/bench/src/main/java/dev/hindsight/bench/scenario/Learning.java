package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.report.Report;
import java.io.IOException;
import java.util.List;

/** Traffic on a cluster that has no history, with a search for the best plans at two moments. */
public final class Learning {
  private static final int EARLY_SECONDS = 30;
  private static final int LATE_SECONDS = 120;
  private static final double EARLY_REGRET = 1.5;
  private static final double LATE_REGRET = 1.2;
  private static final double LEAST_COVERED = 0.9;

  private final Driver driver;

  public Learning(Driver driver) throws IOException {
    this.driver = driver;
    if (Counters.read(driver).of("plans_adopted") > 0) {
      throw new IllegalArgumentException("this cluster has learned plans already; load a new one");
    }
  }

  public Result run(Load load, Targets targets, Driver.Listener progress) throws IOException {
    Counters before = Counters.read(driver);
    Report early = targets.keep(driver.run(load.lasting(0, EARLY_SECONDS), progress));
    Regret.search(driver).judge(EARLY_REGRET, "after 30 s", targets);
    Report late = targets.keep(driver.run(load.lasting(0, LATE_SECONDS - EARLY_SECONDS), progress));
    Regret.search(driver).judge(LATE_REGRET, "after 2 minutes", targets);
    Counters grown = Counters.read(driver).since(before);
    double covered = grown.of("forecast_covered") / grown.of("forecast_runs");
    targets.judge(
        covered >= LEAST_COVERED, "95%% intervals held %.1f%% of runs".formatted(100 * covered));
    return Result.of("Learning from no history", List.of(early, late));
  }
}
