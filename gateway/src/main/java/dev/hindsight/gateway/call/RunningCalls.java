package dev.hindsight.gateway.call;

import dev.hindsight.gateway.access.Rights;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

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
