package dev.hindsight.writer;

import java.util.HashMap;
import java.util.Map;

/**
 * The shards that are confirming this process's writes. Only those get writes that were not staged,
 * since such a write commits even if its store is dead, and its outcome is then unknown.
 * Thread-safe.
 */
final class AnsweringShards {
  private static final long REMEMBERED_MILLIS = 10_000;
  private static final long LONGEST_SILENCE_MILLIS = 500;

  /** By shard, until when it counts as answering. */
  private final Map<Integer, Long> untilMillis = new HashMap<>();

  /** Whether all of them answer. If so, each must confirm some write soon, or no longer counts. */
  synchronized boolean relyOn(int[] shards, long nowMillis) {
    for (int shard : shards) {
      if (untilMillis.getOrDefault(shard, nowMillis) <= nowMillis) {
        return false;
      }
    }
    for (int shard : shards) {
      untilMillis.merge(shard, nowMillis + LONGEST_SILENCE_MILLIS, Math::min);
    }
    return true;
  }

  synchronized void confirmed(int[] shards, long nowMillis) {
    for (int shard : shards) {
      untilMillis.put(shard, nowMillis + REMEMBERED_MILLIS);
    }
  }
}
