package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Offers a multiple of the peak throughput, on top of steady traffic that goes on afterwards and so
 * shows how soon latency is normal again.
 */
public final class Surge {
  private static final int PEAK_SECONDS = 8;
  private static final int START = 4;
  private static final int STOP = 19;
  private static final int END = 27;
  private static final int RECOVERY_SECONDS = 5;
  private static final double STEADY_SHARE = 0.4;
  private static final double LEAST_SERVED = 0.8;
  private static final double MOST_MEMORY_GROWTH = 1.1;

  /** Time for two runs to collect their garbage before they start together. */
  private static final int LEAD_SECONDS = 3;

  private final Driver driver;
  private final Traffic traffic;
  private final Targets targets;
  private final Driver.Listener progress;
  private double peak;

  public Surge(Driver driver, Targets targets, Driver.Listener progress) {
    this.driver = driver;
    this.traffic = driver.traffic();
    this.targets = targets;
    this.progress = progress;
  }

  /**
   * Runs each surge in turn.
   *
   * @param closedLoop the load that warms the server up, and then finds its peak
   * @param retrying the same with far too many clients, who do not wait when refused
   */
  public void run(Load closedLoop, List<Double> multiples, Load retrying) throws IOException {
    targets.keep(driver.run(closedLoop, progress));
    Load probe = closedLoop.lasting(1, PEAK_SECONDS);
    long before = residentBytes();
    long most = before;
    for (double multiple : multiples) {
      Load steady = findPeak(probe);
      Load extra = steady.at((multiple - STEADY_SHARE) * peak);
      surge("%.1f times the peak".formatted(multiple), steady, extra);
      most = Math.max(most, residentBytes());
    }
    surge(
        "%,d clients that retry at once".formatted(retrying.clients()), findPeak(probe), retrying);
    most = Math.max(most, residentBytes());
    if (before > 0) {
      targets.judge(
          most <= MOST_MEMORY_GROWTH * before,
          "resident memory: %,d MiB before the surges, at most %,d after one"
              .formatted(before >> 20, most >> 20));
    }
  }

  /**
   * The peak is the best of any run, since a server speeds up for minutes. Returns a share of it.
   */
  private Load findPeak(Load probe) {
    peak = Math.max(peak, targets.keep(driver.run(probe, progress)).throughput());
    targets.note("peak: %,.0f queries/s from %d clients".formatted(peak, probe.clients()));
    return probe.at(STEADY_SHARE * peak).lasting(0, END);
  }

  private void surge(String name, Load steady, Load extra) {
    traffic.prepare((long) (steady.rate() * END + extra.rate() * (STOP - START)));
    Instant start = RealTime.now().plusSeconds(LEAD_SECONDS);
    CompletableFuture<Report> surging =
        CompletableFuture.supplyAsync(
            () ->
                driver.run(extra.lasting(0, STOP - START), start.plusSeconds(START), (_, _) -> {}),
            Thread::startVirtualThread);
    Report calm = targets.keep(driver.run(steady, start, progress));
    Report surged = targets.keep(surging.join());
    // A run's last second also holds whatever was answered after it.
    int seconds = STOP - START - 1;
    Tally queries =
        calm.during(Tallies.QUERIES, START, START + seconds)
            .add(surged.during(Tallies.QUERIES, 0, seconds));
    double served = (double) queries.answered() / seconds;
    long failed =
        calm.queries().count(Tally.Count.FAILED) + surged.queries().count(Tally.Count.FAILED);
    targets.judge(
        served >= LEAST_SERVED * peak && failed == 0,
        "%s: %,.0f queries/s served, %.0f%% of the peak, in %.0f ms on average; %,d failed"
            .formatted(name, served, 100 * served / peak, queries.meanMillis(), failed));
    peak = Math.max(peak, served);
    Tally refusals =
        new Tally().add(calm.totals.get(Tallies.REFUSALS)).add(surged.totals.get(Tallies.REFUSALS));
    targets.judge(
        refusals.millis(99) < Report.P99_LIMIT_MILLIS,
        "%s: %,d refusals, p50 %.0f ms, p99 %.0f ms"
            .formatted(name, refusals.answered(), refusals.millis(50), refusals.millis(99)));
    Tally onceSent =
        new Tally()
            .add(calm.totals.get(Tallies.REFUSALS_ONCE_SENT))
            .add(surged.totals.get(Tallies.REFUSALS_ONCE_SENT));
    targets.note(
        "%s: without their wait to be sent, p50 %.0f ms, p99 %.0f ms"
            .formatted(name, onceSent.millis(50), onceSent.millis(99)));
    targets.note(
        "%s: the refusals' p99 in each second: %s ms; the driver used %.1f cores"
            .formatted(
                name,
                surged.timeline.stream()
                    .map(second -> "%.0f".formatted(second.get(Tallies.REFUSALS).millis(99)))
                    .collect(Collectors.joining(" ")),
                surged.cpuSeconds.getOrDefault(Report.DRIVER, 0.0) / surged.seconds));
    double usual = calm.during(Tallies.QUERIES, 1, START).millis(99);
    double normal = Math.max(Report.P99_LIMIT_MILLIS, Double.isFinite(usual) ? 2 * usual : 0);
    Predicate<Tally> isNormal = second -> second.millis(99) <= normal;
    targets.judge(
        IntStream.range(STOP + RECOVERY_SECONDS, END)
            .allMatch(second -> isNormal.test(calm.during(Tallies.QUERIES, second, second + 1))),
        "%s: each second's p99 is within %.0f ms again: %s"
            .formatted(name, normal, Result.settling(calm, Tallies.QUERIES, STOP, END, isNormal)));
    surged.problems.forEach(targets::note);
  }

  /** Of the server's processes, or 0 where the system does not say. */
  private long residentBytes() throws IOException {
    long bytes = 0;
    for (Processes.Node node : driver.processes().nodes()) {
      Path status = Path.of("/proc/" + node.process().pid() + "/status");
      for (String line : Files.exists(status) ? Files.readAllLines(status) : List.<String>of()) {
        bytes += line.startsWith("VmRSS:") ? Long.parseLong(line.replaceAll("\\D", "")) << 10 : 0;
      }
    }
    return bytes;
  }
}
