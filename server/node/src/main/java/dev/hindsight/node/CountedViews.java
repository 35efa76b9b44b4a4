package dev.hindsight.node;

import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.ShardViews;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Counts how often queries open each shard, or the tables of each part. */
final class CountedViews implements ShardViews {
  private final ShardViews views;
  private final Map<Integer, LongAdder> opens = new ConcurrentHashMap<>();

  CountedViews(ShardViews views) {
    this.views = views;
  }

  @Override
  public CompletableFuture<? extends ShardView> open(
      int shard, long history, long version, long lastCommit) {
    opens.computeIfAbsent(shard, _ -> new LongAdder()).increment();
    return views.open(shard, history, version, lastCommit);
  }

  @Override
  public void served(int shard, long nanos) {
    views.served(shard, nanos);
  }

  Map<Integer, Long> counts() {
    return opens.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().sum()));
  }
}
