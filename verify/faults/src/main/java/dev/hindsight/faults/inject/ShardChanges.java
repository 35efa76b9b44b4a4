package dev.hindsight.faults.inject;

import static java.util.Objects.requireNonNull;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Changes to one shard, drawn at random, and to its replicas. */
final class ShardChanges {
  private static final int MAX_SHARDS = 12;
  private static final Duration IN_USE = Duration.ofSeconds(3);

  private final Operator operator;
  private final Status status;
  private final SplittableRandom random;
  private final Status.Shard shard;
  private final String otherStore;
  private final String voter;
  private final List<String> spare;

  ShardChanges(Operator operator, Status status, SplittableRandom random) {
    this.operator = operator;
    this.status = status;
    this.random = random;
    shard = Choices.any(status.shards(), random);
    otherStore = Choices.any(status.shards(), random).store();
    voter = Choices.any(status.voters(shard), random);
    spare =
        status.names(
            node ->
                node.roles().contains("replica")
                    && !node.shards().contains(shard)
                    && !node.follows().contains(shard));
  }

  void any() throws IOException, InterruptedException {
    int kind = random.nextInt(4);
    if (kind == 0 && status.shards().size() < MAX_SHARDS) {
      split();
    } else if (kind == 1 && !otherStore.equals(shard.store())) {
      mirrorOn(otherStore);
    } else if (kind < 3 && !spare.isEmpty()) {
      move();
    } else {
      operator.replace(voter);
      operator.run("restart", voter);
    }
  }

  void split() throws IOException, InterruptedException {
    change("split");
  }

  void mirror() throws IOException, InterruptedException {
    List<String> others =
        status.stores().stream().filter(store -> !store.equals(shard.store())).sorted().toList();
    if (!others.isEmpty()) {
      mirrorOn(Choices.any(others, random));
    }
  }

  private void mirrorOn(String host) throws IOException, InterruptedException {
    operator.run("add-mirror", shard.store() + "=" + host);
    Thread.sleep(IN_USE);
    operator.run("drop-mirror", shard.store() + "=" + host);
  }

  void addReadOnly() throws IOException, InterruptedException {
    if (!spare.isEmpty()) {
      String node = Choices.any(spare, random);
      change("add-replica", "--on", node, "--read-only");
      Thread.sleep(IN_USE);
      change("drop-replica", "--on", node);
    }
  }

  void move() throws IOException, InterruptedException {
    if (!spare.isEmpty()) {
      moveTo(Choices.any(spare, random));
    }
  }

  private void moveTo(String successor) throws IOException, InterruptedException {
    change("add-replica", "--on", successor);
    change("drop-replica", "--on", voter);
  }

  /**
   * Amid a split or a move, a node that takes part crashes, and may lose its disk. The command may
   * then fail, but a move can be finished by running it again.
   */
  void upset() throws IOException, InterruptedException {
    boolean moves = !spare.isEmpty() && random.nextInt(3) > 0;
    String successor = moves ? Choices.any(spare, random) : voter;
    String victim = random.nextInt(3) == 0 ? successor : Choices.any(status.voters(shard), random);
    boolean wipes = random.nextBoolean() && status.canSpare(List.of(victim));
    Cluster cluster = operator.cluster();
    try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Boolean> change =
          thread.submit(
              () -> {
                if (moves) {
                  moveTo(successor);
                } else {
                  split();
                }
                return true;
              });
      Thread.sleep(random.nextInt(600, 3000));
      operator.log().accept((wipes ? Fault.EMPTY_DISK : Fault.KILL).label() + " " + victim);
      operator.kill(victim);
      if (wipes) {
        cluster.files(victim).empty();
      }
      cluster.start(List.of(victim));
      change.get();
    } catch (ExecutionException failure) {
      operator.log().accept(String.valueOf(requireNonNull(failure.getCause()).getMessage()));
      Nemesis.awaitReady(cluster);
      if (moves && cluster.status().voters(shard).contains(voter)) {
        moveTo(successor);
      }
    }
  }

  private void change(String command, String... options) throws IOException, InterruptedException {
    Stream<String> start =
        Stream.of(command, shard.store(), "--shard", String.valueOf(shard.shard()));
    operator.run(Stream.concat(start, Stream.of(options)).toArray(String[]::new));
  }
}
