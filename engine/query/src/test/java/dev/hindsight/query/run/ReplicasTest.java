package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.wire.NettyNetwork;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicasTest {
  private static final long MILLI = 1_000_000;

  private final Replicas.Node node = new Replicas.Node("a", false);
  private final Replicas.Copies copies = new Replicas.Copies(new Replicas.Node[] {node}, 1, 1);
  private final long start = System.nanoTime();

  @Test
  void aShardIsCongestedWhileItsRepliesAreAllLateAndThenNoLonger() {
    copies.asked(start);
    copies.asked(start);
    assertFalse(copies.isCongested(start + 50 * MILLI));

    copies.answered(true, start + 80 * MILLI);
    assertTrue(copies.isCongested(start + 150 * MILLI));

    copies.answered(false, start + 200 * MILLI);
    assertFalse(copies.isCongested(start + 700 * MILLI));
  }

  @Test
  void ofManyCopiesTheNearestComeFirstAndTheVotersAreKept() {
    List<String> byDistance = List.of("cell", "zone", "far", "farther", "voter");
    Layout layout = Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("voter"))));
    for (String follower : byDistance.subList(0, 4).reversed()) {
      layout = layout.with(new LayoutChange.AddFollower(0, follower));
    }
    try (NettyNetwork network = new NettyNetwork("test", "gateway", 1, null)) {
      network.measureBy(byDistance::indexOf);

      Replicas.Node[] used = new Replicas(network).view().copies(layout, layout.shard(0)).nodes();

      assertEquals(
          List.of("cell", "zone", "far", "voter"), Stream.of(used).map(copy -> copy.name).toList());
    }
  }

  @Test
  void aQueueOfItsOwnMakingDoesNotKeepAShardCongested() {
    copies.asked(start);
    assertTrue(copies.isCongested(start + 150 * MILLI));
    copies.answered(false, start + 200 * MILLI);

    for (long at = 200; at < 12_000; at += 100) {
      copies.prolongCongestion(start + at * MILLI);
    }
    assertFalse(copies.isCongested(start + 12_000 * MILLI));
  }

  @Test
  void onlyARecentGoodReplyShowsThatAReplicaIsBusyAndNotGone() {
    Replicas.Node node = new Replicas.Node("replica", false);
    node.sent(start);
    node.sent(start);
    node.answered(start, false);
    assertFalse(node.isAnswering(System.nanoTime()));

    node.answered(start, true);
    assertTrue(node.isAnswering(start));
    assertFalse(node.isAnswering(System.nanoTime() + 4000 * MILLI));
  }

  @Test
  void aShardIsSwampedOnlyWhenEveryReplicaHasALongLineAndOneIsAnswering() {
    Replicas.Node first = new Replicas.Node("first", false);
    Replicas.Node second = new Replicas.Node("second", false);
    Replicas.Copies both = new Replicas.Copies(new Replicas.Node[] {first, second}, 2, 2);
    for (int i = 0; i < 40; i++) {
      first.sent(start);
    }
    first.answered(start, true);
    assertFalse(both.areSwamped(600 * MILLI, start));

    for (int i = 0; i < 40; i++) {
      second.sent(start);
    }
    assertFalse(both.areSwamped(400 * MILLI, start));
    assertTrue(both.areSwamped(600 * MILLI, start));
    assertFalse(both.areSwamped(600 * MILLI, System.nanoTime() + 4000 * MILLI));
  }
}
