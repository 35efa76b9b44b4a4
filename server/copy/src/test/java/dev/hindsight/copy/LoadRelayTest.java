package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Write;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Of a thousand gateways, three run: one at the top of the tree, its child and its grandchild. */
@Timeout(180)
class LoadRelayTest {
  private static final Term P = Term.iri("urn:p");
  private static final long A = 1;
  private static final List<String> GATEWAYS =
      IntStream.range(0, 1000).mapToObj(at -> "g" + at).toList();
  private static final String LEAF = GATEWAYS.getLast();
  private static final String MIDDLE = new GatewayTree(GATEWAYS).ancestorsOf(LEAF).getFirst();
  private static final String TOP = new GatewayTree(GATEWAYS).ancestorsOf(LEAF).getLast();

  private final CopyCluster cluster;
  private final Set<Quad> model = new HashSet<>();
  private final Set<String> readersOfReplicas = ConcurrentHashMap.newKeySet();
  private final CopyCluster.Holder writer;
  private final CopyCluster.Holder top;
  private final CopyCluster.Holder middle;
  private final CopyCluster.Holder leaf;

  LoadRelayTest(@TempDir Path folder) {
    cluster = new CopyCluster(folder);
    cluster.gateways = GATEWAYS;
    cluster.toPeers =
        network -> {
          network.learnLevel(Release.THIRD_LEVEL);
          return LocalNetworks.filtered(
              patient(network),
              (_, service, request) -> {
                if (service == Service.SEGMENTS
                    && new Decoder(request).natural() == LoadFiles.LEND) {
                  readersOfReplicas.add(network.self());
                }
                return true;
              });
        };
    writer = cluster.holder("writer", CopyScope.NOTHING);
    write(List.of(), texts(5));
    CopyScope scope = new CopyScope(0, Map.of(P, A));
    top = cluster.holder(TOP, scope);
    middle = cluster.holder(MIDDLE, scope);
    leaf = cluster.holder(LEAF, scope);
    Stream.of(top, middle, leaf).forEach(holder -> holder.awaitCovered(P, A));
  }

  /** A call to a node that is cut off fails at once, so a timeout could only tell of a stall. */
  private static Network patient(Network network) {
    return new ForwardingNetwork(network) {
      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long timeoutMillis) {
        return network.call(node, service, request, 180_000);
      }
    };
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void onlyTheTopReadsReplicasAndAllHaveTheLoadAsItCommits() {
    List<Quad> first = load(List.of());
    assertExactAtOnce(top, middle, leaf);
    load(first);

    assertExactAtOnce(top, middle, leaf);
    assertEquals(Set.of(TOP), readersOfReplicas);
    assertTrue(middle.copies.relayedLoads() > 0);
  }

  @Test
  void aParentThatIsCutOffIsPassedOver() {
    cluster.isolate(MIDDLE);
    load(List.of());
    assertExactAtOnce(top, leaf);
    assertEquals(Set.of(TOP), readersOfReplicas);

    cluster.isolate(TOP);
    load(List.of());
    assertExactAtOnce(leaf);
    assertEquals(Set.of(TOP, LEAF), readersOfReplicas);
  }

  private List<Quad> load(List<Quad> deletes) {
    List<Quad> quads = texts(10_500);
    write(deletes, quads);
    return quads;
  }

  private void write(List<Quad> deletes, List<Quad> inserts) {
    writer.writer.write(Write.of(List.of(), deletes, inserts)).join();
    deletes.forEach(model::remove);
    model.addAll(inserts);
  }

  /** A load of them fills several requests in each shard. */
  private static List<Quad> texts(int count) {
    return Stream.generate(
            () ->
                new Quad(
                    Term.iri("urn:" + UUID.randomUUID()),
                    P,
                    Term.string(UUID.randomUUID().toString()),
                    Term.iri("urn:store:a")))
        .limit(count)
        .toList();
  }

  private void assertExactAtOnce(CopyCluster.Holder... holders) {
    for (CopyCluster.Holder holder : holders) {
      ServingCopy.State state = holder.copies.at(holder.snapshot());
      assertEquals(A, state.coverage().stores(P) & A);
      assertEquals(model, CopyCluster.quads(state, P));
    }
  }
}
