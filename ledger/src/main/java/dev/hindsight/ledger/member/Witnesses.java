package dev.hindsight.ledger.member;

import dev.hindsight.ledger.Testimony;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The replica nodes, as a member has them bear witness to the ledger's history. */
public interface Witnesses {
  /**
   * It fails within some seconds if the node is silent.
   *
   * @param leastFact the node first makes sure that its {@link Dossier} reaches this version
   */
  CompletableFuture<Testimony> ask(String node, long leastFact);

  /** The replica nodes of the configuration. A layout that has been lost may have used any. */
  default List<String> configured() {
    return List.of();
  }
}
