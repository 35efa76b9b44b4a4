package dev.hindsight.copy.parts;

import dev.hindsight.core.ScaledTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the fragments that a node runs, by shard or part. For any thread. */
final class FragmentCounts {
  private record Count(LongAdder requests, LongAdder nanos) {}

  private final Map<Integer, Count> counts = new ConcurrentHashMap<>();
  private long drainedNanos = ScaledTime.nanos();

  void add(int number, long nanos) {
    Count count = counts.computeIfAbsent(number, _ -> new Count(new LongAdder(), new LongAdder()));
    count.requests.increment();
    count.nanos.add(nanos);
  }

  /** The rates since the last call. */
  synchronized List<TableReport.Use> drain() {
    long now = ScaledTime.nanos();
    double seconds = Math.max(1, now - drainedNanos) / 1e9;
    drainedNanos = now;
    List<TableReport.Use> uses = new ArrayList<>();
    counts.forEach(
        (number, count) -> {
          long requests = count.requests.sumThenReset();
          if (requests == 0) {
            counts.remove(number);
          } else {
            uses.add(
                new TableReport.Use(
                    number, requests / seconds, count.nanos.sumThenReset() / 1e9 / seconds));
          }
        });
    return uses;
  }
}
