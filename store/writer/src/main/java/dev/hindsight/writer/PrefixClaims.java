package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.wire.Fiber;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Makes room in the catalog by having stores claim prefixes in place of their graphs' names. */
final class PrefixClaims {
  /** Names that take less are not what has filled a catalog. */
  private static final long LEAST_NAME_BYTES = 4 << 20;

  private static final long PATIENCE_MILLIS = 10_000;

  private final Committer committer;
  private final Executor waiters;

  PrefixClaims(Committer committer, Executor waiters) {
    this.committer = committer;
    this.waiters = waiters;
  }

  /**
   * Claims until a write fits, or there is nothing more to claim, and gives the catalog as it then
   * is. It blocks.
   *
   * @param graphs those of the write, each with the store that it would go to if it were new
   * @param otherBytes what else the write adds to the catalog
   */
  synchronized Catalog makeRoom(Map<Term, Integer> graphs, long otherBytes) {
    while (true) {
      Catalog catalog = Fiber.await(committer.catalogs().snapshot());
      GraphHomes homes = catalog.homes();
      List<Term> coming =
          graphs.keySet().stream().filter(graph -> homes.home(graph) == GraphHomes.NONE).toList();
      long bytes = coming.stream().mapToLong(Catalog::bytes).sum();
      boolean full =
          homes.listed().size() + coming.size() > GraphHomes.MAX_LISTED
              || (catalog.contentBytes() + bytes + otherBytes > LedgerState.MAX_CONTENT_BYTES
                  && homes.bytes() + bytes > LEAST_NAME_BYTES);
      List<GraphHomes.Claim> claims = full ? homes.proposals(graphs) : List.of();
      if (claims.isEmpty()) {
        return catalog;
      }
      Fiber.await(claim(claims, Write.EMPTY));
    }
  }

  /** Commits some claims with a write of no quads, and gives the version. */
  CompletableFuture<Long> claim(List<GraphHomes.Claim> claims, Write rest) {
    return committer.commit(
        rest,
        split ->
            split.describe(
                (catalog, record) -> {
                  // The ledger's refusal would be taken for a stale catalog, and tried again.
                  catalog.homes().requireAllowed(claims);
                  claims.forEach(record::claim);
                }),
        PATIENCE_MILLIS,
        PATIENCE_MILLIS,
        waiters);
  }
}
