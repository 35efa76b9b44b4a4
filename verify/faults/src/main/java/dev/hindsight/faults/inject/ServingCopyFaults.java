package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Decay;
import dev.hindsight.faults.cluster.Links.Rule;
import dev.hindsight.faults.cluster.NodeFolder;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** What makes a gateway's serving copy old, damaged or lost. */
record ServingCopyFaults(
    Operator operator, Workload workload, Status status, SplittableRandom random) {
  private static final Duration IN_USE = Duration.ofSeconds(8);
  private static final int MOST_BUILD_MILLIS = 3000;

  /**
   * A gateway hears nothing of many commits, and perhaps of a split. It can replay them, unless it
   * is to outlast the feed.
   *
   * @param onReturn runs just before the gateway is let back
   */
  void missFeed(Fault kind, Runnable onReturn) throws IOException, InterruptedException {
    List<String> gateways = status.withRole("gateway");
    int index = random.nextInt(gateways.size());
    String gateway = gateways.get(index);
    boolean pauses = random.nextBoolean();
    Rule cut = Rule.block((from, to) -> from.equals(gateway) || to.equals(gateway));
    Cluster cluster = operator.cluster();
    operator.victims().add(gateway);
    operator.log().accept(kind.label() + " " + gateway + (pauses ? " paused" : " cut"));
    if (pauses) {
      cluster.pause(gateway, true);
    } else {
      cluster.links().add(cut);
    }
    try {
      if (gateways.size() > 1) {
        int other = (index + 1) % gateways.size();
        if (kind == Fault.OUTLAST_FEED) {
          workload.transfers().overrunFeed(other);
        } else {
          workload.transfers().fillFeed(other);
        }
      }
      if (random.nextBoolean() && !status.withRole("replica").contains(gateway)) {
        new ShardChanges(operator, status, random).split();
      }
    } finally {
      onReturn.run();
      cluster.links().remove(cut);
      cluster.pause(gateway, false);
    }
    Thread.sleep(IN_USE);
  }

  /**
   * Kills a gateway that a balancer has taken out, and takes it back once it has warmed up. Its
   * disk may have been damaged, or have lost the sample of queries.
   */
  void startWarm() throws IOException, InterruptedException {
    List<String> gateways = status.withRole("gateway");
    int index = random.nextInt(gateways.size());
    String gateway = gateways.get(index);
    Cluster cluster = operator.cluster();
    if (gateways.size() > 1) {
      workload.gateways().retire(index);
    }
    try {
      operator.kill(gateway);
      NodeFolder files = cluster.files(gateway);
      String detail =
          switch (random.nextInt(3)) {
            case 0 -> Files.deleteIfExists(files.querySample()) ? " without its sample" : "";
            case 1 -> " " + files.servingCopies().damage(random, random.nextBoolean());
            default -> "";
          };
      operator.log().accept(Fault.WARM_START.label() + " " + gateway + detail);
      cluster.start(List.of(gateway));
      Nemesis.awaitReady(cluster);
      workload.copies().look(index);
    } finally {
      workload.gateways().takeBack(index);
    }
  }

  /** All gateways start with no copy, and one is killed again at about the time of their build. */
  void loseAll() throws IOException, InterruptedException {
    List<String> gateways = status.withRole("gateway");
    Cluster cluster = operator.cluster();
    operator.log().accept(Fault.LOSE_COPIES.label() + " " + String.join(" ", gateways));
    for (String gateway : gateways) {
      operator.kill(gateway);
      cluster.files(gateway).servingCopies().empty();
    }
    cluster.start(gateways);
    Thread.sleep(random.nextInt(MOST_BUILD_MILLIS));
    String victim = Choices.shuffled(gateways, random).getFirst();
    operator.log().accept(Fault.RESTART.label() + " " + victim);
    operator.kill(victim);
    cluster.start(List.of(victim));
    Nemesis.awaitReady(cluster);
  }

  /**
   * Damages or deletes the files of a running gateway's copy, while loads pass into it and another
   * gateway restarts and asks for them. The first does not count as hit, since it may lose only
   * time.
   */
  void spoil() throws IOException, InterruptedException {
    List<String> gateways = Choices.shuffled(status.withRole("gateway"), random);
    String gateway = gateways.getFirst();
    Cluster cluster = operator.cluster();
    NodeFolder copies = cluster.files(gateway).servingCopies();
    boolean deletes = random.nextInt(3) == 0;
    if (deletes) {
      cluster.pause(gateway, true);
      copies.empty();
      cluster.pause(gateway, false);
    }
    Decay decay = new Decay(cluster, gateway, copies, random.split());
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<Map<String, Integer>> hits = thread.submit(decay::run);
      try {
        Thread.sleep(IN_USE);
        if (gateways.size() > 1) {
          operator.log().accept(Fault.RESTART.label() + " " + gateways.getLast());
          operator.kill(gateways.getLast());
          cluster.start(List.of(gateways.getLast()));
          Nemesis.awaitReady(cluster);
          Thread.sleep(IN_USE);
        }
      } finally {
        decay.stop();
      }
      String detail = (deletes ? " deleted, and " : " ") + hits.get();
      operator.log().accept(Fault.SPOIL_COPY.label() + " " + gateway + detail);
    } catch (ExecutionException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
