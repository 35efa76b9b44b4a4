package dev.hindsight.operators.fragment;

import dev.hindsight.core.AttemptBudget;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses work that one event loop of a replica is far behind with. No gateway can tell that, since
 * each of many may have sent only a little of it. For that loop's thread.
 *
 * <p>The loop may be behind with one kind of work, or with many at once. Either way a newcomer may
 * be quick, so it is tried, and refused only when it proves not to be. Once tries keep failing, a
 * kind that is behind is refused on arrival, and others get a moment.
 */
final class Backlog {
  /** Fewer late runs of one kind say little about the next. */
  private static final int MANY_LATE = 4;

  /** With late runs of so many fragments, the loop is behind with all. */
  private static final int MANY_LATE_FRAGMENTS = 6;

  /** A run is late once it has taken one part in so many of the time that a newcomer has. */
  private static final int PARTS_OF_TIME_LEFT = 8;

  private static final long LEAST_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A run that has not computed for this long is waiting for its gateway. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** This often one of a kind is let in all the same, so that a query that waits gets its turn. */
  private static final long PROBE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long TRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MOMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A try ends in time for its gateway to refuse the query. */
  private static final long LONGEST_TRY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Runs that cost about the same. */
  private record Kind(Object fragment, int shard) {}

  /** The runs of one kind that have computed for more than a moment. */
  private static final class Line {
    final Set<Entry> runs = new HashSet<>();
    long quick;
    long admittedNanos = Time.nanos();
  }

  /** A run that was let in. Only its fiber may call. */
  final class Entry implements AutoCloseable {
    private final Kind kind;
    private final long startNanos = Time.nanos();
    final long lateNanos;
    private @Nullable Line line;
    private long quickBefore;
    private long computedNanos;
    private boolean isLong;
    private boolean judged;

    /** How long it may compute for while it is tried, and otherwise 0. */
    private long allowedNanos;

    private Entry(Kind kind, long millisLeft) {
      this.kind = kind;
      lateNanos =
          Math.max(
              LEAST_LATE_NANOS, TimeUnit.MILLISECONDS.toNanos(millisLeft) / PARTS_OF_TIME_LEFT);
    }

    /**
     * Notes that it has used up a page's time and has more to do, and says whether that page may
     * leave. A run that is being tried sends none, so that its refusal undoes nothing.
     *
     * @throws HindsightException {@code OVERLOADED} if it has failed its try
     */
    boolean computes() {
      computedNanos = Time.nanos();
      isLong = Fiber.isLong();
      if (!judged && !isLong && isBehindWithAll(this, computedNanos)) {
        allowedNanos = attemptBudget.tryTake() ? TRY_NANOS : MOMENT_NANOS;
      }
      judged = true;
      if (allowedNanos > 0) {
        boolean overdue = computedNanos - startNanos > LONGEST_TRY_NANOS;
        if (Fiber.usedNanos() > (overdue ? MOMENT_NANOS : allowedNanos)) {
          allowedNanos = 0;
          throw refusal();
        }
        return false;
      }
      if (line == null) {
        line = lines.computeIfAbsent(kind, _ -> new Line());
        line.runs.add(this);
        quickBefore = line.quick;
      }
      return true;
    }

    /** Notes that a page leaves, after which it is carried through. */
    void sendsPage() {
      judged = true;
      allowedNanos = 0;
    }

    private boolean isLateFor(Entry newcomer, long now) {
      return now - startNanos > newcomer.lateNanos && now - computedNanos < IDLE_NANOS;
    }

    @Override
    public void close() {
      if (allowedNanos == TRY_NANOS) {
        attemptBudget.giveBack();
      }
      if (line == null) {
        Line others = lines.get(kind);
        if (others != null && (allowedNanos > 0 || computedNanos == 0)) {
          others.quick++;
        }
      } else if (line.runs.remove(this) && line.runs.isEmpty()) {
        lines.remove(kind);
      }
    }
  }

  private final Map<Kind, Line> lines = new HashMap<>();
  private final AttemptBudget attemptBudget = new AttemptBudget(1);

  /**
   * Lets a run in.
   *
   * @throws HindsightException {@code OVERLOADED} if its kind is behind, and no try is left
   */
  Entry admit(Object fragment, int shard, long millisLeft) {
    Entry entry = new Entry(new Kind(fragment, shard), millisLeft);
    Line line = lines.get(entry.kind);
    long now = entry.startNanos;
    if (line == null) {
      return entry;
    }
    if (now - line.admittedNanos >= PROBE_NANOS || !isBehind(line, entry, now)) {
      line.admittedNanos = now;
    } else if (attemptBudget.tryTake()) {
      entry.judged = true;
      entry.allowedNanos = TRY_NANOS;
    } else {
      throw refusal();
    }
    return entry;
  }

  private static HindsightException refusal() {
    return new HindsightException(
        ErrorCode.OVERLOADED, "a store has too many requests like this one waiting");
  }

  /** Whether many are late, and fewer have ended quickly since the last of those began. */
  private static boolean isBehind(Line line, Entry newcomer, long now) {
    int late = 0;
    long quickBefore = 0;
    for (Entry run : line.runs) {
      if (run.isLateFor(newcomer, now)) {
        late++;
        quickBefore = Math.max(quickBefore, run.quickBefore);
      }
    }
    return late >= MANY_LATE && late > line.quick - quickBefore;
  }

  /** Long runs do not count, since they give way. */
  private boolean isBehindWithAll(Entry newcomer, long now) {
    return lines.size() >= MANY_LATE_FRAGMENTS
        && lines.values().stream()
                .flatMap(line -> line.runs.stream())
                .filter(run -> !run.isLong && run.isLateFor(newcomer, now))
                .map(run -> run.kind.fragment())
                .distinct()
                .count()
            >= MANY_LATE_FRAGMENTS;
  }
}
