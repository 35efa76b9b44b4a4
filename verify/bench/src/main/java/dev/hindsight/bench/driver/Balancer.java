package dev.hindsight.bench.driver;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among one event loop's free connections: one to the endpoint that has the fewest of the
 * loop's requests in hand. Endpoints that tie take turns, and so do an endpoint's connections.
 *
 * @param <C> a connection
 */
final class Balancer<C> {
  private static final class Lane<C> {
    final ArrayDeque<C> free = new ArrayDeque<>();
    int inHand;
  }

  private final boolean equalShares;
  private final Map<Object, Lane<C>> byEndpoint = new HashMap<>();
  private final List<Lane<C>> lanes = new ArrayList<>();
  private int next;

  /** With {@code equalShares}, all connections take turns, however slow their endpoints are. */
  Balancer(boolean equalShares) {
    this.equalShares = equalShares;
  }

  private Lane<C> laneOf(Object endpoint) {
    return byEndpoint.computeIfAbsent(
        equalShares ? this : endpoint,
        _ -> {
          lanes.add(new Lane<>());
          return lanes.getLast();
        });
  }

  void add(Object endpoint, C connection) {
    laneOf(endpoint).free.add(connection);
  }

  void remove(Object endpoint, C connection) {
    laneOf(endpoint).free.remove(connection);
  }

  /** Hears that an endpoint has so many more requests in hand. */
  void count(Object endpoint, int more) {
    laneOf(endpoint).inHand += more;
  }

  boolean isEmpty() {
    return lanes.stream().allMatch(lane -> lane.free.isEmpty());
  }

  /** Takes the connection for the next request, if any is free. */
  @Nullable C poll() {
    Lane<C> best = null;
    int first = next;
    for (int step = 0; step < lanes.size() && (best == null || best.inHand > 0); step++) {
      int at = (first + step) % lanes.size();
      Lane<C> lane = lanes.get(at);
      if (!lane.free.isEmpty() && (best == null || lane.inHand < best.inHand)) {
        best = lane;
        next = at + 1;
      }
    }
    return best == null ? null : best.free.poll();
  }
}
