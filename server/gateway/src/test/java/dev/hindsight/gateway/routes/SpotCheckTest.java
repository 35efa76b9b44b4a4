package dev.hindsight.gateway.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Encoder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.wire.VirtualLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpotCheckTest implements Network {
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("n"))));

  private int probes;
  private boolean reaches = true;
  private String silent = "";
  private final ReplicaCensus sound = ReplicaCensus.take(this, LAYOUT).join();

  @Override
  public String self() {
    return "gateway";
  }

  @Override
  public CompletableFuture<byte[]> call(
      String node, Service service, byte[] request, long timeoutMillis) {
    probes++;
    return reaches && !node.equals(silent)
        ? CompletableFuture.completedFuture(new Encoder().number(7).bool(true).toBytes())
        : CompletableFuture.failedFuture(new IllegalStateException());
  }

  @Override
  public boolean isSilent(String node) {
    return node.equals(silent);
  }

  private static boolean believes(SpotCheck check, ReplicaCensus told) {
    return check
        .check(LAYOUT, CompletableFuture.completedFuture(Optional.of(told)))
        .join()
        .isPresent();
  }

  /** A balancer checks each gateway every second. */
  private int probesOfAll(int gateways, int seconds, VirtualLoop loop) {
    SpotCheck check = new SpotCheck(this, gateways);
    probes = 0;
    for (int second = 0; second < seconds; second++) {
      assertTrue(believes(check, sound));
      loop.stall(TimeUnit.SECONDS.toNanos(1));
    }
    return gateways * probes;
  }

  private static void inVirtualTime(Consumer<VirtualLoop> test) {
    try (VirtualLoop loop = new VirtualLoop()) {
      loop.submit(() -> test.accept(loop)).syncUninterruptibly();
    }
  }

  @Test
  void replicasGetNoMoreProbesFromAThousandGatewaysThanFromAHundred() {
    inVirtualTime(loop -> assertEquals(probesOfAll(100, 60, loop), probesOfAll(1000, 60, loop)));
  }

  @Test
  void aGatewayThatIsCutOffFindsOutOnceItsFindingsAreOld() {
    inVirtualTime(
        loop -> {
          SpotCheck check = new SpotCheck(this, 1000);
          assertTrue(believes(check, sound));
          reaches = false;
          loop.stall(TimeUnit.SECONDS.toNanos(10));
          assertFalse(believes(check, sound));

          reaches = true;
          assertTrue(believes(check, sound), "findings that disagree are not kept");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"n0", "n1", "n2"})
  void oneCutLinkIsNoticedWhicheverShardAndWhoseverItIs(String node) {
    Layout layout =
        Layout.EMPTY.with(
            new LayoutChange.AddStore("a", List.of(List.of("n0"), List.of("n1"), List.of("n2"))));
    var whole = ReplicaCensus.take(this, layout).thenApply(Optional::of);
    silent = node;
    var lacking = ReplicaCensus.take(this, layout).thenApply(Optional::of);

    assertEquals(Optional.empty(), new SpotCheck(this, 3).check(layout, whole).join());
    silent = "";
    assertEquals(Optional.empty(), new SpotCheck(this, 3).check(layout, lacking).join());
  }

  @Test
  void newsOfAStoreThatIsDownIsCheckedAtOnce() {
    SpotCheck check = new SpotCheck(this, 1000);
    assertTrue(believes(check, sound));
    assertFalse(believes(check, ReplicaCensus.NONE));
    reaches = false;
    assertTrue(believes(check, ReplicaCensus.NONE));
  }
}
