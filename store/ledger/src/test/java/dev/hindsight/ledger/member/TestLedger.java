package dev.hindsight.ledger.member;

import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Real members in this process, on real sockets and folders, with one client. */
public final class TestLedger implements AutoCloseable {
  static final int ENTRIES_PER_SNAPSHOT = 40;

  public final List<String> names;
  public final LocalNetworks networks = new LocalNetworks();
  public final LedgerClient client;
  public final LedgerAdmin admin;

  /** The members whose disks report no room. */
  final Set<String> full = ConcurrentHashMap.newKeySet();

  /** The members whose disks do not answer, outside their logs. */
  final Set<String> frozen = ConcurrentHashMap.newKeySet();

  final AtomicLong roomChecks = new AtomicLong();

  volatile boolean replicasAnswer = true;

  /** The replica nodes that do not answer even then. */
  final Set<String> absent = ConcurrentHashMap.newKeySet();

  private final Path root;
  private final int entriesPerSnapshot;
  private final Map<String, LedgerServer> servers = new ConcurrentHashMap<>();

  public TestLedger(Path root, int members) {
    this(root, members, ENTRIES_PER_SNAPSHOT);
  }

  TestLedger(Path root, int members, int entriesPerSnapshot) {
    this.entriesPerSnapshot = entriesPerSnapshot;
    this.root = root;
    names = IntStream.range(0, members).mapToObj(i -> "l" + i).toList();
    Network network = networks.start("client");
    client = RemoteLedger.connect(network, names);
    admin = new LedgerAdmin(network, names);
    names.forEach(this::start);
    awaitReady();
  }

  /** Waits without a limit of its own: the tests' time-out ends a hang. */
  public static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertFalse(Thread.interrupted());
      LockSupport.parkNanos(10_000_000);
    }
  }

  void start(String name) {
    servers.put(
        name,
        LedgerServer.start(
            folder(name),
            names,
            networks.start(name),
            Writes.LAYOUT,
            Writes.witnesses(
                node ->
                    replicasAnswer && !absent.contains(node)
                        ? Writes.EMPTY_REPLICAS.ask(node, 0)
                        : CompletableFuture.failedFuture(new IOException("down"))),
            Courier.NONE,
            entriesPerSnapshot,
            _ -> {
              roomChecks.incrementAndGet();
              await(() -> !frozen.contains(name));
              return full.contains(name) ? 0 : Long.MAX_VALUE;
            }));
  }

  public void stop(String name) {
    networks.stop(name);
    servers.remove(name).close();
  }

  LedgerServer server(String name) {
    return servers.get(name);
  }

  void awaitReady() {
    await(() -> servers.values().stream().allMatch(LedgerServer::isReady));
  }

  void awaitState(String name, String text) {
    await(() -> servers.get(name).state().contains(text));
  }

  String leader() {
    List<String> leaders = new ArrayList<>();
    await(
        () -> {
          leaders.clear();
          names.stream()
              .filter(
                  name -> servers.containsKey(name) && servers.get(name).state().equals("leader"))
              .forEach(leaders::add);
          return leaders.size() == 1;
        });
    return leaders.getFirst();
  }

  List<String> followers() {
    String leader = leader();
    return names.stream().filter(name -> !name.equals(leader)).toList();
  }

  Path folder(String name) {
    return root.resolve(name);
  }

  /** A member's files whose names match. */
  List<Path> files(String member, String namePattern) {
    try (Stream<Path> files = Files.walk(folder(member).resolve("raft-6"))) {
      return files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
    } catch (IOException | UncheckedIOException changedMeanwhile) {
      return List.of();
    }
  }

  void wipe(String name) throws IOException {
    FileUtils.deleteFully(folder(name));
  }

  void copy(String from, String to) throws IOException {
    wipe(to);
    try (Stream<Path> files = Files.walk(folder(from))) {
      for (Path file : files.toList()) {
        Files.copy(file, folder(to).resolve(folder(from).relativize(file)));
      }
    }
  }

  /** Commits this many new settings, one after another. */
  public void write(int count) {
    for (int i = 0; i < count; i++) {
      Fiber.await(client.amend(new Change.Setting(Writes.id(0).toString(), "set")));
    }
  }

  /**
   * How many versions writes have taken, as a new client finds it. Each cold start takes one too.
   */
  public long versionsWritten() {
    Catalog catalog = read();
    return catalog.version() - (Eras.of(catalog).count() - 1);
  }

  /** How many settings a new client finds, besides the one that holds the eras. */
  public long written() {
    Catalog catalog = read();
    String eras = Eras.of(catalog).asSetting().key();
    return catalog.settings().keySet().stream().filter(key -> !key.equals(eras)).count();
  }

  /** As a client that has never seen the ledger finds it. */
  public Catalog read() {
    return Fiber.await(RemoteLedger.connect(networks.start("reader"), names).snapshot());
  }

  @Override
  public void close() {
    networks.close();
    servers.values().forEach(LedgerServer::close);
  }
}
