package dev.hindsight.gateway.sources;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Time;
import dev.hindsight.rdf.QuadDifference;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a source's refreshes have gone. Times are of this process's {@link ScaledTime}, and travel as
 * ages, so no clocks need agree.
 *
 * @param sequence orders the statuses of a source
 * @param fresh the last refresh that has succeeded, if one is known
 * @param failures how many have failed since
 * @param failure why the last of those did, or the empty string
 * @param endedNanos when the last refresh ended
 */
record SourceStatus(
    long sequence, @Nullable Fresh fresh, int failures, String failure, long endedNanos) {
  static final SourceStatus UNKNOWN = new SourceStatus(0, null, 0, "", 0);

  private static final Duration FIRST_RETRY = Duration.ofSeconds(10);

  /**
   * @param beganNanos the store has all that the source had by then
   * @param version the first that is known to have that content
   */
  record Fresh(long beganNanos, long version, QuadDifference.Counts counts) {}

  SourceStatus succeeded(Fresh now, long nowNanos) {
    return new SourceStatus(nextSequence(), now, 0, "", nowNanos);
  }

  SourceStatus failed(String why, long nowNanos) {
    return new SourceStatus(nextSequence(), fresh, failures + 1, why, nowNanos);
  }

  /** The time of day lets a gateway that has missed some statuses outrank them all the same. */
  private long nextSequence() {
    return Math.max(sequence + 1, Time.epochMillis());
  }

  /** The age of the store's data, or null if no refresh is known. */
  @Nullable Duration age(long nowNanos) {
    return fresh == null ? null : Duration.ofNanos(nowNanos - fresh.beganNanos);
  }

  boolean isOlderThan(Duration limit, long nowNanos) {
    Duration age = age(nowNanos);
    return age == null || age.compareTo(limit) > 0;
  }

  /** After a failure the wait doubles, up to the interval. */
  boolean isDue(Duration interval, long nowNanos) {
    if (failures == 0) {
      return isOlderThan(interval, nowNanos);
    }
    long retryNanos = FIRST_RETRY.toNanos() << Math.min(failures - 1, 20);
    return nowNanos - endedNanos >= Math.min(retryNanos, interval.toNanos());
  }

  void encode(Encoder out, long nowNanos) {
    out.number(sequence).bool(fresh != null);
    if (fresh != null) {
      out.signed(nowNanos - fresh.beganNanos).number(fresh.version);
      out.number(fresh.counts.wanted()).number(fresh.counts.deleted()).number(fresh.counts.added());
    }
    out.number(failures).string(failure).signed(nowNanos - endedNanos);
  }

  /** Reads what was encoded no earlier than a time. So on its way it can only grow older. */
  static SourceStatus decode(Decoder in, long thenNanos) {
    long sequence = in.number();
    Fresh fresh =
        in.bool()
            ? new Fresh(
                thenNanos - in.signed(),
                in.number(),
                new QuadDifference.Counts(in.number(), in.number(), in.number()))
            : null;
    return new SourceStatus(sequence, fresh, in.natural(), in.string(), thenNanos - in.signed());
  }
}
