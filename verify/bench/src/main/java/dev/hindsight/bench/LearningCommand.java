package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.scenario.Learning;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "learning",
    mixinStandardHelpOptions = true,
    description =
        "On a cluster with no history, measure regret after 30 s and 2 minutes. The time of --learn only warms it up, with planner=baseline.")
final class LearningCommand extends ScenarioCommand {
  private static final int WARMING_CLIENTS = 32;

  @Override
  Load beforehand(Load load) {
    return load(0, WARMING_CLIENTS, 0, load.seconds()).withBaseline(1);
  }

  @Override
  Ready prepare(Driver driver) throws IOException {
    Learning learning = new Learning(driver);
    return (load, targets) -> learning.run(load, targets, progress());
  }
}
