package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.COLD_RIVALRY_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.COMMITS_FOR_A_CROWD;
import static dev.hindsight.gateway.admission.Thresholds.COMMITS_PER_RIVAL;
import static dev.hindsight.gateway.admission.Thresholds.COMMITS_PER_ROUND;
import static dev.hindsight.gateway.admission.Thresholds.COMMITS_UNDER_STRAIN;
import static dev.hindsight.gateway.admission.Thresholds.WAIT_SHARE;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Region;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Estimates, as a load or an update that reads arrives, the time of the commits that it may need,
 * and has a {@link LoadShedder} judge that. An update learns that it has lost only at the end of a
 * commit, which is too late for a refusal.
 *
 * <p>Of updates that read the same data, one wins in each round. So all that are let in finish, if
 * they are few and no more join them. Rivals on this gateway are counted. Those on others show in
 * the commits that every gateway hears: while they last, what they read never stays unchanged for a
 * round, and no gateway lets in another.
 */
public final class WriteGate {

  private static final long TROUBLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long BRISK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int MOST_HEARD = 256;

  /** A load's record can take megabytes. */
  private static final long MOST_HEARD_BYTES = 8 << 20;

  private record Heard(CommitRecord record, long nanos, long bytes) {}

  /** What an update may read, and the mask of the stores that its caller can see. */
  private record Reads(Set<Region> regions, long stores) {
    boolean rivals(@Nullable Reads other) {
      return other != null
          && (stores & other.stores) != 0
          && !Collections.disjoint(regions, other.regions);
    }
  }

  private final LoadShedder commits = new LoadShedder("writes", "commits are too slow", 1, false);
  private final LoadShedder updates = new LoadShedder("updates of the same data", 1, false);
  private final CommitDelay delay = new CommitDelay();
  private final Map<Object, Reads> admitted = new ConcurrentHashMap<>();

  /** Since when some of those have waited for their turn, after a conflict. */
  private final Map<Object, Long> queued = new ConcurrentHashMap<>();

  private final ArrayDeque<Heard> heard = new ArrayDeque<>();
  private long heardBytes;
  private volatile long lostNanos;
  private volatile long busySinceNanos;

  WriteGate(long now) {
    lostNanos = now - TROUBLE_NANOS;
    busySinceNanos = now;
  }

  public CommitDelay delay() {
    return delay;
  }

  /** Notes a commit by any gateway. Only the last few count, since slow ones are not many. */
  public void heard(CommitRecord record, long now) {
    Heard commit = new Heard(record, now, record.nameBytesHeld());
    synchronized (heard) {
      heardBytes += commit.bytes;
      while (heard.size() == MOST_HEARD || (heardBytes > MOST_HEARD_BYTES && !heard.isEmpty())) {
        heardBytes -= heard.remove().bytes;
      }
      heard.add(commit);
    }
  }

  /** Notes that an update must run again. */
  public void lost(long now) {
    lostNanos = now;
  }

  /** Runs an update's wait for its turn, which newcomers that read the same can expect too. */
  public void queue(Object update, long now, Runnable wait) {
    queued.put(update, now);
    try {
      wait.run();
    } finally {
      queued.remove(update);
    }
  }

  /**
   * Judges a write that has just arrived.
   *
   * @param regions what it may read; nothing for a load
   * @param stores the mask of those that its caller can see
   * @param strained whether the gateway has lately refused requests
   * @throws Refusal if it might not finish in time
   */
  public void check(
      Set<Region> regions, long stores, boolean strained, long timeoutNanos, long now) {
    long commitNanos = delay.nanos(now);
    long ownNanos = strained ? COMMITS_UNDER_STRAIN * commitNanos : 0;
    commits.judge(QueueEstimate.ofDelay(ownNanos), false, timeoutNanos, now);
    if (!regions.isEmpty()) {
      Reads reads = new Reads(regions, stores);
      long nanos =
          ownNanos + rivalsNanos(reads, strained, commitNanos, timeoutNanos - ownNanos, now);
      nanos = isQueueLong(reads, timeoutNanos, now) ? Long.MAX_VALUE : nanos;
      updates.judge(QueueEstimate.ofDelay(nanos), false, timeoutNanos, now);
    }
  }

  private boolean isQueueLong(Reads reads, long timeoutNanos, long now) {
    return !queued.isEmpty()
        && queued.entrySet().stream()
            .filter(rival -> (double) (now - rival.getValue()) > WAIT_SHARE * (double) timeoutNanos)
            .anyMatch(rival -> reads.rivals(admitted.get(rival.getKey())));
  }

  /** For how long rivals may keep it from winning. None is sought that it has the time for. */
  private long rivalsNanos(
      Reads reads, boolean strained, long commitNanos, long spareNanos, long now) {
    if (admitted.isEmpty()) {
      busySinceNanos = now;
    }
    long crowdNanos = COMMITS_FOR_A_CROWD * commitNanos;
    if (crowdNanos > spareNanos
        && (strained || now - lostNanos < TROUBLE_NANOS)
        && hasChanged(reads, now - COMMITS_PER_ROUND * commitNanos)) {
      return crowdNanos;
    }
    if (COLD_RIVALRY_NANOS > spareNanos && isSlowAndCold(now) && rivals(reads) > 0) {
      return COLD_RIVALRY_NANOS;
    }
    long eachNanos = COMMITS_PER_RIVAL * commitNanos;
    return eachNanos * admitted.size() > spareNanos ? eachNanos * rivals(reads) : 0;
  }

  /** Counts an update as a rival of those that read the same, until it is {@link #withdraw}n. */
  public void admit(Object update, Set<Region> regions, long stores) {
    admitted.put(update, new Reads(regions, stores));
  }

  public void withdraw(Object update) {
    admitted.remove(update);
  }

  /** Whether updates have been in hand for a while, and a new process has committed none. */
  private boolean isSlowAndCold(long now) {
    return now - busySinceNanos > BRISK_NANOS && delay.isCold(now);
  }

  private long rivals(Reads reads) {
    return admitted.values().stream().filter(reads::rivals).count();
  }

  private boolean hasChanged(Reads reads, long sinceNanos) {
    List<Heard> recent;
    synchronized (heard) {
      recent = List.copyOf(heard);
    }
    Predicate<CommitRecord> overlap =
        new ReadSet(0, List.copyOf(reads.regions)).under(reads.stores, List.of()).overlap();
    return recent.stream()
        .anyMatch(each -> each.nanos - sinceNanos > 0 && overlap.test(each.record));
  }
}
