package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.member.LedgerServer;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.storage.ShardView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.LeaderCourier;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerRebuildTest {
  private static final List<String> MEMBERS = List.of("ledger");
  private static final Term GRAPH = Term.iri("http://example.org/graph");
  private static final Layout FIRST_LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("left", List.of(List.of("a"))));

  @TempDir Path folder;

  private final LocalNetworks networks = new LocalNetworks();
  private final NettyNetwork gateway = networks.start("gateway");

  /** Without, only the logs say what has committed, whenever the nodes renew their dossiers. */
  private boolean keepsProofs;

  /** Store right is added after the first layout, so only the replicas know of it later. */
  @Test
  void whatWasAcknowledgedOrAppliedAnywhereComesBackWholeAndOnlyOnce() {
    Write keyed = insert(quads(LocalCluster.LEFT, 3, 6)).withIdempotencyKey("key");
    long acknowledged;
    try (networks) {
      try (LedgerServer _ = ledger("lost");
          ReplicaServer a = replica("a");
          ReplicaServer b = replica("b", true);
          Writer writer = writer(losingCommitNews())) {
        await(a::ready);
        LedgerClient ledger = RemoteLedger.connect(gateway, MEMBERS);
        ledger.amend(new LayoutChange.AddStore("right", List.of(List.of("b")))).join();
        await(() -> !b.status().isEmpty() && b.ready());

        List<Quad> both =
            Stream.concat(quads(LocalCluster.LEFT, 0, 3).stream(), quads(GRAPH, 0, 10_500).stream())
                .toList();
        CompletableFuture<Long> half = writer.write(insert(both).withNewGraphStore("right"));
        await(() -> a.status().getFirst().appliedVersion() > 0);
        CompletableFuture<Long> unheard =
            writer.write(insert(quads(GRAPH, 20_000, 20_001)).withNewGraphStore("right"));
        await(() -> ledger.snapshot().join().lastCommit(1) == 3);
        acknowledged = writer.write(keyed).join();
        assertFalse(half.isDone() || unheard.isDone());
      }

      try (LedgerServer _ = ledger("empty");
          ReplicaServer a = replica("a");
          ReplicaServer b = replica("b");
          Writer writer = writer(gateway)) {
        await(() -> !new LedgerAdmin(gateway, MEMBERS).statuses().isEmpty());
        assertEquals(
            1,
            LedgerRebuild.run(
                gateway, MEMBERS, FIRST_LAYOUT, LedgerRebuild.Absent.NONE, List.of()));
        Catalog catalog = RemoteLedger.connect(gateway, MEMBERS).snapshot().join();
        assertEquals(1, catalog.home(GRAPH));
        assertEquals(10_500, catalog.counts(1, LocalCluster.PREDICATE).triples());
        assertEquals(3, catalog.summary().stores(LocalCluster.PREDICATE));
        await(() -> a.ready() && !b.status().isEmpty() && b.ready());
        assertEquals(6, count(a, 0, catalog));
        assertEquals(10_500, count(b, 1, catalog));
        assertEquals(acknowledged, writer.write(keyed).join());
      }
    }
  }

  @Test
  void anUnstagedWriteThatOneShardAppliedComesBackWhole() {
    Layout layout = FIRST_LAYOUT.with(new LayoutChange.AddStore("right", List.of(List.of("b"))));
    try (networks) {
      try (LedgerServer _ = ledger("lost");
          ReplicaServer a = replica("a");
          ReplicaServer b = replica("b", true)) {
        await(a::ready);
        LedgerClient ledger = RemoteLedger.connect(gateway, MEMBERS);
        ledger.amend(new LayoutChange.AddStore("right", List.of(List.of("b")))).join();
        await(() -> !b.status().isEmpty() && b.ready());
        networks.stop("b");
        CommitRecordBuilder record = CommitRecord.builder();
        List<ShardBatch> batches = new ArrayList<>();
        for (Shard shard : layout.shards()) {
          List<Quad> quads = quads(shard.id() == 0 ? LocalCluster.LEFT : GRAPH, 0, 3);
          quads.forEach(quad -> record.insert(shard, quad));
          Encoder change = new Encoder();
          ShardChange.of(List.of(), List.of(), quads).encode(change);
          batches.add(
              new ShardBatch(
                  shard.id(), new WritePart(change.toBytes(), List.of(), List.of(), "")));
        }
        CommitRecord whole =
            record.build(new WriteId(1, 1, 1)).carrying(ShardBatch.encode(batches));
        assertInstanceOf(
            Outcome.Committed.class,
            ledger.submit(new Command.Commit(whole, layout.epoch(), List.of(), null, "")).join());
        await(() -> a.status().getFirst().appliedVersion() == 2);
        assertEquals(0, b.status().getFirst().appliedVersion());
      }
      try (LedgerServer _ = ledger("empty");
          ReplicaServer a = replica("a");
          ReplicaServer b = replica("b")) {
        await(() -> !new LedgerAdmin(gateway, MEMBERS).statuses().isEmpty());

        assertEquals(
            0,
            LedgerRebuild.run(
                gateway, MEMBERS, FIRST_LAYOUT, LedgerRebuild.Absent.NONE, List.of()));

        Catalog catalog = RemoteLedger.connect(gateway, MEMBERS).snapshot().join();
        assertEquals(1, catalog.home(GRAPH));
        await(() -> a.ready() && !b.status().isEmpty() && b.ready());
        assertEquals(3, count(a, 0, catalog));
        assertEquals(3, count(b, 1, catalog));
      }
    }
  }

  /** The node that takes over gets the data, and no log. */
  @Test
  void theProofOfAHalfAppliedWriteOutlivesTheFolderThatHeldIt() throws IOException {
    keepsProofs = true;
    Layout moved;
    try (networks) {
      try (LedgerServer _ = ledger("lost");
          ReplicaServer a = replica("a");
          ReplicaServer b = replica("b", true);
          ReplicaServer c = replica("c");
          Writer writer = writer(losingCommitNews())) {
        await(a::ready);
        LedgerClient ledger = RemoteLedger.connect(gateway, MEMBERS);
        ledger.amend(new LayoutChange.AddStore("right", List.of(List.of("b")))).join();
        await(() -> !b.status().isEmpty() && b.ready());
        writer.write(
            insert(
                    Stream.concat(
                            quads(LocalCluster.LEFT, 0, 3).stream(), quads(GRAPH, 0, 3).stream())
                        .toList())
                .withNewGraphStore("right"));
        await(() -> a.status().getFirst().appliedVersion() > 0);
        for (LayoutChange step :
            List.of(
                new LayoutChange.SplitShard(0),
                new LayoutChange.AddFollower(2, "c"),
                new LayoutChange.AddVoter(2, "c"),
                new LayoutChange.DropNode(2, "a"),
                new LayoutChange.AddFollower(3, "c"),
                new LayoutChange.AddVoter(3, "c"),
                new LayoutChange.DropNode(3, "a"))) {
          await(() -> ledger.amend(step).handle((_, failure) -> failure == null).join());
        }
        await(() -> c.status().size() == 2 && c.ready());
        moved = ledger.snapshot().join().layout();
        assertEquals(0, b.status().getFirst().appliedVersion());
      }
      Folders.delete(folder.resolve("a"));
      try (LedgerServer _ = ledger("empty");
          ReplicaServer _ = replica("a");
          ReplicaServer b = replica("b");
          ReplicaServer c = replica("c")) {
        await(() -> !new LedgerAdmin(gateway, MEMBERS).statuses().isEmpty());
        LedgerRebuild.run(gateway, MEMBERS, moved, LedgerRebuild.Absent.NONE, List.of());
        Catalog catalog = RemoteLedger.connect(gateway, MEMBERS).snapshot().join();
        await(() -> c.status().size() == 2 && c.ready() && !b.status().isEmpty() && b.ready());
        assertEquals(3, count(c, 2, catalog) + count(c, 3, catalog));
        assertEquals(3, count(b, 1, catalog));
      }
    }
  }

  /** Nothing but the node that holds the data now knows that this ledger is not a new one. */
  @Test
  void aNodeOutsideTheFirstLayoutStopsAnEmptyLedgerAndKeepsItsData() throws IOException {
    try (networks) {
      // A client that saw the lost ledger would stop the empty one by itself.
      Network first = networks.start("first gateway");
      try (LedgerServer _ = ledger("lost");
          ReplicaServer a = replica("a");
          ReplicaServer c = replica("c");
          Writer writer =
              new Writer(first, RemoteLedger.connect(first, MEMBERS), folder.resolve("gateway"))) {
        await(a::ready);
        LedgerClient ledger = RemoteLedger.connect(first, MEMBERS);
        for (LayoutChange step :
            List.of(
                new LayoutChange.AddFollower(0, "c"),
                new LayoutChange.AddVoter(0, "c"),
                new LayoutChange.DropNode(0, "a"))) {
          await(() -> ledger.amend(step).handle((_, failure) -> failure == null).join());
        }
        await(() -> !c.status().isEmpty() && c.ready());
        writer.write(insert(quads(LocalCluster.LEFT, 0, 3))).join();
      }
      networks.stop("first gateway");
      networks.stop("c");
      Folders.delete(folder.resolve("a"));
      try (LedgerServer empty = ledger("empty");
          ReplicaServer a = replica("a")) {
        await(a::ready);
        try (Writer writer = writer(gateway)) {
          IntStream.range(0, 9)
              .forEach(i -> writer.write(insert(quads(LocalCluster.LEFT, 10 + i, 11 + i))).join());
        }
        try (ReplicaServer _ = replica("c")) {
          await(
              () ->
                  empty.state().contains("a rebuild")
                      || Files.notExists(folder.resolve("c/shard-0")));
          assertTrue(Files.exists(folder.resolve("c/shard-0")));
        }
      }
    }
  }

  @Test
  void aReplicaThatMissedARebuildGivesUpTheCommitThatItDropped() {
    List<String> voters = List.of("x", "y", "z");
    try (networks) {
      Layout layout;
      try (LedgerServer _ = ledger("lost");
          ReplicaServer a = replica("a");
          ReplicaServer x = replica("x");
          ReplicaServer y = replica("y", true);
          ReplicaServer z = replica("z", true);
          Writer writer =
              writer(
                  LocalNetworks.filtered(
                      gateway, (node, _, request) -> node.equals("x") || !isNews(request)))) {
        await(a::ready);
        LedgerClient ledger = RemoteLedger.connect(gateway, MEMBERS);
        ledger.amend(new LayoutChange.AddStore("right", List.of(voters))).join();
        await(() -> Stream.of(x, y, z).allMatch(each -> !each.status().isEmpty() && each.ready()));
        layout = ledger.snapshot().join().layout();
        writer.write(insert(quads(LocalCluster.RIGHT, 0, 3)));
        await(() -> x.status().getFirst().appliedVersion() > 0);
      }
      try (LedgerServer _ = ledger("empty");
          ReplicaServer _ = replica("a");
          ReplicaServer _ = replica("y");
          ReplicaServer _ = replica("z")) {
        await(() -> !new LedgerAdmin(gateway, MEMBERS).statuses().isEmpty());
        assertEquals(
            1,
            LedgerRebuild.run(
                gateway,
                MEMBERS,
                layout,
                new LedgerRebuild.Absent(Set.of("x"), Set.of()),
                List.of()));
        try (ReplicaServer x = replica("x")) {
          await(() -> !x.status().isEmpty() && x.ready());
          assertEquals(0, count(x, 1, RemoteLedger.connect(gateway, MEMBERS).snapshot().join()));
        }
      }
    }
  }

  /** The other store goes on meanwhile, with all that the write would not change. */
  @Test
  void aWriteThatOnlyAWaivedStoreAppliedComesBackWhole() {
    try (networks) {
      Layout layout;
      try (LedgerServer _ = ledger("lost");
          ReplicaServer a = replica("a", true);
          ReplicaServer b = replica("b");
          Writer writer =
              writer(
                  LocalNetworks.filtered(
                      gateway, (node, _, request) -> node.equals("b") || !isNews(request)))) {
        await(a::ready);
        LedgerClient ledger = RemoteLedger.connect(gateway, MEMBERS);
        ledger.amend(new LayoutChange.AddStore("right", List.of(List.of("b")))).join();
        await(() -> !b.status().isEmpty() && b.ready());
        layout = ledger.snapshot().join().layout();
        writer.write(
            insert(
                Stream.concat(
                        quads(LocalCluster.LEFT, 0, 3).stream(),
                        quads(LocalCluster.RIGHT, 0, 3).stream())
                    .toList()));
        await(() -> b.status().getFirst().appliedVersion() > 0);
      }
      try (LedgerServer empty = ledger("empty");
          ReplicaServer a = replica("a");
          Writer writer = writer(gateway)) {
        await(() -> !new LedgerAdmin(gateway, MEMBERS).statuses().isEmpty());
        LedgerRebuild.run(
            gateway,
            MEMBERS,
            layout,
            new LedgerRebuild.Absent(Set.of(), Set.of("right")),
            List.of());
        await(a::ready);
        writer.write(insert(quads(LocalCluster.LEFT, 10, 11))).join();
        Write rival = Write.of(List.of(), quads(LocalCluster.LEFT, 1, 2), List.of());
        assertTrue(
            assertThrows(HindsightException.class, () -> Fiber.await(writer.write(rival)))
                .getMessage()
                .contains("store right"));
        try (ReplicaServer b = replica("b")) {
          await(() -> empty.state().contains("a rebuild"));
          LedgerRebuild.run(gateway, MEMBERS, layout, LedgerRebuild.Absent.NONE, List.of());
          Catalog catalog = RemoteLedger.connect(gateway, MEMBERS).snapshot().join();
          await(() -> a.ready() && !b.status().isEmpty() && b.ready());
          assertEquals(count(b, 1, catalog) + 1, count(a, 0, catalog));
        }
      }
    }
  }

  private static boolean isNews(byte[] request) {
    Decoder in = new Decoder(request);
    in.natural();
    ReplicaRequest sent = ReplicaRequest.decode(in);
    return sent instanceof ReplicaRequest.Notice || sent instanceof ReplicaRequest.Confirm;
  }

  private static long count(ReplicaServer replica, int shard, Catalog catalog) {
    try (ShardView view =
        replica.open(shard, catalog.version(), catalog.lastCommit(shard)).join()) {
      ShardView.Cursor cursor = view.cursor();
      cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
      return cursor.skipAll();
    }
  }

  private ReplicaServer replica(String name) {
    return replica(name, false);
  }

  /** A deaf one never learns of commits from the ledger. */
  private ReplicaServer replica(String name, boolean deaf) {
    Network network = networks.start(name);
    LedgerClient ledger = RemoteLedger.connect(network, MEMBERS);
    InvocationHandler calls =
        (_, method, arguments) ->
            deaf && method.getName().equals("commits")
                ? new CompletableFuture<>()
                : method.getName().equals("dossier") && !keepsProofs
                    ? ledger
                        .dossier((Dossier.Request) arguments[0])
                        .thenApply(all -> all.with(all.allHomes(), all.moreHomes(), null))
                    : method.invoke(ledger, arguments);
    return ReplicaServer.start(
        folder.resolve(name),
        network,
        (LedgerClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {LedgerClient.class}, calls));
  }

  private LedgerServer ledger(String folderName) {
    Network network = networks.start("ledger");
    return LedgerServer.start(
        folder.resolve(folderName),
        MEMBERS,
        network,
        FIRST_LAYOUT,
        ReplicaServer.witnesses(network),
        new LeaderCourier(network));
  }

  private Writer writer(Network network) {
    return new Writer(network, RemoteLedger.connect(gateway, MEMBERS), folder.resolve("gateway"));
  }

  /** No hint arrives, and node b is never asked to confirm. */
  private Network losingCommitNews() {
    return LocalNetworks.filtered(
        gateway,
        (node, _, request) -> {
          Decoder in = new Decoder(request);
          in.natural();
          ReplicaRequest sent = ReplicaRequest.decode(in);
          return !(sent instanceof ReplicaRequest.Notice
              || (node.equals("b") && sent instanceof ReplicaRequest.Confirm));
        });
  }
}
