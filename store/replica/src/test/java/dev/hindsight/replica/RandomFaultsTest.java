package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.replica.AimedLosses.Aim;
import dev.hindsight.replica.SimulatedCluster.Route;
import dev.hindsight.replica.SimulatedCluster.Rule;
import dev.hindsight.replica.SimulatedDisk.Platter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Random writes, reads and faults within the fault model. {@code -Dseeds=N} runs more. */
class RandomFaultsTest {
  private static final int STEPS = 400;

  @ParameterizedTest
  @CsvSource({"STAGED, 300", "FROM_GATEWAY, 60", "FROM_LEADER, 60"})
  void noOrderOfFaultsBreaksAPromise(Route route, int usualSeeds) {
    long acknowledged = 0;
    long reads = 0;
    long copies = 0;
    long unstaged = 0;
    long deliveries = 0;
    int seeds = Integer.getInteger("seeds", usualSeeds);
    for (long seed = 0; seed < seeds; seed++) {
      SimulatedCluster cluster = new Storm(seed, route).run();
      assertEquals(List.of(), cluster.violations(), "seed " + seed);

      CompletableFuture<Long> afterwards = cluster.write("g0", 0, 1);
      cluster.simulator.run(1_000);
      assertEquals(cluster.ledger.latest().version(), afterwards.getNow(-1L), "seed " + seed);
      acknowledged += cluster.ledger.latest().version();
      reads += cluster.answeredReads;
      copies += cluster.copies;
      unstaged += cluster.unstagedCommits;
      deliveries += cluster.deliveries;
    }
    assertEquals(route != Route.STAGED, unstaged > 5L * seeds, unstaged + " unstaged commits");
    assertEquals(route == Route.FROM_LEADER, deliveries > 2L * seeds, deliveries + " deliveries");
    assertTrue(
        acknowledged > 20L * seeds && reads > 20L * seeds && copies > seeds / 4,
        "too little happened: %d commits, %d reads, %d copies"
            .formatted(acknowledged, reads, copies));
  }

  @Test
  void noLossOfTheLedgerBreaksAPromise() {
    Map<String, Integer> counts = new TreeMap<>();
    int seeds = Integer.getInteger("seeds", 100);
    for (long seed = 0; seed < seeds; seed++) {
      LossStorm storm = new LossStorm(seed, LossStorm.Rule.NONE, Aim.NOTHING);
      assertEquals(List.of(), storm.run(), "seed " + seed);
      storm.counts.forEach((event, count) -> counts.merge(event, count, Integer::sum));
    }
    for (String event :
        List.of(
            "acknowledged",
            "empty ledgers",
            "old ledgers",
            "empty replicas",
            "rebuilds",
            "overrides",
            "waivers",
            "SplitShard",
            "DropNode")) {
      assertTrue(counts.getOrDefault(event, 0) > seeds / 10, "too little happened: " + counts);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NOTHING", mode = EnumSource.Mode.EXCLUDE)
  void noAimedLossOfTheLedgerBreaksAPromise(Aim aim) {
    for (long seed = 0; seed < Integer.getInteger("seeds", 20); seed++) {
      assertEquals(List.of(), new LossStorm(seed, LossStorm.Rule.NONE, aim).run(), "seed " + seed);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void withoutAnyOneRuleALossOfTheLedgerBreaksAPromise(LossStorm.Rule rule) {
    assertTrue(
        LongStream.range(0, 1_000)
            .anyMatch(
                seed ->
                    !new LossStorm(seed, rule, rule.aim).run().isEmpty()
                        && new LossStorm(seed, LossStorm.Rule.NONE, rule.aim).run().isEmpty()));
  }

  private static final class Storm {
    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Random random;
    private final Map<String, Platter> backups = new HashMap<>();

    /** By shard, the voter that has lost data and not yet caught up. */
    private final Map<Integer, String> failed = new HashMap<>();

    Storm(long seed, Route route) {
      cluster = new SimulatedCluster(seed, Rule.NONE, route);
      simulator = cluster.simulator;
      random = simulator.random;
      simulator.slowShare = random.nextDouble(0.08);
    }

    SimulatedCluster run() {
      for (int step = 0; step < STEPS; step++) {
        failed.values().removeIf(cluster::isServing);
        String node = anyNode();
        String gateway = "g" + random.nextInt(2);
        switch (random.nextInt(10)) {
          case 0, 1, 2 -> cluster.write(gateway, random.nextInt(2));
          case 3 -> cluster.write(gateway, 0, 1);
          case 4, 5, 6 -> cluster.read(node);
          case 7, 8 -> revive(node);
          default -> fault(node, gateway);
        }
        simulator.run(random.nextInt(random.nextInt(10) == 0 ? 1_000 : 12));
      }
      SimulatedCluster.NODES.forEach(this::revive);
      return cluster;
    }

    private String anyNode() {
      return SimulatedCluster.NODES.get(random.nextInt(SimulatedCluster.NODES.size()));
    }

    private void revive(String node) {
      if (simulator.host(node).dead) {
        cluster.start(node);
      } else if (random.nextInt(3) == 0) {
        cluster.nodes.get(node).disk.compact();
      } else {
        backups.put(node, cluster.nodes.get(node).platter.copy());
      }
    }

    private void fault(String node, String gateway) {
      switch (random.nextInt(12)) {
        case 0 -> cluster.kill(node);
        case 1 -> cluster.start(node);
        case 2 -> cluster.startGateway(gateway);
        case 3 -> SimulatedCluster.NODES.forEach(cluster::start);
        case 4 -> {
          Simulator.Host host = simulator.host(random.nextBoolean() ? node : gateway);
          host.pausedUntil = host.nowMillis() + random.nextInt(random.nextBoolean() ? 500 : 12_000);
        }
        case 5 -> simulator.lose = message -> message.to().equals(node);
        case 6 -> simulator.lose = _ -> random.nextInt(10) == 0;
        case 7 -> simulator.lose = _ -> false;
        default -> loseData(node);
      }
    }

    private void loseData(String node) {
      if (!node.equals("f")
          && !failed.computeIfAbsent(SimulatedCluster.shardOf(node), _ -> node).equals(node)) {
        return;
      }
      cluster.kill(node);
      SimulatedCluster.Node machine = cluster.nodes.get(node);
      switch (random.nextInt(4)) {
        case 0 -> machine.platter = Platter.blank();
        case 1 -> machine.platter = backups.getOrDefault(node, Platter.blank()).copy();
        case 2 -> machine.platter.flushed().clear();
        default -> machine.platter.log().removeIf(_ -> random.nextInt(4) == 0);
      }
      if (random.nextBoolean()) {
        cluster.start(node);
      }
    }
  }
}
