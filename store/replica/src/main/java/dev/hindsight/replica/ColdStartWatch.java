package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.Notes;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;

/**
 * Checks a running replica once after each cold start, since that may have lost some of its
 * commits. If it seems to have, the replica starts again, which settles the matter.
 */
final class ColdStartWatch {
  private final Surroundings world;
  private final int shard;
  private final ShardFolder folder;
  private final HostedShard.Life life;
  private CompletableFuture<?> checking = CompletableFuture.completedFuture(null);
  private volatile long checkedEra;

  ColdStartWatch(
      Surroundings world, int shard, ShardFolder folder, HostedShard.Life life, long era) {
    this.world = world;
    this.shard = shard;
    this.folder = folder;
    this.life = life;
    checkedEra = era;
  }

  /** For the shard's thread. It does not block, and a check that fails is tried again. */
  void tick() {
    Notes notes = world.notes().get();
    if (notes != null && notes.promise() > checkedEra && checking.isDone()) {
      checking =
          Blocking.run(
              task -> Thread.ofPlatform().daemon().name("check-shard-" + shard).start(task),
              this::check);
    }
  }

  private void check() {
    long applied = life.disk().applied();
    Catalog catalog = Fiber.await(world.ledger().snapshot());
    if (catalog.history().name() == life.replica().history()
        && shard < catalog.layout().shards().size()
        && (applied > catalog.lastCommit(shard)
            || new LostCommits(catalog.layout().shard(shard), catalog.history(), folder.links())
                .differFrom(new PeerFiles(world.network())))) {
      life.replica()
          .stop(
              new HindsightException(
                  ErrorCode.NOT_READY, "a cold start has lost some of its commits"));
    }
    checkedEra = catalog.history().era();
  }
}
