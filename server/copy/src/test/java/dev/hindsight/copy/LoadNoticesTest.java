package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Release;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadNoticesTest {
  /** Gateways that take a load in at once, and count whom they call. */
  private static final class Crowd {
    final List<String> names = IntStream.range(0, 1000).mapToObj(at -> "g" + at).toList();
    final Map<String, LoadNotices> notices = new HashMap<>();
    final Map<String, Set<String>> called = new HashMap<>();
    final List<String> told = new ArrayList<>();
    Predicate<String> isDown = _ -> false;

    Crowd() {
      names.forEach(
          name -> notices.put(name, new LoadNotices(of(name), () -> names, CopySettings.NONE)));
    }

    private Network of(String name) {
      return new Network() {
        @Override
        public String self() {
          return name;
        }

        @Override
        public int level() {
          return Release.THIRD_LEVEL;
        }

        @Override
        public CompletableFuture<byte[]> call(
            String node, Service service, byte[] request, long timeoutMillis) {
          called.computeIfAbsent(name, _ -> new HashSet<>()).add(node);
          if (isDown.test(node)) {
            return CompletableFuture.failedFuture(new IllegalStateException());
          }
          if (service == Service.LOAD_RELAY) {
            return requireNonNull(notices.get(node)).passOn(request);
          }
          told.add(node);
          return CompletableFuture.completedFuture(new byte[0]);
        }
      };
    }

    void loadThrough(String name) {
      told.clear();
      requireNonNull(notices.get(name)).expect(List.of(), Long.MAX_VALUE).join();
      assertEquals(
          names.stream().filter(isDown.negate()).sorted().toList(),
          told.stream().sorted().toList());
    }

    int mostCalled() {
      return called.values().stream().mapToInt(Set::size).max().orElseThrow();
    }
  }

  @Test
  void eachOfAThousandGatewaysIsToldOnceAndNoneCallsMany() {
    Crowd crowd = new Crowd();
    crowd.loadThrough("g0");
    crowd.loadThrough("g999");

    assertTrue(crowd.mostCalled() <= GatewayTree.TOP + GatewayTree.CHILDREN);
  }

  @Test
  void thoseBelowALostZoneAreToldToo() {
    Crowd crowd = new Crowd();
    crowd.isDown = name -> name.hashCode() % 3 == 0;
    crowd.loadThrough(crowd.names.stream().filter(crowd.isDown.negate()).findAny().orElseThrow());

    assertTrue(crowd.mostCalled() < crowd.names.size() / 2);
  }

  @Test
  void noGatewayLendsFilesToMoreThanAFew() {
    for (int count : new int[] {GatewayTree.TOP, 37, 240, 1000, 3000}) {
      GatewayTree tree =
          new GatewayTree(IntStream.range(0, count).mapToObj(at -> "g" + at).toList());
      Map<List<String>, Long> byParent =
          tree.gateways().stream()
              .map(name -> tree.ancestorsOf(name).stream().limit(1).toList())
              .collect(Collectors.groupingBy(parent -> parent, Collectors.counting()));

      assertEquals(GatewayTree.TOP, byParent.remove(List.<String>of()));
      assertTrue(byParent.values().stream().allMatch(readers -> readers <= GatewayTree.CHILDREN));
    }
  }

  @Test
  void aLoadWaitsForAGatewayNoLongerThanItCanSpare() {
    try (LocalNetworks networks = new LocalNetworks()) {
      Network unanswered = LocalNetworks.filtered(networks.start("first"), (_, _, _) -> false);
      LoadNotices notices = new LoadNotices(unanswered, () -> List.of("second"), CopySettings.NONE);
      assertDoesNotThrow(() -> notices.expect(List.of(), 1).get(1, TimeUnit.MINUTES));
    }
  }
}
