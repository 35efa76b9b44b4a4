package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.client.RemoteLedger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random faults under load, with at most one member short of data at a time. Set the properties
 * "churnSeed", "churnSteps" and "churnMembers" for a longer search.
 */
@Timeout(900)
class LedgerChurnTest {
  private final AtomicLong fresh = new AtomicLong();
  private final Map<Long, String> acknowledged = new ConcurrentHashMap<>();
  private final Collection<String> violations = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean done = new AtomicBoolean();

  @Test
  void noAcknowledgedWriteIsLostAndNoSnapshotIsStale(@TempDir Path root) throws Exception {
    Random random = new Random(Long.getLong("churnSeed", 1));
    try (TestLedger ledger = new TestLedger(root, Integer.getInteger("churnMembers", 3))) {
      List<Thread> clients =
          IntStream.range(0, 3)
              .mapToObj(
                  i -> RemoteLedger.connect(ledger.networks.start("client" + i), ledger.names))
              .map(client -> Thread.ofPlatform().daemon().start(() -> work(client)))
              .toList();
      for (String name : ledger.names) {
        restart(ledger, name, 0);
      }
      for (int step = Integer.getInteger("churnSteps", 8); step > 0; step--) {
        disturb(ledger, random);
        int goal = acknowledged.size() + random.nextInt(2 * TestLedger.ENTRIES_PER_SNAPSHOT);
        TestLedger.await(() -> acknowledged.size() >= goal);
      }
      done.set(true);
      for (Thread client : clients) {
        client.join();
      }

      assertEquals(List.of(), List.copyOf(violations));
      Catalog end = ledger.read();
      Map<String, String> last = new HashMap<>();
      new TreeMap<>(acknowledged).values().forEach(value -> last.put(value.split(" ")[0], value));
      assertEquals(last, end.settings());
      assertEquals(acknowledged.size() + end.timeline().eras().size() - 1, end.version());
    }
  }

  private void disturb(TestLedger ledger, Random random) throws IOException {
    String victim =
        random.nextBoolean()
            ? ledger.leader()
            : ledger.names.get(random.nextInt(ledger.names.size()));
    int harm = random.nextInt(3);
    switch (random.nextInt(4)) {
      case 0 -> restart(ledger, victim, harm);
      case 1 -> {
        ledger.networks.isolate(victim);
        int goal = acknowledged.size() + random.nextInt(4 * TestLedger.ENTRIES_PER_SNAPSHOT);
        TestLedger.await(() -> acknowledged.size() >= goal);
        ledger.networks.heal();
      }
      case 2 -> {
        // The member that comes back short of data meets one that has missed the latest commits.
        ledger.networks.isolate(
            ledger.names.get((ledger.names.indexOf(victim) + 1) % ledger.names.size()));
        int goal = acknowledged.size() + 5;
        TestLedger.await(() -> acknowledged.size() >= goal);
        ledger.stop(victim);
        harm(ledger, victim, harm);
        ledger.start(victim);
        ledger.networks.heal();
      }
      default -> {
        ledger.names.forEach(ledger::stop);
        harm(ledger, victim, harm);
        ledger.names.forEach(ledger::start);
      }
    }
    ledger.awaitReady();
  }

  private static void restart(TestLedger ledger, String name, int harm) throws IOException {
    ledger.stop(name);
    harm(ledger, name, harm);
    ledger.start(name);
    ledger.awaitReady();
  }

  private static void harm(TestLedger ledger, String name, int harm) throws IOException {
    switch (harm) {
      case 0 -> ledger.copy(name, name + "-old");
      case 1 -> ledger.copy(name + "-old", name);
      default -> ledger.wipe(name);
    }
  }

  /** Settles every write, so a lost one shows as a version used twice. */
  private void work(LedgerClient client) {
    String key = Writes.id(0).toString();
    while (!done.get()) {
      long least = fresh.get();
      Catalog catalog = client.snapshot().exceptionally(_ -> null).join();
      if (catalog == null) {
        continue;
      }
      if (catalog.version() < least) {
        violations.add("read " + catalog.version() + " after " + least);
      }
      fresh.accumulateAndGet(catalog.version(), Math::max);
      WriteId id = Writes.id(catalog.version());
      String value = key + " " + id;
      Command write = new Command.Amend(id, new Change.Setting(key, value));
      Outcome outcome = null;
      while (outcome == null) {
        outcome = client.submit(write).exceptionally(_ -> null).join();
      }
      if (!(outcome instanceof Outcome.Committed committed)
          || committed.version() <= catalog.version()
          || acknowledged.put(committed.version(), value) != null) {
        violations.add(outcome + " after reading " + catalog.version());
        return;
      }
      fresh.accumulateAndGet(committed.version(), Math::max);
    }
  }
}
