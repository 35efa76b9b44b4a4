package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;

/**
 * Checks a running replica once after each cold start, since that may have lost some of its
 * commits. If it seems to have, the replica starts again, which settles the matter.
 */
final class ColdStartWatch {
  private final ReplicaContext world;
  private final int shard;

  /** Of the life's request for its incarnation, which can be repeated without ending that. */
  private final long nonce;

  private final ShardFolder folder;
  private final HostedShard.Life life;
  private CompletableFuture<?> checking = CompletableFuture.completedFuture(null);
  private volatile long checkedEra;

  ColdStartWatch(
      ReplicaContext world,
      int shard,
      ShardFolder folder,
      HostedShard.Life life,
      long nonce,
      long era) {
    this.nonce = nonce;
    this.world = world;
    this.shard = shard;
    this.folder = folder;
    this.life = life;
    checkedEra = era;
  }

  /** For the shard's thread. It does not block, and a check that fails is tried again. */
  void tick(Layout layout) {
    KeeperMetadata metadata = world.notes().get();
    if (metadata != null && metadata.promise() > checkedEra && checking.isDone()) {
      checking =
          Blocking.run(
              task -> Thread.ofPlatform().daemon().name("check-shard-" + shard).start(task),
              () -> check(layout));
    }
  }

  /** It takes no snapshot, since a node that has seen a lost version is given none. */
  private void check(Layout layout) {
    long applied = life.disk().applied();
    Outcome.Incarnation now = Fiber.await(OpenPermission.ask(world, layout, shard, nonce));
    if (now.timeline().name() == life.replica().history()
        && (applied > now.lastCommit()
            || new LostCommits(layout.shard(shard), now.timeline(), folder.links())
                .differFrom(new PeerFiles(world.network())))) {
      life.replica()
          .stop(
              new HindsightException(
                  ErrorCode.NOT_READY, "a cold start has lost some of its commits"));
    }
    checkedEra = now.timeline().era();
  }
}
