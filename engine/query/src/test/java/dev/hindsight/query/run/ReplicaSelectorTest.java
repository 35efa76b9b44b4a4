package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.wire.NettyNetwork;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {

  @Test
  void ofManyReplicasTheNearestComeFirstAndTheVotersAreKept() {
    List<String> byDistance = List.of("cell", "zone", "far", "farther", "voter");
    Layout layout = Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("voter"))));
    for (String follower : byDistance.subList(0, 4).reversed()) {
      layout = layout.with(new LayoutChange.AddFollower(0, follower));
    }
    try (NettyNetwork network = new NettyNetwork("test", "gateway", 1, null)) {
      network.measureBy(byDistance::indexOf);

      ReplicaSelector.Node[] used =
          new ReplicaSelector(network).view().replicas(layout, layout.shard(0)).nodes();

      assertEquals(
          List.of("cell", "zone", "far", "voter"),
          Stream.of(used).map(replica -> replica.name).toList());
    }
  }
}
