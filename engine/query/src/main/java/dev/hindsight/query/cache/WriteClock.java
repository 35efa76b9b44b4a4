package dev.hindsight.query.cache;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Region;
import dev.hindsight.operators.Footprint;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;

/**
 * For each region of a {@link Footprint}, a version at or after its last write. One thread at a
 * time writes.
 *
 * <p>A bucket names the eight of its regions that were written last, each by a tag and a version.
 * Any other region was last written no later than the oldest of those. An answer has hundreds of
 * regions, so one region's write must almost never be taken for another's.
 */
final class WriteClock {
  private static final int WAYS = 8;
  private static final int TAG_BITS = 19;
  private static final long TAG_MASK = (1L << TAG_BITS) - 1;
  private static final long MAX_VERSION = Long.MAX_VALUE >>> TAG_BITS;

  /** Each is a version above a tag, so the oldest is the least. */
  private final AtomicLongArray slots;

  private final int buckets;

  /** Anything may have been written at this version. */
  private volatile long floor = Long.MAX_VALUE;

  /** By store, what is mixed into the digests of its regions. */
  private final long[] salts;

  /** Regions that the writing thread is about to touch. */
  private final long[] digests = new long[32];

  private int digestCount;

  /** One that does not tell stores apart. */
  WriteClock(int bytes) {
    this(bytes, new long[Store.MAX_STORES]);
  }

  /** One that does. No client can know which regions of two stores share a bucket. */
  static WriteClock byStore(int bytes) {
    return new WriteClock(bytes, new SecureRandom().longs(Store.MAX_STORES).toArray());
  }

  private WriteClock(int bytes, long[] salts) {
    this.salts = salts;
    buckets = bytes / (WAYS * Long.BYTES);
    slots = new AtomicLongArray(buckets * WAYS);
  }

  void touchAll(long version) {
    floor = version;
  }

  void touch(CommitRecord record, long version) {
    if (version > MAX_VERSION) {
      touchAll(version);
      return;
    }
    for (long rest = record.wholeStores(); rest != 0; rest &= rest - 1) {
      int store = Long.numberOfTrailingZeros(rest);
      touch(Dependence.wholeStore(store), store, version);
    }
    for (CommitRecord.Effect effect : record.effects()) {
      Predicate<Region> touching =
          region -> {
            // One with both ends has its subject's digest.
            if (region.subject() == Region.ANY || region.object() == Region.ANY) {
              gather(region.digest() ^ salts[effect.store()], version);
            }
            return false;
          };
      effect.touchesAny(effect.region(), touching);
      effect.touchesAny(Region.of(null, null, null), touching);
    }
    touchGathered(version);
  }

  private void gather(long region, long version) {
    if (digestCount == digests.length) {
      touchGathered(version);
    }
    digests[digestCount++] = region;
  }

  private void touchGathered(long version) {
    for (int i = 0; i < digestCount; i++) {
      fetch(digests[i]);
    }
    for (int i = 0; i < digestCount; i++) {
      touch(digests[i], version);
    }
    digestCount = 0;
  }

  /** Without branches between them, such reads wait for memory all at once. */
  private void fetch(long region) {
    long _ = slots.getOpaque(first(region)) + slots.getOpaque(first(region) + WAYS - 1);
  }

  void touch(Region region, int store, long version) {
    touch(region.digest() ^ salts[store], version);
  }

  /** Whether none of some stores has written the regions after a version. */
  boolean untouchedIn(long stores, long[] regions, long version) {
    long[] salted = new long[regions.length];
    for (; stores != 0; stores &= stores - 1) {
      long salt = salts[Long.numberOfTrailingZeros(stores)];
      Arrays.setAll(salted, at -> regions[at] ^ salt);
      if (!untouchedSince(salted, version)) {
        return false;
      }
    }
    return floor <= version;
  }

  boolean untouchedSince(long[] regions, long version) {
    for (long region : regions) {
      fetch(region);
    }
    for (long region : regions) {
      // In this order, a write that is pushed out during the first look shows in the second.
      if (names(region, version) || !reachesBack(region, version)) {
        return false;
      }
    }
    return floor <= version;
  }

  /** Whether the region's bucket has a write to it after a version. */
  private boolean names(long region, long version) {
    for (int way = 0, first = first(region); way < WAYS; way++) {
      long slot = slots.getAcquire(first + way);
      if (hasTag(slot, region) && slot >>> TAG_BITS > version) {
        return true;
      }
    }
    return false;
  }

  /** Whether the region's bucket has forgotten no write after a version. */
  private boolean reachesBack(long region, long version) {
    for (int way = 0, first = first(region); way < WAYS; way++) {
      if (slots.getAcquire(first + way) >>> TAG_BITS <= version) {
        return true;
      }
    }
    return false;
  }

  void touch(long region, long version) {
    int first = first(region);
    int chosen = first;
    for (int at = first; at < first + WAYS; at++) {
      if (hasTag(slots.getPlain(at), region)) {
        chosen = at;
        break;
      }
      chosen = slots.getPlain(at) < slots.getPlain(chosen) ? at : chosen;
    }
    slots.setRelease(chosen, version << TAG_BITS | tag(region));
  }

  private int first(long region) {
    return WAYS * (int) (((region >>> Integer.SIZE) * buckets) >>> Integer.SIZE);
  }

  private static boolean hasTag(long slot, long region) {
    return (slot & TAG_MASK) == tag(region);
  }

  private static long tag(long region) {
    return region >>> (Integer.SIZE - TAG_BITS) & TAG_MASK;
  }
}
