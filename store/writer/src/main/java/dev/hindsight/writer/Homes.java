package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import java.util.LinkedHashMap;
import java.util.Map;

/** Decides which store each graph of one write goes to. Immutable. */
final class Homes {
  static final int NONE = GraphHomes.NONE;

  private final Catalog catalog;
  private final Map<Term, Integer> assigned = new LinkedHashMap<>();
  private final int newGraphStore;
  private final boolean namesStore;
  private final long yielding;
  private final Write.Stores stores;

  /** Fails as {@code UNKNOWN_STORE} or {@code CONFLICT} if the catalog contradicts the write. */
  Homes(Catalog catalog, Write write) {
    this.catalog = catalog;
    String name = write.stores().named();
    newGraphStore = name == null ? 0 : storeNamed(name);
    namesStore = name != null;
    yielding = write.stores().repair().yielding();
    stores = write.stores();
    write.homes().forEach(this::assign);
  }

  /** What the catalog says, unless the graph may be a stray, which only its repair may write. */
  private int settled(Term graph) {
    if (stores.repair().tidied() == 0) {
      LegacyStrayGraphs.requireNone(
          catalog, LegacyStrayGraphs.mayHold(catalog, graph), stores.allowed());
    }
    return catalog.home(graph);
  }

  private void assign(Term graph, String name) {
    // Only a restore places a digest. It would take a graph from under any store's prefix.
    if (stores.allowed() != ReadSet.ALL_STORES) {
      requireNoDigest(graph);
    } else if (catalog.level() < Release.SECOND_LEVEL && Digests.isDigest(graph)) {
      throw new HindsightException(
          ErrorCode.FORBIDDEN,
          "this cluster takes the graphs of an upgraded one's --no-copy store only after 'cluster upgrade --finish'");
    }
    int store = storeNamed(name);
    int home = settled(graph);
    if (home == NONE) {
      requireUnreserved(graph);
    } else if (home != store && (yielding >>> home & 1) == 0) {
      throw elsewhere(graph, home, store, "");
    }
    assigned.put(graph, store);
  }

  private HindsightException elsewhere(Term graph, int home, int wanted, String advice) {
    if ((stores.allowed() >>> home & 1) == 0) {
      // Another write has taken the name meanwhile, in a store that this caller may not know of.
      return forbidden();
    }
    GraphHomes.Claim claim = catalog.homes().claimOn(graph);
    return new HindsightException(
        ErrorCode.CONFLICT,
        "graph %s lives in store %s, not in %s%s"
            .formatted(
                graph,
                catalog.layout().store(home).name(),
                catalog.layout().store(wanted).name(),
                claim == null
                    ? advice
                    : ", as do all new graphs whose names begin with " + claim.prefix()));
  }

  static HindsightException forbidden() {
    return new HindsightException(
        ErrorCode.FORBIDDEN, "the token lacks the right to write to a graph of the request");
  }

  Map<Term, Integer> assigned() {
    return assigned;
  }

  /** The store that may hold quads of the graph, or {@link #NONE}. */
  int existing(Term graph) {
    Integer given = assigned.get(graph);
    return given != null ? given : settled(graph);
  }

  /** Whether the write takes a graph from another store. */
  boolean moves(Term graph) {
    return yielding != 0 && catalog.home(graph) != NONE && catalog.home(graph) != existing(graph);
  }

  /** The home of a graph that the write removes from, which must be of the store that it names. */
  int forRemoval(Term graph) {
    int home = existing(graph);
    if (isForeign(home)) {
      throw elsewhere(graph, home, newGraphStore, "; to remove from it, name no store");
    }
    return home;
  }

  /**
   * Where a graph's new quads go. They must not reach other readers than those of a store that is
   * named, unless the write says that it means this graph of another.
   */
  int forInsert(Term graph) {
    int home = likelyForInsert(graph);
    if (isForeign(home) && !assigned.containsKey(graph) && !GraphHomes.isOwn(graph)) {
      throw elsewhere(
          graph, home, newGraphStore, "; a name keeps its store when its graph is dropped");
    }
    return home;
  }

  private boolean isForeign(int home) {
    return namesStore && home != NONE && home != newGraphStore;
  }

  /**
   * Where new quads will likely go, for a load under way, which says only at its commit which
   * graphs it means.
   */
  int likelyForInsert(Term graph) {
    requireNoDigest(graph);
    int home = existing(graph);
    if (home != NONE) {
      if (isForeign(home) && catalog.homes().claimOn(graph) != null) {
        throw elsewhere(graph, home, newGraphStore, "");
      }
      return home;
    }
    requireUnreserved(graph);
    if (catalog.layout().stores().isEmpty()) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "the cluster has no store yet");
    }
    int given = namesStore ? NONE : stores.newHomes().applyAsInt(graph);
    return given == NONE ? newGraphStore : given;
  }

  /** Fails if a graph has got another home than the one, or none, that a load took it to have. */
  static void requireAtMost(Catalog catalog, Term graph, int store) {
    int home = catalog.home(graph);
    if (home != NONE && home != store) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "graph %s got its home in another store during the load; load again".formatted(graph));
    }
  }

  /** A store's own graph always has a home, so one without is a misspelt store. */
  private void requireUnreserved(Term graph) {
    if (GraphHomes.isOwn(graph)) {
      storeNamed(graph.text().substring(Store.GRAPH_PREFIX.length()));
    }
  }

  private static void requireNoDigest(Term graph) {
    if (Digests.isDigest(graph)) {
      throw new HindsightException(
          ErrorCode.FORBIDDEN, graph + " is reserved: it stands for a graph of a --no-copy store");
    }
  }

  private int storeNamed(String name) {
    Store store = catalog.layout().store(name);
    if (store == null) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + name);
    }
    return store.id();
  }
}
