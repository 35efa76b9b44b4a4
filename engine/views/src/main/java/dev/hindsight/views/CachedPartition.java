package dev.hindsight.views;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.core.Time;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition, and what it is worth. */
final class CachedPartition {
  final List<Term> key;
  final Partition partition;
  final long fillNanos;
  volatile long bytes;
  volatile long readAtNanos = Time.nanos();
  volatile int hits;

  /** The last rows that it gave alone, while it has not changed, and the parameters for them. */
  @Nullable Rows rows;

  Term[] rowsFor = {};

  CachedPartition(List<Term> key, Partition partition, long fillNanos) {
    this.key = key;
    this.partition = partition;
    this.fillNanos = fillNanos;
  }

  /** What it saves for each byte, going by how often and how lately it has been read. */
  double worth(long nowNanos) {
    return (double) fillNanos
        * (hits + 0.25)
        / (double) (bytes + 1)
        / (1 + (double) (nowNanos - readAtNanos) / 1e10);
  }

  long weigh() {
    return 200
        + Terms.bytesHeldBy(key)
        + partition.bytes()
        + (rows == null ? 0 : rows.packed().bytes().length);
  }
}
