package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.copy.parts.StoreTables;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.LeakCheck;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.raft.LedgerServer;
import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.ShardViews;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.replica.HeldSegments;
import dev.hindsight.replica.ReplicaServer;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.Writer;
import dev.hindsight.writer.protocol.SegmentFile;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A ledger, stores a and b on a node each, and gateways' copies, in the test's process. */
final class CopyCluster implements AutoCloseable {
  static final CopySettings SETTINGS = new CopySettings(64 << 20, Set.of());
  static final List<String> GATEWAYS = List.of("first", "second");

  private static final List<String> HUB = List.of("hub");

  /** One gateway's parts. While it is deaf, its copies hear of no change. */
  final class Holder {
    final LedgerClient ledger;
    final ServingCopies copies;
    final Writer writer;
    private final List<CommitListener> listeners = new ArrayList<>();
    private boolean deaf;

    private Holder(String name, CopySettings settings, ScopeAssigner placement) {
      Network network = networks.start(name);
      ledger = keep(RemoteLedger.connect(network, HUB));
      LedgerClient muffled =
          (LedgerClient)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {LedgerClient.class},
                  (_, method, arguments) ->
                      method.getName().equals("listen")
                          ? listeners.add((CommitListener) arguments[0])
                          : method.invoke(ledger, arguments));
      copies =
          keep(
              ServingCopies.start(
                  toPeers.apply(network),
                  muffled,
                  () -> gateways,
                  settings,
                  placement,
                  folder.resolve(name)));
      ledger.listen(
          new CommitListener() {
            @Override
            public void changed(dev.hindsight.catalog.Change change, Catalog after) {
              if (!deaf) {
                listeners.forEach(listener -> listener.changed(change, after));
              }
            }

            @Override
            public void jumped(Catalog to) {
              listeners.forEach(listener -> listener.jumped(to));
            }
          });
      writer = keep(new Writer(network, ledger, copies.holders(), folder.resolve(name + "-loads")));
    }

    void stop() {
      deaf = true;
      copies.close();
    }

    /** Runs some steps whose commits it learns of only by a jump. */
    void missing(Runnable steps) {
      snapshot();
      deaf = true;
      steps.run();
      Catalog after = snapshot();
      deaf = false;
      listeners.forEach(listener -> listener.jumped(after));
    }

    Catalog snapshot() {
      return ledger.snapshot().join();
    }

    /** Sends queries until something holds. */
    void askUntil(BooleanSupplier condition) {
      while (!condition.getAsBoolean()) {
        copies.at(snapshot());
        pause();
      }
    }

    /** Polls, until the test's own timeout, for a state that covers a predicate in some stores. */
    ServingCopy.State awaitCovered(Term predicate, long stores) {
      while (true) {
        ServingCopy.State state = copies.at(snapshot());
        if ((state.coverage().stores(predicate) & stores) == stores) {
          return state;
        }
        pause();
      }
    }
  }

  private final LeakCheck leaks = new LeakCheck();
  private final LocalNetworks networks = new LocalNetworks();
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  private final Map<String, NettyNetwork> storeNetworks = new HashMap<>();
  private final Map<String, LedgerClient> tableLedgers = new HashMap<>();
  private final Set<String> refusing = ConcurrentHashMap.newKeySet();
  final Path folder;

  /** The gateways as later holders know them. */
  List<String> gateways = GATEWAYS;

  /** How later holders' copies reach other nodes. */
  UnaryOperator<Network> toPeers = UnaryOperator.identity();

  private volatile Semaphore lending = new Semaphore(Integer.MAX_VALUE);

  CopyCluster(Path folder) {
    this.folder = folder;
    Layout layout =
        Layout.EMPTY
            .with(new LayoutChange.AddStore("a", Collections.nCopies(2, List.of("a"))))
            .with(new LayoutChange.AddStore("b", List.of(List.of("b"))));
    NettyNetwork hub = networks.start("hub");
    List<String> stores = List.of("a", "b");
    keep(
        LedgerServer.start(
            folder.resolve("ledger"), hub, hub.loops().next(), HUB, stores, layout, _ -> {}));
    for (String store : stores) {
      NettyNetwork network = networks.start(store);
      storeNetworks.put(store, network);
      ReplicaServer replica =
          keep(
              ReplicaServer.start(
                  folder.resolve(store), network, keep(RemoteLedger.connect(network, HUB)), HUB));
      HeldSegments held =
          new HeldSegments() {
            @Override
            public CompletableFuture<StoredView> open(
                int shard, long history, long version, long last) {

              return refusing.contains(store)
                  ? CompletableFuture.failedFuture(
                      new HindsightException(ErrorCode.NOT_READY, "down"))
                  : replica
                      .open(shard, history, version, last)
                      .whenCompleteAsync(
                          (_, _) -> lending.acquireUninterruptibly(), Thread::startVirtualThread);
            }

            @Override
            public Path loadFile(int shard, SegmentFile file) {
              return replica.loadFile(shard, file);
            }
          };
      keep(SegmentService.start(network, held, folder.resolve(store + "-lent")));
    }
    // The ledger serves once it has heard the stores.
    LedgerClient ledger = keep(RemoteLedger.connect(hub, HUB));
    while (ledger.snapshot().handle((_, failure) -> failure != null).join()) {
      pause();
    }
  }

  /** From now on each loan of a shard takes a permit, once its version is fixed. */
  Semaphore pauseLending() {
    lending = new Semaphore(0);
    return lending;
  }

  /** The stores that lend no segments from now on. */
  void refuseSegments(String... stores) {
    refusing.clear();
    refusing.addAll(List.of(stores));
  }

  /** The tables of a store's node, or of a new one. They stand before no shards. */
  StoreTables tables(String node) {
    Network network = storeNetworks.computeIfAbsent(node, networks::start);
    LedgerClient ledger = keep(RemoteLedger.connect(network, HUB));
    tableLedgers.put(node, ledger);
    ShardViews none = (_, _, _, _) -> CompletableFuture.failedFuture(new IllegalStateException());
    return keep(
        StoreTables.start(
            toPeers.apply(network),
            ledger,
            none,
            Confinement.NONE,
            (_, _) -> 64 << 20,
            folder.resolve(node + "-tables")));
  }

  /** Cuts a node off from all others. */
  void isolate(String node) {
    networks.isolate(node);
  }

  /** Has a node's tables hear of all commits so far. */
  void catchUp(String node) {
    tableLedgers.get(node).snapshot().join();
  }

  Holder holder(String name, CopySettings settings) {
    return new Holder(name, settings, ScopeAssigner.everything(settings, () -> GATEWAYS));
  }

  Holder holder(String name, CopyScope scope) {
    return holder(name, SETTINGS, () -> scope);
  }

  Holder holder(String name, CopySettings settings, Supplier<CopyScope> scope) {
    return new Holder(
        name,
        settings,
        (_, _) -> new ScopeAssigner.Assignment(scope.get(), List.of(name), "the test says so"));
  }

  /** The quads of a predicate that a state shows. */
  static Set<Quad> quads(ServingCopy.State state, Term predicate) {
    return quads(state.open(-1L), predicate);
  }

  /** The quads of a view, which it closes. */
  static Set<Quad> quads(ShardView view, Term predicate) {
    Set<Quad> quads = new HashSet<>();
    try (view) {
      int id = view.find(predicate.bytes(), 0, predicate.bytes().length);
      ShardView.Cursor cursor = view.cursor();
      cursor.seekQuads(ShardView.ANY, id, ShardView.ANY, null);
      int[][] row = new int[3][1];
      while (id != ShardView.ANY && cursor.next(row[0], null, row[1], row[2], 0, 1) == 1) {
        assertTrue(
            quads.add(
                new Quad(
                    term(view, row[0][0]),
                    predicate,
                    term(view, row[1][0]),
                    term(view, row[2][0]))));
      }
    }
    return quads;
  }

  static void pause() {
    assertFalse(Thread.currentThread().isInterrupted());
    Fiber.sleepNanos(5_000_000);
  }

  private static Term term(ShardView view, int id) {
    Slice slice = new Slice();
    view.read(id, slice);
    return slice.toTerm();
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.push(part);
    return part;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable part : parts) {
      part.close();
    }
    leaks.excuseVersionsIf(networks::hasStoppedAny);
    try (networks) {
      leaks.close();
    }
  }
}
