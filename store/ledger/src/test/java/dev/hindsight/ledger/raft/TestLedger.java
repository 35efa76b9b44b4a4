package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.BareKeeper;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.MemberGuard;
import dev.hindsight.ledger.protocol.MemberIdentity;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.Safeguards;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Real members and keepers in this process, on real sockets and folders, with one client. */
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

  /** Whether a member's request reaches the named member. */
  volatile BiPredicate<String, LedgerRequest> passes = (_, _) -> true;

  /** Members that do not reach each other. */
  final Set<String> estranged = ConcurrentHashMap.newKeySet();

  private final Map<String, BareKeeper> keepers = new ConcurrentHashMap<>();
  private final ScheduledExecutorService home =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final Path root;
  private final int cores;
  private final SnapshotInterval snapshots;
  private final Map<String, LedgerServer> servers = new ConcurrentHashMap<>();

  public TestLedger(Path root, int members) {
    this(root, members, ENTRIES_PER_SNAPSHOT);
  }

  TestLedger(Path root, int members, int entriesPerSnapshot) {
    this(
        root, members, new SnapshotInterval(entriesPerSnapshot, SnapshotInterval.USUAL.commands()));
  }

  TestLedger(Path root, int members, SnapshotInterval snapshots) {
    this(root, members, snapshots, 1);
  }

  /** Its members have the cores to offer room. */
  public static TestLedger large(Path root, int members) {
    return new TestLedger(root, members, SnapshotInterval.USUAL, 8);
  }

  private TestLedger(Path root, int members, SnapshotInterval snapshots, int cores) {
    this.cores = cores;
    this.snapshots = snapshots;
    this.root = root;
    names = IntStream.range(0, members).mapToObj(i -> "l" + i).toList();
    Network network = networks.start("client");
    client = RemoteLedger.connect(network, names);
    admin = new LedgerAdmin(network, names);
    Writes.REPLICAS.forEach(this::startKeeper);
    names.forEach(this::start);
    awaitReady();
    await(() -> keepers.values().stream().allMatch(BareKeeper::hasCaughtUp));
  }

  /** Waits without a limit of its own: the tests' time-out ends a hang. */
  public static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertFalse(Thread.interrupted());
      LockSupport.parkNanos(10_000_000);
    }
  }

  void start(String name) {
    Network network = filtered(networks.start(name));
    MemberContext context =
        new MemberContext(
            network,
            names,
            Writes.REPLICAS,
            Writes.LAYOUT,
            _ -> {},
            new Scheduler.Loop(home),
            Thread::startVirtualThread,
            System::currentTimeMillis,
            new Random(),
            Safeguards.NONE,
            cores);
    servers.put(
        name,
        new LedgerServer(
            folder(name),
            context,
            snapshots,
            _ -> {
              roomChecks.incrementAndGet();
              await(() -> !frozen.contains(name));
              return full.contains(name) ? 0 : Long.MAX_VALUE;
            },
            EarlierFormats.NONE));
  }

  static LogStateMachine newMachine() {
    return new LogStateMachine(
        LogStateMachine.RECENT_BYTES, new MemberGuard(1, MemberIdentity.first("l0")));
  }

  private static LedgerRequest kindOf(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest kind = LedgerRequest.of(in);
    return kind == LedgerRequest.GUARDED ? kindOf(in.bytes()) : kind;
  }

  private Network filtered(Network network) {
    return new ForwardingNetwork(network) {

      @Override
      public CompletableFuture<byte[]> call(
          String to, Service service, byte[] request, long timeoutMillis) {
        return passes.test(to, kindOf(request))
                && (to.equals(self()) || !estranged.containsAll(List.of(self(), to)))
            ? network.call(to, service, request, timeoutMillis)
            : CompletableFuture.failedFuture(
                new HindsightException(ErrorCode.NODE_UNREACHABLE, to));
      }
    };
  }

  void startKeeper(String node) {
    keepers.put(node, new BareKeeper(folder(node), networks.start(node), names));
  }

  void stopKeeper(String node) {
    networks.stop(node);
    keepers.remove(node).close();
  }

  public void forceAStart() {
    stopKeeper(Writes.REPLICAS.getFirst());
    assertTrue(
        admin.force(
            new StartOrder(
                List.of(), Writes.REPLICAS.subList(0, 1), StartOrder.ANY_HISTORY, List.of())));
  }

  public void stop(String name) {
    networks.stop(name);
    servers.remove(name).close();
  }

  LedgerServer server(String name) {
    return servers.get(name);
  }

  void awaitReady() {
    await(
        () -> {
          List<MemberStatus> all = servers.values().stream().map(LedgerServer::status).toList();
          return all.stream().allMatch(each -> each.serves() && each.era() == all.getFirst().era());
        });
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

  /** A member's files whose names match. It may be running, so others may come and go. */
  List<Path> files(String member, String namePattern) {
    return tree(folder(member).resolve("raft-7").toFile())
        .filter(file -> file.getName().matches(namePattern))
        .map(File::toPath)
        .toList();
  }

  private static Stream<File> tree(File top) {
    return Stream.concat(
        Stream.of(top),
        Stream.ofNullable(top.listFiles()).flatMap(Stream::of).flatMap(TestLedger::tree));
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
    return catalog.version() - (catalog.timeline().eras().size() - 1);
  }

  /** How many settings a new client finds. */
  public long written() {
    return read().settings().size();
  }

  /** As a client that has never seen the ledger finds it. */
  public Catalog read() {
    return Fiber.await(RemoteLedger.connect(networks.start("reader"), names).snapshot());
  }

  @Override
  public void close() {
    networks.close();
    servers.values().forEach(LedgerServer::close);
    keepers.values().forEach(BareKeeper::close);
    home.shutdownNow();
  }
}
