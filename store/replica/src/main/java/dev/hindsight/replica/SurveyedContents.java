package dev.hindsight.replica;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the stores hold, as a rebuild tells the catalog from the replicas' inventories. */
final class SurveyedContents {
  private SurveyedContents() {}

  /** {@code noted} has the homes and claims that a dossier gives, if there is one. */
  static CommitRecordBuilder of(Layout layout, List<Inventory> shards, @Nullable GraphHomes noted) {
    CommitRecordBuilder contents = CommitRecord.builder();
    Set<Integer> counted = new HashSet<>();
    Set<Integer> stores = new HashSet<>();
    FoundGraphs graphs = noted == null ? new FoundGraphs() : new FoundGraphs(noted);
    if (noted != null) {
      for (Store store : layout.stores()) {
        stores.add(store.id());
        // A surviving log may have claims that were given up since.
        contents.empty(store.id());
      }
    }
    for (Inventory shard :
        shards.stream()
            .sorted(Comparator.comparingLong(copy -> -copy.report().applied()))
            .toList()) {
      int id = shard.report().shard();
      if (id >= layout.shards().size()) {
        throw new HindsightException(
            ErrorCode.CONFLICT, "a replica holds shard " + id + ", which no known layout has");
      }
      int store = layout.shard(id).store();
      boolean counts = !layout.shard(id).retired() && counted.add(id);
      stores.add(store);
      // What only an older replica has was deleted, and its name may have gone to another store.
      if (counts || (layout.shard(id).retired() && !isSplitUp(layout, store, shards))) {
        graphs.addAll(shard.graphs(), store);
      }
      graphs.addAll(shard.stagedGraphs(), store);
      shard
          .predicates()
          .forEach(
              (predicate, spread) ->
                  contents.load(
                      store,
                      predicate,
                      spread.subjects(),
                      spread.objects(),
                      counts
                          ? new Counts(spread.quads(), Degrees.NONE, Degrees.NONE)
                          : Counts.NONE));
    }
    graphs.shorten();
    return contents.surveyed(stores, graphs.homes());
  }

  /** Whether each current shard of a store has taken over its part of the one that it came from. */
  private static boolean isSplitUp(Layout layout, int store, List<Inventory> found) {
    return layout.shardsOf(store).stream()
        .allMatch(
            shard ->
                found.stream()
                    .map(Inventory::report)
                    .anyMatch(
                        report ->
                            report.shard() == shard.id()
                                && report.applied() >= shard.bornVersion()));
  }
}
