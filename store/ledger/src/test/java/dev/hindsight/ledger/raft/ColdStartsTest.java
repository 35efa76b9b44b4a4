package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.relay.Relay;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real members and keepers, after the running majority has been lost. */
@Timeout(120)
class ColdStartsTest {
  @TempDir Path root;
  private TestLedger ledger;

  @AfterEach
  void stopAll() {
    ledger.close();
  }

  /** Asks each member by itself. */
  private void assertAllHave(int settings) {
    ledger.awaitReady();
    Catalog whole = ledger.read();
    assertEquals(settings, whole.settings().size());
    for (String name : ledger.names) {
      TestLedger.await(() -> ledger.server(name).status().version() >= whole.version());
      LedgerClient one = RemoteLedger.connect(ledger.networks.start("of " + name), List.of(name));
      assertEquals(whole.settings(), Fiber.await(one.snapshot()).settings());
      assertEquals(whole.version(), one.latest().version());
    }
  }

  @Test
  void threeWaitForAllUnlessOverridden() {
    ledger = new TestLedger(root, 3);
    ledger.write(5);
    ledger.admin.override();
    assertEquals(5, ledger.read().version(), "it does nothing to a ledger that works");
    ledger.names.forEach(ledger::stop);
    ledger.start("l0");
    ledger.start("l1");
    assertEquals(
        ErrorCode.LEDGER_UNREACHABLE, assertThrows(HindsightException.class, ledger::read).code());

    ledger.admin.override();
    ledger.awaitReady();
    ledger.write(1);
    ledger.start("l2");
    assertAllHave(6);
  }

  @Test
  void aNodeThatWaitsForALayoutHearsOfAForcedStart() {
    ledger = new TestLedger(root, 1);
    long known = ledger.read().layout().epoch();
    var layout = ledger.client.layout(known, Limits.MAX_WAIT_MILLIS);
    ledger.write(1);

    ledger.forceAStart();

    assertTrue(Fiber.await(layout).epoch() > known);
  }

  @Test
  void fiveGoOnWithFourOfWhichOneIsWiped() throws IOException {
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
  void aMemberThatMissedAColdStartFollowsTheNewEra(boolean running) throws IOException {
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
    ledger.admin.override();
    TestLedger.await(() -> ledger.server("l0").isServing() && ledger.server("l1").isServing());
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
                    .filter(member -> member.serves() && member.version() == version)
                    .count()
                == 3);
    ledger.stop(ledger.leader());
    ledger.write(1);
    assertEquals(3 * TestLedger.ENTRIES_PER_SNAPSHOT + 3, ledger.written());
  }

  /** The four use Raft terms and indexes that the fifth has used. */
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
      boolean wiped, int forgotten, boolean forced) throws IOException {
    ledger = new TestLedger(root, 5);
    List<String> four = ledger.names.subList(0, 4);
    ledger.names.forEach(ledger::stop);
    for (String name : four) {
      ledger.copy(name, name + "-old");
    }
    ledger.names.forEach(ledger::start);
    ledger.awaitReady();
    ledger.write(forgotten);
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
    ledger.write(10);
    if (forced) {
      ledger.networks.isolate("l4");
    }
    ledger.start("l4");
    if (forced) {
      ledger.networks.heal();
      ledger.forceAStart();
      ledger.write(1);
    }

    // A forced start resets the settings.
    assertAllHave(forced ? 1 : forgotten + 10);
  }

  /** The keepers go back with the members, so that only the readers know better. */
  @ParameterizedTest
  @CsvSource({"1, false, 5", "3, true, 0"})
  void readersThatHaveSeenMoreRefuseALedgerUntilItIsForced(int members, boolean wiped, int writes)
      throws IOException {
    ledger = new TestLedger(root, members);
    List<String> disks = Stream.concat(ledger.names.stream(), Writes.REPLICAS.stream()).toList();
    stopMembersAndKeepers();
    for (String name : disks) {
      ledger.copy(name, name + "-old");
    }
    startAllAndARelay();
    List<LedgerClient> readers =
        List.of(
            RemoteLedger.connect(ledger.networks.start("direct"), ledger.names),
            RemoteLedger.connect(ledger.networks.start("g"), ledger.names, List.of("relay")));
    for (int lost = 0; lost < 3; lost++) {
      Fiber.await(readers.getFirst().amend(new Change.Setting("lost " + lost, "set")));
    }
    long seen = ledger.read().version();
    readers.forEach(reader -> assertEquals(seen, Fiber.await(reader.snapshot()).version()));
    stopMembersAndKeepers();
    for (String name : disks) {
      if (wiped) {
        ledger.wipe(name);
      } else {
        ledger.copy(name + "-old", name);
      }
    }
    startAllAndARelay();
    LedgerClient fresh = RemoteLedger.connect(ledger.networks.start("fresh"), ledger.names);
    for (int write = 0; write < writes; write++) {
      Fiber.await(fresh.amend(new Change.Setting("new " + write, "set")));
    }

    for (LedgerClient reader : readers) {
      assertEquals(
          ErrorCode.LEDGER_UNREACHABLE,
          assertThrows(HindsightException.class, () -> Fiber.await(reader.snapshot())).code());
    }
    ledger.forceAStart();
    for (LedgerClient reader : readers) {
      Catalog now = Fiber.await(reader.snapshot());
      assertTrue(now.version() > seen);
      assertEquals(ledger.read().settings(), now.settings());
    }
  }

  private void stopMembersAndKeepers() {
    ledger.names.forEach(ledger::stop);
    Writes.REPLICAS.forEach(ledger::stopKeeper);
  }

  private void startAllAndARelay() {
    Writes.REPLICAS.forEach(ledger::startKeeper);
    ledger.names.forEach(ledger::start);
    ledger.awaitReady();
    Relay.start(ledger.networks.start("relay"), ledger.names, 1);
  }

  @Test
  void aStartThatMissesAKeeperKeepsItsOutcomes() {
    ledger = new TestLedger(root, 3);
    Command early = new Command.Amend(Writes.id(0), new Change.Setting("early", "set"));
    Fiber.await(ledger.client.submit(early));
    long before = Fiber.await(ledger.client.snapshot()).version();
    ledger.names.forEach(ledger::stop);
    ledger.stopKeeper("c");
    ledger.names.forEach(ledger::start);
    ledger.awaitReady();

    assertEquals(before + 1, Fiber.await(ledger.client.snapshot()).version());
    ledger.write(1);
    assertEquals(
        new Outcome.Committed(before, List.of()), Fiber.await(ledger.client.submit(early)));
    assertEquals(2, ledger.written());
  }

  @Test
  void anOverrideLastsWhileStoresAreWaitedFor() {
    ledger = new TestLedger(root, 3);
    ledger.write(2);
    ledger.names.forEach(ledger::stop);
    Writes.REPLICAS.forEach(ledger::stopKeeper);
    List.of("l0", "l1").forEach(ledger::start);
    TestLedger.await(() -> ledger.admin.statuses().size() == 2);

    ledger.admin.override();
    ledger.awaitState("l0", "store drugs");
    Writes.REPLICAS.forEach(ledger::startKeeper);
    ledger.awaitReady();
    assertEquals(2, ledger.written());
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "3, true"})
  void readersLoseNothingThatTheySawWhenEveryMembersDiskGoesBack(int members, boolean wiped)
      throws IOException {
    ledger = new TestLedger(root, members);
    Relay.start(ledger.networks.start("relay"), ledger.names, 1);
    List<LedgerClient> readers =
        List.of(
            ledger.client,
            RemoteLedger.connect(ledger.networks.start("g"), ledger.names, List.of("relay")));
    ledger.names.forEach(ledger::stop);
    for (String name : ledger.names) {
      ledger.copy(name, name + "-old");
    }
    ledger.names.forEach(ledger::start);
    ledger.awaitReady();
    long seen = Fiber.await(ledger.client.amend(new Change.Setting("seen", "set")));
    readers.forEach(reader -> assertEquals(seen, Fiber.await(reader.snapshot()).version()));
    ledger.names.forEach(ledger::stop);
    for (String name : ledger.names) {
      if (wiped) {
        ledger.wipe(name);
      } else {
        ledger.copy(name + "-old", name);
      }
    }
    ledger.names.forEach(ledger::start);
    ledger.awaitReady();
    ledger.write(5);

    assertAllHave(6);
    for (LedgerClient reader : readers) {
      Catalog now = Fiber.await(reader.snapshot());
      assertEquals(seen + 1 + 5, now.version());
      assertEquals(ledger.read().settings(), now.settings());
    }
  }

  @Test
  void aMajorityThatIsWipedBesideARunningLeaderLosesNothing() throws IOException {
    ledger = new TestLedger(root, 3);
    ledger.write(2 * TestLedger.ENTRIES_PER_SNAPSHOT);
    List<String> lost = ledger.followers();
    for (String name : lost) {
      ledger.stop(name);
      ledger.wipe(name);
    }
    lost.forEach(ledger::start);

    assertAllHave(2 * TestLedger.ENTRIES_PER_SNAPSHOT);
  }

  @Test
  void keepersGiveBackMoreNamesThanOneCommandHolds() throws IOException {
    ledger = new TestLedger(root, 1);
    List<Command.Holder> holders =
        Writes.incarnateAll(command -> ledger.client.submit(command).join(), 0);
    List<String> predicates =
        IntStream.rangeClosed(0, Limits.MAX_COMMAND_BYTES >> 20)
            .mapToObj(number -> number + "x".repeat(1 << 20))
            .toList();
    for (String predicate : predicates) {
      ledger.client.submit(Writes.commit(Writes.insert(0, "s", predicate, "o"), holders)).join();
    }
    ledger.stop("l0");
    ledger.wipe("l0");
    ledger.start("l0");
    ledger.awaitReady();

    assertTrue(
        ledger
            .read()
            .summary()
            .predicates()
            .containsAll(predicates.stream().map(Writes::iri).toList()));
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
    Writes.REPLICAS.forEach(ledger::stopKeeper);
    for (Path file : ledger.files("l0", "snapshot\\.\\d+_\\d+")) {
      LedgerRecoveryTest.damage(file);
    }
    ledger.start("l0");
    ledger.awaitState("l0", "store drugs");
    assertTrue(Files.exists(ledger.folder("l0").resolve("damaged")));

    Writes.REPLICAS.forEach(ledger::startKeeper);
    assertAllHave(5 + TestLedger.ENTRIES_PER_SNAPSHOT);
  }

  @ParameterizedTest
  @CsvSource({"3, l1", "3, l0 l1", "5, l1 l2"})
  void aStarterMayDieWhenItHasSeededOnlySome(int members, String seeded) {
    ledger = new TestLedger(root, members);
    ledger.write(5);
    ledger.names.forEach(ledger::stop);
    ledger.passes = (to, kind) -> kind != LedgerRequest.FOUND || seeded.contains(to);
    ledger.names.forEach(ledger::start);
    TestLedger.await(() -> ledger.server("l1").status().life() != 0);
    ledger.stop("l0");
    ledger.passes = (_, _) -> true;
    ledger.start("l0");

    ledger.awaitReady();
    ledger.write(1);
    assertAllHave(6);
  }

  /** The first two by name cannot hear each other, so each takes the start for its own job. */
  @Test
  void rivalStartsEndInOneEra() {
    ledger = new TestLedger(root, 5);
    ledger.write(5);
    ledger.names.forEach(ledger::stop);
    ledger.estranged.addAll(List.of("l0", "l1"));
    ledger.names.forEach(ledger::start);
    LedgerRecoveryTest.awaitCommit(ledger);
    ledger.write(5);
    ledger.estranged.clear();

    assertAllHave(5 + 1 + 5);
  }

  @Test
  void aCrashBetweenTwoErasFoldersLeavesTheLaterOne() throws IOException {
    ledger = new TestLedger(root, 1);
    ledger.write(1);
    ledger.stop("l0");
    ledger.copy("l0", "old");
    ledger.start("l0");
    ledger.awaitReady();
    ledger.write(1);
    ledger.stop("l0");
    Path earlier = ledger.files("old", "sm").getFirst().getParent();
    Files.move(earlier, ledger.folder("l0").resolve(ledger.folder("old").relativize(earlier)));
    Files.createDirectories(ledger.folder("l0").resolve("scratch/sm"));

    try (MemberFolder folder =
        new MemberFolder(ledger.folder("l0"), MemberFolder.Room.OF_DISK, EarlierFormats.NONE)) {
      assertEquals(2, folder.read().orElseThrow().state().catalog().settings().size());
    }
    ledger.start("l0");
    assertAllHave(2);
    assertEquals(1, ledger.files("l0", "sm").size());
  }
}
