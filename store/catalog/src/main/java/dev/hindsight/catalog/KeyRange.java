package dev.hindsight.catalog;

import java.util.List;

/** The subjects whose {@linkplain Shard#keyOf key} is in {@code [fromKey, toKey)}. */
public record KeyRange(long fromKey, long toKey) {
  public static final KeyRange ALL = new KeyRange(0, Shard.KEY_COUNT);

  /** From one shard to another, with both. */
  public static KeyRange spanning(Shard first, Shard last) {
    return new KeyRange(first.fromKey(), last.toKey());
  }

  public boolean contains(Shard shard) {
    return shard.fromKey() >= fromKey && shard.toKey() <= toKey;
  }

  public boolean overlaps(KeyRange other) {
    return fromKey < other.toKey && other.fromKey < toKey;
  }

  /** Of all subjects. */
  public double share() {
    return (double) (toKey - fromKey) / Shard.KEY_COUNT;
  }

  /** A store's live shards that lie within it, in key order. */
  public List<Shard> shardsOf(Layout layout, int store) {
    return equals(ALL)
        ? layout.shardsOf(store)
        : layout.shardsOf(store).stream().filter(this::contains).toList();
  }
}
