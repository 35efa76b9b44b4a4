package dev.hindsight.replica;

import static dev.hindsight.replica.KeptCluster.LEDGER;
import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.replica.salvage.Salvage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks are put back to before a write, and some node hears of that later than the others. */
class SalvageRacesTest {
  @TempDir Path folder;
  @TempDir Path copies;

  private static Layout left(String... voters) {
    return Layout.EMPTY.with(new LayoutChange.AddStore("left", List.of(List.of(voters))));
  }

  private void writeAndCopy(KeptCluster cluster, String... nodes) throws IOException {
    cluster.write(insert(quads(LEFT, 0, 10)));
    cluster.stop(nodes);
    cluster.copyTo(copies, nodes);
    cluster.start(nodes);
    cluster.awaitReady();
  }

  private void loseAWrite(KeptCluster cluster, String late, String... putBack) throws IOException {
    cluster.write(insert(quads(LEFT, 10, 20)));
    cluster.content(late);
    // It takes effect only once the keepers know that the write has.
    cluster.amend(new LayoutChange.SetAddress("far", "127.0.0.1:1"));
    long lostEra = cluster.catalog().timeline().era();
    cluster.stop(late);
    cluster.stop(putBack);
    cluster.putBack(copies, putBack);
    cluster.passEra(lostEra);
  }

  /** The node's keeper hears nothing until the salvage has looked at the store a second time. */
  private static void assertASalvageWaitsForTheLogOf(String late, KeptCluster cluster)
      throws IOException {
    cluster.starved.add(late);
    cluster.start(late);
    await(() -> cluster.catalog().outages().fenced() != 0);
    AtomicInteger looks = new AtomicInteger();
    Salvage salvage =
        cluster.salvage(
            "left",
            cluster.watched(
                (method, _) -> {
                  if (method.equals("snapshot") && looks.incrementAndGet() == 2) {
                    cluster.starved.clear();
                    cluster.stop(late);
                    cluster.start(late);
                  }
                }));

    assertEquals(List.of(), salvage.export().losses());
    salvage.load();
    cluster.awaitReady();
    assertEquals(Set.copyOf(quads(LEFT, 0, 20)), cluster.content("b"));
  }

  @Test
  void aReplicaFencesItsStoreBeforeItsKeeperHasSetTheLostLogAside() throws IOException {
    // The other stores let the ledger start without d.
    Layout layout =
        left("b", "c", "d")
            .with(new LayoutChange.AddStore("right", List.of(List.of("b"))))
            .with(new LayoutChange.AddStore("third", List.of(List.of("c"))));
    try (KeptCluster cluster = new KeptCluster(folder, layout)) {
      writeAndCopy(cluster, LEDGER, "b", "c");
      loseAWrite(cluster, "d", LEDGER, "b", "c");

      assertASalvageWaitsForTheLogOf("d", cluster);
    }
  }

  @Test
  void soDoesOneWhoseNodeIsAKeeperOnlyInTheLostBranch() throws IOException {
    try (KeptCluster cluster = new KeptCluster(folder, left("b"))) {
      cluster.start("p");
      cluster.amend(new LayoutChange.AddFollower(0, "p"));
      writeAndCopy(cluster, LEDGER, "b");
      cluster.amend(new LayoutChange.AddVoter(0, "p"));
      cluster.amend(new LayoutChange.DropNode(0, "b"));
      loseAWrite(cluster, "p", LEDGER, "b");

      assertASalvageWaitsForTheLogOf("p", cluster);
    }
  }
}
