package dev.hindsight.bench.driver;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among one event loop's free connections: one to the endpoint that has the fewest requests
 * in hand. Endpoints that tie take turns, and so do an endpoint's connections.
 *
 * @param <C> a connection
 */
final class Balancer<C> {
  private static final class Lane<C> {
    final ArrayDeque<C> free = new ArrayDeque<>();
    final AtomicInteger inHand;

    Lane(AtomicInteger inHand) {
      this.inHand = inHand;
    }
  }

  private final boolean equalShares;
  private final ConcurrentMap<Object, AtomicInteger> inHand;
  private final Map<Object, Lane<C>> byEndpoint = new HashMap<>();
  private final List<Lane<C>> lanes = new ArrayList<>();
  private int next;

  /**
   * @param equalShares whether all connections take turns, however slow their endpoints are
   * @param inHand each endpoint's requests. All loops share it, as the threads of a proxy do
   */
  Balancer(boolean equalShares, ConcurrentMap<Object, AtomicInteger> inHand) {
    this.inHand = inHand;
    this.equalShares = equalShares;
  }

  private Lane<C> laneOf(Object endpoint) {
    return byEndpoint.computeIfAbsent(
        equalShares ? this : endpoint,
        key -> {
          lanes.add(new Lane<>(inHand.computeIfAbsent(key, _ -> new AtomicInteger())));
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
    laneOf(endpoint).inHand.addAndGet(more);
  }

  boolean isEmpty() {
    return lanes.stream().allMatch(lane -> lane.free.isEmpty());
  }

  /** Takes the connection for the next request, if any is free. */
  @Nullable C poll() {
    Lane<C> best = null;
    int fewest = Integer.MAX_VALUE;
    int first = next;
    for (int step = 0; step < lanes.size() && fewest > 0; step++) {
      int at = (first + step) % lanes.size();
      Lane<C> lane = lanes.get(at);
      int requests = lane.inHand.get();
      if (requests < fewest && !lane.free.isEmpty()) {
        fewest = requests;
        best = lane;
        next = at + 1;
      }
    }
    return best == null ? null : best.free.poll();
  }
}
