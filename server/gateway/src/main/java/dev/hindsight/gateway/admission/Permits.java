package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.BRISK_PERMIT_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.REVIEW_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.SLOW_PERMIT_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.WORK_MARGIN;

import dev.hindsight.core.Clock;
import dev.hindsight.core.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The permits to use one resource, and the fair queue of those who wait for one. Clients take
 * turns. A request is judged by the {@link LoadShedder} as it comes. While it waits it is refused
 * only if it can no longer end in time. For any thread.
 */
public final class Permits {
  /**
   * What a resource can take.
   *
   * @param least the permits that there are at first, and while the resource is very slow
   * @param usual the permits that there are otherwise
   * @param most the permits that there may be while all come back briskly
   * @param spare further permits, each for a client that holds none
   * @param room how many may wait. Clients share that equally
   * @param leaseNanos after this a permit no longer counts, since its holder may be stuck elsewhere
   * @param waitShare the most of its time that a request should be expected to need here
   */
  public record Capacity(
      int least, int usual, int most, int spare, int room, long leaseNanos, double waitShare) {
    public static Capacity fixed(int permits, int spare, int room, long lease, double waitShare) {
      return new Capacity(permits, permits, permits, spare, room, lease, waitShare);
    }

    /** Work that is brief comes in such numbers that the resource's capacity can be felt for. */
    boolean isBrief() {
      return least < most;
    }
  }

  public static final long NO_LEASE = Long.MAX_VALUE;

  /** The usual time for which a permit is held follows about so many. */
  private static final int REMEMBERED = 8;

  private static final int GAPS_REMEMBERED = 256;

  /** The speed of work that is known in time is averaged over about so long. */
  private static final double SPEED_REMEMBERED_NANOS = 1e9;

  private enum State {
    WAITING,
    HELD,
    GONE
  }

  /** What one client holds and waits for. */
  private static final class Line {
    final Object client;
    final ArrayDeque<Permit> waiting = new ArrayDeque<>(0);
    int held;
    long work;

    /** The speed that its holders have lately found. 0 unless work is known in time. */
    double speed;

    long speedNanos;

    Line(Object client) {
      this.client = client;
    }

    void noteSpeed(double latest, long now) {
      double weight = speed == 0 ? 1 : (double) (now - speedNanos) / SPEED_REMEMBERED_NANOS;
      speed += (latest - speed) * Math.min(1, weight);
      speedNanos = now;
    }

    int size() {
      return held + waiting.size();
    }
  }

  /** A permit, or the place in the queue for one. */
  public final class Permit {
    private final Line line;
    private final CompletableFuture<Permit> granted = new CompletableFuture<>();
    private final long slowNanos;

    /** The time that its request had when it asked. */
    private final long allowedNanos;

    private State state = State.WAITING;
    private long work;
    private long sinceNanos;
    private long reportedNanos;
    private long longestStepNanos;

    private Permit(Line line, long work, long leftNanos, long now) {
      this.line = line;
      this.work = work;
      allowedNanos = leftNanos;
      slowNanos = Math.max(SLOW_PERMIT_NANOS, (long) (capacity.waitShare * (double) leftNanos));
      sinceNanos = now;
    }

    /** Fails with a {@link Refusal} if the wait turns out to be too long. */
    public CompletableFuture<Permit> granted() {
      return granted;
    }

    /** Whether anyone waits for such a permit. */
    public boolean isWaitedFor() {
      return waiting() > 0;
    }

    /** Whether nobody else holds such a permit, or waits for one. */
    boolean isAlone() {
      synchronized (Permits.this) {
        return held.size() + waiting <= 1;
      }
    }

    /** How many its client holds that were granted earlier. */
    long rank() {
      synchronized (Permits.this) {
        return held.stream().takeWhile(it -> it != this).filter(it -> it.line == line).count();
      }
    }

    /** For how long it had been held at its last report, less one step, which may be a pause. */
    long workingNanos() {
      synchronized (Permits.this) {
        return reportedNanos - sinceNanos - longestStepNanos;
      }
    }

    /** Says how much of its work is done and left, and the most speed that all holders can get. */
    void report(long done, long left, double mostSpeed) {
      synchronized (Permits.this) {
        long now = clock.nanos();
        longestStepNanos = Math.max(longestStepNanos, now - reportedNanos);
        reportedNanos = now;
        double ownSpeed = (1.0 + (double) done) / (1.0 + (double) workingNanos());
        line.noteSpeed(Math.min(mostSpeed, Math.max(1, held.size()) * ownSpeed), now);
        if (state != State.GONE) {
          count(line, left - work);
          work = left;
        }
      }
    }

    /** Gives it back, its work done. Doing so again does nothing. */
    public void release() {
      end(this, true);
      grantWaiting();
    }

    /** Gives it back, or leaves the queue, so that nothing is learnt from its time. */
    public void abandon() {
      end(this, false);
      grantWaiting();
    }
  }

  private final Capacity capacity;
  private final Clock clock;
  private final LoadShedder shedder;
  private final Map<Object, Line> lines = new HashMap<>();
  private final ArrayDeque<Line> turns = new ArrayDeque<>();
  private final LinkedHashSet<Permit> held = new LinkedHashSet<>();

  private double permits;
  private int waiting;
  private long work;
  private long usualNanos;
  private int timed;

  /** The time between two permits' return. More permits need not shorten it. */
  private double gapNanos;

  private long endedNanos;
  private boolean reviewDue;

  public Permits(String what, Capacity capacity, Clock clock) {
    this.capacity = capacity;
    this.clock = clock;
    shedder = new LoadShedder(what, capacity.waitShare, capacity.isBrief());
    permits = capacity.least;
  }

  /**
   * Asks for a permit, for work like any other's.
   *
   * @param leftNanos the time until the request's deadline
   * @throws Refusal only if {@code refusable}
   */
  public synchronized Permit ask(Object client, long leftNanos, boolean refusable) {
    long now = clock.nanos();
    if (refusable) {
      screen(client, leftNanos, now);
    }
    return join(client, 1, leftNanos, now);
  }

  /**
   * Asks for a permit of a resource whose holders share its speed, and whose work is known in time.
   *
   * @param speed the time of work that is done in a unit of time
   * @param always whether to judge it even if it need not wait
   */
  synchronized Permit ask(
      Object client,
      long workNanos,
      double speed,
      boolean always,
      long leftNanos,
      boolean refusable) {
    long now = clock.nanos();
    Line line = lines.get(client);
    double found = line == null || line.speed == 0 ? speed : Math.min(speed, line.speed);
    if (refusable && (always || !isFreeFor(line))) {
      judge(line, workNanos, 1 / found, leftNanos, now);
    }
    Permit permit = join(client, workNanos, leftNanos, now);
    permit.line.noteSpeed(found, now);
    return permit;
  }

  /** Takes a permit at once, for work that has begun and cannot wait. Newcomers wait instead. */
  public synchronized Permit overdraw(Object client, long itsWork) {
    long now = clock.nanos();
    Permit permit = list(client, itsWork, Long.MAX_VALUE, now);
    hold(permit, now);
    permit.granted.complete(permit);
    return permit;
  }

  /** Refuses a request that would be refused if it asked now. */
  public synchronized void screen(Object client, long leftNanos) {
    screen(client, leftNanos, clock.nanos());
  }

  /** Refuses work that is known in time, unless it need not wait or would end soon enough. */
  synchronized void screen(Object client, long workNanos, double speed, long leftNanos) {
    Line line = lines.get(client);
    if (!isFreeFor(line)) {
      judge(line, workNanos, 1 / speed, leftNanos, clock.nanos());
    }
  }

  private void screen(Object client, long leftNanos, long now) {
    Line line = lines.get(client);
    if (isFreeFor(line)) {
      shedder.judge(QueueEstimate.ofDelay(0), false, Long.MAX_VALUE, now);
    } else {
      // Holders that have all outlasted the last few say more than those.
      long youngestNanos = held.isEmpty() ? 0 : now - held.getLast().sinceNanos;
      judge(line, 1, Math.max((double) youngestNanos / permits, nanosPerWork()), leftNanos, now);
    }
  }

  /** By the work that has been done. */
  private double nanosPerWork() {
    return Math.max((double) usualNanos / permits, gapNanos);
  }

  /** Clients take turns, so of each other's work no more goes first than a request's own has. */
  private static double fairWork(long allWork, long ownWork, int clients) {
    return Math.min((double) allWork, (double) ownWork * clients);
  }

  private void judge(
      @Nullable Line line, long itsWork, double nanosPerWork, long leftNanos, long now) {
    int clients = lines.size() + (line == null ? 1 : 0);
    int ownWaiting = line == null ? 0 : line.waiting.size();
    long ownWork = itsWork + (line == null ? 0 : line.work);
    long inHand = capacity.isBrief() ? held.size() : 0;
    shedder.judge(
        new QueueEstimate(
            waiting + held.size(),
            (long) ((double) (work - inHand) * nanosPerWork),
            (int) Math.min(waiting, (ownWaiting + 1L) * turns.size()),
            (long) (fairWork(work + itsWork, ownWork, clients) * nanosPerWork)),
        ownWaiting == 0
            ? turns.size() >= capacity.room
            : ownWaiting >= capacity.room / turns.size(),
        leftNanos,
        now);
  }

  private Permit join(Object client, long itsWork, long leftNanos, long now) {
    Permit permit = list(client, itsWork, leftNanos, now);
    Line line = permit.line;
    if (isFreeFor(line)) {
      hold(permit, now);
      permit.granted.complete(permit);
    } else {
      if (line.waiting.isEmpty()) {
        turns.add(line);
      }
      line.waiting.add(permit);
      waiting++;
      reviewSoon();
    }
    return permit;
  }

  private Permit list(Object client, long itsWork, long leftNanos, long now) {
    Line line = lines.computeIfAbsent(client, Line::new);
    count(line, itsWork);
    return new Permit(line, itsWork, leftNanos, now);
  }

  private void count(Line line, long more) {
    line.work += more;
    work += more;
  }

  private boolean isFreeFor(@Nullable Line line) {
    return (waiting == 0 && held.size() < (int) permits)
        || ((line == null || line.size() == 0) && hasSpare());
  }

  private boolean hasSpare() {
    return capacity.spare > 0 && held.size() < (int) permits + capacity.spare;
  }

  private void hold(Permit permit, long now) {
    permit.state = State.HELD;
    permit.sinceNanos = now;
    permit.reportedNanos = now;
    permit.line.held++;
    held.add(permit);
  }

  private synchronized void end(Permit permit, boolean done) {
    Line line = permit.line;
    switch (permit.state) {
      case WAITING -> {
        line.waiting.remove(permit);
        waiting--;
        if (line.waiting.isEmpty()) {
          turns.remove(line);
        }
      }
      case HELD -> {
        if (done) {
          learn(permit, clock.nanos());
        }
        held.remove(permit);
        line.held--;
      }
      case GONE -> {
        return;
      }
    }
    permit.state = State.GONE;
    count(line, -permit.work);
    if (line.size() == 0) {
      lines.remove(line.client);
    }
  }

  /** More at once than a resource keeps up with ends none sooner, and makes all of them late. */
  private void learn(Permit permit, long now) {
    long nanos = now - permit.sinceNanos;
    timed = Math.min(GAPS_REMEMBERED, timed + 1);
    usualNanos += (nanos - usualNanos) / Math.min(REMEMBERED, timed);
    if (capacity.isBrief()) {
      // The rate shows only while some wait.
      long gap = waiting == 0 ? 0 : timed == 1 ? nanos : Math.min(nanos, now - endedNanos);
      gapNanos += ((double) gap - gapNanos) / timed;
      endedNanos = now;
    }
    if (nanos > permit.slowNanos) {
      permits = Math.max(capacity.least, permits - 1);
    } else if (nanos > BRISK_PERMIT_NANOS && permits > capacity.usual) {
      // Gently, since all in hand turn slow together.
      permits -= 0.5;
    } else if (permits < capacity.usual
        || (nanos <= BRISK_PERMIT_NANOS && 2 * held.size() > permits)) {
      permits = Math.min(capacity.most, permits + 1);
    }
  }

  /** Outside the lock, since whoever is granted one may run at once. */
  private void grantWaiting() {
    for (Permit next = takeNext(); next != null; next = takeNext()) {
      next.granted.complete(next);
    }
  }

  private synchronized @Nullable Permit takeNext() {
    Line line = turns.peek();
    if (line != null && held.size() >= (int) permits) {
      line = hasSpare() ? turns.stream().filter(it -> it.held == 0).findFirst().orElse(null) : null;
    }
    if (line == null) {
      return null;
    }
    turns.remove(line);
    Permit next = line.waiting.remove();
    waiting--;
    if (!line.waiting.isEmpty()) {
      turns.add(line);
    }
    hold(next, clock.nanos());
    return next;
  }

  private void reviewSoon() {
    if (!reviewDue && waiting > 0) {
      reviewDue = true;
      clock.after(
          REVIEW_NANOS,
          () -> {
            endLeases();
            grantWaiting();
            takeHopeless().forEach(permit -> permit.granted.completeExceptionally(shedder.refusal));
          });
    }
  }

  private synchronized void endLeases() {
    long now = clock.nanos();
    while (!held.isEmpty() && now - held.getFirst().sinceNanos >= capacity.leaseNanos) {
      end(held.getFirst(), false);
    }
  }

  /** Takes out of the queue those who would not end in time. */
  private synchronized List<Permit> takeHopeless() {
    long now = clock.nanos();
    List<Permit> hopeless = new ArrayList<>();
    for (Line line : List.copyOf(turns)) {
      double nanosPerWork = line.speed > 0 ? 1 / line.speed : nanosPerWork();
      long workBehind = line.waiting.stream().mapToLong(permit -> permit.work).sum();
      for (Permit permit : List.copyOf(line.waiting)) {
        workBehind -= permit.work;
        double first = fairWork(work - workBehind, line.work - workBehind, lines.size());
        long waitedNanos = now - permit.sinceNanos;
        if (AdmissionPolicy.refuses(
            new Forecast.Working(WORK_MARGIN * first * nanosPerWork),
            waitedNanos,
            permit.allowedNanos - waitedNanos)) {
          end(permit, false);
          hopeless.add(permit);
        }
      }
    }
    reviewDue = false;
    reviewSoon();
    return hopeless;
  }

  public synchronized int waiting() {
    return waiting;
  }

  public synchronized int held() {
    return held.size();
  }

  /** For how long the next to be served has waited. */
  public synchronized long longestWaitNanos() {
    return turns.isEmpty() ? 0 : clock.nanos() - turns.element().waiting.element().sinceNanos;
  }
}
