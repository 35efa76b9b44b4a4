package dev.hindsight.faults.inject;

import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Outage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** When the nodes of one episode were hit and were ready again, and so when majorities lacked. */
final class Downtime {
  private static final long NEVER = Long.MAX_VALUE / 2;

  private record Hit(long from, Set<String> nodes, boolean onlySlowed) {}

  private final Status before;
  private final List<Hit> hits = new ArrayList<>();
  private final Map<String, Long> readySince = new HashMap<>();
  private long recovered = NEVER;

  Downtime(Status before) {
    this.before = before;
  }

  /** Notes all the nodes that are hit from a time on. */
  void hit(long from, Collection<String> nodes, boolean onlySlowed) {
    hits.add(new Hit(from, Set.copyOf(nodes), onlySlowed));
  }

  /** Notes a status that was taken after the last fault was lifted. */
  void seen(long now, Status status) {
    List<String> ready = status.names(Status.Node::isReady);
    readySince.keySet().retainAll(ready);
    ready.forEach(node -> readySince.putIfAbsent(node, now));
  }

  void recovered(long now) {
    recovered = now;
  }

  List<Outage> outages() {
    return hits.stream().filter(hit -> !serves(hit.nodes)).map(this::outage).toList();
  }

  /** Whether every request can be served without these nodes. */
  boolean serves(Collection<String> away) {
    return before.canSpare(away) && !away.containsAll(before.withRole("gateway"));
  }

  private Outage outage(Hit hit) {
    Set<String> stores =
        before.stores().stream()
            .filter(store -> !before.canSpare(store, hit.nodes))
            .collect(Collectors.toSet());
    Outage.Reach reach;
    if (!before.ledgerCanSpare(hit.nodes)) {
      reach = Outage.Reach.EVERYTHING;
    } else if (2 * before.storesSilencedBy(hit.nodes).size() > before.stores().size()) {
      reach = Outage.Reach.WRITES;
    } else {
      reach = Outage.Reach.STORES;
    }
    return new Outage(hit.from, end(hit.nodes, this::serves), reach, stores, hit.onlySlowed);
  }

  /**
   * When service is due again: once few enough of some nodes are not ready, and the others have had
   * as long to notice that as they get to notice a fault.
   */
  long end(Collection<String> nodes, Predicate<List<String>> areFewEnough) {
    return readySince.values().stream()
        .filter(
            time ->
                areFewEnough.test(
                    nodes.stream()
                        .filter(node -> readySince.getOrDefault(node, NEVER) > time)
                        .toList()))
        .map(time -> time + Episode.LONGEST_GAP_MICROS)
        .reduce(recovered, Math::min);
  }
}
