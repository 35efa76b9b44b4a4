package dev.hindsight.query.run;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.StorePart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where some keys of a fragment go.
 *
 * @param shards those that may have matches: one, or some of a part's
 * @param part whose tables answer for them, if any
 * @param keys by their numbers, ascending
 * @param mayFallBack whether the shards, each by itself, can answer in place of the part
 */
record Destination(
    List<Shard> shards, PartRoutes.@Nullable Route part, int[] keys, boolean mayFallBack) {
  Destination(List<Shard> shards, PartRoutes.@Nullable Route part, int[] keys) {
    this(shards, part, keys, true);
  }

  Destination withoutFallback() {
    return new Destination(shards, part, keys, false);
  }

  /** Whether the node that answers has all of the store's data. */
  boolean hasWholeStore(Layout layout) {
    return (part == null ? shards : part.shards()).size() == layout.shardsOf(store()).size();
  }

  int store() {
    return shards.getFirst().store();
  }

  /** What a request names it by. */
  int number() {
    return part == null ? shards.getFirst().id() : part.number();
  }

  long lastCommit(Catalog catalog) {
    return StorePart.lastCommit(catalog, part == null ? shards : part.shards());
  }
}
