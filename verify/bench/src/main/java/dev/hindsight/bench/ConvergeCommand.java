package dev.hindsight.bench;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.scenario.Convergence;
import dev.hindsight.bench.scenario.Targets;
import dev.hindsight.bench.traffic.HeavyTraffic;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "converge",
    mixinStandardHelpOptions = true,
    description =
        "On a cluster with no history, send each heavy shape 20 times in at least 60 s. Then compare its plans with the best that a search finds, and with its baseline.")
final class ConvergeCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;
  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin ServerOptions server = new ServerOptions();
  @Mixin CopiesOption copies = new CopiesOption();
  @Mixin HeavyShapeOptions chosen = new HeavyShapeOptions();

  @Option(names = "--runs", description = "Queries of each shape to learn from. Default: 20.")
  int runs = 20;

  @Option(
      names = "--learn",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Those are spread over at least this long. Default: 60s.")
  int learnSeconds = 60;

  @Option(
      names = "--time-out-first",
      paramLabel = "N",
      description = "Give so many first runs of each shape half of the time that they need.")
  int timedOut;

  @Override
  public Integer call() throws IOException {
    if (!workload.name.equals("heavy") || runs < 1 || timedOut < 0 || timedOut >= runs) {
      throw new IllegalArgumentException(
          "this needs --workload heavy, --runs of at least 1, and --time-out-first below that");
    }
    HeavyTraffic traffic = new HeavyTraffic(workload.create(), 0);
    Targets targets = new Targets(requireNonNull(spec).commandLine().getOut());
    new Convergence(
            server.endpoints().getFirst(),
            traffic,
            new Convergence.Settings(
                runs, learnSeconds, timedOut, chosen.timeoutSeconds, copies.off))
        .run(chosen.among(traffic), targets);
    targets.conclude();
    return 0;
  }
}
