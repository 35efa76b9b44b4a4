package dev.hindsight.bench;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that makes one run of a given length. */
abstract class TimedCommand extends DrivingCommand {
  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Default: 30s.")
  int seconds = 30;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "Checked, but not measured. Default: 5s.")
  int warmupSeconds = 5;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "Start then, together with drivers on other machines.")
  @Nullable Long startAt;

  /** The queries that the run sends at a fixed rate; in a closed loop there is no bound. */
  long queriesAt(double rate) {
    return rate > 0 ? (long) (rate * (warmupSeconds + seconds)) : Long.MAX_VALUE;
  }

  @Nullable Instant start() {
    return startAt == null ? null : Instant.ofEpochSecond(startAt);
  }
}
