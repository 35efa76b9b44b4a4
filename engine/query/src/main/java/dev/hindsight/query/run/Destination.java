package dev.hindsight.query.run;

import dev.hindsight.catalog.Catalog;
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
 */
record Destination(List<Shard> shards, PartRoutes.@Nullable Route part, int[] keys) {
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
