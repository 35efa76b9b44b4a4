package dev.hindsight.ledger.member;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Testimony;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The replica nodes, as a member has them bear witness to the ledger's history. */
public interface Witnesses {
  /**
   * It fails within some seconds if the node is silent.
   *
   * @param leastFact the node first makes sure that its {@link Dossier} reaches this version
   */
  CompletableFuture<Testimony> ask(String node, long leastFact);

  /**
   * The same for a roll call. The node's replicas first stop believing what is on its way to them,
   * which may be of a lost history.
   */
  CompletableFuture<Testimony> call(String node);

  /** Has a node sync a mark, which it testifies to from then on. It fails as {@link #ask} does. */
  CompletableFuture<?> note(String node, Mark mark);

  /**
   * What the logs of a node's shards hold.
   *
   * @param staged the undecided writes that have several stores
   * @param applied the commits of the writes that were asked about
   */
  record Logs(Set<Integer> shards, List<Hold> staged, List<ShardCommits.Link> applied) {}

  /** It may take a while. */
  CompletableFuture<Logs> search(String node, List<WriteId> writes);

  /** The replica nodes of the configuration. A layout that has been lost may have used any. */
  default List<String> configured() {
    return List.of();
  }
}
