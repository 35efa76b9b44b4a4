package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.LeakCheck;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Release;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.CopyHolders;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real replica servers, folders, sockets and a writer in one process, with a ledger in memory. */
final class LocalCluster implements AutoCloseable {
  static final List<String> VOTERS = List.of("a", "b", "c");
  static final Term LEFT = Term.iri("urn:store:left");
  static final Term RIGHT = Term.iri("urn:store:right");
  static final Term PREDICATE = Term.iri("http://example.org/p");

  private final LeakCheck leaks = new LeakCheck();
  final LocalNetworks networks = new LocalNetworks();
  final MemoryLedger ledger;
  final Writer writer;

  /** The requests between replicas, with their shards, that fail as if the peer were down. */
  volatile BiPredicate<Integer, ReplicaRequest> unreachable = (_, _) -> false;

  private final Path folder;
  private final Map<String, ReplicaServer> servers = new HashMap<>();

  /** Store left has shards 0 and 1, store right has shard 2, and every node holds them all. */
  LocalCluster(Path folder) {
    this(folder, CopyHolders.NONE);
  }

  /** Small writes are staged only for the stores that may not be copied. */
  LocalCluster(Path folder, CopyHolders copies) {
    this.folder = folder;
    ledger =
        new MemoryLedger(
            Layout.EMPTY
                .with(new LayoutChange.AddStore("left", List.of(VOTERS, VOTERS)))
                .with(new LayoutChange.AddStore("right", List.of(VOTERS))));
    writer = new Writer(networks.start("gateway"), ledger, copies, folder.resolve("gateway"));
    VOTERS.forEach(this::start);
    VOTERS.forEach(node -> await(() -> serves(node)));
  }

  static List<Quad> quads(Term graph, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            i ->
                new Quad(
                    Term.iri("http://example.org/s" + i / 3), PREDICATE, Term.integer(i), graph))
        .toList();
  }

  static Write insert(List<Quad> quads) {
    return Write.of(List.of(), List.of(), quads);
  }

  long write(Write write) {
    return Fiber.await(writer.write(write));
  }

  Path folderOf(String node) {
    return folder.resolve(node);
  }

  ReplicaServer server(String node) {
    return servers.get(node);
  }

  /** Its keeper is sent no log, so the node as a whole is never ready. */
  boolean serves(String node) {
    return server(node).serving().length == ledger.latest().layout().shardsOn(node).size();
  }

  void start(String node) {
    servers.put(node, ReplicaServer.start(folderOf(node), connect(node), ledger, List.of()));
    ledger.recipients.put(node, server(node));
  }

  /** It begins at the first level. */
  void raiseLevel() {
    VOTERS.forEach(this::stop);
    Fiber.await(ledger.amend(new Change.RaiseLevel(Release.OWN.highestLevel())));
    VOTERS.forEach(this::start);
    VOTERS.forEach(node -> await(() -> serves(node)));
  }

  private Network connect(String node) {
    Network real = networks.start(node);
    real.learnLevel(ledger.latest().level());
    return new ForwardingNetwork(real) {

      @Override
      public CompletableFuture<byte[]> call(
          String peer, Service service, byte[] request, long timeoutMillis) {
        Decoder in = new Decoder(request);
        return service == Service.REPLICA
                && unreachable.test(in.natural(), ReplicaRequest.decode(in))
            ? CompletableFuture.failedFuture(
                new HindsightException(ErrorCode.NODE_UNREACHABLE, "held back"))
            : real.call(peer, service, request, timeoutMillis);
      }
    };
  }

  void stop(String node) {
    networks.stop(node);
    servers.remove(node).close();
  }

  /** Everything that a node holds at the newest version, once its shards serve. */
  Set<Quad> content(String node) {
    return content(server(node), node, ledger.latest());
  }

  static Set<Quad> content(ReplicaServer server, String node, Catalog catalog) {
    for (Shard shard : catalog.layout().shardsOn(node)) {
      await(
          () ->
              shard.retired()
                  || server.status().stream()
                      .anyMatch(status -> status.shard() == shard.id() && status.isServing()));
    }
    return answers(server, node, catalog);
  }

  /** What a node gives to queries, which it may do before each of its shards serves. */
  static Set<Quad> answers(ReplicaServer server, String node, Catalog catalog) {
    Set<Quad> quads = new HashSet<>();
    for (Shard shard : catalog.layout().shardsOn(node)) {
      if (!shard.retired()) {
        await(() -> read(server, catalog, shard, quads));
      }
    }
    return quads;
  }

  private static boolean read(ReplicaServer server, Catalog catalog, Shard shard, Set<Quad> into) {
    try (ShardView view =
        Fiber.await(
            server.open(
                shard.id(),
                catalog.timeline().name(),
                catalog.version(),
                catalog.lastCommit(shard.id())))) {
      ShardView.Cursor cursor = view.cursor();
      cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
      long count = cursor.skipAll();
      cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
      int[][] row = new int[4][1];
      Slice slice = new Slice();
      IntFunction<Term> term =
          column -> {
            view.read(row[column][0], slice);
            return slice.toTerm();
          };
      while (cursor.next(row[0], row[1], row[2], row[3], 0, 1) == 1) {
        assertTrue(shard.owns(term.apply(0).hash()));
        count--;
        into.add(new Quad(term.apply(0), term.apply(1), term.apply(2), term.apply(3)));
      }
      assertEquals(0, count);
      return true;
    } catch (HindsightException refusal) {
      assertEquals(ErrorCode.NOT_READY, refusal.code(), refusal.getMessage());
      return false;
    }
  }

  /** Amends the layout, once the ledger finds that safe. */
  void amend(LayoutChange change) {
    await(() -> ledger.amend(change).handle((_, failure) -> failure == null).join());
  }

  /** Waits for something that must come about. The limit only keeps a failure from hanging. */
  static void await(BooleanSupplier condition) {
    long limit = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < limit, "it never came about");
      LockSupport.parkNanos(5_000_000);
    }
  }

  List<Path> filesOf(String node) throws IOException {
    try (Stream<Path> paths = Files.walk(folderOf(node))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @Override
  public void close() {
    writer.close();
    networks.close();
    servers.values().forEach(ReplicaServer::close);
    leaks.excuseVersionsIf(networks::hasStoppedAny);
    leaks.close();
  }
}
