package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Permits.NO_LEASE;

import dev.hindsight.gateway.admission.Permits.Capacity;
import dev.hindsight.wire.Pace;
import dev.hindsight.wire.RunQueue;
import java.util.concurrent.TimeUnit;

/**
 * Every limit by which a gateway lets a request in, has it wait or refuses it. How long an estimate
 * remembers its samples is no such limit, and stands with the estimate.
 */
public final class Thresholds {
  private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  // Any request

  /**
   * An older request is refused only if it cannot end in time, since that is neither quick nor
   * cheap. It counts from the request's arrival, over every gateway and replica that it meets. The
   * rest of the second that clients are promised is for the way there and back.
   */
  public static final long REFUSABLE_NANOS = 550 * MILLI;

  /** At this age, a query whose cost is in doubt is judged for the last time. */
  static final long VERDICT_NANOS = Pace.SETTLED_NANOS;

  /** A younger request's refusal may wait to be sent with others, at the end of the loop's turn. */
  public static final long BATCHED_REFUSAL_NANOS = 20 * MILLI;

  /** The share of its timeout that a light request may be expected to wait for. */
  public static final double WAIT_SHARE = 0.125;

  /** A request with a shorter timeout is better refused than kept waiting for memory. */
  public static final long PATIENT_MILLIS = TimeUnit.SECONDS.toMillis(10);

  /** Shorter waits may be one pause of the process, and are no overload. */
  static final long TELLING_WAIT_NANOS = 250 * MILLI;

  /** How often a request that waits is judged again. */
  static final long REVIEW_NANOS = 100 * MILLI;

  /** Work that has not begun may take so much longer than it is expected to. */
  static final double WORK_MARGIN = 1.2;

  /** A request that only waits is so given up after seven eighths of its time. */
  static final int LOST_PER_LEFT = 7;

  // The length of a queue of brief work

  /** So many clients that each wait for their answer are no overload. */
  static final int FEW_REQUESTS = 32;

  /** So many are no overload while a process is new, or their queue is. */
  static final int MANY_REQUESTS = 96;

  /** Fewer than this say little about the wait. */
  static final int TELLING_REQUESTS = 4;

  /** A shorter queue is drained. Under overload it is kept to this. */
  static final long SHORT_QUEUE_NANOS = 10 * MILLI;

  /**
   * The limit on a queue's wait while clients have no connection to spare, and so hold the rest of
   * the queue.
   */
  static final long SHORTEST_QUEUE_NANOS = 2 * MILLI;

  static final long LONG_QUEUE_NANOS = 100 * MILLI;

  /** No burst is queued for longer, once the process is warm. */
  static final long LONGEST_QUEUE_NANOS = 2 * SECOND;

  // When such a queue shows an overload

  /**
   * A queue has so long to begin to drain: if more requests come than usual, if it is long, and
   * anyhow. Even a short one may hold all its clients' connections, and hide a long one there.
   */
  static final long RISING_PATIENCE_NANOS = 200 * MILLI;

  static final long LONG_PATIENCE_NANOS = SECOND;
  static final long PATIENCE_NANOS = 2 * SECOND;

  /** From its peak it must fall at a pace that ends it within this time. */
  static final long DRAINING_NANOS = 8 * SECOND;

  /**
   * The queue of a full pool also empties whenever its client or the ledger pauses. So one that has
   * stood may be short for half as long, up to this, and still stand.
   */
  static final long LONGEST_DIP_NANOS = 100 * MILLI;

  /** Overload is over once, for this long, few of the arrivals have been shed. */
  static final long SHEDDING_NANOS = 300 * MILLI;

  /** Pauses alone make a short queue overflow for up to one arrival in so many. */
  static final int RARELY_SHED = 16;

  /** A new process gets several times faster in so much traffic. */
  static final long WARMING_NANOS = 30 * SECOND;

  /** Its queue may be long for this time, which begins anew whenever it has got faster. */
  static final long WARMING_PATIENCE_NANOS = 4 * SECOND;

  /** It has got faster once its speed has risen by this factor. */
  static final double WARMING_GAIN = 1.1;

  /** A gateway counts as strained for so long after it has refused a light request. */
  static final long STRAINED_NANOS = 2 * SECOND;

  /**
   * The most of a loop's time for refusing clients that ask again at once. Five times the peak
   * needs less, and a client whose refusals were held back would run out of connections.
   */
  static final double REFUSAL_SHARE = 0.6;

  /** So many are never held back on a loop, however dear they seem. */
  static final int LEAST_REFUSALS_PER_SECOND = 5000;

  // A queue in a proxy

  /** Under overload, a query that has waited there for longer is refused. */
  static final long PROXY_WAIT_NANOS = 20 * MILLI;

  /** Overload at a proxy shows once the least wait has grown in so many windows of this length. */
  static final int PROXY_GROWING_WINDOWS = 3;

  static final long PROXY_WINDOW_NANOS = 100 * MILLI;

  /**
   * A proxy that spreads its queue over hundreds of gateways has few requests for each. So once
   * they have waited this long, so many are an overload.
   */
  static final long PROXY_LONG_WAIT_NANOS = 250 * MILLI;

  static final int PROXY_LONG_WAITERS = 20;

  /** Refusals end a real queue within this time. */
  static final long PROXY_REBASE_NANOS = 2 * SECOND;

  // Heavy queries

  static final long HEAVY_NANOS = RunQueue.LONG_NANOS;

  /** A shape whose mean is below this is known to be quick. */
  static final long QUICK_NANOS = HEAVY_NANOS / 10;

  /** After one run of this length, a shape's queries have their progress checked for a while. */
  static final long FAR_FROM_QUICK_NANOS = 3 * QUICK_NANOS;

  static final long SLOW_RUN_COUNTS_NANOS = 120 * SECOND;

  /** Soon after this a query leaves the light levels, and may not run again while refusable. */
  static final long NEARLY_SLOW_NANOS = 7 * MILLI;

  /** A query is judged by its own speed only if its client has been refused within this time. */
  static final long LATELY_REFUSED_NANOS = 30 * SECOND;

  /** The share of its timeout in which it must then end. The rest is slack for a slowdown. */
  static final double PROGRESS_SHARE = 0.5;

  /** One that has only waited so far is taken to have done this much. */
  static final long LEAST_PROGRESS_NANOS = 2 * MILLI;

  /** What a heavy query is taken to need if nothing says more. */
  static final long GUESSED_NANOS = SECOND;

  /**
   * A run of unknown length is taken to need this much of its time again, for each earlier run of
   * its client. So a crowd thins out while its first can still end.
   */
  static final double LEAST_REST = 0.35;

  /** With so many in hand, a client's shapes are suspect unless they are known to be quick. */
  static final int MANY_SURPRISES = 4;

  // Writes

  /** So many writes to a store are always let in, which shows when it has caught up. */
  static final int PROBING_WRITES = 4;

  /** The share of its timeout by which a write's store may be behind. */
  static final double LAG_SHARE = 2 * WAIT_SHARE;

  /** The commits' worth of time that a write needs on a gateway that has been refusing. */
  static final int COMMITS_UNDER_STRAIN = 10;

  /** A rival here stands for some on other gateways, and each takes a read and a commit. */
  static final int COMMITS_PER_RIVAL = 6;

  /** With time for this many, an update outlasts rivals that keep coming. */
  static final int COMMITS_FOR_A_CROWD = 40;

  static final int COMMITS_PER_ROUND = 3;

  /** Time for a few commits of a cold cluster under load, which take three or four seconds. */
  static final long COLD_RIVALRY_NANOS = 20 * SECOND;

  // Permits

  /** A resource whose permits come back within this time is given more of them. */
  static final long BRISK_PERMIT_NANOS = 150 * MILLI;

  /** One that keeps a permit for this long, and for its share of the timeout, is given fewer. */
  static final long SLOW_PERMIT_NANOS = 500 * MILLI;

  /**
   * For each loop. A heavy query may hold much memory, and more at once would end none sooner. The
   * spare ones keep a client from waiting for another's.
   */
  static final Capacity HEAVY_QUERIES = Capacity.fixed(3, 5, 32, NO_LEASE, 0.75);

  /**
   * For each starved loop: the queries that it has kept at their verdict. Nobody waits for one of
   * these. A newcomer is refused if its work and theirs would not end in time.
   */
  static final Capacity SEATS = Capacity.fixed(1, 0, Integer.MAX_VALUE, NO_LEASE, PROGRESS_SHARE);

  /** For each loop and store. */
  static final Capacity STORE_QUERIES = new Capacity(8, 96, 96, 0, 1024, 5 * SECOND, WAIT_SHARE);

  /**
   * For each loop. The writer bounds their bytes. One that takes a second may be waiting for a
   * single store.
   */
  static final Capacity COMMITS = new Capacity(8, 96, 4096, 0, 4096, SECOND, WAIT_SHARE);

  /** How many long texts are parsed at once. */
  public static final int PARSERS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 4);

  static final Capacity PARSING = Capacity.fixed(PARSERS, 0, 1024, NO_LEASE, WAIT_SHARE);

  /** Those who wait may be no rivals. An update that takes longer relies on the right of way. */
  static final Capacity RIVALS = Capacity.fixed(1, 0, 1024, 5 * SECOND, WAIT_SHARE);

  /** Requests that ran short of memory together would grow until they met again. */
  static final Capacity MEMORY_RETRIES = Capacity.fixed(1, 0, Integer.MAX_VALUE, 20 * SECOND, 1);

  static final Capacity STORE_LOADS = Capacity.fixed(4, 0, 256, NO_LEASE, 0.5);

  /** More than one store's, so that a dead store cannot have them all. */
  static final Capacity ALL_LOADS = Capacity.fixed(5, 0, 256, NO_LEASE, 0.5);

  /** Each keeps its buffers, and half of the writer's 64 loads stay free for others. */
  static final Capacity STRANDED_LOADS =
      Capacity.fixed(
          Math.clamp(Runtime.getRuntime().maxMemory() / (48 << 20), 4, 32), 0, 0, NO_LEASE, 0);

  private Thresholds() {}
}
