package dev.hindsight.replica;

import static dev.hindsight.replica.KeptCluster.LEDGER;
import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.client.LookUp;
import dev.hindsight.ledger.relay.Relay;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A relay outlives a ledger and a store whose disks are put back to before a write. */
class RelayedLostCommitTest {
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("left", List.of(List.of("b"))));

  @TempDir Path folder;
  @TempDir Path copies;

  /** Asks as a replica that has missed a commit does. None if the relay refuses. */
  private static List<Link> linksAfter(long version, Network replica) {
    LookUp question = new LookUp.OfCommits(0, version, Long.MAX_VALUE, 100);
    byte[] request =
        question.begin().signed(question.knownEpoch()).number(question.waitMillis()).toBytes();
    return replica
        .call("relay", Service.RELAY, request, 60_000)
        .handle(
            (reply, _) ->
                reply == null ? List.<Link>of() : Codec.commits(new Decoder(reply)).links())
        .join();
  }

  @Test
  void itGivesNoReplicaTheLostWriteInThePlaceOfTheNewOne() throws IOException {
    try (KeptCluster cluster = new KeptCluster(folder, LAYOUT)) {
      long shared = cluster.write(insert(quads(LEFT, 0, 10)));
      cluster.stop(LEDGER, "b");
      cluster.copyTo(copies, LEDGER, "b");
      cluster.start(LEDGER, "b");
      cluster.awaitReady();
      Relay.start(cluster.networks.start("relay"), List.of(LEDGER), 1);
      Network replica = cluster.networks.start("asker");
      assertEquals(List.of(), linksAfter(shared, replica));
      long version = cluster.write(insert(quads(LEFT, 10, 20)));
      await(() -> !linksAfter(shared, replica).isEmpty());
      List<Link> lost = linksAfter(shared, replica);

      cluster.networks.isolate("relay");
      cluster.stop(LEDGER, "b");
      cluster.putBack(copies, LEDGER, "b");
      cluster.awaitReady();
      assertEquals(version, cluster.write(insert(quads(LEFT, 20, 30))));
      cluster.networks.heal();

      assertEquals(version, lost.getFirst().version());
      assertNotEquals(lost, linksAfter(shared, replica));
    }
  }
}
