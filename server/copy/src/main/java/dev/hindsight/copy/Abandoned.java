package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.storage.ShardView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stores that a copy no longer follows. It cannot empty one store of those that it has merged,
 * so it hides that store's rows, and serves the others until it has a successor, or has purged
 * those rows. Its copy's lock guards it.
 */
final class Abandoned {
  private static final int BATCH_ROWS = 4096;

  /** The prefixes under which hidden rows may have graphs that another store can be given. */
  private final Set<GraphHomes.Claim> prefixes = new HashSet<>();

  private long stores;

  long stores() {
    return stores;
  }

  /** For when no hidden row is left. */
  void clear() {
    stores = 0;
    prefixes.clear();
  }

  boolean has(int store) {
    return (stores >>> store & 1) != 0;
  }

  /**
   * Whether it can follow the homes from one catalog to another. A gap hides what was claimed in
   * it, and the repair of strays moves graphs with their rows.
   */
  static boolean canFollow(Catalog before, Catalog after) {
    return !after.wasEmptiedAfter(before.version())
        || (after.version() == before.version() + 1
            && before.layout().liveStores().stream()
                .noneMatch(store -> before.mayHoldStrays(store.id())));
  }

  /**
   * Adds the stores that a later catalog has emptied, or has given a name with hidden rows.
   *
   * @param names all that it may have listed
   * @param held the mask of the copy's stores
   */
  void hear(Catalog before, Catalog after, Stream<Term> names, long held) {
    for (Store store : after.layout().stores()) {
      if ((held & store.mask()) != 0 && after.emptiedVersion(store.id()) > before.version()) {
        stores |= store.mask();
        before.homes().claims().stream()
            .filter(claim -> claim.store() == store.id())
            .forEach(prefixes::add);
      }
    }
    if (prefixes.isEmpty()) {
      return;
    }
    for (GraphHomes.Claim claim : after.homes().claims()) {
      if (!has(claim.store())
          && prefixes.stream().anyMatch(old -> old.prefix().overlaps(claim.prefix()))) {
        stores |= 1L << claim.store();
      }
    }
    names
        .filter(name -> prefixes.stream().anyMatch(old -> old.prefix().covers(name)))
        .filter(
            name -> after.home(name) != GraphHomes.NONE && after.home(name) != before.home(name))
        .forEach(name -> stores |= 1L << after.home(name));
  }

  /** Reads all of a view, and closes it. */
  static List<Term> graphsIn(ShardView view) {
    try (view) {
      BitSet ids = new BitSet();
      int[] graphs = new int[BATCH_ROWS];
      ShardView.Cursor cursor = view.cursor();
      cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
      for (int count = BATCH_ROWS; count == BATCH_ROWS; ) {
        count = cursor.next(null, null, null, graphs, 0, BATCH_ROWS);
        Arrays.stream(graphs, 0, count).forEach(ids::set);
      }
      Slice name = new Slice();
      return ids.stream()
          .mapToObj(
              id -> {
                view.read(id, name);
                return name.toTerm();
              })
          .toList();
    }
  }

  /** The graphs that may be read at a catalog's version, or null for all. */
  @Nullable Predicate<Term> shown(Catalog catalog) {
    long hidden = stores;
    GraphHomes homes = catalog.homes();
    return hidden == 0
        ? null
        : graph -> homes.home(graph) != GraphHomes.NONE && (hidden >>> homes.home(graph) & 1) == 0;
  }
}
