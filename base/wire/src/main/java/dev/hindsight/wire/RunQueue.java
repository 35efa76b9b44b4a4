package dev.hindsight.wire;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Shares one event loop among its fibers: a multilevel feedback queue.
 *
 * <p>A fiber sinks a level once it has computed for 1, 10 and 100 ms. Of the levels that have work,
 * each gets twice the time of the next, and one that is alone gets all of it. Within a level,
 * {@link ClientShare}s get equal time. A share's eldest fiber goes first, so that few are half
 * done, but its long ones take turns.
 *
 * <p>A fiber of the first level runs at once while none waits. After a few milliseconds of those,
 * the rest queue. So a loop that is behind still reads its sockets, and its backlog is here, where
 * it can be counted.
 *
 * <p>What a loop does between two turns, such as refusing requests, may take far longer than a
 * turn. So once light fibers have waited for long, a turn lasts as long as the gap before it.
 *
 * <p>Light queries also need cores in the kernel and in other processes. So on a machine that has
 * none idle, long fibers rest, the more so the busier the loop is with light ones. A step that only
 * ends because its slice is over asks nothing of others, so it does not count for that. Nor does
 * the work of a request that has proved to be {@linkplain Fiber#hasComputedMuch mostly
 * computation}, on any node.
 *
 * <p>On a starved loop the lower levels get next to nothing, and a request that was let in must
 * still end in time. So a fiber that is behind its {@link Pace} leaves them for a line that has as
 * much time as the first level, and in which a share's earliest deadline goes first. While the loop
 * is short of its core, that line has twice as much, and takes every slow fiber that will no longer
 * be refused. So it is the newcomers that wait, and those can still be refused.
 *
 * <p>Only the loop's thread may call, unless a method says otherwise.
 */
public final class RunQueue {
  static final int LEVELS = 4;
  static final int LONG = LEVELS - 1;

  /** The levels before this one are the light ones. */
  static final int SLOW = LONG - 1;

  /** The lines are the levels, and then this one. */
  static final int OVERDUE = LEVELS;

  static final int LINES = OVERDUE + 1;

  /** A fiber that has computed for this long is at the last level. */
  public static final long LONG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long TURN_NANOS = 4_000_000;
  private static final long SHORT_TURN_NANOS = 1_000_000;

  private static final long LONGEST_TURN_NANOS = 50_000_000;

  /** After this long between two fibers, the loop has most likely looked at its sockets. */
  private static final long GAP_NANOS = 200_000;

  private static final long SLICE_NANOS = 500_000;

  /**
   * A light query meets a slice under way at each of its steps. A starved loop keeps its usual
   * slices, since its light queries wait far longer for the core, and each turn costs time.
   */
  private static final long CROWDED_SLICE_NANOS = 150_000;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long REMEMBERED_NANOS = 10 * WINDOW_NANOS;

  /** Only slow fibers show that a loop is starved, so the sign must last until the next comes. */
  private static final long STARVED_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Long fibers leave light ones so many times what those take of the loop itself. */
  private static final double HEADROOM = 6;

  private static final double LEAST_LONG_SHARE = 0.1;

  /** With more light work than this, a loop has no core to lend. */
  private static final double MOST_IDLE_LOAD = 0.2;

  /** Refusing light work helps late fibers only where it takes more of the loop than this. */
  private static final double RATIONED_LOAD = 1.0 / 3;

  private static final int MOST_GUESTS = 1024;

  private static final FastThreadLocal<RunQueue> OWN = new FastThreadLocal<>();
  private static final Map<EventExecutor, RunQueue> ALL = new ConcurrentHashMap<>();

  /** Of the fibers that belong to no client. */
  final ClientShare common = new ClientShare(new CpuAccount());

  /** The fibers that have begun, and not ended. */
  final Set<ScheduledFiber> unfinished = new HashSet<>();

  /** The {@link Computation}s that run here, or are about to. For any thread. */
  final AtomicInteger computations = new AtomicInteger();

  private final Map<Integer, ClientShare> guests = new HashMap<>();
  private final EventExecutor loop;
  private final LongPredicate contended;
  private final Runnable drain = this::drain;

  private final List<FairQueue> turns = Stream.generate(FairQueue::new).limit(LINES).toList();

  /** The time that each level has had, times two to the level. The lowest goes next. */
  private final long[] virtualNanos = new long[LINES];

  /**
   * The virtual time of the level that went last. One that was idle starts from here, with nothing
   * saved.
   */
  private long virtualNow;

  private boolean drainDue;
  private boolean restTimed;

  /** When its last turn ended, and whether a light fiber of that turn had waited for long. */
  private long drainedNanos;

  private boolean starved;
  private long spentNanos;
  private long ranUntilNanos = Time.nanos();

  /** Its turns are short for so much more work. */
  private long listeningNanos;

  private final LoopBacklog light = new LoopBacklog(false, () -> this.coreShare);
  private final LoopBacklog slow = new LoopBacklog(true, () -> this.coreShare);

  private long windowNanos = ranUntilNanos;
  private long lightNanos;
  private long lightRanNanos = ranUntilNanos - WINDOW_NANOS;
  private double lightLoad;

  /** The part of the light work whose steps end in a wait or an answer. */
  private double requestLoad;

  private long computedNanos;
  private long judgedNanos = lightRanNanos;
  private double longShare = 1;
  private double coreShare = 1;
  private long meteredNanos = ranUntilNanos;
  private long shortOfCoreNanos = ranUntilNanos - 2 * STARVED_NANOS;
  private long restUntilNanos = ranUntilNanos;

  /** Until then the loop has work of its own, for all that other threads know. */
  private volatile long busyUntilNanos = ranUntilNanos;

  private RunQueue(EventExecutor loop, LongPredicate contended) {
    this.loop = loop;
    this.contended = contended;
  }

  /** The queue of the caller's own loop. */
  public static RunQueue of(EventExecutor loop) {
    RunQueue queue = OWN.getIfExists();
    return queue != null ? queue : start(loop, new CoreContention()::isPresent);
  }

  static RunQueue start(EventExecutor loop, LongPredicate contended) {
    RunQueue queue = new RunQueue(loop, contended);
    OWN.set(queue);
    ALL.keySet().removeIf(EventExecutor::isShuttingDown);
    ALL.put(loop, queue);
    requireNonNullElse(loop.parent(), loop)
        .terminationFuture()
        .addListener(_ -> queue.unfinished.forEach(ScheduledFiber::cancel));
    return queue;
  }

  /** Whether a loop has lately had next to nothing of its own to do. Any thread may ask. */
  static boolean isIdle(EventExecutor loop, long now) {
    RunQueue queue = ALL.get(loop);
    return queue == null || (now - queue.busyUntilNanos >= 0 && queue.computations.get() == 0);
  }

  /** Counts a {@link Computation} on a loop if that is idle, and says whether. For any thread. */
  static boolean takeIfIdle(EventExecutor loop, long now) {
    RunQueue queue = ALL.get(loop);
    if (queue == null) {
      loop.execute(() -> of(loop)); // For the next one.
    }
    return queue != null && isIdle(loop, now) && queue.computations.compareAndSet(0, 1);
  }

  static int levelOf(long usedNanos) {
    return usedNanos < LONG_NANOS / 100
        ? 0
        : usedNanos < LONG_NANOS / 10 ? 1 : usedNanos < LONG_NANOS ? 2 : LONG;
  }

  /** The share of another node's client, by its {@link Fiber#clientNumber}. */
  public ClientShare shareOf(int client) {
    return guests.computeIfAbsent(client % MOST_GUESTS, _ -> new ClientShare(common.account));
  }

  public LoopBacklog light() {
    return light;
  }

  public LoopBacklog slow() {
    return slow;
  }

  /**
   * Whether a share should bring no more work at all just now. Once its light fibers are late, a
   * newcomer would be too old to refuse by the time that it proved slow. And on a starved loop, a
   * slow fiber that is {@linkplain Pace#isAtRisk at risk} needs the time that light ones would
   * take.
   */
  public boolean isBehindWithAll(ClientShare share, long now) {
    if (share.rationOfAll.hasRoom(now)) {
      return false;
    }
    judge(now);
    return lightLoad > RATIONED_LOAD;
  }

  /** Whether a share should bring no more slow work just now. */
  public boolean isBehindWithSlow(ClientShare share, long now) {
    return !(share.rationOfSlow.hasRoom(now) && share.rationOfAll.hasRoom(now)) && isBusy(now);
  }

  /**
   * Whether the loop is short of its core while slow work is late: a client's on any loop, or that
   * which this one does for other nodes. All of that work competes for the same few cores, and
   * little of it shows in the client's queue here.
   */
  public boolean isStarvedFor(CpuAccount client, long now) {
    return isStarvedByOwnWork(client, now) || isStarvedByOwnWork(common.account, now);
  }

  /** Whether that is so for the client's own work. */
  public boolean isStarvedByOwnWork(CpuAccount client, long now) {
    return isShortOfCore(now) && client.lateWork.anyAtWork(now);
  }

  /**
   * Whether light work takes much of the loop, or cores are short. Elsewhere late fibers would gain
   * nothing by a {@linkplain Lateness ration}.
   */
  private boolean isBusy(long now) {
    judge(now);
    return lightLoad > MOST_IDLE_LOAD || isShortOfCore(now);
  }

  /** Whether the loop has lately had a core for less than half of the time that it wanted one. */
  public boolean isShortOfCore(long now) {
    return coreShare < 0.5 && now - meteredNanos < STARVED_NANOS;
  }

  /** Whether it has been {@linkplain #isShortOfCore short of its core} in the last seconds. */
  public boolean wasLatelyShortOfCore() {
    // Every query asks, and the end of the last step mostly tells without a look at the clock.
    return ranUntilNanos - shortOfCoreNanos < STARVED_NANOS
        && Time.nanos() - shortOfCoreNanos < STARVED_NANOS;
  }

  /** The one that a fiber counts in, unless it is long. */
  LoopBacklog backlogOf(ScheduledFiber fiber) {
    return fiber.earnedLevel() < SLOW ? light : slow;
  }

  /** The part of a core that long fibers can expect just now. */
  public double longShare(long now) {
    judge(now);
    return Math.max(LEAST_LONG_SHARE, coreShare(now) * Math.min(longShare, 1 - lightLoad));
  }

  /**
   * The part of a core that admission may count on for long fibers. On a starved loop they live on
   * their {@link Pace}, and share that time with the overdue fibers of other nodes.
   */
  public double safeLongShare(long now) {
    return isShortOfCore(now) ? coreShare / 4 : longShare(now);
  }

  /** The part of a core that a starved loop has for the requests that it will no longer refuse. */
  public double owedShare() {
    return coreShare / 2;
  }

  private double coreShare(long now) {
    return now - meteredNanos < REMEMBERED_NANOS ? coreShare : 1;
  }

  /** Whether long fibers leave most of the loop to light ones just now. */
  boolean rests(long now) {
    judge(now);
    return longShare < 0.5;
  }

  /** Hears for how much of a step the loop had a core. */
  void metered(long coreNanos, long nanos) {
    double weight =
        Math.min(0.25, (double) nanos / (light.isCold() ? WINDOW_NANOS : REMEMBERED_NANOS));
    coreShare += ((double) coreNanos / (double) Math.max(1, nanos) - coreShare) * weight;
    meteredNanos = ranUntilNanos;
    if (coreShare < 0.5) {
      shortOfCoreNanos = meteredNanos;
    }
  }

  boolean hasLightWork(long now) {
    return now - lightRanNanos < WINDOW_NANOS;
  }

  long sliceNanos(int level, long now) {
    return level >= SLOW && hasLightWork(now) && !isShortOfCore(now)
        ? CROWDED_SLICE_NANOS
        : SLICE_NANOS;
  }

  /**
   * Has the loop read its sockets more often for a while. A request that will be refused takes up
   * its connection until it is read, and a client may have few.
   */
  public void listenOften() {
    listeningNanos = WINDOW_NANOS;
  }

  private long turnNanos() {
    return listeningNanos > 0 ? SHORT_TURN_NANOS : TURN_NANOS;
  }

  boolean mayRunNow(ScheduledFiber fiber) {
    return fiber.level() == 0
        && spentNanos <= turnNanos()
        && turns.getFirst().isEmpty()
        && fiber.share.account.debtNanos(ranUntilNanos) == 0;
  }

  /** Has the fiber take a step in its turn. */
  void add(ScheduledFiber fiber) {
    ClientShare share = fiber.share;
    fiber.leaveBacklog();
    fiber.isReady = true;
    fiber.readyNanos = Time.nanos();
    int level = fiber.isOverdue(fiber.readyNanos) ? OVERDUE : fiber.level();
    if (fiber.queuedNanos == 0) {
      fiber.endedBefore = share.light.ended;
      fiber.slowEndedBefore = share.slow.ended;
    }
    fiber.lineNanos =
        switch (level) {
          case LONG -> fiber.readyNanos;
          case OVERDUE -> fiber.pace.deadlineNanos();
          default -> fiber.bornNanos;
        };
    if (fiber.earnedLevel() < LONG) {
      backlogOf(fiber).add(fiber);
    }
    share.ready.get(level).add(fiber);
    wakeLine(level).activate(share.places.get(level));
    drainSoon();
  }

  /** Gives a line that is about to get work. */
  private FairQueue wakeLine(int level) {
    if (turns.get(level).isEmpty()) {
      virtualNanos[level] = Math.max(virtualNanos[level], virtualNow);
    }
    return turns.get(level);
  }

  /** Hears that the light step which {@link #ran} is about to hear of was computation. */
  void onlyComputed(long nanos) {
    computedNanos += nanos;
  }

  /**
   * Hears of a step, in its turn or out of it, by a fiber of some level in some line.
   *
   * @param leavesIdle whether the loop is to count as {@linkplain #isIdle idle} once it has ended
   */
  void ran(int line, int level, boolean leavesIdle, long fromNanos, long untilNanos) {
    long nanos = untilNanos - fromNanos;
    spentNanos = (fromNanos - ranUntilNanos > GAP_NANOS ? 0 : spentNanos) + nanos;
    ranUntilNanos = untilNanos;
    listeningNanos -= nanos;
    virtualNanos[line] =
        Math.max(virtualNanos[line], virtualNow)
            + weighted(Math.min(nanos, TURN_NANOS), line, untilNanos);
    // For fibers that have run out of turn, the other levels are owed one turn at most.
    virtualNow = Math.max(virtualNow, virtualNanos[0] - TURN_NANOS);
    if (level < SLOW) {
      lightNanos += nanos;
      lightRanNanos = untilNanos;
    } else if (line == LONG) {
      rest(nanos, fromNanos);
    }
    if (level >= SLOW && !leavesIdle) {
      busyUntilNanos = untilNanos + TURN_NANOS;
    }
    if (untilNanos - windowNanos > WINDOW_NANOS) {
      endWindow(untilNanos);
    }
  }

  private long weighted(long nanos, int line, long now) {
    if (line != OVERDUE) {
      return nanos << line;
    }
    return isShortOfCore(now) ? nanos / 2 : nanos;
  }

  private void endWindow(long now) {
    double windows = (double) (now - windowNanos) / WINDOW_NANOS;
    double load = (double) lightNanos / (double) (now - windowNanos);
    lightLoad += (load - lightLoad) * Math.min(1, windows / 3);
    double ofRequests = (double) (lightNanos - computedNanos) / (double) (now - windowNanos);
    requestLoad += (ofRequests - requestLoad) * Math.min(1, windows / 3);
    windowNanos = now;
    lightNanos = 0;
    computedNanos = 0;
    if (requestLoad > MOST_IDLE_LOAD) {
      busyUntilNanos = now + 2 * WINDOW_NANOS;
    }
  }

  /** Notes long work, here or on another node, for which long fibers may have to rest. */
  void rest(long workNanos, long fromNanos) {
    judge(fromNanos);
    if (longShare < 1) {
      long sinceNanos = Math.clamp(restUntilNanos - fromNanos, -SLICE_NANOS, WINDOW_NANOS);
      restUntilNanos =
          fromNanos + sinceNanos + Math.min(WINDOW_NANOS, (long) ((double) workNanos / longShare));
    }
  }

  private void judge(long now) {
    if (now - judgedNanos > WINDOW_NANOS) {
      judgedNanos = now;
      if (now - windowNanos > WINDOW_NANOS) {
        endWindow(now);
      }
      longShare =
          hasLightWork(now) && contended.test(now)
              ? Math.max(LEAST_LONG_SHARE, 1 - HEADROOM * requestLoad)
              : 1;
    }
  }

  /** A scheduled task, unlike a plain one, lets the loop read its sockets first. */
  private void drainSoon() {
    if (!drainDue) {
      drainDue = true;
      loop.schedule(drain, 0, TimeUnit.NANOSECONDS);
    }
  }

  /** Lower levels get one slice between two looks at the sockets, or more if they are owed it. */
  private void drain() {
    long start = Time.nanos();
    long owedNanos = starved ? Math.min(start - drainedNanos, LONGEST_TURN_NANOS) : 0;
    starved = false;
    try {
      int level = nextLevel(start);
      while (level >= 0) {
        runNext(level);
        boolean owed = ranUntilNanos - start < owedNanos;
        level = owed || ranUntilNanos - start < turnNanos() ? nextLevel(ranUntilNanos) : -1;
        if (!owed
            && level > 0
            && turns.getFirst().isEmpty()
            && virtualNanos[level] >= virtualNanos[0]) {
          break;
        }
      }
    } finally {
      drainDue = false;
      spentNanos = 0;
      long now = Time.nanos();
      drainedNanos = now;
      if (nextLevel(now) >= 0) {
        drainSoon();
      } else if (!turns.get(LONG).isEmpty() && !restTimed) {
        restTimed = true;
        loop.schedule(this::endRest, restUntilNanos - now, TimeUnit.NANOSECONDS);
      }
    }
  }

  private void endRest() {
    restTimed = false;
    if (!drainDue) {
      drainDue = true;
      drain();
    }
  }

  /** Negative if none has work that may run. */
  private int nextLevel(long now) {
    int next = -1;
    for (int level = 0; level < LINES; level++) {
      boolean rests = level == LONG && now - restUntilNanos < 0;
      if (!rests
          && !turns.get(level).isEmpty()
          && (next < 0 || virtualNanos[level] < virtualNanos[next])) {
        next = level;
      }
    }
    return next;
  }

  private void runNext(int level) {
    FairQueue.Place place = turns.get(level).next();
    ClientShare share = place.share;
    long debtNanos =
        share.account.cores() < Double.POSITIVE_INFINITY
            ? share.account.debtNanos(Time.nanos())
            : 0;
    if (debtNanos > 0) {
      suspend(share, level, debtNanos);
      return;
    }
    virtualNow = Math.max(virtualNow, virtualNanos[level]);
    PriorityQueue<ScheduledFiber> line = share.ready.get(level);
    ScheduledFiber fiber = line.remove();
    long usedBefore = fiber.usedNanos;
    try {
      fiber.stepInTurn(level);
    } finally {
      turns.get(level).endTurn(place, fiber.usedNanos - usedBefore, !line.isEmpty());
    }
    starved |=
        (level < SLOW || level == OVERDUE)
            && fiber.queuedNanos > LoopBacklog.TELLING_WAIT_NANOS
            && !share.account.isLimited();
  }

  private void suspend(ClientShare share, int level, long nanos) {
    if (share.suspended == 0) {
      loop.schedule(() -> resume(share), nanos, TimeUnit.NANOSECONDS);
    }
    share.suspended |= 1 << level;
  }

  private void resume(ClientShare share) {
    for (int level = 0; level < LINES; level++) {
      if ((share.suspended >>> level & 1) != 0) {
        wakeLine(level).rejoin(share.places.get(level));
      }
    }
    share.suspended = 0;
    drainSoon();
  }
}
