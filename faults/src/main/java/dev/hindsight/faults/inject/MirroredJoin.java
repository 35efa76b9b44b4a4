package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Links.Rule;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/** Joins fresh writes to two stores, while a mirror of one comes, falls behind and goes. */
record MirroredJoin(Operator operator, Workload workload, Status status, SplittableRandom random) {
  private static final int CLIENTS = 2;
  private static final Duration STEP = Duration.ofSeconds(4);
  private static final int DELAY_MILLIS = 10;

  void run() throws IOException, InterruptedException {
    List<String> stores =
        Choices.shuffled(workload.requests().stores().stream().limit(2).toList(), random);
    if (stores.size() < 2) {
      return;
    }
    AtomicBoolean over = new AtomicBoolean();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int client = 0; client < CLIENTS; client++) {
        threads.submit(
            () -> {
              while (!over.get()) {
                workload.pairs().writeAndJoin();
              }
              return true;
            });
      }
      try {
        operator.run("add-mirror", String.join("=", stores));
        Thread.sleep(STEP);
        hinder(stores.getLast());
        Thread.sleep(STEP);
        operator.run("drop-mirror", String.join("=", stores));
      } finally {
        over.set(true);
      }
    }
  }

  private void hinder(String host) throws IOException, InterruptedException {
    Cluster cluster = operator.cluster();
    String node =
        Choices.any(
            status.names(n -> n.shards().stream().anyMatch(s -> s.store().equals(host))), random);
    operator.victims().add(node);
    // What one gateway writes reaches the mirror after the other's query does.
    String gateway = Choices.any(status.withRole("gateway"), random);
    Rule late = Rule.delay((from, to) -> from.equals(gateway) && to.equals(node), DELAY_MILLIS);
    operator.log().accept(Fault.DELAY.label() + " " + gateway + " to " + node);
    cluster.links().add(late);
    Thread.sleep(STEP);
    cluster.links().remove(late);
    if (random.nextBoolean()) {
      operator.log().accept(Fault.PAUSE.label() + " " + node);
      cluster.pause(node, true);
      Thread.sleep(Duration.ofSeconds(2));
      cluster.pause(node, false);
    } else {
      operator.log().accept(Fault.KILL.label() + " " + node);
      operator.kill(node);
      cluster.start(List.of(node));
      Nemesis.awaitReady(cluster);
    }
  }
}
