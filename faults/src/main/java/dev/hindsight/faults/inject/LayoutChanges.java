package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** The operator's changes to a serving cluster. None of them may cost a query. */
record LayoutChanges(
    Cluster cluster, Status status, SplittableRandom random, Consumer<String> log) {
  private static final int MAX_SHARDS = 12;

  /** Makes one change, and adds the nodes that it stops to {@code stopped}. */
  void run(Set<String> stopped) throws IOException, InterruptedException {
    List<Status.Shard> shards = status.shards();
    Status.Shard shard = shards.get(random.nextInt(shards.size()));
    String store = shard.store();
    String other = shards.get(random.nextInt(shards.size())).store();
    String number = String.valueOf(shard.shard());
    List<String> voters = status.voters(shard);
    String voter = voters.get(random.nextInt(voters.size()));
    List<String> spare =
        status.names(
            node ->
                node.roles().contains("replica")
                    && !node.shards().contains(shard)
                    && !node.follows().contains(shard));
    int kind = random.nextInt(4);
    if (kind == 0 && shards.size() < MAX_SHARDS) {
      change("split", store, "--shard", number);
    } else if (kind == 1 && !other.equals(store)) {
      change("add-mirror", store + "=" + other);
      Thread.sleep(Duration.ofSeconds(3));
      change("drop-mirror", store + "=" + other);
    } else if (kind < 3 && !spare.isEmpty()) {
      String successor = spare.get(random.nextInt(spare.size()));
      change("add-replica", store, "--shard", number, "--on", successor);
      change("drop-replica", store, "--shard", number, "--on", voter);
    } else {
      stopped.add(voter);
      cluster.kill(List.of(voter));
      change("replace", voter);
      change("restart", voter);
    }
  }

  private void change(String... arguments) throws IOException, InterruptedException {
    log.accept("cluster " + String.join(" ", arguments));
    cluster.command(arguments);
  }
}
