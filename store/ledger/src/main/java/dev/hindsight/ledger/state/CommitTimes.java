package dev.hindsight.ledger.state;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.CommitNotes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * When each version was made: exactly for the latest entries, and before those for the last entry
 * of each second. They are limited by number, so no wrong clock ends one early.
 */
final class CommitTimes {
  static final int LEAST_EXACT = CommitNotes.EXACT_TIMES;

  /** A little more than the seconds of the seven days for which replicas keep changes. */
  static final int MOST_THINNED = 640_000;

  private long[] versions = new long[16];
  private long[] millis = new long[16];
  private int size;
  private int thinned;
  private long floor = -1;

  /** Whether it has the time of every version after this one. */
  boolean covers(long after) {
    return floor >= 0 && after >= floor;
  }

  /** Notes an entry that has led from one version to another, which may be the same. */
  void add(long before, long after, long entryMillis) {
    floor = floor < 0 ? before : floor;
    if (after > before) {
      append(after, entryMillis);
      if (size - thinned >= 2 * LEAST_EXACT) {
        thin();
      }
    }
  }

  private void append(long version, long time) {
    if (size == versions.length) {
      versions = Arrays.copyOf(versions, size + size / 4);
      millis = Arrays.copyOf(millis, versions.length);
    }
    versions[size] = version;
    millis[size++] = time;
  }

  private void thin() {
    int firstExact = size - LEAST_EXACT;
    for (int at = thinned; at < firstExact; at++) {
      if (millis[at] / 1000 != millis[at + 1] / 1000) {
        move(at, thinned++, 1);
      }
    }
    move(firstExact, thinned, LEAST_EXACT);
    if (thinned > MOST_THINNED) {
      floor = versions[thinned - MOST_THINNED - 1];
      move(thinned - MOST_THINNED, 0, MOST_THINNED + LEAST_EXACT);
      thinned = MOST_THINNED;
    }
    size = thinned + LEAST_EXACT;
  }

  private void move(int from, int to, int count) {
    System.arraycopy(versions, from, versions, to, count);
    System.arraycopy(millis, from, millis, to, count);
  }

  /** The first of those that the versions in a range have. */
  List<CommitNotes.Time> between(long after, long through, int most) {
    List<CommitNotes.Time> times = new ArrayList<>();
    int at = Math.abs(Arrays.binarySearch(versions, 0, size, after) + 1);
    for (long reached = after; reached < through && at < size && times.size() < most; at++) {
      reached = Math.min(versions[at], through);
      times.add(new CommitNotes.Time(reached, millis[at]));
    }
    return times;
  }

  void encode(Encoder out) {
    out.signed(floor).number(thinned).number(size);
    for (int at = 0; at < size; at++) {
      out.number(versions[at] - (at == 0 ? 0 : versions[at - 1]));
      out.signed(millis[at] - (at == 0 ? 0 : millis[at - 1]));
    }
  }

  void decode(Decoder in) {
    floor = in.signed();
    thinned = in.natural();
    long version = 0;
    long time = 0;
    for (int left = in.count(); left > 0; left--) {
      version += in.number();
      time += in.signed();
      append(version, time);
    }
  }
}
