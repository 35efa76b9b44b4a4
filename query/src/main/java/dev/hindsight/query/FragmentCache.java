package dev.hindsight.query;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Sightings;
import dev.hindsight.engine.Footprint;
import dev.hindsight.engine.fragment.Page;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/** Replicas' replies to repeated requests, for as long as no commit touches what they read. */
final class FragmentCache {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final int MAX_REPLY_BYTES = 256 << 10;

  /** A request that has been seen before, and its reply if that still holds. */
  record Slot(HashValue128 key, byte @Nullable [] reply) {}

  private record Entry(byte[] reply, long[] regions, long version) {}

  private final Hasher128 hasher = Hashing.xxh3_128(new SecureRandom().nextLong());
  private final Sightings sightings = new Sightings();
  private final Cache<HashValue128, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<HashValue128, Entry>weigher((_, it) -> 200 + it.reply.length + 8 * it.regions.length)
          .build();
  private volatile @Nullable WriteClock clock;

  void follow(WriteClock writes) {
    clock = writes;
  }

  @Nullable Slot find(QueryRun run, int shard, Encoder question, Encoder keys) {
    WriteClock writes = clock;
    if (writes == null || !run.mayReuse()) {
      return null;
    }
    HashValue128 key =
        hasher
            .hashStream()
            .putInt(shard)
            .putBytes(question.array(), 0, question.size())
            .putBytes(keys.array(), 0, keys.size())
            .get();
    if (!sightings.again(key.hashCode())) {
      return null;
    }
    Entry entry = entries.getIfPresent(key);
    return new Slot(
        key,
        entry != null
                && entry.version <= run.query().catalog().version()
                && writes.untouchedSince(entry.regions, entry.version)
            ? entry.reply
            : null);
  }

  void keep(Slot slot, byte[] reply, long version) {
    Footprint footprint = new Page(reply).footprint();
    if (footprint != null && !footprint.isTooLarge() && reply.length <= MAX_REPLY_BYTES) {
      entries.put(slot.key, new Entry(reply, footprint.regions(), version));
    }
  }
}
