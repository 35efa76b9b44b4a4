package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.gateway.routes.NodeDirectory;
import dev.hindsight.gateway.routes.ReplicaCensus;
import dev.hindsight.gateway.routes.SpotCheck;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.config.Role;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HealthRelayTest {
  private static final int SHARDS = 50;
  private static final Layout LAYOUT =
      Layout.EMPTY.with(
          new LayoutChange.AddStore(
              "s", Collections.nCopies(SHARDS, List.of("up", "full", "down"))));
  private static final List<String> RELAYS = List.of("silent", "relay");

  private static LedgerClient ledger() {
    return (LedgerClient)
        Proxy.newProxyInstance(
            LedgerClient.class.getClassLoader(),
            new Class<?>[] {LedgerClient.class},
            (_, _, _) -> CompletableFuture.completedFuture(LAYOUT));
  }

  @Test
  void gatewaysShareOneCensusOfTheReplicas() {
    try (LocalNetworks networks = new LocalNetworks()) {
      AtomicInteger probes = new AtomicInteger();
      for (String node : List.of("up", "full")) {
        byte[] reply = new Encoder().number(7).bool(node.equals("up")).toBytes();
        networks
            .start(node)
            .serve(
                Service.REPLICA,
                _ -> {
                  probes.incrementAndGet();
                  return CompletableFuture.completedFuture(reply);
                });
      }
      networks.start("silent").serve(Service.HEALTH, _ -> new CompletableFuture<>());
      Network relay = networks.start("relay");
      relay.serve(
          Service.HEALTH,
          new HealthRelay(_ -> Map.of("down", Set.of(Role.REPLICA)), relay, ledger()));
      Network gateway = networks.start("gateway");

      long beganNanos = System.nanoTime();
      for (CompletableFuture<Optional<ReplicaCensus>> asked :
          Stream.generate(() -> HealthRelay.replicas(gateway, RELAYS, LAYOUT))
              .limit(200)
              .toList()) {
        ReplicaCensus census = asked.join().orElseThrow();
        assertEquals(Set.of("up", "full"), census.applied().get(SHARDS - 1).keySet());
        assertEquals(Set.of("full"), census.diskless());
      }

      long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos);
      assertTrue(probes.get() <= 2 * SHARDS * (seconds + 1), probes + " probes");
      Layout later = LAYOUT.with(new LayoutChange.AddStore("t", List.of(List.of("up"))));
      assertEquals(Optional.empty(), HealthRelay.replicas(gateway, RELAYS, later).join());
      assertEquals(
          List.of(
              new NodeDirectory.Member(
                  "down", List.of("replica"), false, false, false, 0, 0, 0, 0)),
          HealthRelay.nodes(gateway, RELAYS).join().orElseThrow());
    }
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aGatewayBelievesItsRelayOnlyIfItReachesTheReplicasAsThatDoes(
      boolean relayReaches, boolean gatewayReaches) {
    try (LocalNetworks networks = new LocalNetworks()) {
      AtomicBoolean reachable = new AtomicBoolean(relayReaches);
      for (String node : List.of("up", "full")) {
        networks
            .start(node)
            .serve(
                Service.REPLICA,
                _ ->
                    reachable.get()
                        ? CompletableFuture.completedFuture(
                            new Encoder().number(7).bool(true).toBytes())
                        : CompletableFuture.failedFuture(new IOException("cut off")));
      }
      Network gateway = networks.start("gateway");
      ReplicaCensus told = ReplicaCensus.take(networks.start("relay"), LAYOUT).join();
      reachable.set(gatewayReaches);

      assertEquals(
          relayReaches == gatewayReaches ? Optional.of(told) : Optional.empty(),
          new SpotCheck(gateway, 1)
              .check(LAYOUT, CompletableFuture.completedFuture(Optional.of(told)))
              .join());
    }
  }

  @Test
  void norIfItIsCutOffFromJustOneStore() {
    Layout layout = LAYOUT.with(new LayoutChange.AddStore("t", List.of(List.of("far"))));
    try (LocalNetworks networks = new LocalNetworks()) {
      for (String node : List.of("up", "full")) {
        networks
            .start(node)
            .serve(
                Service.REPLICA,
                _ ->
                    CompletableFuture.completedFuture(
                        new Encoder().number(7).bool(true).toBytes()));
      }
      ReplicaCensus told =
          ReplicaCensus.decodeTrouble(
              layout, new Decoder(new Encoder().number(0).number(0).toBytes()));
      Network gateway = networks.start("gateway");

      assertEquals(
          Optional.empty(),
          new SpotCheck(gateway, 1)
              .check(layout, CompletableFuture.completedFuture(Optional.of(told)))
              .join());
    }
  }
}
