package dev.hindsight.replica;

import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.Map;

/**
 * The graphs that a rebuild finds. Where there are too many names, prefixes are worked out from
 * them. Those count only if no {@link Dossier} has the true ones.
 */
final class FoundGraphs {
  /** All of them must fit in one entry of the ledger's log. */
  private static final long MOST_BYTES = 12 << 20;

  private GraphHomes homes = GraphHomes.EMPTY;

  /** Whether the names have been seen to share no more prefixes. */
  private boolean diverse;

  private boolean noted;

  FoundGraphs() {}

  FoundGraphs(GraphHomes noted) {
    homes = noted;
    this.noted = true;
  }

  GraphHomes homes() {
    return homes;
  }

  /** For the graphs of one shard, which does not know its store. */
  void add(Term graph) {
    if (homes.home(graph) == GraphHomes.NONE) {
      homes = homes.listing(graph, 0);
      shorten();
    }
  }

  /**
   * Adds those of a shard. A name that has a home keeps it, so take the newest shards first. A
   * prefix that overlaps another store's is a {@code CONFLICT}.
   */
  void addAll(FoundGraphs shard, int store) {
    for (Term graph : shard.homes.listed().keySet()) {
      if (!homes.listed().containsKey(graph) && homes.home(graph) != store) {
        homes = homes.listing(graph, store);
      }
    }
    if (noted) {
      return;
    }
    homes =
        homes.claiming(
            shard.homes.claims().stream()
                .map(claim -> new GraphHomes.Claim(claim.prefix(), store))
                .toList());
  }

  void shorten() {
    while (!diverse
        && !noted
        && (homes.listed().size() > GraphHomes.MAX_LISTED || homes.bytes() > MOST_BYTES)) {
      List<GraphHomes.Claim> claims = homes.proposals(Map.of());
      diverse = claims.isEmpty();
      homes = homes.claiming(claims);
    }
  }

  void encode(Encoder out) {
    homes.encode(out);
  }

  static FoundGraphs decode(Decoder in) {
    FoundGraphs found = new FoundGraphs();
    found.homes = GraphHomes.decode(in, 1);
    return found;
  }
}
