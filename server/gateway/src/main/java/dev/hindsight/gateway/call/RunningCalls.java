package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queries, updates and loads that one gateway is working on. */
public final class RunningCalls {
  /** Each thread has a ring of its own, so that loops do not fight over one table's memory. */
  private final List<Entry> rings = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // One for each gateway, which lives as long as its loops.
  private final ThreadLocal<Entry> own = ThreadLocal.withInitial(this::newRing);

  private final SlowCalls slow = new SlowCalls();

  /** A place in a ring. The first has no call, and is the lock of all. */
  static final class Entry {
    private final Entry first;
    private final @Nullable Call call;
    private Entry before = this;
    private Entry after = this;

    private Entry(@Nullable Entry first, @Nullable Call call) {
      this.first = first == null ? this : first;
      this.call = call;
    }

    void remove() {
      synchronized (first) {
        before.after = after;
        after.before = before;
      }
    }
  }

  private Entry newRing() {
    Entry first = new Entry(null, null);
    rings.add(first);
    return first;
  }

  Entry add(Call call) {
    Entry first = own.get();
    Entry entry = new Entry(first, call);
    synchronized (first) {
      entry.before = first;
      entry.after = first.after;
      first.after.before = entry;
      first.after = entry;
    }
    return entry;
  }

  private List<Call> calls() {
    List<Call> calls = new ArrayList<>();
    for (Entry first : rings) {
      synchronized (first) {
        for (Entry entry = first.after; entry.call != null; entry = entry.after) {
          calls.add(entry.call);
        }
      }
    }
    return calls;
  }

  /** Stops those whose tokens have ended, or have lost rights. */
  public void stopWhereAccessEnded() {
    calls().forEach(Call::stopIfAccessEnded);
  }

  /** Those that were slow, and have ended. */
  public SlowCalls slow() {
    return slow;
  }

  /** How many are at work, or wait for their turn. */
  public int size() {
    return (int) calls().stream().filter(call -> !call.isWatching()).count();
  }

  /** The snapshots that the calls of at least this age read. */
  List<Catalog> snapshotsReadFor(Duration least) {
    long arrivedBy = Time.nanos() - ScaledTime.realNanos(least);
    return calls().stream()
        .filter(call -> call.exchange().arrivalNanos() - arrivedBy <= 0)
        .flatMap(call -> Stream.ofNullable(call.queries().queried()))
        .toList();
  }

  /**
   * By id: those of the caller with this identity, or with null, everyone's. The oldest come first,
   * and reads that only watch for a change last.
   */
  public Map<String, Call> of(@Nullable String owner) {
    Map<String, Call> visible = new LinkedHashMap<>();
    calls().stream()
        .filter(call -> owner == null || call.caller().identity().equals(owner))
        .sorted(
            Comparator.comparing(Call::isWatching)
                .thenComparingLong(call -> call.exchange().arrivalNanos()))
        .forEach(call -> visible.putIfAbsent(call.id(), call));
    return visible;
  }
}
