package dev.hindsight.gateway.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.stream.IntStream;

/**
 * A histogram of microseconds, with four buckets to each doubling. It holds only the buckets
 * between its least and greatest value, so one takes about a hundred bytes.
 */
final class Durations {
  private static final int PER_DOUBLING = 4;

  private int first;
  private int[] counts = {};

  void add(long micros) {
    // The two bits after the highest one choose among a doubling's buckets.
    long scaled = PER_DOUBLING * Math.clamp(micros, 1, 1L << 40);
    int shift = Long.SIZE - 3 - Long.numberOfLeadingZeros(scaled);
    add(PER_DOUBLING * shift + (int) (scaled >> shift) - PER_DOUBLING, 1);
  }

  private void add(int bucket, int count) {
    if (counts.length == 0) {
      first = bucket;
    }
    if (bucket < first || bucket >= first + counts.length) {
      int lowest = Math.min(first, bucket);
      int[] wider = new int[Math.max(first + counts.length, bucket + 1) - lowest];
      System.arraycopy(counts, 0, wider, first - lowest, counts.length);
      first = lowest;
      counts = wider;
    }
    counts[bucket - first] =
        (int) Math.min(Integer.MAX_VALUE, (long) counts[bucket - first] + count);
  }

  void addAll(Durations other) {
    for (int at = 0; at < other.counts.length; at++) {
      add(other.first + at, other.counts[at]);
    }
  }

  private static double lowest(int bucket) {
    return Math.scalb(1 + (double) (bucket % PER_DOUBLING) / PER_DOUBLING, bucket / PER_DOUBLING);
  }

  long count() {
    return IntStream.of(counts).asLongStream().sum();
  }

  /** The microseconds below which this share of the values lie; 0 if there are none. */
  double quantile(double share) {
    double left = share * count();
    for (int at = 0; at < counts.length; left -= counts[at++]) {
      if (counts[at] > 0 && left <= counts[at]) {
        return lowest(first + at)
            + (lowest(first + at + 1) - lowest(first + at)) * left / counts[at];
      }
    }
    return 0;
  }

  /** The sum of the values' logarithms, in which one stall counts for little. */
  double sumOfLogarithms() {
    return IntStream.range(0, counts.length)
        .mapToDouble(at -> counts[at] * Math.log(lowest(first + at)))
        .sum();
  }

  void encode(Encoder out) {
    out.number(first).list(IntStream.of(counts).boxed().toList(), (_, count) -> out.number(count));
  }

  void addEncoded(Decoder in) {
    int bucket = in.natural();
    for (int left = in.count(); left > 0; left--) {
      add(bucket++, in.natural());
    }
  }
}
