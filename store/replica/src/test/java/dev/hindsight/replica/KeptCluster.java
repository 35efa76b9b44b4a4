package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.LeakCheck;
import dev.hindsight.core.Quad;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.ledger.raft.LedgerServer;
import dev.hindsight.replica.salvage.Salvage;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A real ledger of one member, real keepers and replicas, and a writer, in one process. */
final class KeptCluster implements AutoCloseable {
  static final String LEDGER = "ledger";
  private static final List<String> MEMBERS = List.of(LEDGER);

  private final LeakCheck leaks = new LeakCheck();
  final LocalNetworks networks = new LocalNetworks();
  LedgerClient ledger;
  Writer writer;

  /** These nodes keep the log, and their shards hear of no commit. */
  final Set<String> deaf = ConcurrentHashMap.newKeySet();

  /** These nodes never answer when they are sent entries. */
  final Set<String> starved = ConcurrentHashMap.newKeySet();

  /** Whether keepers tell a cold start what their nodes' shards have applied. */
  volatile boolean reportsFolders = true;

  /** Each replica node's own client. */
  final Map<String, LedgerClient> ledgerOf = new TreeMap<>();

  private final Network client = networks.start("client");
  private final Map<String, ReplicaServer> replicas = new TreeMap<>();
  private final Path folder;
  private final Layout first;
  private final List<String> nodes;
  private LedgerServer member;

  KeptCluster(Path folder, Layout first) {
    this.folder = folder;
    this.first = first;
    nodes =
        new ArrayList<>(
            first.shards().stream().flatMap(shard -> shard.nodes().stream()).distinct().toList());
    start(LEDGER);
    nodes.forEach(this::start);
    connect();
    awaitReady();
  }

  private void connect() {
    ledger = RemoteLedger.connect(client, MEMBERS);
    writer = new Writer(client, ledger, _ -> true, folder.resolve("client"));
  }

  /** A client refuses a ledger that lacks what it has seen. */
  void restartClient() {
    writer.close();
    ledger.close();
    connect();
  }

  void start(String... names) {
    for (String name : names) {
      NettyNetwork network = networks.start(name);
      if (name.equals(LEDGER)) {
        member =
            LedgerServer.start(
                folder.resolve(name),
                network,
                network.loops().next(),
                MEMBERS,
                List.copyOf(nodes),
                first,
                _ -> {});
      } else {
        if (!nodes.contains(name)) {
          nodes.add(name);
        }
        Network ears = new Ears(network);
        ledgerOf.put(name, RemoteLedger.connect(ears, MEMBERS));
        replicas.put(
            name, ReplicaServer.start(folder.resolve(name), ears, ledgerOf.get(name), MEMBERS));
      }
    }
  }

  /** Loses deliveries and questions about commits while its node is deaf. */
  private final class Ears implements Network {
    private final Network network;

    Ears(Network network) {
      this.network = network;
    }

    private boolean loses(byte[] request, LedgerRequest kind) {
      return deaf.contains(self()) && LedgerRequest.of(new Decoder(request)) == kind;
    }

    private static byte[] withoutFolders(byte[] reply) {
      StatusReport whole = StatusReport.decode(new Decoder(reply));
      return new StatusReport(whole.metadata(), whole.log(), Map.of(), whole.notedFirstEra())
          .toBytes();
    }

    private static CompletableFuture<byte[]> lost() {
      return CompletableFuture.failedFuture(new HindsightException(ErrorCode.NOT_READY, "deaf"));
    }

    @Override
    public String self() {
      return network.self();
    }

    @Override
    public int level() {
      return network.level();
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      return service == Service.LEDGER && loses(request, LedgerRequest.COMMITS)
          ? lost()
          : network.call(node, service, request, timeoutMillis);
    }

    @Override
    public void serve(Service service, Handler handler) {
      network.serve(
          service,
          request -> {
            if (service == Service.KEEPER
                && starved.contains(self())
                && LedgerRequest.of(new Decoder(request)) == LedgerRequest.KEEP) {
              return new CompletableFuture<>();
            }
            if (service == Service.KEEPER
                && !reportsFolders
                && LedgerRequest.of(new Decoder(request)) == LedgerRequest.SURVEY) {
              return handler.handle(request).thenApply(Ears::withoutFolders);
            }
            return service == Service.KEEPER && loses(request, LedgerRequest.DELIVER)
                ? lost()
                : handler.handle(request);
          });
    }
  }

  void stop(String... names) {
    for (String name : names) {
      if (name.equals(LEDGER)) {
        member.close();
        member = null;
      } else {
        replicas.remove(name).close();
      }
      networks.stop(name);
    }
  }

  void wipe(String... names) throws IOException {
    for (String name : names) {
      Folders.delete(folder.resolve(name));
    }
  }

  /** For nodes that are stopped. */
  void copyTo(Path copies, String... names) throws IOException {
    for (String node : names) {
      try (Stream<Path> files = Files.walk(folder.resolve(node))) {
        for (Path file : files.toList()) {
          Files.copy(file, copies.resolve(folder.relativize(file)));
        }
      }
    }
  }

  /** Starts stopped nodes on their copies. */
  void putBack(Path copies, String... names) throws IOException {
    wipe(names);
    for (String node : names) {
      Files.move(copies.resolve(node), folder.resolve(node));
    }
    restartClient();
    start(names);
  }

  /** Restarts the ledger until a node that knows an era causes no cold start by its return. */
  void passEra(long era) {
    while (catalog().timeline().era() <= era) {
      stop(LEDGER);
      start(LEDGER);
    }
  }

  /** The ledger lists a shard's commits until all its replicas have applied them. */
  void standInUntilForgotten(String node, int shard, Path copies) throws IOException {
    long last = catalog().lastCommit(shard);
    Files.move(folder.resolve(node), copies.resolve(node));
    start(node);
    await(
        () ->
            ledger
                .commits(shard, 0, Long.MAX_VALUE, 0)
                .handle((known, _) -> known != null && known.truncatedThrough() >= last)
                .join());
    stop(node);
    wipe(node);
    Files.move(copies.resolve(node), folder.resolve(node));
  }

  /** The client, which first shows an observer each call's method and arguments. */
  LedgerClient watched(BiConsumer<String, List<Object>> observer) {
    return (LedgerClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LedgerClient.class},
            (_, method, arguments) -> {
              observer.accept(
                  method.getName(), arguments == null ? List.of() : Arrays.asList(arguments));
              return method.invoke(ledger, arguments);
            });
  }

  /** Of the last entry that the ledger has committed. */
  long ledgerIndex() {
    return new LedgerAdmin(client, MEMBERS).statuses().getFirst().index();
  }

  String ledgerState() {
    return member.state();
  }

  ReplicaServer server(String node) {
    return replicas.get(node);
  }

  void awaitReady() {
    replicas.forEach(
        (node, server) -> {
          long shards =
              catalog().layout().shardsOn(node).stream().filter(shard -> !shard.retired()).count();
          await(() -> server.ready() && server.status().size() >= shards);
        });
  }

  /** Forces a start, as soon as the ledger takes the order. */
  void force(List<String> waived, List<String> without) {
    force(new StartOrder(waived, without, StartOrder.ANY_HISTORY, List.of()));
  }

  void force(StartOrder order) {
    await(
        () -> {
          try {
            return new LedgerAdmin(client, MEMBERS).force(order);
          } catch (HindsightException early) {
            assertEquals(503, early.code().httpStatus(), early.getMessage());
            return false;
          }
        });
    await(() -> catalog().timeline().name() != 0);
  }

  Catalog catalog() {
    await(() -> ledger.snapshot().handle((_, failure) -> failure == null).join());
    return ledger.latest();
  }

  long write(Write write) {
    return Fiber.await(writer.write(write));
  }

  void amend(LayoutChange change) {
    await(() -> ledger.amend(change).handle((_, failure) -> failure == null).join());
  }

  Set<Quad> content(String... names) {
    Catalog catalog = catalog();
    return Stream.of(names)
        .flatMap(node -> LocalCluster.content(server(node), node, catalog).stream())
        .collect(Collectors.toSet());
  }

  Salvage salvage(String store) {
    return salvage(store, ledger);
  }

  Salvage salvage(String store, LedgerClient through) {
    return new Salvage(
        client, through, MEMBERS, nodes, store, folder.resolve("salvage").resolve(store));
  }

  byte[] ask(String node, ReplicaRequest request) {
    return Fiber.await(client.call(node, Service.REPLICA, request.encode(0), 60_000));
  }

  @Override
  public void close() {
    writer.close();
    replicas.values().forEach(ReplicaServer::close);
    if (member != null) {
      member.close();
    }
    leaks.excuseVersionsIf(networks::hasStoppedAny);
    try (networks) {
      leaks.close();
    }
  }
}
