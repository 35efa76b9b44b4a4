package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds prefixes for confined stores once the list of graphs is half full. Their names are listed
 * as digests, which show no prefix and which no later claim takes off the list. So it goes by the
 * new names that this writer sees, while there is still room. For any thread.
 */
final class EarlyClaims {
  private static final int SAMPLE_NAMES = 1024;
  private static final int LEAST_NAMES = 32;

  private final CopyHolders copies;
  private final Map<Integer, Set<Term>> samples = new HashMap<>();

  EarlyClaims(CopyHolders copies) {
    this.copies = copies;
  }

  /** Whether new names are of interest, if so many are about to be listed. */
  static boolean areDue(Catalog catalog, long coming) {
    return catalog.level() >= Release.SECOND_LEVEL
        && catalog.homes().listed().size() + coming >= GraphHomes.MAX_LISTED / 2;
  }

  /** Hears of a graph that a store is about to get, and gives the claims to make now, if any. */
  synchronized List<GraphHomes.Claim> after(Term graph, int store, Catalog catalog) {
    GraphHomes homes = catalog.homes();
    if ((copies.confinement().asOf(catalog).mask(catalog.layout()) >>> store & 1) == 0
        || Digests.isDigest(graph)
        || homes.home(graph) != GraphHomes.NONE) {
      return List.of();
    }
    Set<Term> sample = samples.computeIfAbsent(store, _ -> new HashSet<>());
    sample.add(graph);
    if (sample.size() < SAMPLE_NAMES) {
      return List.of();
    }
    samples.remove(store);
    return GraphPrefix.common(
            sample, LEAST_NAMES, prefix -> homes.allows(new GraphHomes.Claim(prefix, store)))
        .stream()
        .limit(GraphHomes.MAX_PREFIXES - homes.claims().size())
        .map(prefix -> new GraphHomes.Claim(prefix, store))
        .toList();
  }
}
