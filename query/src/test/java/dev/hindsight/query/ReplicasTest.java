package dev.hindsight.query;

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

  private final Replicas.Node node = new Replicas.Node("a");
  private final Replicas.Copies copies = new Replicas.Copies(new Replicas.Node[] {node}, 1, 0);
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
  void aBulkWriteSpreadsABusyShardOverItsCopiesForAWhile() {
    Replicas.Copies three = threeCopiesAskedEvery(MILLI);

    three.bulkWritten(start);
    three.asked(start);

    assertEquals(2, three.best(0, start + MILLI));
    assertFalse(three.isCongested(start + 500 * MILLI));
    assertTrue(three.isCongested(start + 3000 * MILLI));
    assertEquals(0, three.best(0, start + 200_000 * MILLI));
  }

  @Test
  void aQuietShardStaysOnItsOneWarmCopy() {
    Replicas.Copies three = threeCopiesAskedEvery(50 * MILLI);

    three.bulkWritten(start);

    assertEquals(0, three.best(0, start + MILLI));
  }

  private Replicas.Copies threeCopiesAskedEvery(long nanos) {
    Replicas.Copies three =
        new Replicas.Copies(
            Stream.of("a", "b", "c").map(Replicas.Node::new).toArray(Replicas.Node[]::new), 3, 2);
    for (int request = 128; request > 0; request--) {
      three.best(0, start - request * nanos);
    }
    return three;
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
}
