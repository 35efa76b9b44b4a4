package dev.hindsight.ledger.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.client.Restoration;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.relay.Relay;
import dev.hindsight.ledger.relay.RelayTree;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LedgerFaultsTest {
  @TempDir Path root;
  private TestLedger ledger;

  @AfterEach
  void stopAll() {
    ledger.close();
  }

  private void assertUnreachable() {
    assertEquals(
        ErrorCode.LEDGER_UNREACHABLE, assertThrows(HindsightException.class, ledger::read).code());
  }

  @Test
  void listenersAndReplicasHearEveryCommitAcrossALeadersDeath() {
    ledger = new TestLedger(root, 3);
    List<Long> heard = Collections.synchronizedList(new ArrayList<>());
    ledger.client.listen(
        new CommitListener() {
          @Override
          public void changed(Change change, Catalog after) {
            heard.add(after.version());
          }

          @Override
          public void jumped(Catalog to) {
            heard.add(-to.version());
          }
        });
    ledger.client.snapshot().join();
    List<Command.Holder> holders =
        Writes.incarnateAll(command -> ledger.client.submit(command).join(), 0);
    CompletableFuture<ShardCommits> waiting =
        ledger.client.commits(0, 0, Writes.LAYOUT.epoch(), 30_000);
    String leader = ledger.leader();
    Map<WriteId, CompletableFuture<Outcome>> sent = new HashMap<>();
    for (int i = 0; i < 1000; i++) {
      CommitRecord record = Writes.insert(0, "s" + i, "p", "o");
      sent.put(record.id(), ledger.client.submit(Writes.commit(record, holders)));
      if (i == 400) {
        assertEquals(1, waiting.join().links().getFirst().version());
      } else if (i == 600) {
        ledger.stop(leader);
      }
    }
    sent.values().forEach(CompletableFuture::join);

    assertEquals(1000, ledger.client.snapshot().join().version());
    assertEquals(java.util.stream.LongStream.rangeClosed(0, 1000).boxed().toList(), heard);
    TestLedger.await(() -> ledger.client.commits(0, 0, 0, 0).join().links().size() == 1000);
    for (ShardCommits.Link link : ledger.client.commits(0, 0, 0, 0).join().links()) {
      assertEquals(
          link.version(),
          assertInstanceOf(Outcome.Committed.class, sent.get(link.id()).join()).version());
    }
  }

  @Test
  void aRolledBackMemberCannotElectOneThatMissedACommit() throws IOException {
    ledger = new TestLedger(root, 3);
    String rolledBack = ledger.followers().getFirst();
    ledger.stop(rolledBack);
    ledger.copy(rolledBack, "old");
    ledger.start(rolledBack);
    ledger.awaitReady();
    String behind =
        ledger.followers().stream()
            .filter(name -> !name.equals(rolledBack))
            .findFirst()
            .orElseThrow();
    String holder =
        ledger.names.stream()
            .filter(name -> !name.equals(rolledBack) && !name.equals(behind))
            .findFirst()
            .orElseThrow();
    ledger.networks.isolate(behind);
    ledger.write(5);
    ledger.stop(holder);
    ledger.stop(rolledBack);
    ledger.copy("old", rolledBack);
    ledger.networks.heal();
    ledger.start(rolledBack);
    assertUnreachable();

    ledger.start(holder);
    ledger.awaitReady();
    assertEquals(5, ledger.written());
  }

  @Test
  void aWipedMemberCatchesUpFromASnapshotAndThenCounts() throws IOException {
    ledger = new TestLedger(root, 3);
    ledger.write(3 * TestLedger.ENTRIES_PER_SNAPSHOT);
    String wiped = ledger.followers().getFirst();
    ledger.stop(wiped);
    ledger.wipe(wiped);
    ledger.start(wiped);
    ledger.awaitReady();
    ledger.stop(ledger.leader());
    ledger.write(1);

    assertEquals(3 * TestLedger.ENTRIES_PER_SNAPSHOT + 1, ledger.written());
  }

  @Test
  void damageToAnyFileIsRepaired() throws IOException {
    ledger = new TestLedger(root, 3);
    Random random = new Random(3);
    int written = 0;
    for (String kind : List.of("snapshot\\.\\d+_\\d+", ".*\\.md5", "log_.*", "raft-meta.*")) {
      for (int harm = 0; harm < 3; harm++) {
        ledger.write(TestLedger.ENTRIES_PER_SNAPSHOT + 5);
        written += TestLedger.ENTRIES_PER_SNAPSHOT + 5;
        String victim = ledger.followers().get(random.nextInt(2));
        ledger.stop(victim);
        try (Stream<Path> all = Files.walk(ledger.folder(victim))) {
          List<Path> files =
              all.filter(file -> file.getFileName().toString().matches(kind)).toList();
          assertFalse(files.isEmpty(), kind);
          for (Path file : files) {
            damage(file, harm, random);
          }
        }
        ledger.start(victim);
        ledger.awaitReady();

        assertFalse(Files.exists(ledger.folder(victim).resolve("damaged")));
        assertEquals(written, ledger.admin.statuses().get(ledger.names.indexOf(victim)).version());
      }
    }
  }

  private static void damage(Path file, int harm, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = random.nextInt(Math.min(bytes.length, 2000));
    bytes[at] ^= 0x55;
    switch (harm) {
      case 0 -> Files.write(file, bytes);
      case 1 -> Files.write(file, Arrays.copyOf(bytes, at));
      default -> Files.delete(file);
    }
  }

  @Test
  void aColdStartOfThreeWaitsForAllUnlessOverridden() {
    ledger = new TestLedger(root, 3);
    ledger.write(5);
    assertEquals(
        ErrorCode.CONFLICT,
        assertThrows(HindsightException.class, () -> ledger.admin.override(Set.of())).code());
    ledger.names.forEach(ledger::stop);
    ledger.start("l0");
    ledger.start("l1");
    assertUnreachable();

    ledger.admin.override(Set.of());
    ledger.write(1);
    ledger.start("l2");
    ledger.awaitReady();
    assertEquals(6, ledger.written());
  }

  @Test
  void aColdStartOfFiveGoesOnWithFourOfWhichOneIsWiped() throws IOException {
    ledger = new TestLedger(root, 5);
    ledger.write(5);
    ledger.names.forEach(ledger::stop);
    ledger.wipe("l0");
    ledger.names.subList(0, 4).forEach(ledger::start);
    ledger.awaitReady();
    ledger.stop(ledger.leader());
    ledger.write(1);

    assertEquals(6, ledger.written());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatMissedARebuildGivesUpItsLongerLog(boolean running) throws IOException {
    ledger = new TestLedger(root, 3);
    ledger.write(3 * TestLedger.ENTRIES_PER_SNAPSHOT);
    if (running) {
      ledger.networks.isolate("l2");
    } else {
      ledger.stop("l2");
    }
    for (String lost : List.of("l0", "l1")) {
      ledger.stop(lost);
      ledger.wipe(lost);
    }
    List.of("l0", "l1").forEach(ledger::start);
    TestLedger.await(() -> ledger.admin.statuses().size() == 2);
    rebuild(0);
    ledger.write(2);
    long version = ledger.read().version();
    if (running) {
      ledger.networks.heal();
    } else {
      ledger.start("l2");
    }

    TestLedger.await(
        () ->
            ledger.admin.statuses().stream()
                    .filter(member -> member.confirmed() && member.version() == version)
                    .count()
                == 3);
    ledger.stop(ledger.leader());
    ledger.write(1);
    assertEquals(3, ledger.written());
  }

  /** The four go on under the log's old name, with terms and indexes that the fifth has used. */
  @ParameterizedTest
  @CsvSource({
    "true, 3, false",
    "true, 30, false",
    "false, 3, false",
    "false, 30, false",
    "true, 3, true",
    "false, 30, true"
  })
  void aFifthMemberDoesNotMixItsLogWithOneThatFourBeganWithoutIt(
      boolean wiped, int lost, boolean rebuilt) throws IOException {
    ledger = new TestLedger(root, 5);
    List<String> four = ledger.names.subList(0, 4);
    ledger.names.forEach(ledger::stop);
    for (String name : four) {
      ledger.copy(name, name + "-old");
    }
    ledger.names.forEach(ledger::start);
    ledger.awaitReady();
    ledger.write(lost);
    ledger.names.forEach(ledger::stop);
    for (String name : four) {
      if (wiped) {
        ledger.wipe(name);
      } else {
        ledger.copy(name + "-old", name);
      }
    }
    four.forEach(ledger::start);
    ledger.awaitReady();
    LedgerClient fresh = RemoteLedger.connect(ledger.networks.start("fresh"), four);
    for (int i = 0; i < 10; i++) {
      Fiber.await(fresh.amend(new Change.Setting("new " + i, "set")));
    }
    if (rebuilt) {
      fresh.submit(new Command.Objection("a", new Testimony(0, new Mark(1, 500)))).join();
      ledger.networks.isolate("l4");
    }
    ledger.start("l4");
    if (rebuilt) {
      ledger.networks.heal();
      TestLedger.await(() -> ledger.admin.statuses().size() == 5);
      rebuild(0);
    }
    ledger.awaitReady();

    Set<Map<String, String>> states = new HashSet<>();
    long version = ledger.read().version();
    for (String name : ledger.names) {
      LedgerClient one = RemoteLedger.connect(ledger.networks.start("of " + name), List.of(name));
      states.add(Fiber.await(one.snapshot()).settings());
      assertEquals(version, one.latest().version());
    }
    assertEquals(1, states.size(), states.toString());
  }

  @Test
  void membersThatMissAReplicaAtAColdStartSkipOnceAndKeepTheirOutcomes() {
    ledger = new TestLedger(root, 3);
    Command early = new Command.Amend(Writes.id(0), new Change.Setting("early", "set"));
    Fiber.await(ledger.client.submit(early));
    long before = Fiber.await(ledger.client.snapshot()).version();
    ledger.names.forEach(ledger::stop);
    ledger.absent.add("c");
    ledger.names.forEach(ledger::start);
    ledger.awaitReady();

    assertEquals(before + 1 + Eras.GAP, Fiber.await(ledger.client.snapshot()).version());
    ledger.write(1);
    assertEquals(
        new Outcome.Committed(before, List.of()), Fiber.await(ledger.client.submit(early)));
    assertEquals(2, ledger.written());
  }

  @Test
  void anOverrideIsDoneOnceOnlyStoresAreWaitedFor() {
    ledger = new TestLedger(root, 3);
    ledger.write(2);
    ledger.names.forEach(ledger::stop);
    ledger.replicasAnswer = false;
    List.of("l0", "l1").forEach(ledger::start);
    TestLedger.await(() -> ledger.admin.statuses().size() == 2);

    ledger.admin.override(Set.of());
    ledger.awaitState("l0", "store drugs");
    ledger.replicasAnswer = true;
    ledger.awaitReady();
    assertEquals(2, ledger.written());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderDoesNotFollowALedgerThatGaveItsVersionsOutAgain(boolean relayed) throws IOException {
    ledger = new TestLedger(root, 1);
    Relay.start(ledger.networks.start("relay"), ledger.names, new RelayTree(List.of("relay")));
    LedgerClient reader =
        RemoteLedger.connect(
            ledger.networks.start("g"), ledger.names, relayed ? List.of("relay") : List.of());
    ledger.stop("l0");
    ledger.copy("l0", "old");
    ledger.start("l0");
    ledger.awaitReady();
    Fiber.await(
        ledger.client.submit(new Command.Amend(Writes.id(0), new Change.Setting("lost", "set"))));
    assertEquals("set", Fiber.await(reader.snapshot()).settings().get("lost"));
    ledger.stop("l0");
    ledger.copy("old", "l0");
    ledger.start("l0");
    ledger.awaitReady();
    Relay.start(ledger.networks.start("relay"), ledger.names, new RelayTree(List.of("relay")));
    ledger.write(5);

    assertThrows(HindsightException.class, () -> Fiber.await(reader.snapshot()));
    ledger.awaitState("l0", "a rebuild");
    rebuild(0);
    assertEquals(ledger.read().settings(), Fiber.await(reader.snapshot()).settings());
  }

  @Test
  void aLostMajorityWaitsUntilItIsRebuilt() throws IOException {
    ledger = new TestLedger(root, 3);
    ledger.write(2 * TestLedger.ENTRIES_PER_SNAPSHOT);
    for (String lost : ledger.followers()) {
      ledger.stop(lost);
      ledger.wipe(lost);
    }
    List<String> survivor = ledger.admin.statuses().stream().map(MemberStatus::name).toList();
    List<String> lost = ledger.names.stream().filter(name -> !survivor.contains(name)).toList();
    lost.forEach(ledger::start);
    lost.forEach(name -> ledger.awaitState(name, "an operator"));

    assertTrue(
        assertThrows(HindsightException.class, () -> rebuild(9))
            .getMessage()
            .contains("not restored"));
    rebuild(0);
    assertEquals(500, ledger.client.snapshot().join().lastCommit(0));
    assertEquals(2 * TestLedger.ENTRIES_PER_SNAPSHOT, ledger.written());
  }

  @Test
  void aLedgerThatLostEverythingStopsAnsweringOnceReplicasSaySo() {
    ledger = new TestLedger(root, 3);
    List<Command.Holder> holders =
        Writes.incarnateAll(command -> ledger.client.submit(command).join(), 0);
    ledger.client.submit(new Command.Applied(holders.get(0), 500)).join();
    ledger.write(1);
    ledger.client.submit(new Command.Applied(holders.get(1), 500)).join();
    ledger.names.forEach(name -> ledger.awaitState(name, "a rebuild"));
    assertUnreachable();

    rebuild(0);
    assertEquals(500, ledger.read().lastCommit(0));
  }

  @Test
  void aReaderThatHasSeenMoreDoesNotBelieveALedgerThatLostEverything() throws IOException {
    ledger = new TestLedger(root, 3);
    Relay.start(ledger.networks.start("relay"), ledger.names, new RelayTree(List.of("relay")));
    LedgerClient relayed =
        RemoteLedger.connect(ledger.networks.start("g"), ledger.names, List.of("relay"));
    ledger.write(3);
    long seen = Fiber.await(relayed.snapshot()).version();
    Fiber.await(ledger.client.snapshot());

    ledger.names.forEach(ledger::stop);
    for (String name : ledger.names) {
      ledger.wipe(name);
      ledger.start(name);
    }
    ledger.awaitReady();
    Relay.start(ledger.networks.start("relay"), ledger.names, new RelayTree(List.of("relay")));

    for (LedgerClient reader : List.of(ledger.client, relayed)) {
      assertEquals(
          ErrorCode.LEDGER_UNREACHABLE,
          assertThrows(HindsightException.class, () -> Fiber.await(reader.snapshot())).code());
    }
    rebuild(0);
    assertTrue(Fiber.await(ledger.client.snapshot()).version() > seen);
    assertTrue(Fiber.await(relayed.snapshot()).version() > seen);
  }

  @Test
  void aRebuildRestoresMoreNamesThanOneCommandHolds() throws IOException {
    ledger = new TestLedger(root, 1);
    CommitRecordBuilder contents = CommitRecord.builder();
    List<Term> predicates =
        IntStream.rangeClosed(0, Limits.MAX_COMMAND_BYTES >> 20)
            .mapToObj(number -> Writes.iri(number + "x".repeat(1 << 20)))
            .toList();
    Namespaces used = Namespaces.of(Writes.iri("s").namespace());
    predicates.forEach(predicate -> contents.load(0, predicate, used, used, Counts.NONE));

    rebuild(0, contents);
    assertTrue(ledger.read().summary().predicates().containsAll(predicates));
  }

  private void rebuild(int shard) {
    rebuild(shard, CommitRecord.builder());
  }

  private void rebuild(int shard, CommitRecordBuilder contents) {
    List<LedgerAdmin.ReplicaReport> replicas =
        List.of(new LedgerAdmin.ReplicaReport(shard, 500, List.of(), Set.of(), List.of()));
    ledger.admin.rebuild(
        new Restoration(Writes.LAYOUT, replicas, List.of(), List.of(), 0, List.of(), true)
            .command(contents, List.of(), renewal()),
        replicas);
  }

  private Command.Renewal renewal() {
    return new Command.Renewal(ledger.admin.markAfter(500), Map.of(), List.of(), new byte[0]);
  }

  @Test
  void aLoneMemberKeepsItsLogAndNeverStartsEmptyAfterDamage() throws IOException {
    ledger = new TestLedger(root, 1);
    ledger.write(5);
    ledger.stop("l0");
    ledger.start("l0");
    ledger.awaitReady();
    assertEquals(5, ledger.versionsWritten());
    ledger.write(TestLedger.ENTRIES_PER_SNAPSHOT);
    ledger.stop("l0");
    try (Stream<Path> all = Files.walk(root)) {
      for (Path file :
          all.filter(path -> path.getFileName().toString().matches("snapshot\\.\\d+_\\d+"))
              .toList()) {
        damage(file, 0, new Random(1));
      }
    }
    ledger.start("l0");
    ledger.awaitState("l0", "an operator");
  }
}
