package dev.hindsight.bench;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.scenario.Thrash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "thrash",
    mixinStandardHelpOptions = true,
    description =
        "Pause, then slow, the processes of a mirrored store in the local cluster that --status lists. Takes 230 s after learning.")
final class ThrashCommand extends ScenarioCommand {
  @Option(
      names = "--mirror",
      paramLabel = "STORE=OTHER",
      description = "The store to pause, and its mirror. Default: the workload's first.")
  @Nullable String mirror;

  @Override
  Ready prepare(Driver driver) {
    Thrash thrash =
        new Thrash(driver, workload(), mirror != null ? mirror : workload().mirrors().getFirst());
    return (load, targets) -> thrash.run(load, targets, progress());
  }
}
