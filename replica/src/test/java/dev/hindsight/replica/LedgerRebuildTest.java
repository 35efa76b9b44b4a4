package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.commit.Writer;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.LedgerAdmin;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.LedgerServer;
import dev.hindsight.storage.ShardView;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerRebuildTest {
  private static final List<String> MEMBERS = List.of("ledger");
  private static final Term GRAPH = Term.iri("http://example.org/graph");
  private static final Layout LAYOUT =
      Layout.EMPTY
          .with(new LayoutChange.AddStore("left", List.of(List.of("a"))))
          .with(new LayoutChange.AddStore("right", List.of(List.of("b"))));

  @TempDir Path folder;
  private final LocalNetworks networks = new LocalNetworks();

  private ReplicaServer replica(String name) {
    Network network = networks.start(name);
    return ReplicaServer.start(
        folder.resolve(name), network, LedgerClient.connect(network, MEMBERS));
  }

  private LedgerServer ledger(String folderName) {
    return LedgerServer.start(
        folder.resolve(folderName), MEMBERS, networks.start("ledger"), LAYOUT);
  }

  @Test
  void aWriteThatOneStoreHadAppliedComesBackInBothAndOneThatNoneHadIsCounted() {
    try (networks) {
      NettyNetwork gateway = networks.start("gateway");
      try (LedgerServer _ = ledger("lost");
          ReplicaServer a = replica("a");
          ReplicaServer b = replica("b");
          Writer writer =
              new Writer(
                  withoutHintsFor("b", gateway),
                  LedgerClient.connect(gateway, MEMBERS),
                  folder.resolve("gateway"))) {
        await(() -> a.ready() && b.ready());
        List<Quad> both =
            Stream.concat(quads(LocalCluster.LEFT, 0, 3).stream(), quads(GRAPH, 0, 10_500).stream())
                .toList();
        long version = writer.write(insert(both).withNewGraphStore("right")).join();
        a.open(0, version, version).join().close();
        writer.write(insert(quads(GRAPH, 20_000, 20_001))).join();
      }

      try (LedgerServer _ = ledger("empty");
          ReplicaServer a = replica("a");
          ReplicaServer b = replica("b")) {
        await(() -> !new LedgerAdmin(gateway, MEMBERS).statuses().isEmpty());
        assertEquals(1, LedgerRebuild.run(gateway, MEMBERS, LAYOUT, Set.of(), List.of()));

        Catalog catalog = LedgerClient.connect(gateway, MEMBERS).snapshot().join();
        assertEquals(1, catalog.home(GRAPH));
        assertEquals(3, catalog.summary().stores(LocalCluster.PREDICATE));
        await(() -> a.ready() && b.ready());
        try (ShardView view = b.open(1, catalog.version(), catalog.lastCommit(1)).join()) {
          ShardView.Cursor cursor = view.cursor();
          cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
          assertEquals(10_500, cursor.skipAll());
        }
      }
    }
  }

  private static Network withoutHintsFor(String deaf, Network network) {
    return new Network() {
      @Override
      public String self() {
        return network.self();
      }

      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long timeoutMillis) {
        return network.call(node, service, request, timeoutMillis);
      }

      @Override
      public void tell(String node, Service service, byte[] request) {
        if (!node.equals(deaf)) {
          network.tell(node, service, request);
        }
      }

      @Override
      public void serve(Service service, Handler handler) {
        network.serve(service, handler);
      }
    };
  }
}
