package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Release;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunningLoadsTest {
  private static final List<String> GATEWAYS = List.of("loading", "idle");

  private final RunningLoads idle = new RunningLoads(network("idle"), () -> GATEWAYS, () -> false);
  private boolean isLoading = true;
  private final RunningLoads loading =
      new RunningLoads(network("loading"), () -> GATEWAYS, () -> isLoading);
  private int clusterLevel = Release.THIRD_LEVEL;
  private long nanos;

  private Network network(String name) {
    return new Network() {
      @Override
      public String self() {
        return name;
      }

      @Override
      public int level() {
        return clusterLevel;
      }

      @Override
      public CompletableFuture<byte[]> call(String to, Service service, byte[] request, long time) {
        Decoder notice = new Decoder(request);
        assertEquals(List.of("idle", RunningLoads.NOTICE), List.of(to, notice.natural()));
        idle.hear(notice, nanos);
        return new CompletableFuture<>();
      }
    };
  }

  @Test
  void anIdleGatewayKnowsOfALongLoadUntilItEnds() {
    for (; nanos < TimeUnit.MINUTES.toNanos(5); nanos += TimeUnit.SECONDS.toNanos(1)) {
      assertTrue(loading.anyAt(nanos));
      assertTrue(idle.anyAt(nanos));
    }
    isLoading = false;
    assertFalse(loading.anyAt(nanos));
    assertFalse(idle.anyAt(nanos));
  }

  @Test
  void aThousandGatewaysKnowOfALoadThoughNoneTellsMany() {
    List<String> names = IntStream.range(0, 1000).mapToObj(Integer::toString).toList();
    List<RunningLoads> all = new ArrayList<>();
    int[] told = new int[names.size()];
    for (String name : names) {
      Network network =
          new ForwardingNetwork(network(name)) {
            @Override
            public CompletableFuture<byte[]> call(
                String to, Service service, byte[] request, long time) {
              told[Integer.parseInt(name)]++;
              Decoder notice = new Decoder(request);
              assertEquals(RunningLoads.NOTICE, notice.natural());
              all.get(Integer.parseInt(to)).hear(notice, nanos);
              return new CompletableFuture<>();
            }
          };
      all.add(new RunningLoads(network, () -> names, () -> isLoading && name.equals("40")));
    }

    all.forEach(each -> each.anyAt(nanos));
    assertTrue(all.stream().allMatch(each -> each.anyAt(nanos)));
    assertTrue(IntStream.of(told).allMatch(each -> each <= GatewayTree.TOP + GatewayTree.CHILDREN));

    isLoading = false;
    all.forEach(each -> each.anyAt(nanos));
    assertTrue(all.stream().noneMatch(each -> each.anyAt(nanos)));
  }

  @Test
  void theLoadOfAGatewayThatHasDiedIsForgotten() {
    assertTrue(loading.anyAt(nanos));
    assertFalse(idle.anyAt(TimeUnit.SECONDS.toNanos(11)));
  }

  @Test
  void anOlderGatewayIsToldNothing() {
    clusterLevel = Release.SECOND_LEVEL;
    assertTrue(loading.anyAt(nanos));
    assertFalse(idle.anyAt(nanos));
  }
}
