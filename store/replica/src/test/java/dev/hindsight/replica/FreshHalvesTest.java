package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Quad;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The time between a split and the opening of its halves. */
class FreshHalvesTest {
  private static final List<Quad> QUADS = quads(RIGHT, 0, 300);

  private final CompletableFuture<Boolean> handover = new CompletableFuture<>();
  private LocalCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new LocalCluster(folder);
    cluster.write(insert(QUADS));
  }

  @AfterEach
  void stop() {
    handover.complete(false);
    cluster.close();
  }

  private void dropFromAAndHoldTheHandover(int dropped) {
    CompletableFuture<Boolean> asked = new CompletableFuture<>();
    cluster.unreachable =
        (shard, request) -> {
          if (shard != dropped || !(request instanceof ReplicaRequest.OfferHistory)) {
            return false;
          }
          asked.complete(true);
          return handover.join();
        };
    cluster.amend(new LayoutChange.DropNode(dropped, "a"));
    await(asked::isDone);
  }

  @Test
  void theParentAnswersForHalvesThatHaveYetToOpen() {
    cluster.unreachable = (_, request) -> request instanceof ReplicaRequest.Borrow;
    cluster.amend(new LayoutChange.SplitShard(2));

    assertEquals(
        Set.copyOf(QUADS), LocalCluster.answers(cluster.server("a"), "a", cluster.ledger.latest()));
    assertFalse(cluster.serves("a"));
  }

  @Test
  void aNodeWaitsForItsHalvesOnlyIfItHasNotServedUpToTheSplit() {
    cluster.content("a");
    cluster.stop("b");
    cluster.unreachable = (_, request) -> request instanceof ReplicaRequest.Borrow;
    cluster.amend(new LayoutChange.SplitShard(2));
    cluster.start("b");
    for (String node : List.of("a", "b")) {
      LocalCluster.answers(cluster.server(node), node, cluster.ledger.latest());
    }

    assertFalse(cluster.server("a").awaited().contains("shard"), cluster.server("a")::awaited);
    assertTrue(cluster.server("b").awaited().contains("shard right/"));
  }

  @Test
  void halvesOpenWhileTheirNodeHandsAnotherShardOver() {
    dropFromAAndHoldTheHandover(0);
    cluster.amend(new LayoutChange.SplitShard(2));

    assertEquals(Set.copyOf(QUADS), cluster.content("a"));
  }

  @Test
  void aShardThatComesBackWhileItIsHandedOverOpensAgain() {
    dropFromAAndHoldTheHandover(2);
    cluster.amend(new LayoutChange.AddFollower(2, "a"));
    cluster.amend(new LayoutChange.SplitShard(0));
    await(() -> cluster.server("a").status().stream().anyMatch(half -> half.shard() == 3));
    assertTrue(cluster.server("a").status().stream().noneMatch(each -> each.shard() == 2));
    handover.complete(false);

    assertEquals(Set.copyOf(QUADS), cluster.content("a"));
  }

  @Test
  void aNodeThatIsAskedForAnUnknownShardAsksTheLedgerAnew() {
    cluster.ledger.holdsLongPolls = true;
    await(() -> cluster.ledger.heldPolls.get() == LocalCluster.VOTERS.size());
    cluster.amend(new LayoutChange.SplitShard(2));

    assertEquals(
        Set.copyOf(QUADS), LocalCluster.answers(cluster.server("a"), "a", cluster.ledger.latest()));
  }
}
