package dev.hindsight.ledger;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures member processes under open-loop load, and checks that snapshots are fresh.
 *
 * <p>Arguments: folder, first port, writes a second, snapshots a second, clients, seconds, and
 * optionally a signal (STOP or KILL) and its target (leader or follower), sent once for each five
 * seconds. With {@code -Drelays=N} the clients go through so many relay processes. {@code
 * -Dmembers} and {@code -DfaultMillis} default to 3 and 2,500. {@code -DmemberCores} and {@code
 * -DrelayCores} pin those processes, to starve them.
 */
final class LedgerLoad {
  private static final List<String> NAMES =
      IntStream.range(0, Integer.getInteger("members", 3)).mapToObj(i -> "l" + i).toList();
  private static final long FAULT_MILLIS = Long.getLong("faultMillis", 2_500);
  private static final List<String> RELAYS =
      IntStream.range(0, Integer.getInteger("relays", 0)).mapToObj(i -> "r" + i).toList();
  private static final List<String> NODES = Stream.concat(NAMES.stream(), RELAYS.stream()).toList();

  private final Histogram writeMicros = new ConcurrentHistogram(3);
  private final Histogram readMicros = new ConcurrentHistogram(3);
  private final AtomicLong fresh = new AtomicLong();
  private final LongAdder failed = new LongAdder();
  private final LongAdder stale = new LongAdder();
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final String folder;
  private final int port;
  private volatile boolean done;

  private LedgerLoad(String folder, int port) {
    this.folder = folder;
    this.port = port;
  }

  public static void main(String[] arguments) throws Exception {
    LedgerLoad load = new LedgerLoad(arguments[0], Integer.parseInt(arguments[1]));
    if (arguments.length == 3) {
      NettyNetwork network = load.network(arguments[2]);
      network.listen(load.address(arguments[2]));
      if (RELAYS.contains(arguments[2])) {
        Relay.start(network, NAMES, RELAYS.size());
      } else {
        LedgerServer.start(Path.of(arguments[0], arguments[2]), NAMES, network, Writes.LAYOUT);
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

  private static List<String> relaysOf(int client) {
    List<String> relays = new ArrayList<>(RELAYS);
    Collections.rotate(relays, client);
    return relays;
  }

  private Address address(String name) {
    return new Address.Tcp("127.0.0.1", port + NODES.indexOf(name));
  }

  private NettyNetwork network(String name) {
    NettyNetwork network = new NettyNetwork("load", name, 1, null);
    NODES.forEach(node -> network.locate(node, address(node)));
    return network;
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
    for (String name : NODES) {
      launch(name);
    }
    List<NettyNetwork> networks =
        IntStream.range(0, Integer.parseInt(arguments[4]))
            .mapToObj(i -> network("client" + i))
            .toList();
    List<LedgerClient> clients =
        IntStream.range(0, networks.size())
            .mapToObj(i -> LedgerClient.connect(networks.get(i), NAMES, relaysOf(i)))
            .toList();
    LedgerClient writer = LedgerClient.connect(network("writer"), NAMES);
    while (writer.snapshot().handle((_, failure) -> failure != null).join()) {
      System.out.println("waiting for the ledger");
    }
    System.out.printf("ready after %d ms%n", (System.nanoTime() - began) / 1_000_000);
    fresh.set(writer.latest().version());
    List<Command.Holder> holders = Writes.incarnateAll(command -> writer.submit(command).join(), 0);
    repeat(
        1, _ -> holders.forEach(holder -> writer.submit(new Command.Applied(holder, fresh.get()))));
    AtomicInteger turn = new AtomicInteger();
    clients.forEach(client -> client.snapshot().join());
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
    Duration relaysBefore = cpu(RELAYS);
    int seconds = Integer.parseInt(arguments[5]);
    Members members = new Members(networks.getFirst(), NAMES);
    long termBefore = term(members);
    failed.reset();
    repeat(1, _ -> System.out.printf("%d/%d ", writeMicros.getTotalCount(), failed.sum()));
    for (int left = seconds; left > 0; left -= 5) {
      if (arguments.length > 6) {
        disturb(members, arguments[6], arguments[7].equals("leader"));
      } else {
        Thread.sleep(5_000);
      }
    }
    done = true;
    System.out.printf(
        "committed/failed by each second%nwrites %s%nreads  %s%nfailed %s, stale %s, new terms %d%n",
        describe(writeMicros), describe(readMicros), failed, stale, term(members) - termBefore);
    if (arguments.length == 6) {
      System.out.printf(
          "members' cores %.2f, relays' %.2f%n",
          cpu(NAMES).minus(membersBefore).toMillis() / 1000.0 / seconds,
          cpu(RELAYS).minus(relaysBefore).toMillis() / 1000.0 / seconds);
    }
  }

  private static long term(Members members) {
    return members.statuses(NAMES, false, 10_000).stream()
        .mapToLong(MemberStatus::term)
        .max()
        .orElseThrow();
  }

  private void disturb(Members members, String signal, boolean leader) throws Exception {
    List<MemberStatus> statuses = List.of();
    while (statuses.stream()
            .filter(status -> status.trusted() && !status.leader().isEmpty())
            .count()
        < NAMES.size()) {
      Thread.sleep(100);
      statuses = members.statuses(NAMES, false, 1_000);
    }
    String leading = statuses.getFirst().leader();
    String victim =
        NAMES.stream().filter(name -> name.equals(leading) == leader).findFirst().orElseThrow();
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
        .submit(Writes.commit(record, holders))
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
        .map(process -> process.info().totalCpuDuration().orElse(Duration.ZERO))
        .reduce(Duration.ZERO, Duration::plus);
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
