package dev.hindsight.replica;

import static dev.hindsight.replica.KeptCluster.LEDGER;
import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.replica.salvage.Salvage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts on more old disks than the promises assume, which no node can tell from a sound start. The
 * write that they lack survives on a witness, whose return fences the store, and a salvage brings
 * it back.
 */
class OldDisksTest {
  @TempDir Path folder;
  @TempDir Path copies;

  private static Layout left(List<List<String>> voters) {
    return Layout.EMPTY.with(new LayoutChange.AddStore("left", voters));
  }

  private void writeAndCopy(KeptCluster cluster, String... nodes) throws IOException {
    cluster.write(insert(quads(LEFT, 0, 10)));
    cluster.stop(nodes);
    cluster.copyTo(copies, nodes);
    cluster.start(nodes);
    cluster.awaitReady();
  }

  private static void assertSalvaged(KeptCluster cluster, String... nodes) throws IOException {
    await(() -> cluster.catalog().outages().fenced() == 1);
    await(() -> cluster.catalog().outages().waived() == 0);
    Salvage salvage = cluster.salvage("left");
    assertEquals(List.of(), salvage.export().losses());
    salvage.load();
    cluster.awaitReady();
    assertEquals(Set.copyOf(quads(LEFT, 0, 20)), cluster.content(nodes));
  }

  @Test
  void theLedgerAndAFormerReplicaArePutBackToBeforeADrain() throws IOException {
    try (KeptCluster cluster = new KeptCluster(folder, left(List.of(List.of("b"))))) {
      cluster.start("p");
      cluster.amend(new LayoutChange.AddFollower(0, "p"));
      writeAndCopy(cluster, LEDGER, "b");
      cluster.amend(new LayoutChange.AddVoter(0, "p"));
      cluster.amend(new LayoutChange.DropNode(0, "b"));
      cluster.write(insert(quads(LEFT, 10, 20)));
      long lostEra = cluster.catalog().timeline().era();
      cluster.stop(LEDGER, "b", "p");
      cluster.putBack(copies, LEDGER, "b");
      cluster.awaitReady();
      cluster.start("p");
      // Eras are drawn at random. If that of p is the higher, its return causes a cold start.
      await(() -> cluster.catalog().timeline().era() > lostEra);

      assertSalvaged(cluster, "b");
    }
  }

  @Test
  void aForcedStartTrustsAReplicaOnAnOldDisk() throws IOException {
    try (KeptCluster cluster = new KeptCluster(folder, left(List.of(List.of("b", "c", "d"))))) {
      writeAndCopy(cluster, "b");
      cluster.stop("d");
      cluster.write(insert(quads(LEFT, 10, 20)));
      cluster.stop(LEDGER, "b", "c");
      cluster.wipe(LEDGER);
      cluster.putBack(copies, "b");
      cluster.start(LEDGER, "d");
      cluster.force(List.of(), List.of("c"));
      cluster.awaitReady();
      cluster.start("c");

      assertSalvaged(cluster, "b");
    }
  }

  /** Two ledgers that ran side by side leave the same disks. */
  @Test
  void theHistoryThatAForcedStartReplacedGoesOn() throws IOException {
    Layout layout =
        left(List.of(List.of("b")))
            .with(new LayoutChange.AddStore("right", List.of(List.of("c"))))
            .with(new LayoutChange.AddStore("third", List.of(List.of("d"))));
    try (KeptCluster cluster = new KeptCluster(folder, layout)) {
      writeAndCopy(cluster, LEDGER);
      cluster.stop(LEDGER, "c", "d");
      cluster.start(LEDGER);
      cluster.force(List.of("right", "third"), List.of());
      cluster.awaitReady();
      cluster.write(insert(quads(LEFT, 10, 20)));
      cluster.stop(LEDGER, "b");
      cluster.putBack(copies, LEDGER);
      cluster.start("c", "d");
      cluster.awaitReady();
      cluster.start("b");
      await(() -> cluster.ledgerState().contains("an operator"));
      cluster.force(new StartOrder(List.of("left"), List.of(), 0, List.of()));

      assertSalvaged(cluster, "b");
    }
  }
}
