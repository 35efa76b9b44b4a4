package dev.hindsight.wire;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Shares one loop between its long fibers and everything else. The long fibers get one slice in
 * each turn of the loop, however many they are. While the loop has short fibers too, the long ones
 * get a tenth of its time and rest for the remainder, which leaves the core to others. Fibers that
 * have used up a slice but are not yet long go one at a time too, and never rest. The youngest and
 * the eldest alternate, so that neither a small query waits for a large one, nor does a stream of
 * small ones starve it.
 *
 * <p>Once fibers have had a few milliseconds of a turn, those that wake queue for the next. So a
 * loop that is behind still reads its sockets, and its delay is here, where a timer can see it. The
 * eldest go first, so that a request of many steps does not wait out that delay at each. Only the
 * loop's thread may call.
 */
final class LoopShare {
  private static final long LEAST_SLICE_NANOS = 100_000;
  private static final long MOST_SLICE_NANOS = 20_000_000;
  private static final int REST_PER_WORK = 9;
  private static final long TURN_NANOS = 4_000_000;

  /** After this long between two fibers, the loop has most likely looked at its sockets. */
  private static final long GAP_NANOS = 200_000;

  /** Long fibers do not rest once no short one has run for this long. */
  private static final long STILL_NANOS = 20_000_000;

  private static final long MOST_REST_NANOS = 50_000_000;
  private static final FastThreadLocal<LoopShare> OWN = new FastThreadLocal<>();

  private record Ready(long bornNanos, Runnable step) implements Comparable<Ready> {
    @Override
    public int compareTo(Ready other) {
      return Long.signum(bornNanos - other.bornNanos);
    }
  }

  private record Young(long usedNanos, long number, Runnable slice) {}

  private final EventExecutor loop;
  private final TreeSet<Young> young =
      new TreeSet<>(Comparator.comparingLong(Young::usedNanos).thenComparingLong(Young::number));
  private long youngAdded;
  private boolean eldestNext;
  private boolean youngDue;
  private final PriorityQueue<Ready> ready = new PriorityQueue<>();
  private boolean readyDue;
  private long spentNanos;
  private long ranUntilNanos;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  private long shortRanNanos = System.nanoTime() - STILL_NANOS;
  private long sliceEndNanos;
  private long restNanos;
  private long sliceNanos = LEAST_SLICE_NANOS;
  private boolean due;

  private LoopShare(EventExecutor loop) {
    this.loop = loop;
  }

  static LoopShare of(EventExecutor loop) {
    LoopShare turns = OWN.getIfExists();
    if (turns == null) {
      turns = new LoopShare(loop);
      OWN.set(turns);
    }
    return turns;
  }

  void ran(long fromNanos, long untilNanos, boolean isLong) {
    shortRanNanos = isLong ? shortRanNanos : untilNanos;
    spentNanos = (fromNanos - ranUntilNanos > GAP_NANOS ? 0 : spentNanos) + untilNanos - fromNanos;
    ranUntilNanos = untilNanos;
  }

  boolean hasShortWork(long now) {
    return now - shortRanNanos < STILL_NANOS;
  }

  boolean isSpent() {
    return readyDue || spentNanos > TURN_NANOS;
  }

  /** Runs a step after those of older fibers. */
  void addReady(long bornNanos, Runnable step) {
    ready.add(new Ready(bornNanos, step));
    if (!readyDue) {
      readyDue = true;
      loop.schedule(this::runReady, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runReady() {
    long start = System.nanoTime();
    try {
      do {
        ready.remove().step().run();
      } while (!ready.isEmpty() && ranUntilNanos - start < TURN_NANOS);
    } finally {
      spentNanos = 0;
      readyDue = !ready.isEmpty();
      if (readyDue) {
        loop.schedule(this::runReady, 0, TimeUnit.NANOSECONDS);
      }
    }
  }

  /** How long the long fiber that is running may go on. */
  long sliceNanos() {
    return sliceNanos;
  }

  /** Runs a slice when its turn comes. */
  void add(Runnable slice) {
    waiting.add(slice);
    if (!due) {
      due = true;
      sliceEndNanos = System.nanoTime();
      restNanos = 0;
      lookAfter(0);
    }
  }

  /** Runs a slice of a fiber that has computed for this long so far. */
  void addYoung(long usedNanos, Runnable slice) {
    young.add(new Young(usedNanos, youngAdded++, slice));
    scheduleYoung();
  }

  private void scheduleYoung() {
    if (!youngDue && !young.isEmpty()) {
      youngDue = true;
      long since = System.nanoTime();
      loop.schedule(() -> runYoung(since), 0, TimeUnit.NANOSECONDS);
    }
  }

  /** Takes as long as the rest of the turn took, so that a busy loop does not starve them. */
  private void runYoung(long sinceNanos) {
    long start = System.nanoTime();
    try {
      do {
        eldestNext = !eldestNext;
        (eldestNext ? young.removeLast() : young.removeFirst()).slice().run();
      } while (!young.isEmpty() && System.nanoTime() - start < start - sinceNanos);
    } finally {
      youngDue = false;
      scheduleYoung();
    }
  }

  private void look() {
    long now = System.nanoTime();
    long restedNanos = now - sliceEndNanos;
    if (hasShortWork(now) && restedNanos < restNanos) {
      lookAfter(restNanos - restedNanos);
      return;
    }
    // A busy loop's turns are few, so the slice grows to keep the long fibers' share.
    sliceNanos =
        Math.clamp((restedNanos - restNanos) / REST_PER_WORK, LEAST_SLICE_NANOS, MOST_SLICE_NANOS);
    try {
      do {
        waiting.remove().run();
      } while (!waiting.isEmpty() && System.nanoTime() - now < sliceNanos);
    } finally {
      sliceEndNanos = System.nanoTime();
      restNanos = Math.min(REST_PER_WORK * (sliceEndNanos - now), MOST_REST_NANOS);
      due = !waiting.isEmpty();
      if (due) {
        lookAfter(0);
      }
    }
  }

  /** A scheduled task, unlike a plain one, lets the loop read its sockets first. */
  private void lookAfter(long nanos) {
    loop.schedule(this::look, nanos, TimeUnit.NANOSECONDS);
  }
}
