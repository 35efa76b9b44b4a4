package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs the commands that change a serving cluster. None of them may fail, or cost a query.
 *
 * @param victims gets the nodes that are stopped
 */
record Operator(Cluster cluster, Consumer<String> log, Set<String> victims) {
  String run(String... arguments) throws IOException, InterruptedException {
    log.accept("cluster " + String.join(" ", arguments));
    return cluster.command(arguments);
  }

  void kill(String node) throws IOException, InterruptedException {
    victims.add(node);
    cluster.kill(List.of(node));
  }

  void replace(String node) throws IOException, InterruptedException {
    kill(node);
    run("replace", node);
  }
}
