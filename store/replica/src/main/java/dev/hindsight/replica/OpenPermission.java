package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Outages;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a replica of a shard needs before it opens its folder: the leave of the ledger and the
 * keeper.
 */
final class OpenPermission {
  private OpenPermission() {}

  /**
   * Asks once for an incarnation. A failure says what stands in the way.
   *
   * @param nonce random, and the same until a life has begun or this has failed as {@code CONFLICT}
   */
  static CompletableFuture<Outcome.Incarnation> ask(
      ReplicaContext world, Layout layout, int shard, long nonce) {
    String store = layout.store(layout.shard(shard).store()).name();
    return world
        .ledger()
        .submit(new Command.Incarnate(shard, world.network().self(), nonce))
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Refused refused) {
                throw new HindsightException(
                    refused.reason() == Outcome.Reason.STALE_HOLDERS
                        ? ErrorCode.CONFLICT
                        : ErrorCode.NOT_READY,
                    refused.message());
              }
              Outcome.Incarnation granted = (Outcome.Incarnation) outcome;
              String objection =
                  layout.epoch() < granted.timeline().ancestry().firstVersion()
                      ? "its layout is from before a forced start"
                      : objection(world.notes().get(), store, granted.timeline().name());
              if (!objection.isEmpty()) {
                throw new HindsightException(ErrorCode.NOT_READY, objection);
              }
              return granted;
            });
  }

  /** Why a node with these notes must not touch a store for a history, or nothing if it may. */
  static String objection(@Nullable KeeperMetadata metadata, String store, long history) {
    if (metadata == null || metadata.ancestry().name() != history) {
      return "the node keeps another history than the ledger's";
    }
    return metadata.isFenced(store) ? Outages.explainFence(store) : "";
  }
}
