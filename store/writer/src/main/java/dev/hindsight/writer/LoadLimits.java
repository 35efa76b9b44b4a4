package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.HashSet;
import java.util.Set;

/** Refuses a load as soon as it has named more graphs or predicates than there is room for. */
final class LoadLimits {
  /** What a predicate takes while its statistics are gathered, with room to spare. */
  private static final long MOST_PREDICATES = Runtime.getRuntime().maxMemory() / 2048;

  private record Predicate(int store, Term name) {}

  private final Catalog catalog;
  private final LoadGraphs graphs;
  private final Set<Predicate> predicates = new HashSet<>();

  LoadLimits(Catalog catalog, LoadGraphs graphs) {
    this.catalog = catalog;
    this.graphs = graphs;
  }

  synchronized void predicate(int store, Term name, boolean deleting) {
    if (predicates.add(new Predicate(store, name))) {
      if (predicates.size() > MOST_PREDICATES) {
        throw tooLarge(
            "the load has over %,d predicates, the most that this gateway has the memory for"
                .formatted(MOST_PREDICATES));
      }
      if (!deleting && catalog.summary().subjects(store, name).isEmpty()) {
        graphs.reserve(Catalog.bytes(name));
      }
    }
  }

  static boolean hasRoom(Catalog catalog, long moreGraphs, long moreBytes) {
    return (moreGraphs == 0
            || catalog.homes().listed().size() + moreGraphs <= GraphHomes.MAX_LISTED)
        && moreBytes <= room(catalog);
  }

  /** Refuses what the ledger would refuse. */
  static void requireRoom(Catalog catalog, long moreGraphs, long moreBytes) {
    if (!hasRoom(catalog, moreGraphs, 0)) {
      throw tooLarge(
          "the load passes the limit of %,d graphs whose names share no prefix"
              .formatted(GraphHomes.MAX_LISTED));
    }
    if (moreBytes > room(catalog)) {
      throw tooLarge(
          "the load passes the limit of %d MiB for the names of a cluster's graphs and predicates"
              .formatted(Catalog.MAX_CONTENT_BYTES >> 20));
    }
  }

  /** By how many bytes the catalog may still grow. */
  static long room(Catalog catalog) {
    return Math.max(0, Catalog.MAX_CONTENT_BYTES - catalog.contentBytes());
  }

  private static HindsightException tooLarge(String message) {
    return new HindsightException(ErrorCode.LIMIT_EXCEEDED, message);
  }
}
