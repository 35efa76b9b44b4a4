package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.CommitNotes;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Where a time of day falls among a chain's writes. It refuses if their dates cannot tell. */
final class TimeCut {
  /** Dates may be rounded by so much. */
  private static final Duration ROUNDING = Duration.ofSeconds(1);

  /** A backup's request reaches the cluster within this time. */
  static final Duration DELAY = Duration.ofMinutes(1);

  private final long through;
  private final Instant wanted;
  private Instant lastTaken = Instant.MIN;
  private Instant highestTaken = Instant.EPOCH;
  private @Nullable Instant firstLeft;

  TimeCut(long through, Instant wanted) {
    this.through = through;
    this.wanted = wanted;
  }

  /** Whether the next write was committed by the wanted time. */
  boolean takes(long version, Instant time) {
    if (!time.isAfter(wanted)) {
      lastTaken = time;
      highestTaken = time.isAfter(highestTaken) ? time : highestTaken;
      return true;
    }
    if (through - version >= CommitNotes.EXACT_TIMES) {
      requireUnrounded(time);
    }
    firstLeft = time;
    return false;
  }

  /** The date of the last write that was taken, or 0. */
  long lastMillis() {
    return lastTaken.equals(Instant.MIN) ? 0 : lastTaken.toEpochMilli();
  }

  /** Writes that were old when they were saved all have the last time of their second. */
  private void requireUnrounded(Instant left) {
    long second = wanted.getEpochSecond();
    Usage.require(
        wanted.getNano() == 0
            || left.getEpochSecond() > second
            || lastTaken.getEpochSecond() == second,
        "the backup may have the times of that second's writes only rounded; give --to %s or %s, or a version"
            .formatted(Instant.ofEpochSecond(second), Instant.ofEpochSecond(second + 1)));
  }

  /** Refuses the cut after a version if other dates show that one beside it was wrong. */
  void confirm(ChainReader reader, long version) throws IOException {
    if (wanted.equals(Instant.MAX)) {
      return;
    }
    Instant saved = Instant.ofEpochMilli(reader.chain.head().millis());
    Instant base = Instant.ofEpochMilli(reader.chain.base().millis());
    require(
        lastTaken.equals(Instant.MIN)
            || (lastTaken.isAfter(highestTaken.minus(ROUNDING))
                && lastTaken.isAfter(base.minus(DELAY))),
        version,
        "its date, %s, is before an earlier version's".formatted(lastTaken));
    Instant left = firstLeft;
    if (left == null) {
      require(saved.isBefore(Time.now().plus(DELAY)), version, "the backup is dated " + saved);
      return;
    }
    String next = "the next write is dated " + left;
    require(left.isBefore(saved.plus(DELAY)), version, next + ", but was saved by " + saved);
    try {
      reader.read(
          version,
          through,
          new Source.Visitor() {
            @Override
            public boolean takes(long later, Instant time) {
              if (!time.isAfter(wanted) || time.isBefore(left.minus(ROUNDING))) {
                throw wrongClock(version, "%s, but version %d %s".formatted(next, later, time));
              }
              return true;
            }

            @Override
            public void line(ChangeLine line) {}
          });
    } catch (Damaged _) {
      // None of those writes is needed.
    }
  }

  private static void require(boolean holds, long version, String sign) {
    if (!holds) {
      throw wrongClock(version, sign);
    }
  }

  private static RuntimeException wrongClock(long version, String sign) {
    return Usage.error(
        "a clock was wrong, so that time may not fall just after version %d: %s; give --to a version"
            .formatted(version, sign));
  }
}
