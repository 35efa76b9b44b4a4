package dev.hindsight.bench;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Summary;
import dev.hindsight.bench.report.Tallies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "ladder",
    mixinStandardHelpOptions = true,
    description = "Send several rates in turn, in step with drivers on other machines.")
final class LadderCommand extends DrivingCommand {
  private static final int WARMUP_SECONDS = 3;

  @Option(
      names = "--rates",
      required = true,
      split = ",",
      paramLabel = "RATE",
      description = "This driver's queries a second at each step. 0 is a closed loop.")
  List<Double> rates = List.of();

  @Option(names = "--clients", description = "Queries in flight in a closed loop. Default: 256.")
  int clients = 256;

  @Option(
      names = "--step",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Measured at each rate, after 3 s that are not. Default: 15s.")
  int stepSeconds = 15;

  @Option(
      names = "--rest",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Left between steps. Default: none.")
  int restSeconds;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "When the first step begins. Default: as soon as this driver is ready.")
  @Nullable Long startAt;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Gets a report for each step, 1.json and so on, for 'merge'.")
  Path folder = Path.of("");

  @Override
  List<Report> drive(Driver driver) throws IOException {
    if (json != null || svg != null) {
      throw new IllegalArgumentException("a ladder's reports go to --out; 'merge' draws them");
    }
    Files.createDirectories(folder);
    List<Driver.Prepared> prepared =
        driver.prepare(
            rates.stream().map(rate -> load(rate, clients, WARMUP_SECONDS, stepSeconds)).toList());
    long first = requireNonNullElse(startAt, RealTime.now().getEpochSecond() + 2);
    List<CompletableFuture<Report>> steps = new ArrayList<>();
    for (Driver.Prepared step : prepared) {
      Instant start =
          Instant.ofEpochSecond(
              first + (long) steps.size() * (WARMUP_SECONDS + stepSeconds + restSeconds));
      steps.add(
          CompletableFuture.supplyAsync(
              () -> step.run(start, progress()), Thread.ofPlatform().daemon()::start));
    }
    List<Report> reports = new ArrayList<>();
    for (int step = 0; step < rates.size(); step++) {
      double rate = rates.get(step);
      try {
        Report report = steps.get(step).join();
        reports.add(report);
        report.write(folder.resolve((step + 1) + ".json"));
        out()
            .printf(
                "%,9.0f/s queries %s  %s%n",
                rate, Summary.line(report.queries()), Summary.served(report.queries()));
        out()
            .printf("%12swrites  %s%n", "", Summary.line(report.totals.get(Tallies.WRITES)))
            .flush();
      } catch (CompletionException failure) {
        if (!(failure.getCause() instanceof Driver.TooLate late)) {
          throw failure;
        }
        out().printf("%,9.0f/s queries left out: %s%n", rate, late.getMessage()).flush();
      }
    }
    if (reports.size() < rates.size()) {
      BenchCommand.requireCorrect(reports);
      throw new IOException("steps were left out; give a later --start-at");
    }
    return reports;
  }
}
