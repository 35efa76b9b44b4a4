package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.wire.Fiber;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Makes room in the catalog by having stores claim prefixes in place of their graphs' names. */
final class PrefixClaims {
  /** Names that take less are not what has filled a catalog. */
  private static final long LEAST_NAME_BYTES = 4 << 20;

  private static final long PATIENCE_MILLIS = 10_000;

  private final Committer committer;
  private final Executor waiters;
  private final EarlyClaims early;

  PrefixClaims(Committer committer, Executor waiters) {
    this.committer = committer;
    this.waiters = waiters;
    early = new EarlyClaims(committer.copies);
  }

  /** The {@link EarlyClaims} that a new graph leads to. */
  List<GraphHomes.Claim> early(Term graph, int store, Catalog catalog) {
    return early.after(graph, store, catalog);
  }

  /** Makes those for each graph of a write that has committed, given a catalog from before it. */
  CompletableFuture<?> claimEarly(Write write, Catalog before) {
    return CompletableFuture.allOf(
        Stream.concat(write.homes().keySet().stream(), write.inserts().stream().map(Quad::graph))
            .distinct()
            .map(graph -> early(graph, write.likelyHome(graph, before), before))
            .filter(claims -> !claims.isEmpty())
            // If they fail, the next sample leads to them again.
            .map(claims -> claim(claims, Write.EMPTY).exceptionally(_ -> 0L))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Claims until a write fits, or there is nothing more to claim, and gives the catalog as it then
   * is. It blocks.
   *
   * @param graphs those of the write, each with the store that it would go to if it were new
   * @param otherBytes what else the write adds to the catalog
   */
  synchronized Catalog makeRoom(Map<Term, Integer> graphs, long otherBytes) {
    Catalog catalog = Fiber.await(committer.catalogs().snapshot());
    while (true) {
      List<GraphHomes.Claim> claims = needed(catalog, graphs, otherBytes);
      if (claims.isEmpty()) {
        return catalog;
      }
      Fiber.await(claim(claims, Write.EMPTY));
      catalog = Fiber.await(committer.catalogs().snapshot());
    }
  }

  /** The next claims toward room for the same, if a catalog lacks it. */
  static List<GraphHomes.Claim> needed(
      Catalog catalog, Map<Term, Integer> graphs, long otherBytes) {
    GraphHomes homes = catalog.homes();
    List<Term> coming =
        graphs.keySet().stream().filter(graph -> homes.home(graph) == GraphHomes.NONE).toList();
    long bytes = coming.stream().mapToLong(Catalog::bytes).sum();
    boolean full =
        homes.listed().size() + coming.size() > GraphHomes.MAX_LISTED
            || (catalog.contentBytes() + bytes + otherBytes > Catalog.MAX_CONTENT_BYTES
                && homes.bytes() + bytes > LEAST_NAME_BYTES);
    return full ? homes.proposals(graphs) : List.of();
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
