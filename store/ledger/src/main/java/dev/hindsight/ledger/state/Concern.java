package dev.hindsight.ledger.state;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import java.util.Arrays;

/**
 * The live stores whose homes a fact is about, as masks.
 *
 * @param unwritten those among them of which its write has no shard, so that only their dossiers
 *     can show it
 */
public record Concern(long stores, long unwritten) {
  static final Concern NONE = new Concern(0, 0);

  static Concern of(CommitRecord record, Layout layout) {
    long named =
        record.graphs().stream()
            .filter(home -> !GraphHomes.isOwn(home.graph()))
            .mapToLong(home -> 1L << home.store())
            .reduce(0, (a, b) -> a | b);
    long stores =
        named == 0 ? 0 : named & layout.liveStores().stream().mapToLong(Store::mask).sum();
    return new Concern(
        stores,
        Arrays.stream(record.shards())
            .mapToLong(shard -> ~(1L << layout.shard(shard).store()))
            .reduce(stores, (a, b) -> a & b));
  }
}
