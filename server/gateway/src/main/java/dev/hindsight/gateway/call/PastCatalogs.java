package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.CommitListener;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a catalog with which to read an earlier version. For any thread.
 *
 * <p>A later catalog will do, once it is {@linkplain Catalog#widenedFor widened}. So a gateway need
 * not have heard of the version. The exception is a split. The catalog from just before that is
 * kept while the heap has room, since it may hold many names that no later one shares.
 */
public final class PastCatalogs implements CommitListener {
  /** Longer than replicas keep a version that nobody reads. */
  private static final Executor EXPIRY =
      CompletableFuture.delayedExecutor(2, TimeUnit.MINUTES, Runnable::run);

  private final NavigableMap<Long, SoftReference<Catalog>> kept = new ConcurrentSkipListMap<>();
  private volatile @Nullable Catalog heard;

  @Override
  public void changed(Change change, Catalog after) {
    jumped(after);
  }

  @Override
  public void jumped(Catalog to) {
    Catalog before = heard;
    heard = to;
    if (before != null && to.layout().shards().size() != before.layout().shards().size()) {
      long version = before.version();
      SoftReference<Catalog> held = new SoftReference<>(before);
      kept.put(version, held);
      EXPIRY.execute(() -> kept.remove(version, held));
    }
  }

  /**
   * Replicas say whether they still have the version. Its settings are not to decide rights.
   *
   * @param stores the mask of those that will be read. It may be wrong about any other's shards
   */
  public Catalog at(long version, Catalog now, long stores) {
    if (version == ReadScope.NEWEST || version == now.version()) {
      return now;
    }
    if (version > now.version()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "there is no version %d; the newest is %d".formatted(version, now.version()));
    }
    if (version < now.timeline().ancestry().firstVersion()
        || shardsOf(stores, now)
            .anyMatch(shard -> shard.isDropped() && now.lastCommit(shard.id()) > version)) {
      throw gone(version);
    }
    return Stream.concat(
            Stream.of(now),
            kept.subMap(version, now.version()).values().stream()
                .flatMap(held -> Stream.ofNullable(held.get())))
        .filter(later -> describes(later, version, stores))
        .findFirst()
        .orElseThrow(() -> gone(version))
        .widenedFor(version)
        .with(now.outages())
        .skippedTo(version, Map.of());
  }

  private static boolean describes(Catalog later, long version, long stores) {
    return shardsOf(stores, later).allMatch(shard -> shard.bornVersion() <= version);
  }

  private static Stream<Shard> shardsOf(long stores, Catalog catalog) {
    return catalog.layout().shards().stream().filter(shard -> (stores >>> shard.store() & 1) != 0);
  }

  private static HindsightException gone(long version) {
    return new HindsightException(ErrorCode.VERSION_GONE, "version " + version + " is gone");
  }
}
