package dev.hindsight.wire;

import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The fibers that wait for one event loop, or are about to. A loop has two such backlogs: the light
 * fibers of its first two levels, and the slow ones of the third. They are counted apart since a
 * light newcomer does not wait for slow ones. Long fibers give way to both, and count in neither.
 * For that loop's thread.
 */
public final class LoopBacklog {
  /** A shorter wait in the queue may be one pause of the process, and says little. */
  static final long TELLING_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A newcomer is not expected to wait more than so many times as long as the eldest has. */
  private static final int MOST_GROWTH = 4;

  /** Fibers that are away for longer than this are held up, and no longer just on their way. */
  private static final long LONGEST_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Until so many fibers have ended on a loop, its code is cold and their costs are unknown. */
  private static final int COLD_FIBERS = 512;

  /** What a fiber is then taken to cost, on a core of its own. */
  private static final long COLD_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

  private static final double LEAST_CORE_SHARE = 0.15;

  /** One share's part of a backlog. */
  static final class Part {
    /** Its usual cost follows the fibers of about so much work, within these numbers. */
    private static final long REMEMBERED_NANOS = 100_000_000;

    private static final int LEAST_REMEMBERED = 32;
    private static final int MOST_REMEMBERED = 512;

    /** What one of its fibers takes before it ends or leaves the backlog. */
    long usualNanos;

    /** How many of its fibers have ended. */
    long ended;

    private int pending;
    private long pendingNanos;

    /** Its fibers that are ready, in the order in which they became so. */
    private final LinkedHashSet<ScheduledFiber> ready = new LinkedHashSet<>();

    /** One fiber that met a pause must not make the whole queue behind it look dear. */
    void learn(long heldNanos, long usedNanos) {
      long nanos =
          ended++ == 0
              ? heldNanos
              : Math.min(heldNanos, Math.max(usedNanos, LEAST_REMEMBERED * usualNanos));
      int remembered =
          Math.clamp(REMEMBERED_NANOS / (usualNanos + 1), LEAST_REMEMBERED, MOST_REMEMBERED);
      usualNanos +=
          (Math.min(nanos, RunQueue.LONG_NANOS) - usualNanos) / Math.min(remembered, ended);
    }
  }

  private final boolean slow;
  private final DoubleSupplier coreShare;
  private int pending;
  private long pendingNanos;
  private int pendingShares;
  private long ended;

  /**
   * The fibers in the backlog that are not ready yet: how many, their work, and the sum of when
   * they left.
   */
  private int away;

  private long awayNanos;
  private long leftAtNanos;

  LoopBacklog(boolean slow, DoubleSupplier coreShare) {
    this.coreShare = coreShare;
    this.slow = slow;
  }

  private Part partOf(ClientShare share) {
    return slow ? share.slow : share.light;
  }

  boolean isCold() {
    return ended < COLD_FIBERS;
  }

  public int count() {
    return pending;
  }

  /**
   * The time that they are expected to take. A loop that keeps up has as much work away, on a trip
   * such as that for a snapshot, as it does during the trip. That much delays nobody.
   */
  public long nanos(long now) {
    // They left one after another, so the first has been away for twice the mean.
    long tripNanos = away == 0 ? 0 : 2 * (away * now - leftAtNanos) / away;
    return pendingNanos - Math.clamp(tripNanos, 0, Math.min(awayNanos, LONGEST_TRIP_NANOS));
  }

  /** How many of them would go before another of this share. */
  public int aheadOf(ClientShare share) {
    return (int) Math.min(pending, (long) partOf(share).pending * pendingShares);
  }

  /** For how long that one would wait. */
  public long waitNanos(ClientShare share, long now) {
    long ownNanos = partOf(share).pendingNanos;
    long fair = Math.max(Math.min(nanos(now), ownNanos * pendingShares), coldWaitNanos(share));
    long limited = (long) ((double) ownNanos / share.account.cores());
    return Math.max(
        Math.max(fair, limited + share.account.debtNanos(now)), waitByEldest(share, now));
  }

  /** A lack of cores counts twice, since it also keeps the compilers from warming the code. */
  private long coldWaitNanos(ClientShare share) {
    if (!isCold()) {
      return 0;
    }
    double ofCore = Math.max(LEAST_CORE_SHARE, coreShare.getAsDouble());
    return (long) ((double) (aheadOf(share) * COLD_NANOS) / (ofCore * ofCore));
  }

  /**
   * A share's wait, judged by what its eldest fibers have met. Costs are learnt only as fibers end,
   * and leave out all else that the loop does, so a new or starved process is far slower than they
   * say.
   */
  public long waitByEldest(ClientShare share, long now) {
    Part part = partOf(share);
    if (part.ready.isEmpty()) {
      return 0;
    }
    // The eldest go first, so those that come back from a stalled store starve the others.
    return Math.max(
        waitBehind(part.ready.getFirst(), part, now),
        Math.max(
            waitBehind(share.ready.get(slow ? RunQueue.SLOW : 0).peek(), part, now),
            waitBehind(share.ready.get(slow ? RunQueue.OVERDUE : 1).peek(), part, now)));
  }

  /** A backlog that holds more than have ended while a fiber waited has grown. */
  private long waitBehind(@Nullable ScheduledFiber eldest, Part part, long now) {
    if (eldest == null) {
      return 0;
    }
    long waited = eldest.queuedNanos + now - eldest.readyNanos;
    long ended = part.ended - (slow ? eldest.slowEndedBefore : eldest.endedBefore);
    double growth = Math.clamp(part.pending / (1.0 + ended), 1, MOST_GROWTH);
    return waited > TELLING_WAIT_NANOS ? (long) ((double) waited * growth) : 0;
  }

  /** Counts a fiber that is ready, until its next step. */
  void add(ScheduledFiber fiber) {
    expect(fiber);
    partOf(fiber.share).ready.add(fiber);
  }

  /** One that has taken long will again. */
  private void expect(ScheduledFiber fiber) {
    long used = Math.max(1, fiber.usedNanos);
    fiber.backlog = this;
    fiber.expectedNanos = Math.max(partOf(fiber.share).usualNanos - used, used);
    tally(fiber, 1);
  }

  /** Hears that a fiber has ended, and for how long it held the loop while it counted here. */
  void learn(ScheduledFiber fiber, long heldNanos) {
    partOf(fiber.share).learn(heldNanos, fiber.usedNanos);
    ended += fiber.pace.hasDeadline() ? 1 : 0;
  }

  /** Counts one that will be ready soon. */
  void addAway(ScheduledFiber fiber, long now) {
    expect(fiber);
    fiber.isAway = true;
    fiber.leftAtNanos = now;
    countAway(fiber, 1);
  }

  void remove(ScheduledFiber fiber) {
    if (fiber.isAway) {
      fiber.isAway = false;
      countAway(fiber, -1);
    } else {
      partOf(fiber.share).ready.remove(fiber);
    }
    tally(fiber, -1);
    fiber.backlog = null;
  }

  private void countAway(ScheduledFiber fiber, int sign) {
    away += sign;
    awayNanos += sign * fiber.expectedNanos;
    leftAtNanos += sign * fiber.leftAtNanos;
  }

  private void tally(ScheduledFiber fiber, int sign) {
    Part part = partOf(fiber.share);
    pendingShares += Integer.signum(part.pending + sign) - Integer.signum(part.pending);
    part.pending += sign;
    part.pendingNanos += sign * fiber.expectedNanos;
    pending += sign;
    pendingNanos += sign * fiber.expectedNanos;
  }
}
