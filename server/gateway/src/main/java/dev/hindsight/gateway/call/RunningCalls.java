package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Clock;
import dev.hindsight.gateway.access.Rights;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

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

  /** By id, oldest first: all for an administrator, and otherwise those of the same token. */
  public Map<String, Call> visibleTo(Call viewer) {
    boolean all = viewer.rights().admin() == Rights.ALL;
    Map<String, Call> visible = new LinkedHashMap<>();
    calls.stream()
        .filter(call -> all || call.caller().identity().equals(viewer.caller().identity()))
        .sorted(Comparator.comparingLong(call -> call.exchange().arrivalNanos()))
        .forEach(call -> visible.put(call.id(), call));
    return visible;
  }
}
