package dev.hindsight.replica;

/**
 * How large one replica is.
 *
 * @param bytes of its data, and of the loads that have yet to commit
 * @param inRange false while it still has the other half of the shard that it was split from
 */
public record ShardSize(int shard, long bytes, boolean serving, boolean inRange) {}
