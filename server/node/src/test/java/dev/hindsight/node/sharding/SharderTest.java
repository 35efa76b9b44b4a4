package dev.hindsight.node.sharding;

import static dev.hindsight.node.sharding.ModelCluster.DISK_BYTES;
import static dev.hindsight.node.sharding.ModelCluster.GIB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Moves;
import dev.hindsight.catalog.Moves.Move;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SharderTest {
  private static final List<String> FIRST = List.of("n0", "n1", "n2");

  private static LayoutChange store(String name, int shards, List<String> voters) {
    return new LayoutChange.AddStore(name, Collections.nCopies(shards, voters));
  }

  /** Three disks that four shards fill by half, and three empty ones. */
  private static ModelCluster lopsided() {
    ModelCluster cluster = new ModelCluster(6, store("a", 4, FIRST));
    cluster.storeBytes.put(0, DISK_BYTES / 2);
    return cluster;
  }

  private static Move firstMove(ModelCluster cluster, Sharder planner) {
    cluster.run(planner, 1);
    return Moves.of(cluster.catalog).all().getFirst();
  }

  private static void assertSettled(ModelCluster cluster) {
    assertEquals(List.of(), Moves.of(cluster.catalog).all());
    assertEquals("", new ShardingSettings(cluster.catalog).hold());
    cluster.live().forEach(shard -> assertEquals(3, shard.voters().size(), shard.toString()));
  }

  @Test
  void oneShardSpreadsOverAllZonesWhilePlannersDieAndOvertakeEachOther() {
    long first = Long.getLong("seed", 1);
    for (long seed = first; seed < first + 5; seed++) {
      Random random = new Random(seed);
      ModelCluster cluster = new ModelCluster(12, store("a", 1, FIRST));
      cluster.zone = node -> "z" + Integer.parseInt(node.substring(1)) % 3;
      Sharder rival = cluster.planner();
      Runnable[] overtake = new Runnable[1];
      overtake[0] =
          () -> {
            cluster.beforeChange = () -> {};
            cluster.run(rival, random.nextInt(4) == 0 ? random.nextInt(8) : 0);
            cluster.beforeChange = overtake[0];
          };
      cluster.beforeChange = overtake[0];
      Sharder planner = cluster.planner();
      for (long bytes = 0; bytes < 5 * DISK_BYTES / 2; bytes += GIB / 20) {
        cluster.storeBytes.put(0, bytes);
        planner = random.nextInt(5) == 0 ? cluster.planner() : planner;
        if (random.nextInt(10) == 0) {
          cluster.down.clear();
          cluster.down.add("n" + random.nextInt(36));
        }
        cluster.run(planner, 1);
        cluster
            .live()
            .forEach(
                shard ->
                    assertEquals(3, shard.voters().stream().map(cluster.zone).distinct().count()));
        cluster.nodes.forEach(node -> assertTrue(cluster.bytesOn(node) < 0.8 * DISK_BYTES));
      }
      cluster.down.clear();
      cluster.run(planner, 300);
      assertSettled(cluster);
      assertTrue(cluster.live().allMatch(shard -> shard.followers().isEmpty()));
      assertTrue(cluster.live().count() <= 20, "seed " + seed);
      cluster.changes.clear();
      cluster.run(cluster.planner(), 100);
      assertEquals(List.of(), cluster.changes);
    }
  }

  @Test
  void aBalancedClusterCostsTheLedgerOneSnapshot() {
    ModelCluster cluster =
        new ModelCluster(
            28,
            new LayoutChange.AddStore(
                "a",
                IntStream.range(0, 100)
                    .mapToObj(
                        shard ->
                            IntStream.range(0, 3)
                                .mapToObj(replica -> "n" + (3 * shard + replica) % 28)
                                .toList())
                    .toList()));
    Sharder planner = cluster.planner();
    for (long bytes = 0; bytes < 140 * GIB; bytes += 2 * GIB) {
      cluster.storeBytes.put(0, bytes);
      cluster.run(planner, 1);
    }
    assertEquals(List.of(), cluster.changes);
    assertEquals(1, cluster.snapshots);
  }

  @Test
  void withNoOtherDiskOnlyTheBoundSplitsAShard() {
    ModelCluster cluster = new ModelCluster(6, store("a", 8, FIRST));
    cluster.disk = node -> "d" + Integer.parseInt(node.substring(1)) % 3;
    cluster.storeBytes.put(0, 15 * GIB);
    Sharder planner = cluster.planner();
    cluster.run(planner, 100);
    assertEquals(List.of(), cluster.changes);
    assertEquals(
        List.of("the disk of n0 is nearly full, and no other can take its shards"),
        planner.status());
    cluster.memoryBytes = 4 * GIB;
    cluster.run(planner, 300);
    assertEquals(16, cluster.live().filter(shard -> shard.nodes().equals(FIRST)).count());
  }

  @Test
  void nothingBeginsWithoutAVoterOrJustAfterAnOperatorOrWhenItIsOff() {
    ModelCluster cluster = lopsided();
    cluster.operate(store("b", 1, List.of("n3", "n4", "n5")));
    Sharder planner = cluster.planner();
    cluster.run(planner, (int) Sharder.STANDING_BACK.toSeconds());
    cluster.down.add("n5");
    cluster.run(planner, 100);
    assertEquals(List.of("waiting, since n5 does not serve b/0"), planner.status());
    cluster.down.clear();
    cluster.operate(ShardingSettings.turn(false));
    cluster.run(planner, 100);
    assertEquals(List.of(), cluster.changes);
    cluster.operate(ShardingSettings.turn(true));
    cluster.operate(ShardingSettings.drained("n5", true));
    cluster.operate(MoveSteps.NOTHING);
    cluster.run(planner, 200);
    assertSettled(cluster);
    assertTrue(cluster.bytesOn("n4") > 0);
    assertEquals(0, cluster.bytesOn("n5"));
  }

  @Test
  void aMoveIsGivenUpIfItsTargetDiesBeforeOrAfterItVotes() {
    for (boolean promoted : List.of(false, true)) {
      ModelCluster cluster = lopsided();
      Sharder planner = cluster.planner();
      Move move = firstMove(cluster, planner);
      if (promoted) {
        cluster.operate(new MoveSteps(cluster.catalog, true).advance(move));
      }
      cluster.down.add(move.to());
      cluster.run(planner, 2 * (int) Sharder.PATIENCE.toSeconds());
      assertSettled(cluster);
      assertEquals(0, cluster.bytesOn(move.to()));
    }
  }

  @Test
  void aVoterThatAnOperatorMakesOfATargetIsOneMore() {
    ModelCluster cluster = lopsided();
    Sharder planner = cluster.planner();
    Move move = firstMove(cluster, planner);
    cluster.operate(new LayoutChange.AddVoter(move.shard(), move.to()));
    cluster.run(planner, 200);
    assertEquals(4, cluster.layout().shard(move.shard()).voters().size());
  }

  @Test
  void aMoveThatAnOperatorHasEndedStaysSo() {
    ModelCluster cluster = lopsided();
    Move move = firstMove(cluster, cluster.planner());
    cluster.operate(new LayoutChange.DropNode(move.shard(), move.to()));
    cluster.operate(new LayoutChange.AddFollower(move.shard(), move.to()));
    assertEquals(List.of(), Moves.of(cluster.catalog).all());
  }

  @Test
  void eachCellKeepsOneReplicaOfEveryShard() {
    ModelCluster cluster =
        new ModelCluster(9, store("a", 1, FIRST), new LayoutChange.AddFollower(0, "n3"));
    List<List<String>> cells =
        IntStream.range(0, 4).mapToObj(cell -> List.of("n" + cell, "n" + (7 - cell))).toList();
    cluster.rules = new PlacementRules(cells, false, Confinement.NONE);
    cluster.storeBytes.put(0, 6 * GIB);
    cluster.run(cluster.planner(), 300);
    assertSettled(cluster);
    for (List<String> cell : cells) {
      cluster
          .live()
          .forEach(shard -> assertEquals(1, shard.nodes().stream().filter(cell::contains).count()));
      cell.forEach(node -> assertEquals(3 * GIB, cluster.bytesOn(node)));
    }
  }

  @Test
  void aConfinedStoreGetsNoFurtherNodeUntilItIsReleased() {
    ModelCluster cluster = new ModelCluster(6, store("a", 4, FIRST));
    cluster.operate(new Confinement(List.of("a")).asSetting());
    cluster.storeBytes.put(0, 7 * GIB);
    cluster.run(cluster.planner(), 300);
    assertTrue(cluster.live().allMatch(shard -> FIRST.containsAll(shard.nodes())));

    cluster.operate(Confinement.NONE.asSetting());
    cluster.run(cluster.planner(), 300);
    assertTrue(cluster.audited.stream().anyMatch(line -> line.startsWith("Moved")));
  }

  @Test
  void aMirrorOfAConfinedStoreKeepsItsHostInPlace() {
    ModelCluster cluster =
        new ModelCluster(
            8,
            store("a", 4, FIRST),
            store("b", 1, List.of("n3", "n4", "n5")),
            new LayoutChange.AddMirror("b", "a"));
    cluster.rules = new PlacementRules(List.of(), true, new Confinement(List.of("b")));
    cluster.storeBytes.put(0, 7 * GIB);
    cluster.run(cluster.planner(), 300);

    assertEquals(List.of(), cluster.layout().shardsOn("n6"));
  }

  @Test
  void storesStayApartAndAMirrorFollowsItsHost() {
    ModelCluster cluster =
        new ModelCluster(
            8,
            store("a", 1, FIRST),
            store("b", 1, List.of("n3", "n4", "n5")),
            new LayoutChange.SplitShard(1),
            new LayoutChange.AddMirror("b", "a"));
    cluster.rules = new PlacementRules(List.of(), true, Confinement.NONE);
    cluster.storeBytes.putAll(Map.of(0, 7 * GIB, 1, GIB / 4));
    cluster.run(cluster.planner(), 300);
    assertSettled(cluster);
    Layout layout = cluster.layout();
    assertEquals(
        Set.of("n0", "n1", "n2", "n6", "n7"),
        layout.shardsOf(0).stream()
            .flatMap(shard -> shard.nodes().stream())
            .collect(Collectors.toSet()));
    for (Shard shard : layout.shardsOf(1)) {
      assertEquals(
          Set.copyOf(layout.mirroringNodes(shard, 0)),
          shard.followers().stream().map(Shard.Follower::node).collect(Collectors.toSet()));
    }
  }

  @Test
  void aShardThatFillsOverHalfOfItsDisksIsSpreadToo() {
    assertIsSpread(12 * GIB);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void soIsOneThatFillsThreeQuarters() {
    assertIsSpread(15 * GIB);
  }

  private static void assertIsSpread(long bytes) {
    ModelCluster cluster = new ModelCluster(6, store("a", 1, FIRST));
    cluster.storeBytes.put(0, bytes);
    cluster.run(cluster.planner(), 300);
    assertTrue(cluster.bytesOn("n0") < bytes);
  }

  @Test
  void loadsWaitForRoomButNotForGood() {
    ModelCluster cluster = new ModelCluster(3, store("a", 1, FIRST));
    cluster.storeBytes.put(0, 6 * GIB);
    cluster.passingBytes = 8 * GIB;
    Sharder planner = cluster.planner();
    cluster.run(planner, 2);
    assertEquals(FIRST, new ShardingSettings(cluster.catalog).heldNodes());
    cluster.run(planner, (int) Sharder.LONGEST_HOLD.toSeconds() + 1);
    assertEquals(List.of("n0 has no room to split a/0"), planner.status());
    assertSettled(cluster);
  }

  @Test
  void noLoadWaitsForMinutesWhileNothingMakesRoom() {
    ModelCluster cluster = new ModelCluster(3, store("a", 1, FIRST));
    cluster.storeBytes.put(0, 6 * GIB);
    cluster.passingBytes = 8 * GIB;
    cluster.run(cluster.planner(), 120);
    assertEquals(List.of(), new ShardingSettings(cluster.catalog).heldNodes());
  }

  @Test
  void noLoadWaitsForASplitThatCanNeverFit() {
    ModelCluster laptop = new ModelCluster(3, store("a", 1, FIRST));
    laptop.disk = _ -> "one";
    laptop.storeBytes.put(0, 4 * GIB);
    Sharder planner = laptop.planner();
    laptop.run(planner, 10);
    assertEquals(List.of(), laptop.changes);
    assertEquals(List.of("n0 has no room to split a/0"), planner.status());
  }

  @Test
  void aShardThatOneSubjectFillsIsNotSplitAgainAndAgain() {
    ModelCluster cluster = new ModelCluster(3, store("a", 1, FIRST));
    cluster.storeBytes.put(0, GIB);
    cluster.hubBytes = 4 * GIB;
    cluster.run(cluster.planner(), 200);
    assertEquals(3, cluster.live().count());
    assertSettled(cluster);
  }

  @Test
  void splitsLeaveShardsForOperatorsAndMovesGoOn() {
    ModelCluster cluster =
        new ModelCluster(
            6,
            store("a", 2, FIRST),
            store("b", Layout.MAX_SHARDS - 10, List.of("n0")),
            new LayoutChange.DropStore("b"));
    cluster.storeBytes.put(0, 8 * GIB);
    cluster.run(cluster.planner(), 40);
    assertEquals(2, cluster.live().count());
    assertEquals(4 * GIB, cluster.bytesOn("n0"));
    assertSettled(cluster);
  }

  @Test
  void aMoveIsGivenUpIfItsTargetIsDrained() {
    ModelCluster cluster = lopsided();
    Sharder planner = cluster.planner();
    Move move = firstMove(cluster, planner);
    cluster.operate(ShardingSettings.drained(move.to(), true));
    cluster.run(planner, 100);
    assertSettled(cluster);
    assertEquals(0, cluster.bytesOn(move.to()));
  }

  @Test
  void aDrainsReplicaMayTakeHours() {
    ModelCluster cluster = new ModelCluster(4, store("a", 1, FIRST));
    cluster.catchUpSeconds = 2 * 3600;
    cluster.operate(
        new MoveSteps(cluster.catalog, false).begin(new Move(0, "n0", "n3", false, "a drain")));
    cluster.run(cluster.planner(), cluster.catchUpSeconds + 10);
    assertEquals(List.of("n1", "n2", "n3"), cluster.layout().shard(0).nodes());
  }

  @Test
  void aSalvageEndsTheMovesOfItsStore() {
    ModelCluster cluster = lopsided();
    firstMove(cluster, cluster.planner());
    assertEquals(
        List.of(), Moves.of(cluster.catalog.relaid(cluster.layout().withNewShards(0))).all());
  }

  private static ModelCluster fullOfKeptStates() {
    ModelCluster cluster = new ModelCluster(3, store("a", 2, FIRST));
    cluster.storeBytes.put(0, 7 * GIB);
    cluster.keptBytes = 6 * GIB;
    cluster.run(cluster.planner(), 100);
    return cluster;
  }

  @Test
  void noLoadWaitsForTheRoomOfKeptStates() {
    assertSettled(fullOfKeptStates());
  }

  @Test
  void aShardIsSplitBesideKeptStates() {
    assertEquals(4, fullOfKeptStates().live().count());
  }

  @Test
  void aShardWithRoomForOneHalfIsSplitOnlyIfEveryReplicaCanPassItOn() {
    ModelCluster cluster = new ModelCluster(5, store("a", 1, FIRST));
    cluster.storeBytes.put(0, 12 * GIB);
    cluster.run(cluster.planner(), 100);
    assertEquals(List.of(), cluster.changes);
  }

  @Test
  void noLoadWaitsForKeptStatesThatHaveNotGivenWay() {
    ModelCluster cluster = new ModelCluster(3, store("a", 2, FIRST));
    cluster.storeBytes.put(0, 7 * GIB);
    cluster.keptBytes = 10 * GIB;
    cluster.run(cluster.planner(), 10);
    assertSettled(cluster);
  }
}
