package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.ShardFolder;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a node may do with the folder of a shard that a catalog has taken from it.
 *
 * @param found what the folder says of itself
 */
record Disposal(ReplicaContext world, Catalog catalog, Shard shard, @Nullable Provenance found) {
  /** Nothing is touched on the word of another history, or while its store is out of service. */
  boolean mayTouch() {
    return mayTouch(catalog);
  }

  private boolean mayTouch(Catalog known) {
    String store =
        found == null ? known.layout().store(shard.store()).name() : found.shard().store();
    return OpenPermission.objection(world.notes().get(), store, known.timeline().name()).isEmpty()
        && !known.outages().covers(shard.store());
  }

  /**
   * Whether the shard's store is known to hold all that led to the catalog, so that no forced start
   * serves the store without that. It never fails.
   */
  CompletableFuture<Boolean> mayDelete() {
    CompletableFuture<Boolean> barrier =
        shard.isDropped()
            ? world
                .ledger()
                .submit(new Command.DropBarrier(shard.id()))
                .thenApply(Outcome.Done.class::isInstance)
            : world.barriers().pass(shard.store());
    return barrier
        .thenCompose(
            held ->
                held
                    ? world.ledger().snapshot().thenApply(this::agreesWith)
                    : CompletableFuture.completedFuture(false))
        .exceptionally(_ -> false);
  }

  /** See {@link LostCommits}. It blocks. */
  boolean holdsLostCommits(ShardFolder folder) {
    Timeline timeline = catalog.timeline();
    if (shard.isDropped()
        || found == null
        || found.mirror()
        || timeline.eras().size() == 1
        || folder.firstEra() == FirstEra.UNKNOWN) {
      return false;
    }
    // The shard may have run on after the catalog was read.
    long commit = folder.lastCommit();
    return (commit <= catalog.version() && commit > catalog.lastCommit(shard.id()))
        || new LostCommits(shard, timeline, folder.links())
            .differFrom(new PeerFiles(world.network()));
  }

  private boolean agreesWith(Catalog later) {
    return later.timeline().name() == catalog.timeline().name()
        && later.layout().shard(shard.id()).equals(shard)
        && mayTouch(later);
  }
}
