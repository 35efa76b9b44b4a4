package dev.hindsight.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some neighbouring shards of one store, which nodes hold as one set of compact tables. Shards are
 * split and never merged, so a part's bounds stay those of shards.
 *
 * <p>A request names a part where it would name a shard, by a {@linkplain #number number} that is
 * made of the ids of its first and last shards. So a node that has missed a change of the layout
 * cannot take other shards for them.
 */
public record StorePart(int store, KeyRange keys) {
  /** Whether a request's number is that of a part, and not the id of a shard. */
  public static boolean isNumber(int number) {
    return number >= Layout.MAX_SHARDS;
  }

  /**
   * The part of a number, or the one that is just the shard of an id. Null if a layout lacks it.
   */
  public static @Nullable StorePart of(int number, Layout layout) {
    int last = number % Layout.MAX_SHARDS;
    int first = isNumber(number) ? number / Layout.MAX_SHARDS - 1 : last;
    if (Math.max(first, last) >= layout.shards().size()
        || layout.shard(first).isDropped()
        || layout.shard(first).store() != layout.shard(last).store()) {
      return null;
    }
    return new StorePart(
        layout.shard(first).store(), KeyRange.spanning(layout.shard(first), layout.shard(last)));
  }

  /** Of the part that consists of some shards, in key order. */
  public static int number(List<Shard> shards) {
    return (shards.getFirst().id() + 1) * Layout.MAX_SHARDS + shards.getLast().id();
  }

  /** The last version up to a catalog's that touched any of some shards, or 0. */
  public static long lastCommit(Catalog catalog, List<Shard> shards) {
    long last = 0;
    for (int i = 0; i < shards.size(); i++) {
      last = Math.max(last, catalog.lastCommit(shards.get(i).id()));
    }
    return last;
  }

  /** In key order. None if they would not make up all of it, as when its store was dropped. */
  public List<Shard> shards(Layout layout) {
    List<Shard> within = store < layout.stores().size() ? keys.shardsOf(layout, store) : List.of();
    return within.isEmpty() || KeyRange.spanning(within.getFirst(), within.getLast()).equals(keys)
        ? within
        : List.of();
  }

  public boolean overlaps(StorePart other) {
    return store == other.store && keys.overlaps(other.keys);
  }

  /** As operators know it, such as {@code reports/0-3}. It must have shards. */
  public String nameIn(Layout layout) {
    List<Shard> shards = shards(layout);
    return layout.nameOf(shards.getFirst())
        + (shards.size() == 1 ? "" : "-" + layout.numberOf(shards.getLast()));
  }
}
