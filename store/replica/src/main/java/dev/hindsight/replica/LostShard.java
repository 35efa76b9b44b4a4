package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.ShardFolder;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A shard that the ledger's own history once had, by the word of a folder, and that its layout
 * lacks. A cold start on outdated disks has lost the split or other change that made it, and its id
 * may have gone to another shard since.
 */
record LostShard(String store) {
  /** Null unless a folder is of one. The layout must be no older than the folder. It blocks. */
  static @Nullable LostShard in(ShardFolder folder, Layout layout, Timeline timeline) {
    Provenance noted = folder.provenance();
    return noted != null
            && noted.history() == timeline.name()
            && !noted.shard().isIn(layout)
            && timeline.eras().size() > 1
            && folder.firstEra() != FirstEra.UNKNOWN
            && folder.firstEra() == timeline.firstEra()
        ? new LostShard(noted.shard().store())
        : null;
  }

  /** See {@link LostCommits#awaitSalvage}. */
  boolean awaitsSalvage(Catalog catalog) {
    Store live = catalog.layout().store(store);
    return live != null && LostCommits.awaitSalvage(catalog, live.id());
  }

  /** Its writes may have been acknowledged, so its store stops, if the ledger has that. */
  CompletableFuture<?> fence(LedgerClient ledger, Layout layout) {
    Store live = layout.store(store);
    return live == null
        ? CompletableFuture.completedFuture(true)
        : LostCommits.fence(ledger, live.id());
  }
}
