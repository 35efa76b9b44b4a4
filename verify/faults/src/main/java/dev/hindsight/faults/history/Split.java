package dev.hindsight.faults.history;

/** Two times between which the number of shards was seen to grow. */
public record Split(long after, long before) {}
