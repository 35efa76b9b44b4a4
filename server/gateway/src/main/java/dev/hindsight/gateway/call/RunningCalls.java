package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queries, updates and loads that one gateway is working on. */
public final class RunningCalls {
  private final Set<Call> calls = ConcurrentHashMap.newKeySet(1024);

  void add(Call call) {
    calls.add(call);
  }

  void remove(Call call) {
    calls.remove(call);
  }

  public int size() {
    return calls.size();
  }

  /** The snapshots that the calls of at least this age read. */
  List<Catalog> snapshotsReadFor(Duration least) {
    long arrivedBy = System.nanoTime() - Clock.realNanos(least);
    return calls.stream()
        .filter(call -> call.exchange().arrivalNanos() - arrivedBy <= 0)
        .flatMap(call -> Stream.ofNullable(call.queried()))
        .toList();
  }

  /** By id, oldest first: those of the caller with this identity, or with null, everyone's. */
  public Map<String, Call> of(@Nullable String owner) {
    Map<String, Call> visible = new LinkedHashMap<>();
    calls.stream()
        .filter(call -> owner == null || call.caller().identity().equals(owner))
        .sorted(Comparator.comparingLong(call -> call.exchange().arrivalNanos()))
        .forEach(call -> visible.put(call.id(), call));
    return visible;
  }
}
