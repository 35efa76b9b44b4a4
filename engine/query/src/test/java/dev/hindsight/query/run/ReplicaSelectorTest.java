package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Time;
import dev.hindsight.wire.NettyNetwork;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {

  @Test
  void aHolderThatStallsNowAndThenGetsFewTurns() {
    Layout layout = Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("voter"))));
    try (NettyNetwork network = new NettyNetwork("test", "gateway", 1, null)) {
      Holders holders =
          new ReplicaSelector(network)
              .view()
              .holdersOfPart(List.of("a", "b", "c", "d", "e", "f"), layout.shardsOf(0));
      for (int answer = 0; answer < 64; answer++) {
        for (NodeState node : holders.nodes()) {
          boolean stalls = node.name.equals("a") && answer % 3 == 2;
          long sent = Time.nanos() - (stalls ? 40_000_000 : 3_000_000);
          node.sent(sent);
          node.answered(sent, true);
        }
      }

      long now = Time.nanos();
      long turns =
          IntStream.range(0, 6000)
              .filter(_ -> holders.nodes()[holders.best(0, now)].name.equals("a"))
              .count();
      assertTrue(turns > 0 && turns < 700, turns + " of 6000");
    }
  }

  @Test
  void ofManyReplicasTheNearestComeFirstAndTheVotersAreKept() {
    List<String> byDistance = List.of("cell", "zone", "far", "farther", "voter");
    Layout layout = Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("voter"))));
    for (String follower : byDistance.subList(0, 4).reversed()) {
      layout = layout.with(new LayoutChange.AddFollower(0, follower));
    }
    try (NettyNetwork network = new NettyNetwork("test", "gateway", 1, null)) {
      network.measureBy(byDistance::indexOf);

      NodeState[] used =
          new ReplicaSelector(network).view().replicas(layout, layout.shard(0)).nodes();

      assertEquals(
          List.of("cell", "zone", "far", "voter"),
          Stream.of(used).map(replica -> replica.name).toList());
    }
  }
}
