package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class WriteGateTest {
  private static final long MILLI = 1_000_000;
  private static final long TIMEOUT = 10_000 * MILLI;
  private static final Term VALUE = Term.iri("urn:value");
  private static final Term COUNTER = Term.iri("urn:counter");
  private static final Set<Region> READS = Set.of(Region.of(COUNTER, VALUE, null));
  private static final Set<Region> OTHER = Set.of(Region.of(VALUE, VALUE, null));
  private static final CommitRecord INCREMENT =
      CommitRecord.builder()
          .insert(
              Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("n")))).shard(0),
              new Quad(COUNTER, VALUE, VALUE, Term.iri("urn:store:a")))
          .build(new WriteId(0, 0, 0));

  private final WriteGate gate = new WriteGate(0);
  private long now;

  /** Those that the next update can see. All earlier ones, and all commits, are of the first. */
  private long stores = 1;

  private void timeACommit(WriteGate on, long millis) {
    on.delay().began(this, now - millis * MILLI);
    on.delay().ended(this, now);
  }

  private boolean admits(WriteGate on, Set<Region> reads, boolean strained, long timeout) {
    try {
      on.check(reads, stores, strained, timeout, now);
      return true;
    } catch (HindsightException refusal) {
      assertEquals(ErrorCode.OVERLOADED, refusal.code());
      return false;
    }
  }

  @Test
  void slowCommitsRefuseOnlyImpatientWritesOnAGatewayThatIsRefusingOthers() {
    timeACommit(gate, 1500);
    assertFalse(admits(gate, READS, true, TIMEOUT));
    assertFalse(admits(gate, Set.of(), true, TIMEOUT));
    assertTrue(admits(gate, READS, true, 30 * TIMEOUT));
    assertTrue(admits(gate, READS, false, TIMEOUT));
    assertTrue(admits(gate, READS, false, MILLI));
  }

  @Test
  void aRivalThatHasLongWaitedForItsTurnKeepsNewOnesOut() {
    timeACommit(gate, 50);
    gate.admit("old", READS, 1);
    gate.queue(
        "old",
        now,
        () -> {
          assertTrue(admits(gate, READS, false, TIMEOUT));
          now += TIMEOUT / 5;
          timeACommit(gate, 50);
          assertFalse(admits(gate, READS, false, TIMEOUT));
          assertTrue(admits(gate, OTHER, false, TIMEOUT));
          assertTrue(admits(gate, READS, false, 30 * TIMEOUT));
        });
    assertTrue(admits(gate, READS, false, TIMEOUT));
  }

  @Test
  void aNewRivalGivesWayToAnOldUpdateUntilThatEnds() {
    timeACommit(gate, 900);
    gate.admit("old", READS, 1);
    assertFalse(admits(gate, READS, true, TIMEOUT));
    assertTrue(admits(gate, OTHER, true, TIMEOUT));
    assertTrue(admits(gate, READS, true, 30 * TIMEOUT));
    gate.withdraw("old");
    assertTrue(admits(gate, READS, true, TIMEOUT));
  }

  @Test
  void aClientThatCountsUpAloneIsNeverRefused() {
    timeACommit(gate, 900);
    gate.heard(INCREMENT, now);
    assertTrue(admits(gate, READS, false, TIMEOUT));
    gate.lost(now);
    assertFalse(admits(gate, READS, false, TIMEOUT));
    assertTrue(admits(gate, OTHER, false, TIMEOUT));
  }

  @Test
  void aGatewayThatHasTimedNoCommitTakesOnlyPatientRivals() {
    gate.admit("first", READS, 1);
    now += 30 * MILLI;
    assertTrue(admits(gate, READS, false, TIMEOUT));

    now += 400 * MILLI;
    assertFalse(admits(gate, READS, false, TIMEOUT));
    assertTrue(admits(gate, OTHER, false, TIMEOUT));
    assertTrue(admits(gate, READS, false, 30 * TIMEOUT));
    timeACommit(gate, 10);
    assertTrue(admits(gate, READS, false, TIMEOUT));
  }

  /** Rivals on other gateways show only in their commits, of which there have been none. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rivalsOnFourColdGatewaysAreNoMoreThanCanWinInTime() {
    long commitNanos = 4000 * MILLI;
    long admitted =
        Stream.generate(() -> new WriteGate(0))
            .limit(4)
            .filter(each -> admits(each, READS, false, TIMEOUT))
            .count();

    assertTrue(admitted * commitNanos <= TIMEOUT, admitted + " were let in");
  }

  /** No gateway can know of the others' rivals as it lets its own in. One wins in each round. */
  @Test
  void rivalsOnFourColdGatewaysWinOrAreRefusedInTime() {
    long commitNanos = 4000 * MILLI;
    List<LostRounds> open = new ArrayList<>();
    for (int gateway = 0; gateway < 4; gateway++) {
      assertTrue(admits(new WriteGate(0), READS, false, TIMEOUT));
      open.add(new LostRounds());
    }
    int won = 0;
    while (!open.isEmpty()) {
      now += commitNanos;
      open.removeLast();
      won++;
      for (LostRounds loser : List.copyOf(open)) {
        try {
          loser.add(commitNanos, TIMEOUT - now);
        } catch (Refusal _) {
          open.remove(loser);
        }
      }
    }

    assertTrue(now <= TIMEOUT, "the last ended after " + now / MILLI + " ms");
    assertEquals(2, won);
  }

  private record Update(WriteGate gate, long arrivalNanos) {}

  /** The youngest wins each round, which is the worst order. */
  @ParameterizedTest
  @ValueSource(ints = {300, 600, 1000})
  void everyUpdateThatIsLetInOnAnyOfFourGatewaysWinsInTime(int commitMillis) {
    List<WriteGate> gates = Stream.generate(() -> new WriteGate(0)).limit(4).toList();
    List<Update> open = new ArrayList<>();
    Random random = new Random(1);
    int won = 0;
    for (int round = 0; round < 200; round++) {
      gates.forEach(each -> timeACommit(each, commitMillis));
      for (int arrival = 0; arrival < 20; arrival++) {
        Update update = new Update(gates.get(random.nextInt(gates.size())), now + arrival);
        if (admits(update.gate, READS, true, TIMEOUT)) {
          update.gate.admit(update, READS, 1);
          open.add(update);
        }
      }
      now += commitMillis * MILLI * 3 / 2;
      if (!open.isEmpty()) {
        assertTrue(now - open.getFirst().arrivalNanos <= TIMEOUT, "in round " + round);
        open.getLast().gate.withdraw(open.removeLast());
        gates.forEach(each -> each.heard(INCREMENT, now));
        won++;
      }
    }
    assertTrue(won > 100, won + " won");
  }

  @Test
  void writesAndUpdatesInHiddenStoresAreNoRivals() {
    timeACommit(gate, 900);
    gate.heard(INCREMENT, now);
    gate.lost(now);
    gate.admit("old", READS, 1);
    stores = 2;
    assertTrue(admits(gate, READS, false, TIMEOUT));
    stores = 3;
    assertFalse(admits(gate, READS, false, TIMEOUT));
  }

  @Test
  void fewCommitsAreRememberedIfTheyHaveManyNames() {
    timeACommit(gate, 900);
    gate.heard(INCREMENT, now);
    assertFalse(admits(gate, READS, true, TIMEOUT));
    CommitRecordBuilder wide = CommitRecord.builder();
    for (int i = 0; i < 10_000; i++) {
      wide.recount(0, Term.iri("urn:p" + i), 1);
    }

    for (int i = 0; i < 10; i++) {
      gate.heard(wide.build(new WriteId(0, 0, i)), now);
    }

    assertTrue(admits(gate, READS, true, TIMEOUT));
  }
}
