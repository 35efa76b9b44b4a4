package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.raft.LedgerServer;
import dev.hindsight.ledger.relay.Relay;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.Credentials;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Measures member processes under open-loop load, and checks that snapshots are fresh.
 *
 * <p>Arguments: folder, first port, writes a second, snapshots a second, clients, seconds, and
 * optionally a signal (STOP or KILL) and its target (leader, follower or relay), sent once for each
 * five seconds. With {@code -Drelays=N} the clients go through so many relays, {@code
 * -DrelaysInProcess} to a process. {@code -Dmembers} and {@code -DfaultMillis} default to 3 and
 * 2,500. {@code -DmemberCores} and {@code -DrelayCores} pin those processes, to starve them.
 *
 * <p>{@code -Dloops} is each client's number of loops. {@code -Dreplicas} adds so many clients that
 * wait for layouts, look up commits and report as replica nodes do. {@code -Dcredentials} turns on
 * TLS; it names a folder that {@code cluster init} made for hosts called l0, l1, r0 and so on.
 */
final class LedgerLoad {
  private static final List<String> NAMES =
      IntStream.range(0, Integer.getInteger("members", 3)).mapToObj(i -> "l" + i).toList();
  private static final int CARRIED_BYTES = 300;
  private static final long FAULT_MILLIS = Long.getLong("faultMillis", 2_500);
  private static final List<String> RELAYS =
      IntStream.range(0, Integer.getInteger("relays", 0)).mapToObj(i -> "r" + i).toList();
  private static final List<String> RELAY_PROCESSES =
      RELAYS.stream()
          .gather(Gatherers.windowFixed(Integer.getInteger("relaysInProcess", 1)))
          .map(names -> String.join(",", names))
          .toList();
  private static final List<String> NODES =
      Stream.of(NAMES, RELAYS, Writes.REPLICAS).flatMap(List::stream).toList();

  private final Histogram writeMicros = new ConcurrentHistogram(3);
  private final Histogram readMicros = new ConcurrentHistogram(3);
  private final AtomicLong fresh = new AtomicLong();
  private final LongAdder failed = new LongAdder();
  private final LongAdder jumps = new LongAdder();
  private final LongAdder stale = new LongAdder();
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final String folder;
  private final int port;
  private final @Nullable Credentials ofClients = credentials(NAMES.getFirst());
  private volatile boolean done;

  /** Checks that a client hears every change once, as a gateway's serving copy must. */
  private final class Follower implements CommitListener {
    private long version = -1;

    @Override
    public void changed(Change change, Catalog after) {
      stale.add(after.version() == ++version ? 0 : 1);
    }

    @Override
    public void jumped(Catalog to) {
      jumps.add(version < 0 ? 0 : 1);
      version = to.version();
    }
  }

  private LedgerLoad(String folder, int port) {
    this.folder = folder;
    this.port = port;
  }

  public static void main(String[] arguments) throws Exception {
    LedgerLoad load = new LedgerLoad(arguments[0], Integer.parseInt(arguments[1]));
    if (arguments.length == 3) {
      for (String name : arguments[2].split(",", -1)) {
        NettyNetwork network = load.network(name, credentials(name));
        network.listen(load.address(name));
        if (RELAYS.contains(name)) {
          Relay.start(far(network), NAMES, RELAYS.size());
        } else if (Writes.REPLICAS.contains(name)) {
          BareKeeper _ = new BareKeeper(Path.of(arguments[0], name), network, NAMES);
        } else {
          LedgerServer.start(
              Path.of(arguments[0], name),
              network,
              network.loops().next(),
              NAMES,
              Writes.REPLICAS,
              Writes.LAYOUT,
              _ -> {});
        }
      }
      // Ends with its parent, which holds the other end.
      System.exit(System.in.read());
    }
    try {
      load.measure(arguments);
    } finally {
      load.processes.values().forEach(Process::destroyForcibly);
    }
  }

  private static @Nullable Credentials credentials(String node) {
    String folder = System.getProperty("credentials");
    if (folder == null) {
      return null;
    }
    Path own = Path.of(folder, "nodes", node);
    return Credentials.read(
        own.resolve("authority.pem"), own.resolve("certificate.pem"), own.resolve("key.pem"));
  }

  private static List<String> relaysOf(int client) {
    List<String> relays = new ArrayList<>(RELAYS);
    Collections.rotate(relays, client);
    return relays;
  }

  private Address address(String name) {
    return new Address.Tcp("127.0.0.1", port + NODES.indexOf(name));
  }

  private NettyNetwork network(String client) {
    return network(client, ofClients);
  }

  private NettyNetwork network(String name, @Nullable Credentials credentials) {
    NettyNetwork network =
        new NettyNetwork(
            "load",
            name,
            name.startsWith("client") ? Integer.getInteger("loops", 1) : 1,
            credentials);
    NODES.forEach(node -> network.locate(node, address(node)));
    return network;
  }

  /** Adds {@code -DroundTripMicros} to each call. */
  private static Network far(NettyNetwork network) {
    long micros = Long.getLong("roundTripMicros", 0);
    if (micros == 0) {
      return network;
    }
    return new ForwardingNetwork(network) {

      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long millis) {
        return later(() -> network.call(node, service, request, millis));
      }

      @Override
      public CompletableFuture<byte[]> callApart(
          String node, Service service, byte[] request, long millis) {
        return later(() -> network.callApart(node, service, request, millis));
      }

      private CompletableFuture<byte[]> later(Supplier<CompletableFuture<byte[]>> call) {
        return CompletableFuture.completedFuture(call)
            .thenComposeAsync(
                Supplier::get,
                task -> network.loops().schedule(task, micros, TimeUnit.MICROSECONDS));
      }
    };
  }

  private void launch(String name) throws IOException {
    String cores = System.getProperty(NAMES.contains(name) ? "memberCores" : "relayCores");
    List<String> command =
        new ArrayList<>(cores == null ? List.of() : List.of("taskset", "-c", cores));
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(java.lang.management.ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            LedgerLoad.class.getName(),
            folder,
            "" + port,
            name));
    Files.createDirectories(Path.of(folder));
    processes.put(
        name,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(Path.of(folder, name + ".log").toFile()))
            .start());
  }

  private void measure(String[] arguments) throws Exception {
    long began = System.nanoTime();
    for (String name : NAMES) {
      launch(name);
    }
    launch(String.join(",", Writes.REPLICAS));
    for (String names : RELAY_PROCESSES) {
      launch(names);
    }
    List<NettyNetwork> networks =
        IntStream.range(0, Integer.parseInt(arguments[4]))
            .mapToObj(i -> network("client" + i))
            .toList();
    List<LedgerClient> clients =
        IntStream.range(0, networks.size())
            .mapToObj(i -> RemoteLedger.connect(far(networks.get(i)), NAMES, relaysOf(i)))
            .toList();
    NettyNetwork own = network("writer");
    LedgerClient writer = RemoteLedger.connect(own, NAMES);
    while (writer.snapshot().handle((_, failure) -> failure != null).join()) {
      System.out.println("waiting for the ledger");
    }
    System.out.printf("ready after %d ms%n", (System.nanoTime() - began) / 1_000_000);
    fresh.set(writer.latest().version());
    List<Command.Holder> holders = Writes.incarnateAll(command -> writer.submit(command).join(), 0);
    repeat(
        1, _ -> holders.forEach(holder -> writer.submit(new Command.Applied(holder, fresh.get()))));
    MemberCalls members = new MemberCalls(own, NAMES);
    long termBefore = term(members);
    AtomicInteger turn = new AtomicInteger();
    clients.forEach(client -> client.listen(new Follower()));
    clients.forEach(LedgerClient::snapshot);
    clients.forEach(client -> watchLayout(client, -1, 30_000));
    startReplicas(holders);
    repeat(
        Integer.parseInt(arguments[2]),
        due -> {
          int client = turn.incrementAndGet() % clients.size();
          networks.get(client).loops().execute(() -> write(clients.get(client), holders, due));
        });
    repeat(
        Integer.parseInt(arguments[3]),
        due -> {
          int client = turn.incrementAndGet() % clients.size();
          networks.get(client).loops().execute(() -> read(clients.get(client), due));
        });
    Thread.sleep(Duration.ofSeconds(Long.getLong("warmUpSeconds", 40)));
    writeMicros.reset();
    readMicros.reset();
    Duration membersBefore = cpu(NAMES);
    Duration relaysBefore = cpu(RELAY_PROCESSES);
    Duration ownBefore = cpu(ProcessHandle.current());
    int seconds = Integer.parseInt(arguments[5]);
    failed.reset();
    repeat(
        1,
        _ ->
            System.out.printf(
                "%d/%d/%d ",
                writeMicros.getTotalCount(), readMicros.getTotalCount(), failed.sum()));
    for (int left = seconds; left > 0; left -= 5) {
      if (arguments.length > 6) {
        disturb(members, arguments[6], arguments[7]);
      } else {
        Thread.sleep(5_000);
      }
    }
    done = true;
    System.out.printf(
        "committed/read/failed by each second%nwrites %s%nreads  %s%nfailed %s, stale %s, jumps %s, new terms %d%n",
        describe(writeMicros),
        describe(readMicros),
        failed,
        stale,
        jumps,
        term(members) - termBefore);
    System.out.printf(
        "members' sockets and pipes %s%n", NAMES.stream().map(this::sockets).toList());
    if (arguments.length == 6) {
      System.out.printf(
          "members' cores %.2f, relays' %.2f, clients' %.2f%n",
          cpu(NAMES).minus(membersBefore).toMillis() / 1000.0 / seconds,
          cpu(RELAY_PROCESSES).minus(relaysBefore).toMillis() / 1000.0 / seconds,
          cpu(ProcessHandle.current()).minus(ownBefore).toMillis() / 1000.0 / seconds);
    }
  }

  private void startReplicas(List<Command.Holder> holders) {
    List<LedgerClient> replicas =
        IntStream.range(0, Integer.getInteger("replicas", 0))
            .mapToObj(i -> RemoteLedger.connect(network("replica" + i), NAMES, relaysOf(i)))
            .toList();
    for (LedgerClient replica : replicas) {
      watchLayout(replica, -1, 10_000);
      watchLayout(replica, -1, 30_000);
    }
    AtomicInteger turn = new AtomicInteger();
    // Each node takes a turn a second: a report, and a look-up that is a poll one time in four.
    repeat(
        replicas.size(),
        _ -> {
          int number = turn.incrementAndGet();
          LedgerClient replica = replicas.get(number % replicas.size());
          long waitMillis = ThreadLocalRandom.current().nextInt(4) == 0 ? 0 : 100;
          replica.submit(new Command.Applied(holders.getFirst(), fresh.get()));
          replica.commits(0, Math.max(0, fresh.get() - 1), Long.MAX_VALUE, waitMillis);
        });
  }

  private void watchLayout(LedgerClient client, long epoch, long waitMillis) {
    client
        .layout(epoch, waitMillis)
        .whenCompleteAsync(
            (layout, failure) ->
                watchLayout(client, failure == null ? layout.epoch() : epoch, waitMillis),
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS));
  }

  private long sockets(String node) {
    try (Stream<Path> files = Files.list(Path.of("/proc/" + processes.get(node).pid(), "fd"))) {
      return files.filter(file -> !Files.isRegularFile(file)).count();
    } catch (IOException unknown) {
      return -1;
    }
  }

  private static long term(MemberCalls members) {
    return members.statuses(NAMES, 10_000).stream().mapToLong(MemberStatus::term).max().orElse(-1);
  }

  private void disturb(MemberCalls members, String signal, String target) throws Exception {
    List<MemberStatus> statuses = List.of();
    while (statuses.stream().filter(status -> status.votes() && !status.leader().isEmpty()).count()
        < NAMES.size()) {
      Thread.sleep(100);
      statuses = members.statuses(NAMES, 1_000);
    }
    String leading = statuses.getFirst().leader();
    String victim =
        target.equals("relay")
            ? RELAY_PROCESSES.getFirst()
            : NAMES.stream()
                .filter(name -> name.equals(leading) == target.equals("leader"))
                .findFirst()
                .orElseThrow();
    signal(signal, victim);
    Thread.sleep(FAULT_MILLIS);
    if (signal.equals("KILL")) {
      launch(victim);
    } else {
      signal("CONT", victim);
    }
    Thread.sleep(FAULT_MILLIS);
  }

  private void signal(String signal, String member) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes.get(member).pid())
        .start()
        .waitFor();
  }

  private void write(LedgerClient client, List<Command.Holder> holders, long dueNanos) {
    CommitRecord record =
        Writes.insert(fresh.get(), "s" + dueNanos, "p" + Math.floorMod(dueNanos, 17), "o");
    client
        .submit(Writes.commit(record.carrying(carried()), holders))
        .whenComplete(
            (outcome, _) -> {
              if (outcome instanceof Outcome.Committed committed) {
                fresh.accumulateAndGet(committed.version(), Math::max);
                writeMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
              } else {
                failed.increment();
              }
            });
  }

  /** A fifth is random, so it deflates about as a real write does. */
  private static byte[] carried() {
    byte[] random = new byte[CARRIED_BYTES / 5];
    ThreadLocalRandom.current().nextBytes(random);
    return Arrays.copyOf(random, CARRIED_BYTES);
  }

  private void read(LedgerClient client, long dueNanos) {
    long least = fresh.get();
    client
        .snapshot()
        .whenComplete(
            (catalog, failure) -> {
              if (failure != null) {
                failed.increment();
                return;
              }
              stale.add(catalog.version() < least ? 1 : 0);
              fresh.accumulateAndGet(catalog.version(), Math::max);
              readMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
            });
  }

  private void repeat(int perSecond, java.util.function.LongConsumer task) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              for (long due = System.nanoTime();
                  perSecond > 0 && !done;
                  due += 1_000_000_000 / perSecond) {
                while (due > System.nanoTime()) {
                  LockSupport.parkNanos(due - System.nanoTime());
                }
                task.accept(due);
              }
            });
  }

  private Duration cpu(List<String> nodes) {
    return nodes.stream()
        .map(processes::get)
        .map(process -> cpu(process.toHandle()))
        .reduce(Duration.ZERO, Duration::plus);
  }

  private static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private static String describe(Histogram micros) {
    return "n=%d p50=%.2f p99=%.2f p99.9=%.2f max=%.1f ms"
        .formatted(
            micros.getTotalCount(),
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getValueAtPercentile(99.9) / 1e3,
            micros.getMaxValue() / 1e3);
  }
}
