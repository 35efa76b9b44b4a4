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
 * @param failure why the last of those did. If there are none, a note on the success, or the empty
 *     string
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
  record Fresh(long beganNanos, long version, QuadDifference.Counts counts) {
    /** The version of a refresh that another cluster made, whose data this one was given. */
    static final long INHERITED = 0;
  }

  SourceStatus succeeded(Fresh now, String note, long nowNanos) {
    return new SourceStatus(nextSequence(), now, 0, note, nowNanos);
  }

  /**
   * @param begun the {@link #nextSequence} from when the refresh began. So a gateway that has lost
   *     the source since does not outrank the one that took it
   */
  SourceStatus failed(long begun, String why, long nowNanos) {
    return merge(new SourceStatus(begun, fresh, failures + 1, why, nowNanos));
  }

  /** The later outcome, with the latest success that either knows of. */
  SourceStatus merge(SourceStatus other) {
    SourceStatus later = other.sequence > sequence ? other : this;
    boolean fresher =
        other.fresh != null && (fresh == null || other.fresh.beganNanos - fresh.beganNanos > 0);
    return new SourceStatus(
        later.sequence,
        fresher ? other.fresh : fresh,
        later.failures,
        later.failure,
        later.endedNanos);
  }

  /** The time of day lets a gateway that has missed some statuses outrank them all the same. */
  long nextSequence() {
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
      return isOlderThan(interval, nowNanos) || (fresh != null && fresh.version == Fresh.INHERITED);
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
