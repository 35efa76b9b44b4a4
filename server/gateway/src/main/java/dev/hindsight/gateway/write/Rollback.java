package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.Write;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Gives a store the content that it had at a kept version, as one new write. */
public final class Rollback {
  private static final int SHARDS_AT_ONCE = 4;

  private Rollback() {}

  /** Returns the version written. */
  public static long run(Call call, Commits commits, long version) {
    return commits.unlessRepeated(() -> write(call, commits, version));
  }

  private static long write(Call call, Commits commits, long version) {
    Catalog catalog = call.catalog();
    Store store = commits.store();
    if (version > catalog.version()) {
      throw new HindsightException(
          ErrorCode.NOT_FOUND,
          "there is no version %d; the newest is %d".formatted(version, catalog.version()));
    }
    if (catalog.layout().shards().stream()
        .anyMatch(
            shard ->
                shard.store() == store.id()
                    && shard.isDropped()
                    && catalog.lastCommit(shard.id()) > version)) {
      // Its new shards would say that they were empty then.
      throw new HindsightException(
          ErrorCode.NOT_FOUND,
          "version %d is not kept: the store was dropped after it".formatted(version));
    }
    call.exchange().notes().putAll(Map.of("store", store.name(), "to", version));
    BulkLoad load = commits.beginLoad(Write.EMPTY);
    try {
      Queue<Shard> shards = new ConcurrentLinkedQueue<>(catalog.layout().shardsOf(store.id()));
      Runnable reader =
          () -> {
            for (Shard shard = shards.poll(); shard != null; shard = shards.poll()) {
              load.insertKept(shard, version, catalog, call.deadline()::check);
            }
          };
      Fiber.await(
          CompletableFuture.allOf(
              Stream.generate(() -> CompletableFuture.runAsync(reader, call.backend().workers()))
                  .limit(SHARDS_AT_ONCE)
                  .toArray(CompletableFuture<?>[]::new)));
      reclaim(catalog.releasedAfter(store.id(), version), load);
      Rewinds.note(load, store.mask(), version, false);
      call.renewCatalog();
      return ConflictRetry.run(
          call, commits, pending -> commits.replaceStore(load, Map.of(), pending));
    } finally {
      load.abort();
    }
  }

  /** Later graphs under a prefix must go where they went before the write that is undone. */
  private static void reclaim(List<GraphHomes.Claim> released, BulkLoad load) {
    List<Term> graphs = load.filledGraphs();
    for (GraphHomes.Claim claim : released) {
      if (Fiber.offload(graphs.size(), () -> graphs.stream().anyMatch(claim.prefix()::covers))) {
        load.describe(
            (catalog, record) -> {
              if (catalog.homes().allows(claim)) {
                record.claim(claim);
              }
            });
      }
    }
  }
}
