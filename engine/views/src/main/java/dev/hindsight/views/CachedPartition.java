package dev.hindsight.views;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.core.Time;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition, and what it is worth. */
final class CachedPartition {
  final List<Term> key;

  /** The parameters of the query that it was filled for. */
  final Term[] parameters;

  final Partition partition;
  final long fillNanos;

  /** Whether it was filled before any query came for it. */
  final boolean ahead;

  volatile long bytes;
  volatile long readAtNanos = Time.nanos();
  volatile int hits;

  /** The last rows that it gave alone, while it has not changed, and the parameters for them. */
  @Nullable Rows rows;

  Term[] rowsFor = {};

  CachedPartition(
      List<Term> key, Term[] parameters, Partition partition, long fillNanos, boolean ahead) {
    this.parameters = parameters;
    this.ahead = ahead;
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
        + Terms.bytesHeldBy(Arrays.asList(parameters))
        + partition.bytes()
        + (rows == null ? 0 : rows.packed().bytes().length);
  }
}
