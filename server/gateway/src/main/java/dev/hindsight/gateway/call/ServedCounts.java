package dev.hindsight.gateway.call;

import dev.hindsight.query.Served;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How many answers came from where. For any thread. */
public final class ServedCounts {
  private final List<LongAdder> counts =
      Stream.of(Served.values()).map(_ -> new LongAdder()).toList();

  public void add(Served by) {
    counts.get(by.ordinal()).increment();
  }

  public long count(Served by) {
    return counts.get(by.ordinal()).sum();
  }

  /** In the order of {@link Served}. */
  public List<Long> all() {
    return counts.stream().map(LongAdder::sum).toList();
  }

  /** By their names in the Prometheus text format. */
  public Map<String, Number> metrics() {
    return Stream.of(Served.values())
        .collect(
            Collectors.toMap(
                by -> "hindsight_answers_total{served=\"" + by.label() + "\"}", this::count));
  }
}
