package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Pauses and kills the nodes of a local cluster under load, one at a time. */
public final class Failover {
  private static final int FAULT_AT = 2;
  private static final int PAUSE_SECONDS = 5;
  private static final int END = 11;
  private static final double P99_LIMIT_MILLIS = 100;
  private static final double WRITE_LIMIT_MILLIS = 2000;

  private final Driver driver;
  private final Runnable restart;
  private final int settleSeconds;

  /**
   * Checks that there is a node to hit.
   *
   * @param restart starts the stopped nodes, and waits until all are ready
   */
  public Failover(Driver driver, Runnable restart, int settleSeconds) {
    this.driver = driver;
    this.restart = restart;
    this.settleSeconds = settleSeconds;
    if (victims().isEmpty()) {
      throw new IllegalArgumentException("--status must list a running node that is no gateway");
    }
  }

  public void run(Load load, Targets targets, Driver.Listener progress) {
    Load episode = load.lasting(0, END);
    List<Processes.Node> victims = victims();
    targets.note("no fault: " + describe(targets.keep(driver.run(episode, progress))));
    for (Processes.Node victim : victims) {
      try (Pauser pauser = new Pauser(List.of(victim.process()))) {
        Driver.Listener pausing =
            (second, tallies) -> {
              if (second == FAULT_AT) {
                pauser.pause();
              } else if (second == FAULT_AT + PAUSE_SECONDS) {
                pauser.resume();
              }
              progress.second(second, tallies);
            };
        judge("pause", victim, driver.run(episode, pausing), targets);
      }
    }
    for (Processes.Node victim : victims) {
      Driver.Listener killing =
          (second, tallies) -> {
            if (second == FAULT_AT) {
              victim.process().destroyForcibly();
            }
            progress.second(second, tallies);
          };
      judge("kill", victim, driver.run(episode, killing), targets);
      restart.run();
      targets.keep(driver.run(load.lasting(0, settleSeconds), progress));
    }
  }

  /**
   * The busiest replica, the busiest planner and every ledger member. A leader stays one until it
   * is hit, so it is among them. A gateway's clients would lose their connections.
   */
  private List<Processes.Node> victims() {
    Processes processes = driver.processes();
    List<Processes.Node> busiestFirst =
        processes.nodes().stream()
            .filter(node -> !node.role().contains("gateway"))
            .map(node -> Map.entry(node, processes.cpuSeconds(node.process())))
            .sorted(Map.Entry.<Processes.Node, Double>comparingByValue().reversed())
            .map(Map.Entry::getKey)
            .toList();
    return Stream.of("planner", "ledger", "replica")
        .flatMap(
            role ->
                busiestFirst.stream()
                    .filter(node -> node.role().contains(role))
                    .limit(role.equals("ledger") ? Long.MAX_VALUE : 1))
        .distinct()
        .toList();
  }

  private static void judge(String fault, Processes.Node victim, Report report, Targets targets) {
    targets.keep(report);
    targets.judge(
        report.queries().unanswered() == 0
            && p99(worstSecond(report)) < P99_LIMIT_MILLIS
            && report.totals.get(Tallies.WRITES).millis(100) <= WRITE_LIMIT_MILLIS,
        "%s %s (%s): %s".formatted(fault, victim.name(), victim.role(), describe(report)));
    report.problems.forEach(targets::note);
  }

  private static String describe(Report report) {
    return "%,d queries unanswered, worst p99 %.0f ms in second %d, slowest write %.0f ms"
        .formatted(
            report.queries().unanswered(),
            p99(worstSecond(report)),
            report.timeline.indexOf(worstSecond(report)) + 1,
            report.totals.get(Tallies.WRITES).millis(100));
  }

  private static Tallies worstSecond(Report report) {
    return Collections.max(report.timeline, Comparator.comparingDouble(Failover::p99));
  }

  private static double p99(Tallies second) {
    return second.get(Tallies.QUERIES).millis(99);
  }
}
