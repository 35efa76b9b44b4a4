package dev.hindsight.operators.fragment;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses work that a replica is far behind with. No gateway can tell that, since each of many may
 * have sent only a little of it.
 *
 * <p>Each kind of work is judged apart, so that long scans shut out no look-ups. All work of one
 * kind must come on one thread.
 */
final class Backlog {
  /** Fewer late runs than this say little about the next. */
  private static final int MANY_LATE = 4;

  /** A run is late once it has taken one part in so many of the time that a newcomer has. */
  private static final int PARTS_OF_TIME_LEFT = 8;

  private static final long LEAST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A run that has not computed for this long is waiting for its gateway. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** This often one is let in all the same, since with other constants it may be quick. */
  private static final long PROBE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The runs of one kind that have computed for more than a moment. */
  private static final class Line {
    final Set<Entry> runs = new HashSet<>();
    long quick;
    long admittedNanos = System.nanoTime();
  }

  /** A run that was let in. */
  final class Entry implements AutoCloseable {
    private final Object kind;
    private final long startNanos;
    private @Nullable Line line;
    private long quickBefore;
    private long computedNanos;

    private Entry(Object kind, long startNanos) {
      this.kind = kind;
      this.startNanos = startNanos;
    }

    /** Notes that it has used up a page's time, and has more to do. */
    void computes() {
      computedNanos = System.nanoTime();
      if (line == null) {
        line = lines.computeIfAbsent(kind, _ -> new Line());
        line.runs.add(this);
        quickBefore = line.quick;
      }
    }

    @Override
    public void close() {
      if (line == null) {
        Line others = lines.get(kind);
        if (others != null) {
          others.quick++;
        }
      } else if (line.runs.remove(this) && line.runs.isEmpty()) {
        lines.remove(kind);
      }
    }
  }

  private final Map<Object, Line> lines = new ConcurrentHashMap<>();

  /**
   * Lets a run in.
   *
   * @throws HindsightException {@code OVERLOADED} if many of its kind are late, and fewer have
   *     ended quickly since the last of those began
   */
  Entry admit(Object kind, long millisLeft) {
    long now = System.nanoTime();
    Line line = lines.get(kind);
    if (line != null) {
      long lateNanos =
          Math.max(
              LEAST_LATE_NANOS, TimeUnit.MILLISECONDS.toNanos(millisLeft) / PARTS_OF_TIME_LEFT);
      if (now - line.admittedNanos < PROBE_NANOS && isBehind(line, lateNanos, now)) {
        throw new HindsightException(
            ErrorCode.OVERLOADED, "a store has too many requests like this one waiting");
      }
      line.admittedNanos = now;
    }
    return new Entry(kind, now);
  }

  private static boolean isBehind(Line line, long lateNanos, long now) {
    int late = 0;
    long quickBefore = 0;
    for (Entry run : line.runs) {
      if (now - run.startNanos > lateNanos && now - run.computedNanos < IDLE_NANOS) {
        late++;
        quickBefore = Math.max(quickBefore, run.quickBefore);
      }
    }
    return late >= MANY_LATE && late > line.quick - quickBefore;
  }
}
