package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Links.Rule;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.load.Workload;
import dev.hindsight.faults.model.Forks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/** What delays, loses or falsifies the history from which plans are learned. */
record LearningFaults(
    Operator operator, Workload workload, Status status, SplittableRandom random) {
  private static final Duration HOLD = Duration.ofSeconds(90);
  private static final int LEARNING_SECONDS = 45;
  private static final int DELAY_MILLIS = 20_000;

  /** Gives the cluster something to be misled by, and then loses what the fault says. */
  void prepare(Fault fault) throws IOException, InterruptedException {
    workload.startNarrowForks();
    int seconds = 0;
    for (; seconds < LEARNING_SECONDS && !workload.hasLearnedForks(); seconds++) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    operator
        .log()
        .accept(seconds < LEARNING_SECONDS ? "a plan is learned" : Episode.NOTHING_LEARNED);
    if (fault == Fault.SAMPLES_LOST || fault == Fault.SAMPLES_CUT) {
      loseHistory(fault == Fault.SAMPLES_CUT);
    }
  }

  /** All planners lose nine tenths of their files, or all, and a gateway forgets what it knew. */
  private void loseHistory(boolean wholly) throws IOException, InterruptedException {
    List<String> nodes = new ArrayList<>(status.withRole("planner"));
    nodes.add(Choices.any(status.withRole("gateway"), random));
    operator.log().accept((wholly ? "all history lost " : "90% of history lost ") + nodes);
    for (String node : nodes) {
      operator.kill(node);
    }
    for (String planner : status.withRole("planner")) {
      if (wholly) {
        operator.cluster().files(planner).empty();
      } else {
        operator.cluster().files(planner).keepATenth();
      }
    }
    operator.cluster().start(nodes);
  }

  /**
   * Makes what is known of forks wrong, perhaps while the planners cannot hear of it. Gives what
   * ends that.
   */
  Runnable mislead(Fault fault) throws InterruptedException {
    operator.log().accept(fault.label());
    List<String> planners = status.withRole("planner");
    BiPredicate<String, String> links =
        (from, to) -> planners.contains(from) || planners.contains(to);
    Rule rule =
        switch (fault) {
          case SAMPLES_DELAYED -> Rule.delay(links, DELAY_MILLIS);
          case SAMPLES_LOST -> Rule.lose(links, 0, 0.9);
          case SAMPLES_CUT -> Rule.block(links);
          default -> Rule.delay(links, 0);
        };
    operator.cluster().links().add(rule);
    workload.askForks(Forks.Side.RIGHT);
    Thread.sleep(HOLD);
    return () -> {
      workload.askForks(Forks.Side.LEFT);
      operator.cluster().links().remove(rule);
    };
  }
}
