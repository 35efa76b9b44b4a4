package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.COMMITS;
import static dev.hindsight.gateway.admission.Thresholds.HEAVY_QUERIES;
import static dev.hindsight.gateway.admission.Thresholds.LAG_SHARE;
import static dev.hindsight.gateway.admission.Thresholds.SEATS;
import static dev.hindsight.gateway.admission.Thresholds.STORE_QUERIES;
import static dev.hindsight.gateway.admission.Thresholds.WAIT_SHARE;

import dev.hindsight.core.Clock;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.LoopBacklog;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.wire.RunQueue;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one event loop admits by itself, so that a light request touches nothing that loops share.
 * For that loop's thread, but for the counts.
 */
final class LoopResources {
  private static final int MOST_CLIENTS = 4096;
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  final EventExecutor loop;
  final LoadShedder cpu =
      new LoadShedder("requests", "the ledger is too far behind", WAIT_SHARE, true);
  final LoadShedder slow = new LoadShedder("slow requests", WAIT_SHARE, true);
  final LoadShedder lag = new LoadShedder("writes to the same store", LAG_SHARE, false);
  final RefusalSpacing spacing = new RefusalSpacing(Time.nanos(), Time::cpuNanos);
  final LeastTrip ledgerTrip = new LeastTrip(Time.nanos());
  final FirstRuns firstRuns = new FirstRuns(this);
  final Permits heavy;
  final Permits seats;
  final Permits commits;

  /** Requests in hand by kind: those that run, and then those that wait. */
  private final AtomicIntegerArray counts =
      new AtomicIntegerArray(Math.max(32, 2 * Admission.Kind.values().length));

  private final Clients clients;
  private final Clock clock;
  private final Map<String, Permits> stores = new HashMap<>();
  private final LinkedHashMap<Object, ProxyQueue> proxies = new LinkedHashMap<>();
  private final LinkedHashMap<Object, ClientQueues> queues = new LinkedHashMap<>(16, 0.75f, true);

  private int inHand;

  /** When a request last came while another was in hand. */
  private long overlapNanos = Time.nanos() - 2 * SECOND;

  LoopResources(EventExecutor loop, Clients clients) {
    this.loop = loop;
    this.clients = clients;
    clock = LoopClock.of(loop);
    heavy = new Permits("heavy queries", HEAVY_QUERIES, clock);
    seats = new Permits("slow requests", SEATS, clock);
    commits = new Permits("writes", COMMITS, clock);
  }

  ClientQueues queuesOf(Object key, Supplier<String> name) {
    ClientQueues clientQueues = queues.get(key);
    if (clientQueues == null) {
      clientQueues = new ClientQueues(clients.of(key, name.get()));
      queues.put(key, clientQueues);
      if (queues.size() > MOST_CLIENTS) {
        queues.pollFirstEntry();
      }
    }
    return clientQueues;
  }

  Permits store(String name) {
    return stores.computeIfAbsent(
        name, _ -> new Permits("queries for store " + name, STORE_QUERIES, clock));
  }

  /** Gives the refusal of a request that would wait too long for light work and its snapshot. */
  @Nullable Refusal objection(
      ClientShare share, long snapshotNanos, long ageNanos, long leftNanos, long now) {
    RunQueue queue = RunQueue.of(loop);
    return cpu.objection(
        outlook(queue.light(), share, snapshotNanos, now).beyond(ledgerTrip.nanos()),
        AdmissionPolicy.isYoung(ageNanos) && queue.isBehindWithAll(share, now),
        ageNanos,
        leftNanos,
        now);
  }

  /**
   * Whether to refuse a request for its wait in a proxy. A loop that has nothing in hand serves it,
   * since that wait is then not of its making.
   */
  boolean shedsFrom(Object proxy, long startNanos, boolean isWrite, long now) {
    ProxyQueue queue = proxies.computeIfAbsent(proxy, _ -> new ProxyQueue(startNanos, now));
    if (proxies.size() > MOST_CLIENTS) {
      proxies.pollFirstEntry();
    }
    return queue.sheds(startNanos, isWrite, now) && inHand > 0;
  }

  /**
   * Refuses a query that is not light, if slow work is late on a starved machine. Where requests
   * come one at a time, only its client's own work counts: refusing it would end no queue.
   */
  void judgeStarved(Client client, long now) {
    RunQueue queue = RunQueue.of(loop);
    if (getsOneAtATime(now)
        ? queue.isStarvedByOwnWork(client, now)
        : queue.isStarvedFor(client, now)) {
      throw slow.refusal;
    }
  }

  /** Refuses a request that is not light, and would wait too long behind others that are not. */
  void judgeSlow(ClientShare share, long leftNanos, long now) {
    LoopBacklog backlog = RunQueue.of(loop).slow();
    // However few they are, since light work may starve them.
    boolean starved =
        (double) backlog.waitByEldest(share, now) > WAIT_SHARE * (double) Math.max(0, leftNanos);
    slow.judge(
        outlook(backlog, share, 0, now),
        starved || RunQueue.of(loop).isBehindWithSlow(share, now),
        leftNanos,
        now);
  }

  private static QueueEstimate outlook(
      LoopBacklog of, ClientShare share, long delayNanos, long now) {
    return new QueueEstimate(
        of.count(), of.nanos(now), of.aheadOf(share), of.waitNanos(share, now), delayNanos);
  }

  /** Counts a request that has been let in. */
  void entered(Admission.Kind kind, long now) {
    overlapNanos = inHand > 0 ? now : overlapNanos;
    count(kind, false, 1);
  }

  void count(Admission.Kind kind, boolean waiting, int more) {
    int at = 2 * kind.ordinal() + (waiting ? 1 : 0);
    inHand += more;
    counts.setRelease(at, counts.getPlain(at) + more);
  }

  /**
   * Whether the request that asks is the loop's only one. What the loop has lately met then says
   * nothing of its wait, since that work has ended.
   */
  boolean hasOneInHand() {
    return inHand == 1;
  }

  private boolean getsOneAtATime(long now) {
    return hasOneInHand() && now - overlapNanos >= SECOND;
  }

  /**
   * The part of a core that a heavy newcomer may count on. A lone one has it all, but a starved
   * loop bets on that only if requests have lately come one at a time, or to learn what a shape
   * needs.
   */
  double heavySpeed(boolean isKnown) {
    RunQueue queue = RunQueue.of(loop);
    long now = Time.nanos();
    if (!hasOneInHand()) {
      return queue.safeLongShare(now);
    }
    return isKnown && queue.isShortOfCore(now) && !getsOneAtATime(now)
        ? 2 * queue.safeLongShare(now)
        : 1;
  }

  int counted(Admission.Kind kind, boolean waiting) {
    return counts.getAcquire(2 * kind.ordinal() + (waiting ? 1 : 0));
  }
}
