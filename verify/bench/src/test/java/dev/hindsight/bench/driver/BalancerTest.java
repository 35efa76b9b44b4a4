package dev.hindsight.bench.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BalancerTest {
  private final ConcurrentHashMap<Object, AtomicInteger> inHand = new ConcurrentHashMap<>();

  /** Three endpoints have 20 connections each. One of them never answers. */
  private static Map<String, Integer> requestsTo(Balancer<String> balancer, int requests) {
    for (int i = 0; i < 20; i++) {
      List.of("a", "b", "stuck").forEach(endpoint -> balancer.add(endpoint, endpoint));
    }
    Map<String, Integer> sent = new TreeMap<>();
    for (int i = 0; i < requests; i++) {
      String endpoint = balancer.poll();
      sent.merge(endpoint, 1, Integer::sum);
      if (endpoint.equals("stuck")) {
        balancer.count(endpoint, 1);
      } else {
        balancer.add(endpoint, endpoint);
      }
    }
    return sent;
  }

  @Test
  void anEndpointThatIsBehindIsPassedOverAndTheOthersTakeTurns() {
    assertEquals(
        Map.of("a", 25, "b", 25, "stuck", 1), requestsTo(new Balancer<>(false, inHand), 51));
  }

  @Test
  void anotherLoopsRequestsCountToo() {
    new Balancer<String>(false, inHand).count("stuck", 1);
    assertEquals(Map.of("a", 25, "b", 25), requestsTo(new Balancer<>(false, inHand), 50));
  }

  @Test
  void withEqualSharesItIsNot() {
    assertEquals(
        Map.of("a", 17, "b", 17, "stuck", 17), requestsTo(new Balancer<>(true, inHand), 51));
  }

  @Test
  void aBusyEndpointIsUsedOnceNoOtherHasAConnection() {
    Balancer<String> balancer = new Balancer<>(false, inHand);
    balancer.add("idle", "lost");
    balancer.add("busy", "last");
    balancer.count("busy", 9);
    balancer.remove("idle", "lost");
    assertEquals("last", balancer.poll());
    assertNull(balancer.poll());
  }
}
