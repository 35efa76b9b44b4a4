package dev.hindsight.gateway.admission;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a number of requests run at once, and has the others wait. Clients take turns, and each gets
 * an equal share of the waiting room; a client that is alone gets all of it.
 *
 * <p>A shedding lane tells a burst from overload by whether its queue drains. Once the queue has
 * stood for {@link Shedding#STANDING_NANOS}, or plainly will, the room shrinks to what the lane has
 * lately been finishing in {@link Shedding#TARGET_DELAY_NANOS}, until refusals have stopped for a
 * while. Those already waiting are still served, unless they have waited for {@link
 * #UNPROMISED_WAIT_NANOS}.
 *
 * <p>Such a lane runs only as many as its event loop keeps up with: see {@link Width}. The places
 * that it leaves empty go to waiters that it expects to start soon, and those are never refused. So
 * a slow machine finishes what it has taken in order, and sheds however few its connections are.
 * The same goes when it is other nodes that are slow, but only for requests that cannot wait.
 *
 * <p>Any other lane refuses those whom its {@link Forecast} gives no time: on arrival, and again
 * just before they are too old to refuse, when the pace of a burst's first runs has shown.
 */
public final class Lane {
  /**
   * A request this old, and four times as old as is usual, is stuck or heavy and makes way for
   * another.
   */
  static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * No request is refused once it is older than this, since that would be neither quick nor cheap.
   * It counts from the request's arrival, over every lane, holder and replica that it meets. The
   * rest of the second that clients are promised is for the way there and back.
   */
  public static final long MOST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** Outlasts a stall that is not yet overload, with time to catch up. */
  private static final long UNPROMISED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** Under overload there is no burst to outlast, and a refusal's way back is slower. */
  private static final long OVERLOADED_WAIT_NANOS = UNPROMISED_WAIT_NANOS / 2;

  private static final long LATELY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long WATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Fewer late requests than this say little about the next. */
  private static final int MANY_LATE = 12;

  /** Each that stands aside still has its buffers and cursors. A roomier lane lets more. */
  private static final int MOST_ASIDE = 1024;

  /** Time, so that a simulation can stand in for it. */
  public interface Clock {
    long nanos();

    /** Runs a task as late as the running requests are. */
    void after(long nanos, Runnable task);

    /** Runs a task ahead of the running requests. */
    void promptlyAfter(long nanos, Runnable task);
  }

  /**
   * The size of a lane.
   *
   * @param width how many requests may run at once
   * @param slowWidth how many more may run because they are slow; if any, the lane sheds
   * @param room how many may wait
   * @param waitShare the most of its time that a request should be expected to wait for
   * @param stretches whether more may run while they end briskly. Their bytes must then be bounded
   */
  public record Size(int width, int slowWidth, int room, double waitShare, boolean stretches) {
    public Size(int width, int slowWidth, int room, double waitShare) {
      this(width, slowWidth, room, waitShare, false);
    }

    Size stretching() {
      return new Size(width, slowWidth, room, waitShare, true);
    }

    boolean sheds() {
      return slowWidth > 0;
    }
  }

  /** A lane makes one only in time, however late it is caught. */
  public static final class Refusal extends HindsightException {
    private Refusal(String what) {
      super(ErrorCode.OVERLOADED, "too many " + what + " are waiting");
    }
  }

  private enum State {
    WAITING,
    RUNNING,
    SLOW,
    GONE
  }

  /** A request's place in the lane. */
  public final class Ticket {
    private final Object client;
    private final long arrivalNanos;
    private final CompletableFuture<Ticket> admitted = new CompletableFuture<>();
    private State state = State.WAITING;
    private boolean promised;
    private long sinceNanos;
    private long behindBefore;
    private long quickBefore;
    private long lateAfterNanos;
    private long allowedNanos;
    private volatile Forecast.Progress progress = Forecast.Progress.NONE;

    private Ticket(Object client, long now, long ageNanos) {
      this.client = client;
      sinceNanos = now;
      arrivalNanos = now - ageNanos;
    }

    /** Completes when the request may run, or fails if it has waited too long. */
    public CompletableFuture<Ticket> admitted() {
      return admitted;
    }

    /** Whether it is running, and slow because its own event loop is behind. */
    public boolean isHeldUp() {
      synchronized (Lane.this) {
        long now = clock.nanos();
        return state != State.WAITING
            && width.holdsUp(sinceNanos, behindBefore, shedding.isFlooded(now), now);
      }
    }

    /**
     * Whether its lane sheds. Requests pass through such lanes in one order, and before any other.
     */
    public boolean sheds() {
      return size.sheds();
    }

    /** Hears from the running request of more processor time that it has had, on any node. */
    public void worked(long nanos) {
      Forecast.Progress before = progress;
      progress = before.and(clock.nanos() - sinceNanos, nanos);
    }

    private long leftNanos(long now) {
      return allowedNanos - (now - arrivalNanos);
    }

    /** Whether it has waited for this long, and may still be refused. */
    private boolean isDue(long waitNanos, long now) {
      long ageNanos = now - arrivalNanos;
      return !promised && ageNanos > waitNanos && ageNanos <= MOST_WAIT_NANOS;
    }

    /** Whether any request waits for a place in its lane. */
    public boolean isWaitedFor() {
      return waiting() > 0;
    }

    /** Lets another request have the place during a wait, and returns what takes it back. */
    public Runnable stepAside() {
      boolean stood = setAside(this);
      admitWaiting();
      return stood ? () -> stepBack(this) : () -> {};
    }

    /** The same around a wait. */
    public void standAside(Runnable wait) {
      Runnable stepBack = stepAside();
      try {
        wait.run();
      } finally {
        stepBack.run();
      }
    }

    /** Gives up the place, whether running or waiting. */
    public void leave() {
      count(this);
      moveOn();
    }

    /** Gives up the place with the work still to do, so that the lane learns nothing from it. */
    public void moveOn() {
      release(this);
      admitWaiting();
    }
  }

  private final Size size;
  private final Clock clock;
  private final Pace pace;
  private final Forecast forecast = new Forecast();
  private final Shedding shedding;
  private final Width width;
  private final RefusalSpacing spacing;
  private final HindsightException refusal;
  private final LinkedHashSet<Ticket> running = new LinkedHashSet<>();
  private final FairQueue<Ticket> queue = new FairQueue<>();
  private final LinkedHashSet<Ticket> slow = new LinkedHashSet<>();
  private long quick;
  private int aside;
  private volatile long shedNanos;
  private boolean expiring;

  public Lane(String what, Size size, Clock clock) {
    this.size = size;
    this.clock = clock;
    width = new Width(size.sheds() ? Width.LEAST : size.width(), size.width());
    refusal = new Refusal(what);
    long now = clock.nanos();
    pace = new Pace(now);
    shedding = new Shedding(size, pace, now);
    shedNanos = now - LATELY_NANOS;
    spacing = new RefusalSpacing(now);
  }

  /**
   * Takes a place.
   *
   * @param ageNanos the time since the request arrived. One too old to refuse always gets a place.
   * @param leftNanos the time until the request's deadline
   * @throws HindsightException {@code OVERLOADED} if this client has no room to wait in
   */
  public synchronized Ticket enter(Object client, long ageNanos, long leftNanos) {
    long now = clock.nanos();
    shedding.arrived(now);
    Ticket ticket = new Ticket(client, now, ageNanos);
    ticket.allowedNanos = ageNanos + leftNanos;
    double patienceNanos = size.waitShare() * (double) leftNanos;
    ticket.lateAfterNanos = Math.max(SLOW_NANOS, (long) patienceNanos);
    if (size.sheds() && ageNanos <= MOST_WAIT_NANOS && isBogged(ticket.lateAfterNanos, now)) {
      throw shed(now);
    }
    if (queue.isEmpty() && hasSpace(now)) {
      start(ticket, now);
      ticket.admitted.complete(ticket);
      watch(now);
      return ticket;
    }
    if (queue.isEmpty()) {
      shedding.queueBegan(now);
    }
    ticket.promised = ageNanos > MOST_WAIT_NANOS || canPromise(queue.size(), patienceNanos, now);
    if (!ticket.promised
        && !(hasRoom(client, now)
            && movesWithin(patienceNanos, now)
            && expectedWaitNanos(client, now) <= patienceNanos)) {
      throw shed(now);
    }
    queue.add(client, ticket);
    watch(now);
    if (!expiring && (size.sheds() || forecast.knowsWork())) {
      expiring = true;
      expireSoon();
    }
    return ticket;
  }

  /**
   * Refuses a request that could not {@link #enter} whatever its deadline, so that it need not be
   * read.
   */
  public synchronized void screen(Object client) {
    long now = clock.nanos();
    if (!queue.isEmpty()
        && !canPromise(queue.size(), Double.POSITIVE_INFINITY, now)
        && !hasRoom(client, now)) {
      shedding.arrived(now);
      throw shed(now);
    }
  }

  /**
   * Whether requests are mostly taking longer than this, for whatever reason: many in hand have,
   * and fewer have ended quickly since the last of those began. A few are let in all the same,
   * which shows when that is over.
   */
  private boolean isBogged(long lateAfterNanos, long now) {
    if (running() < MANY_LATE) {
      return false;
    }
    int late = 0;
    long quickBefore = 0;
    for (Set<Ticket> eldestFirst : List.of(slow, running)) {
      for (Ticket each : eldestFirst) {
        if (now - each.sinceNanos <= lateAfterNanos) {
          break;
        }
        late++;
        quickBefore = each.quickBefore;
      }
    }
    return late >= MANY_LATE
        && late > quick - quickBefore
        && running() + queue.size() - late >= Width.LEAST;
  }

  private HindsightException shed(long now) {
    shedding.refused(now);
    shedNanos = now;
    return refusal;
  }

  public synchronized int waiting() {
    return queue.size();
  }

  public synchronized int running() {
    return running.size() + slow.size();
  }

  boolean hasShedLately() {
    return clock.nanos() - shedNanos < LATELY_NANOS;
  }

  /** How long to hold a refusal back: see {@link RefusalSpacing}. */
  public synchronized long spaceRefusal() {
    return spacing.holdNanos(pace.perNano(), clock.nanos());
  }

  private boolean canPromise(int waitingAhead, double patienceNanos, long now) {
    return shedding.canPromise(running.size() + waitingAhead, patienceNanos, now);
  }

  /** Whether the next to start has waited for no longer than this. */
  private boolean movesWithin(double nanos, long now) {
    return queue.isEmpty() || now - queue.next().sinceNanos <= (long) nanos;
  }

  /** For a lane that does not shed, whose requests are long and whose width is fixed. */
  private double expectedWaitNanos(Object client, long now) {
    if (size.sheds()) {
      return 0;
    }
    int ahead = queue.aheadOf(client);
    // Runs that have all outlasted the last few say more than those.
    long youngest = running.stream().mapToLong(each -> now - each.sinceNanos).min().orElse(0);
    return (ahead + 1.0) * (double) Math.max(forecast.usualNanos(), youngest) / size.width();
  }

  private boolean hasRoom(Object client, long now) {
    return queue.hasRoom(client, shedding.room(running.size(), queue.size(), now));
  }

  private boolean hasSpace(long now) {
    if (running.size() >= width.current()
        && slow.size() < size.slowWidth()
        && now - running.getFirst().sinceNanos > Math.max(SLOW_NANOS, 4 * pace.usualNanos())
        && !running.getFirst().isHeldUp()) {
      slow.add(running.removeFirst());
      slow.getLast().state = State.SLOW;
    }
    return running.size() < width.current();
  }

  private void start(Ticket ticket, long now) {
    ticket.state = State.RUNNING;
    ticket.sinceNanos = now;
    ticket.behindBefore = width.behindNanos(now);
    ticket.quickBefore = quick;
    running.add(ticket);
  }

  /**
   * Times the loop while the lane is busy. Also, if every running request is stuck, nothing else
   * would notice that they have become slow.
   */
  private void watch(long now) {
    boolean busy =
        !queue.isEmpty()
            || (running.size() >= Width.LEAST && now - running.getLast().sinceNanos < SLOW_NANOS);
    if (busy && size.sheds() && !width.isTiming()) {
      width.timerSet(now + WATCH_NANOS);
      clock.after(
          WATCH_NANOS,
          () -> {
            watchAgain();
            admitWaiting();
          });
    }
  }

  private synchronized void watchAgain() {
    long now = clock.nanos();
    width.timerRang(now);
    watch(now);
  }

  private void expireSoon() {
    clock.promptlyAfter(
        EXPIRY_NANOS,
        () -> takeStale().forEach(stale -> stale.admitted.completeExceptionally(refusal)));
  }

  private synchronized List<Ticket> takeStale() {
    long now = clock.nanos();
    List<Ticket> stale = size.sheds() ? overdue(now) : doomed(now);
    stale.forEach(this::release);
    shedNanos = stale.isEmpty() ? shedNanos : now;
    expiring = !queue.isEmpty();
    if (expiring) {
      expireSoon();
    }
    return stale;
  }

  private List<Ticket> doomed(long now) {
    if (queue.all().noneMatch(each -> each.isDue(UNPROMISED_WAIT_NANOS, now))) {
      return List.of();
    }
    return forecast.doomed(
        running.stream().map(each -> each.progress).toList(),
        queue.inTurn(),
        each -> each.leftNanos(now),
        each -> each.isDue(UNPROMISED_WAIT_NANOS, now));
  }

  private List<Ticket> overdue(long now) {
    // A loop that is late may not look again before it is too late.
    long mostWaitNanos =
        Math.min(
            hasShedLately() ? OVERLOADED_WAIT_NANOS : UNPROMISED_WAIT_NANOS,
            MOST_WAIT_NANOS - width.lateNanos(now));
    List<Ticket> due = queue.all().filter(each -> each.isDue(mostWaitNanos, now)).toList();
    int ahead = queue.size() - due.size();
    for (Ticket each : due) {
      // One that would get a promise if it came again now is not sent away first.
      each.promised = canPromise(ahead, size.waitShare() * (double) each.leftNanos(now), now);
      ahead += each.promised ? 1 : 0;
    }
    return due.stream().filter(each -> !each.promised).toList();
  }

  private synchronized void count(Ticket ticket) {
    if (ticket.state == State.RUNNING || ticket.state == State.SLOW) {
      long now = clock.nanos();
      pace.countOne(ticket.sinceNanos, now);
      if (!size.sheds()) {
        if (ticket.leftNanos(now) < WATCH_NANOS) {
          forecast.cutOff(now - ticket.sinceNanos, ticket.allowedNanos);
        } else {
          forecast.finished(now - ticket.sinceNanos, ticket.progress.workedNanos());
        }
      }
      quick += now - ticket.sinceNanos <= SLOW_NANOS ? 1 : 0;
      width.finished(
          ticket.isHeldUp() || (size.sheds() && now - ticket.sinceNanos > ticket.lateAfterNanos),
          size.stretches() && width.holdsBack(running.size(), now - ticket.sinceNanos, now));
    }
  }

  private synchronized void release(Ticket ticket) {
    switch (ticket.state) {
      case WAITING -> queue.remove(ticket.client, ticket);
      case RUNNING -> running.remove(ticket);
      case SLOW -> slow.remove(ticket);
      case GONE -> {}
    }
    ticket.state = State.GONE;
  }

  private synchronized boolean setAside(Ticket ticket) {
    boolean may =
        aside < Math.max(MOST_ASIDE, size.room())
            && (running.remove(ticket) || slow.remove(ticket));
    aside += may ? 1 : 0;
    return may;
  }

  /** It does not queue again, since replicas would give up its cursors. Newcomers wait instead. */
  private synchronized void stepBack(Ticket ticket) {
    aside--;
    if (ticket.state == State.GONE) {
      return;
    }
    if (size.sheds()) {
      // Its client's pace is no sign that the gateway is late.
      start(ticket, clock.nanos());
    } else {
      running.add(ticket);
    }
  }

  private void admitWaiting() {
    for (Ticket next = startNext(); next != null; next = startNext()) {
      next.admitted.complete(next);
    }
  }

  private synchronized @Nullable Ticket startNext() {
    if (queue.isEmpty() || !hasSpace(clock.nanos())) {
      return null;
    }
    Ticket next = queue.takeNext();
    start(next, clock.nanos());
    return next;
  }
}
