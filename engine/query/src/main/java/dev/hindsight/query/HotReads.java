package dev.hindsight.query;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Reads a cache that every query on every loop reads. */
public final class HotReads {
  private static final int READS_PER_RECORD = 8;

  private HotReads() {}

  /**
   * Only a sample counts as use. Each that does is later replayed under the cache's one lock, on
   * memory that other cores wrote last, and a sample ranks the entries as well.
   */
  public static <K, V> @Nullable V get(Cache<K, V> cache, K key) {
    return ThreadLocalRandom.current().nextInt(READS_PER_RECORD) == 0
        ? cache.getIfPresent(key)
        : cache.policy().getIfPresentQuietly(key);
  }
}
