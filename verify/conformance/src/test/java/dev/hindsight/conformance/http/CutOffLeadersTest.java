package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.copy.placement.PlacementLoop;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whoever builds or places copies for others keeps that job only while it reaches the ledger. */
@Timeout(120)
class CutOffLeadersTest {
  private static final List<String> LEDGER = List.of("hub");
  private static final String QUERY = "SELECT ?o { <urn:s7> <urn:p0> ?o }";

  private volatile String cutOff = "";

  private Network cuttable(Network network) {
    return new ForwardingNetwork(network) {
      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long timeoutMillis) {
        return self().equals(cutOff)
            ? CompletableFuture.failedFuture(new HindsightException(ErrorCode.NOT_READY, "cut"))
            : super.call(node, service, request, timeoutMillis);
      }
    };
  }

  /** Four predicates, of about 60 KB each. */
  private static void load(Client gateway) {
    String triples =
        IntStream.range(0, 16_000)
            .mapToObj(
                at ->
                    "<urn:s%d> <urn:p%d> \"a %x\" .\n"
                        .formatted(at / 4, at % 4, at * 0x9E3779B97F4A7C15L))
            .collect(Collectors.joining());
    gateway.send("POST", "/load?store=a", "application/n-triples", triples).ok();
  }

  @Test
  void aGatewayBuildsItsCopyThoughTheFirstBuilderIsCutOff(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.toLedger = this::cuttable;
      List<Client> gateways = cluster.gateways(List.of("g0", "g1"), null, 64 << 20);
      gateways.getLast().update("INSERT DATA { <urn:s7> <urn:p0> 1 }").ok();
      cutOff = "g0";
      assertEquals(503, gateways.getFirst().query(QUERY).status());
      SmallCluster.await(() -> gateways.getFirst().get("/metrics").status() == 200);

      gateways.getLast().awaitCopy(QUERY);
      cutOff = "";
      SmallCluster.await(() -> gateways.getFirst().query(QUERY).status() == 200);
      gateways.getFirst().awaitCopy(QUERY);
    }
  }

  @Test
  void theSecondPlannerPlacesCopiesWhileTheFirstIsCutOff(@TempDir Path folder) throws Exception {
    List<String> planners = List.of("p0", "p1");
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateways(List.of("g0"), null, 120_000).getFirst();
      load(gateway);
      Network first = cluster.networks.start("p0");
      Network second = cluster.networks.start("p1");
      Duration round = Duration.ofMillis(100);
      LedgerClient lost =
          (LedgerClient)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {LedgerClient.class},
                  (_, _, _) ->
                      CompletableFuture.failedFuture(
                          new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "cut")));
      try (LedgerClient found = RemoteLedger.connect(second, LEDGER);
          var _ = new PlacementLoop(first, lost, planners, () -> Map.of("g0", ""), round);
          var _ =
              new PlacementLoop(
                  second, found, planners, () -> Map.of("g0", ""), round.multipliedBy(3))) {
        gateway.awaitCopy(QUERY);
      }
    }
  }
}
