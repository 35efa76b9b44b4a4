package dev.hindsight.faults.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Cancellation;
import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Contents;
import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.ChangeReplay;
import dev.hindsight.faults.history.Copies;
import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Outage;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Route;
import dev.hindsight.faults.history.RuleRequest;
import dev.hindsight.faults.history.Setting;
import dev.hindsight.faults.history.TokenRequest;
import dev.hindsight.faults.history.TokenRequest.Verb;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.model.Dump;
import dev.hindsight.faults.model.Effects;
import dev.hindsight.faults.model.Entries;
import dev.hindsight.faults.model.Homes;
import dev.hindsight.faults.model.Requests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest extends MadeUpHistory {
  @Test
  void theChangeStreamMustMatchAndEndsOnlyAfterADropOrAForcedStart() {
    Exchange gone = new Exchange(at(20), at(21), 0, 503, "VERSION_GONE", "", "", 0);
    replays.add(new ChangeReplay(false, 1, at(5), 9, ok(20, 9), List.of()));
    assertBroken();
    replays.set(0, new ChangeReplay(false, 1, at(5), 9, ok(20, 9), List.of("it lacks a quad")));
    assertBroken(Promise.CHANGES);
    replays.set(0, new ChangeReplay(false, 1, at(5), 9, gone, List.of()));
    episode(6, 7, true);
    assertBroken(Promise.CHANGES);
    episodes.add(
        new Episode(
            List.of("cluster drop-store stock"),
            at(8),
            at(9),
            at(9),
            totalOutage(8, 9),
            Map.of(),
            List.of()));
    assertBroken();
    replays.set(0, new ChangeReplay(false, 1, at(10), 9, gone, List.of()));
    assertBroken(Promise.CHANGES);
  }

  @Test
  void readsMayFallOnEitherSideOfAConcurrentWrite() {
    write(1, ADD_ONE, ok(1, 5));
    receipts.add("1");
    read(View.SCAN, ok(1, 4));
    read(View.SCAN, ok(1, 5), ADD_ONE);
    assertBroken();
  }

  @Test
  void moreDoubtfulWritesThanCanBeTriedAreHeldToTheVersionsThatTheirErrorsNamed() {
    int count = 2 * Subsets.MAX_EFFECTS;
    Change[] changes = new Change[count];
    for (int id = 1; id <= count; id++) {
      changes[id - 1] = new Change.Swap(new Range(id, 1), Range.EMPTY);
      String unknown = Exchange.OUTCOME_UNKNOWN;
      String detail = "the write has version %d, but store alpha is unreachable".formatted(id);
      write(id, changes[id - 1], new Exchange(at(1), at(2), 0, 503, unknown, unknown, detail, 0));
      receipts.add(String.valueOf(id));
    }
    read(View.SCAN, ok(3, count - 5), Arrays.copyOf(changes, count - 5));
    assertBroken();
    for (int held : new int[] {count - 6, count - 4}) {
      reads.clear();
      read(View.SCAN, ok(3, count - 5), Arrays.copyOf(changes, held));
      assertBroken(Promise.EXACT);
    }
  }

  @ParameterizedTest
  @CsvSource({"37, 37", "100, 100", "100, 61"})
  void aBurstOfUnansweredWritesMayBeInAnAnswerButOnlyWhole(int sent, int committed) {
    episode(0, 2, true);
    List<Change> held = new ArrayList<>();
    // A record is in the order of the answers, not of the requests.
    for (int id = sent; id >= 1; id--) {
      Change change = new Change.Swap(new Range(2L * id, 2), Range.EMPTY);
      write(id, change, new Exchange(at(1) + id, at(2), 0, 0, Exchange.BROKEN, "", "", 0));
      receipts.add(String.valueOf(id));
      boolean overtaken = committed < sent && id == committed - 7;
      if (id <= committed && !overtaken) {
        held.add(change);
      }
    }
    read(View.SCAN, ok(3, sent), held.toArray(Change[]::new));
    assertBroken();

    reads.clear();
    held.set(0, new Change.Swap(new Range(2L * committed, 1), Range.EMPTY));
    read(View.SCAN, ok(3, sent), held.toArray(Change[]::new));
    assertBroken(Promise.EXACT);
  }

  @Test
  void anOldSnapshotIsStaleEvenIfItIsExact() {
    write(1, ADD_ONE, ok(1, 5));
    receipts.add("1");
    read(View.SCAN, ok(3, 4));
    assertBroken(Promise.FRESH);
  }

  @Test
  void aReadMayNotGoBackBehindAnEarlierRead() {
    read(View.SCAN, ok(1, 5));
    read(View.SCAN, ok(3, 4));
    assertBroken(Promise.FRESH);
  }

  @Test
  void twoWritesMayNotShareAVersion() {
    write(1, ADD_ONE, ok(1, 5));
    write(2, ADD_TWO, ok(1, 5));
    receipts.addAll(List.of("1", "2"));
    assertBroken(Promise.FRESH);
  }

  @Test
  void anAnswerMustMatchTheVersionThatItNames() {
    write(1, ADD_ONE, ok(1, 5));
    receipts.add("1");
    read(View.SCAN, ok(1, 4), ADD_ONE);
    assertBroken(Promise.EXACT);
  }

  @Test
  void theRightNumberOfWrongRowsIsWrong() {
    write(1, ADD_ONE, ok(1, 5));
    receipts.add("1");
    read(View.SCAN, ok(3, 5), ADD_TWO);
    assertBroken(Promise.EXACT);
  }

  @Test
  void anAcknowledgedWriteNeedsItsReceipt() {
    write(1, ADD_ONE, ok(1, 5));
    assertBroken(Promise.DURABLE);
  }

  @Test
  void aRefusedWriteMayNotAppear() {
    write(1, ADD_ONE, refused(1));
    receipts.add("1");
    read(View.SCAN, ok(3, 5), ADD_ONE);
    assertBroken(Promise.NOT_APPLIED, Promise.EXACT);
  }

  @Test
  void aWriteInDoubtMayAppearLateOrNever() {
    write(1, ADD_ONE, unknown(1), refused(3));
    write(2, ADD_TWO, unknown(1));
    receipts.add("1");
    read(View.SCAN, ok(5, 5));
    read(View.SCAN, ok(7, 6), ADD_ONE);
    assertBroken();
  }

  @Test
  void aWriteInDoubtMayNotVanishOnceSeen() {
    write(1, ADD_ONE, unknown(1));
    receipts.add("1");
    read(View.SCAN, ok(3, 5), ADD_ONE);
    read(View.SCAN, ok(5, 6));
    assertBroken(Promise.EXACT);
  }

  @Test
  void aWriteInDoubtIsInAllAnswersOfAVersionOrInNone() {
    write(1, ADD_ONE, unknown(1));
    receipts.add("1");
    read(new View(Shape.ENTRY, 1), ok(3, 5));
    read(View.SCAN, ok(3, 5), ADD_ONE);
    assertBroken(Promise.EXACT);
  }

  @Test
  void halfOfAWriteInDoubtIsWrong() {
    write(1, new Change.Load(new Range(1, 2)), unknown(1));
    receipts.add("1");
    read(View.SCAN, ok(3, 5), ADD_ONE);
    assertBroken(Promise.EXACT);
  }

  @Test
  void thirtyWritesInDoubtAreToldApart() {
    List<Change> held = new ArrayList<>();
    for (int id = 1; id <= 30; id++) {
      Change change = new Change.Swap(new Range(id, 1), Range.EMPTY);
      write(id, change, unknown(1));
      receipts.add(String.valueOf(id));
      if (id % 3 == 0) {
        held.add(change);
      }
    }
    read(View.SCAN, ok(3, 15), held.toArray(Change[]::new));
    assertBroken();
    held.removeLast();
    read(View.SCAN, ok(5, 16), held.toArray(Change[]::new));
    assertBroken(Promise.EXACT);
  }

  @Test
  void aRepeatMayNotApplyAgain() {
    write(1, ADD_ONE, unknown(1), ok(3, 6));
    receipts.addAll(List.of("1", "1"));
    assertBroken(Promise.ONCE);
  }

  @Test
  void aRepeatGetsTheFirstVersion() {
    write(1, ADD_ONE, ok(1, 5), ok(3, 6));
    receipts.add("1");
    assertBroken(Promise.ONCE);
  }

  @Test
  void incrementsInTurnAreSerializable() {
    write(1, INCREMENT, ok(1, 5));
    write(2, INCREMENT, unknown(1));
    write(3, INCREMENT, ok(1, 7));
    receipts.addAll(List.of("1 0", "2 1", "3 2"));
    assertBroken();
  }

  @Test
  void twoIncrementsMayNotReadTheSameValue() {
    write(1, INCREMENT, ok(1, 5));
    write(2, INCREMENT, ok(1, 6));
    receipts.addAll(List.of("1 0", "2 0"));
    assertBroken(Promise.SERIALIZABLE);
  }

  @Test
  void queriesMayFailOnlyInAnOutage() {
    episode(1, 5, true);
    read(View.SCAN, failed(2, 503, "STORE_UNREACHABLE", ""));
    assertBroken();
    episode(10, 15, false);
    read(View.SCAN, failed(12, 503, "STORE_UNREACHABLE", ""));
    assertBroken(Promise.AVAILABLE);
  }

  @Test
  void aQueryMayNotFailForAStoreThatItDoesNotNeed() {
    episodes.add(
        new Episode(
            List.of("store-down"),
            at(1),
            at(5),
            at(5),
            List.of(new Outage(at(1), at(5), Outage.Reach.STORES, Set.of("gamma", "delta"), false)),
            Map.of(),
            List.of()));
    read(View.SCAN, failed(2, 503, "STORE_UNREACHABLE", ""));
    assertBroken();
    read(new View(Shape.FORK, 1), failed(2, 503, "STORE_UNREACHABLE", ""));
    assertBroken(Promise.AVAILABLE);
  }

  @Test
  void aRefusalForOverloadMustBeQuick() {
    read(View.SCAN, failed(2, 429, "OVERLOADED", ""));
    assertBroken();
    read(View.SCAN, new Exchange(at(2), at(3) + 1, 0, 429, "OVERLOADED", "", "", 0));
    assertBroken(Promise.QUICK);
  }

  /** A backup of these quads of the write that adds entry 5, which has its topic in two stores. */
  private void backUp(Exchange exchange, int quads) {
    Change load = new Change.Load(new Range(5, 1));
    write(1, load, ok(1, 5));
    receipts.add("1");
    Stream<String> lines =
        new Requests("", List.of("alpha", "beta", "gamma")).body(1, load).lines();
    backups.add(
        new Backup(exchange, Backup.Kind.BACKUP, Dump.answers(lines.skip(4 - quads), HOMES)));
  }

  @Test
  void aBackupOfOneStoreHasEachTopicOnce() {
    Homes one = new Homes(List.of("alpha"));
    Change load = new Change.Load(new Range(5, 1));
    Stream<String> lines = new Requests("", one.stores()).body(1, load).lines().distinct();
    View parts = new View(Shape.PARTS, Entries.topic(5));

    assertEquals(
        List.of(Effects.of(load, List.of(), one).get(parts)),
        Dump.answers(lines, one).stream()
            .filter(answer -> answer.view().equals(parts))
            .map(Backup.Answer::digest)
            .toList());
  }

  @Test
  void aBackupHoldsItsVersion() {
    backUp(ok(3, 5), 4);
    assertBroken();
  }

  @Test
  void aBackupMayNotLackOneStoresCopyOfATriple() {
    backUp(ok(3, 5), 3);
    assertBroken(Promise.BACKUP);
  }

  @Test
  void aBackupMayNotBeStale() {
    backUp(ok(3, 4), 0);
    assertBroken(Promise.BACKUP);
  }

  @Test
  void aBackupMayFailOnlyInAnOutageAndMustThenLookUnfinished() {
    episode(1, 5, true);
    backups.add(new Backup(unknown(2), Backup.Kind.BACKUP, List.of()));
    assertBroken();
    backups.add(new Backup(unknown(10), Backup.Kind.BACKUP, List.of()));
    assertBroken(Promise.BACKUP);
    backups.set(1, new Backup(failed(2, 0, Exchange.MALFORMED, ""), Backup.Kind.BACKUP, List.of()));
    assertBroken(Promise.BACKUP);
  }

  @Test
  void writesMustGoOnWithoutAMinority() {
    episode(1, 30, false);
    assertBroken(Promise.AVAILABLE);
  }

  @Test
  void refusingEveryQueryIsNotAvailability() {
    episode(1, 15, false);
    write(1, ADD_ONE, ok(7, 5));
    receipts.add("1");
    read(View.SCAN, failed(7, 429, "OVERLOADED", ""));
    assertBroken(Promise.AVAILABLE);
    read(View.SCAN, ok(9, 5), ADD_ONE);
    assertBroken();
  }

  @Test
  void withoutAnOutageAWriteMayOnlyBeRefusedForOverloadAndQuickly() {
    writes.add(new Write(1, ADD_ONE, List.of(failed(1, 429, "OVERLOADED", Exchange.NOT_APPLIED))));
    assertBroken();
    writes.add(new Write(2, ADD_TWO, List.of(failed(1, 504, "DEADLINE", Exchange.NOT_APPLIED))));
    assertBroken(Promise.WRITABLE);
    Exchange slow =
        new Exchange(at(2), at(3) + 1, 0, 429, "OVERLOADED", Exchange.NOT_APPLIED, "", 0);
    writes.set(1, new Write(2, ADD_TWO, List.of(slow)));
    assertBroken(Promise.QUICK);
  }

  @Test
  void aFailedWriteMustGiveItsOutcome() {
    write(1, ADD_ONE, failed(1, 503, "LEDGER_UNREACHABLE", ""));
    assertBroken(Promise.EXPLICIT);
  }

  @Test
  void evenInAnOutageARefusalMustComeInTime() {
    episode(1, 30, true);
    read(View.SCAN, new Exchange(at(2), at(22), 0, 0, Exchange.SILENT, "", "", 0));
    assertBroken(Promise.PROMPT);
  }

  @Test
  void aNodeThatStaysDownIsReported() {
    episode(1, 5, true, "node-1 is starting");
    assertBroken(Promise.RECOVERS);
  }

  @Test
  void slowPlansCountOnlyAfterAMinute() {
    write(1, ADD_ONE, refused(200));
    comparePlansAt(30);
    assertBroken();
    comparePlansAt(90);
    assertBroken(Promise.PLANS);
  }

  @Test
  void aSlowPlanCannotHideBehindLaterQueriesOrAnotherGateway() {
    write(1, ADD_ONE, refused(200));
    comparePlansAt(61);
    for (int sample = 0; sample < 500; sample++) {
      for (Read.Mode mode : List.of(Read.Mode.BASELINE, Read.Mode.UNCACHED)) {
        reads.add(new Read(View.SCAN, mode, quick(61, 1), "baseline", "stores", Digest.NONE));
        reads.add(new Read(View.SCAN, mode, quick(100, 0), "baseline", "stores", Digest.NONE));
      }
    }
    assertBroken(Promise.PLANS);
  }

  private static Exchange quick(int second, int gateway) {
    return new Exchange(at(second), at(second) + 1000, gateway, 200, "", "", "", 1);
  }

  private void comparePlansAt(int second) {
    for (int sample = 0; sample < 50; sample++) {
      reads.add(
          new Read(
              View.SCAN, Read.Mode.BASELINE, quick(second, 0), "baseline", "stores", Digest.NONE));
      reads.add(
          new Read(View.SCAN, Read.Mode.UNCACHED, ok(second, 1), "learned", "stores", Digest.NONE));
    }
  }

  private void token(Verb verb, Exchange exchange) {
    tokenRequests.add(new TokenRequest(1, verb, exchange));
  }

  private static Exchange denied(int second) {
    return failed(second, 401, "UNAUTHENTICATED", "");
  }

  @Test
  void aTokenMayWorkUntilItsRevocationIsAcknowledged() {
    token(Verb.MAKE, ok(1, 0));
    token(Verb.REVOKE, ok(3, 0));
    token(Verb.QUERY, ok(3, 5));
    token(Verb.QUERY, denied(3));
    token(Verb.QUERY, denied(5));
    assertBroken();
    token(Verb.UPDATE, ok(7, 6));
    assertBroken(Promise.REVOKED);
  }

  @Test
  void aRefusedRevocationLeavesTheToken() {
    episode(3, 4, true);
    token(Verb.MAKE, ok(1, 0));
    token(Verb.REVOKE, refused(3));
    token(Verb.QUERY, denied(5));
    assertBroken(Promise.TOKEN_KEPT);
  }

  @Test
  void aRevocationFindsNoTokenOnlyAfterOneInDoubt() {
    token(Verb.MAKE, ok(1, 0));
    token(Verb.REVOKE, failed(5, 404, "NOT_FOUND", ""));
    assertBroken(Promise.TOKEN_KEPT);
    episode(3, 4, true);
    token(Verb.REVOKE, unknown(3));
    assertBroken();
  }

  @Test
  void aCancelledQueryIsToldSo() {
    cancellations.add(new Cancellation(0, false, failed(0, 499, "CANCELLED", ""), ok(4, 0), false));
    assertBroken();
    cancellations.add(new Cancellation(0, false, null, ok(4, 0), false));
    assertBroken(Promise.CANCELLED);
  }

  @Test
  void aQueryMayNotOutliveItsClient() {
    cancellations.add(new Cancellation(0, true, null, ok(4, 0), true));
    assertBroken(Promise.CANCELLED);
  }

  @Test
  void aPutMayNotLeaveWhatItReplaces() {
    Contents old = new Contents(0, 4, 1);
    Contents next = new Contents(2, 4, 1);
    Change first = new Change.Graph(Change.Graph.Method.PUT, 0, Contents.NONE, old);
    Change second = new Change.Graph(Change.Graph.Method.PUT, 0, old, next);
    write(1, first, ok(1, 5));
    write(2, second, ok(3, 6));
    View graph = new View(Shape.GRAPH_GET, 0);
    read(graph, ok(5, 6), first, second);
    assertBroken();
    read(graph, ok(5, 6), first, new Change.Graph(Change.Graph.Method.PUT, 0, Contents.NONE, next));
    assertBroken(Promise.EXACT);
  }

  @Test
  void aFailedChangeOfTokensMustGiveItsOutcome() {
    episode(1, 5, true);
    token(Verb.MAKE, failed(2, 503, "LEDGER_UNREACHABLE", Exchange.NOT_APPLIED));
    assertBroken();
    token(Verb.MAKE, failed(3, 503, "LEDGER_UNREACHABLE", ""));
    assertBroken(Promise.EXPLICIT);
  }

  private void served(View view, Read.Mode mode, Exchange exchange, Route route, String... rows) {
    Digest answer = Stream.of(rows).map(Digest::ofRow).reduce(Digest.NONE, Digest::plus);
    reads.add(new Read(view, mode, exchange, "", route.label(), answer));
  }

  @Test
  void aTokenMayNotSeeARowOfAStoreThatItLacks() {
    write(1, ADD_ONE, ok(1, 5));
    receipts.add("1");
    View withoutBeta = new View(Shape.HOMES, 1, 0b010);
    String cites = "urn:store:gamma,cites";
    String note = "urn:store:alpha,note";
    served(withoutBeta, Read.Mode.UNCACHED, ok(3, 5), Route.COPY, cites, note);
    assertBroken();
    served(
        withoutBeta, Read.Mode.UNCACHED, ok(3, 5), Route.COPY, cites, note, "urn:store:beta,about");
    assertBroken(Promise.RIGHTS);
  }

  @Test
  void noCopyMayAnswerAQueryThatAsksForTheStores() {
    served(View.SCAN, Read.Mode.STORES, ok(1, 1), Route.STORES);
    assertBroken();
    served(View.SCAN, Read.Mode.STORES, ok(1, 1), Route.MIXED);
    assertBroken(Promise.ROUTED);
  }

  @Test
  void noCopyMayAnswerForAStoreThatMayNotBeCopied() {
    write(1, ADD_ONE, ok(1, 5));
    receipts.add("1");
    View parts = new View(Shape.PARTS, Entries.topic(1));
    Digest answer = Effects.of(ADD_ONE, List.of(), HOMES).get(parts);
    reads.add(new Read(parts, Read.Mode.UNCACHED, ok(3, 5), "", "copy", answer));
    assertBroken();
    setting = new Setting(HOMES.stores(), Set.of("beta"), Set.of(), 0, false, Set.of());
    assertBroken(Promise.ROUTED);
  }

  @Test
  void aRunFailsIfItMissesWhatItWasMeantToTest() {
    setting = new Setting(HOMES.stores(), Set.of(), Set.of(Route.FORWARDED), 0, false, Set.of());
    assertBroken(Promise.EXERCISED);
    serveMany(1, Route.FORWARDED);
    assertBroken();
    setting = new Setting(HOMES.stores(), Set.of(), Set.of(Route.FORWARDED), 1, false, Set.of());
    assertBroken(Promise.EXERCISED);
  }

  @Test
  void copiesMustBeBackInUseAfterAMinute() {
    setting = new Setting(HOMES.stores(), Set.of(), Set.of(Route.COPY), 0, false, Set.of());
    write(1, ADD_ONE, refused(200));
    serveMany(1, Route.COPY);
    serveMany(30, Route.STORES);
    assertBroken();
    serveMany(90, Route.STORES);
    assertBroken(Promise.COPIES_USED);
  }

  @ParameterizedTest
  @CsvSource({"59, false", "70, true", "99, true", "101, false", "159, false", "161, true"})
  void aFaultThatLiftsItselfChangesTheConditions(int second, boolean settled) {
    setting = new Setting(HOMES.stores(), Set.of(), Set.of(Route.COPY), 0, false, Set.of());
    write(1, ADD_ONE, refused(200));
    episodes.addFirst(
        new Episode(
            List.of("outlast-feed"),
            0,
            at(100),
            at(170),
            at(170),
            totalOutage(0, 0),
            Map.of(),
            List.of()));
    serveMany(1, Route.COPY);
    serveMany(second, Route.STORES);
    if (settled) {
      assertBroken(Promise.COPIES_USED);
    } else {
      assertBroken();
    }
  }

  @Test
  void theFirstCalmMinuteCountsFromTheLoadsStart() {
    setting = new Setting(HOMES.stores(), Set.of(), Set.of(Route.COPY), 0, false, Set.of());
    write(1, ADD_ONE, refused(200));
    loadBegan = at(45);
    serveMany(50, Route.COPY);
    serveMany(90, Route.STORES);
    assertBroken();
    serveMany(110, Route.STORES);
    assertBroken(Promise.COPIES_USED);
  }

  @Test
  void halfOfTheAnswersFromCopiesAreEnoughOnlyWhereCopiesCannotHoldAll() {
    write(1, ADD_ONE, refused(200));
    serveMany(90, Route.COPY);
    serveMany(90, Route.STORES);
    setting = new Setting(HOMES.stores(), Set.of(), Set.of(Route.COPY), 0, true, Set.of());
    assertBroken();
    setting = new Setting(HOMES.stores(), Set.of(), Set.of(Route.COPY), 0, false, Set.of());
    assertBroken(Promise.COPIES_USED);
  }

  @Test
  void aCopyMayBeOverItsLimitOnlyForAMoment() {
    sizes.add(new Copies.Size(0, at(1), 11, 10));
    sizes.add(new Copies.Size(0, at(3), 0, 10));
    sizes.add(new Copies.Size(0, at(9), 11, 10));
    assertBroken();
    sizes.add(new Copies.Size(0, at(15), 11, 10));
    assertBroken(Promise.COPIES_FIT);
  }

  @Test
  void aPauseLeavesEachGroupItsHolders() {
    Map<String, Set<String>> before = Map.of("p", Set.of("a", "b"));
    pauses.add(new Copies.Pause("a", before, before));
    assertBroken();
    pauses.add(new Copies.Pause("a", before, Map.of("p", Set.of("b", "c"))));
    assertBroken(Promise.COPIES_STAY);
  }

  @Test
  void everyGatewayMustFinishItsLastRead() {
    unread.add(1);
    assertBroken(Promise.RECOVERS);
  }

  @Test
  void aForcedStartExcusesOnlyTheTokensThatWereMadeBeforeItsEnd() {
    episodes.add(
        new Episode(
            List.of("cluster ledger-waive b", FORCED),
            at(3),
            at(4),
            at(4),
            totalOutage(3, 4),
            Map.of(),
            List.of()));
    View limited = new View(Shape.PARTS, 1, 1);
    token(Verb.MAKE, ok(1, 0));
    token(Verb.QUERY, denied(6));
    read(limited, denied(6));
    assertBroken();
    tokenRequests.add(new TokenRequest(2, Verb.MAKE, ok(7, 0)));
    tokenRequests.add(new TokenRequest(2, Verb.QUERY, denied(9)));
    read(limited, denied(9));
    assertBroken(Promise.TOKEN_KEPT);
  }

  @Test
  void noOtherStartExcusesALostToken() {
    for (List<String> steps :
        List.of(
            List.of("cluster ledger-rebuild", FORCED),
            List.of("cluster ledger-override", FORCED),
            List.of("cluster ledger-rebuild --without=ledger-1", "The ledger serves."),
            List.of("cluster ledger-waive a b", "not every store can be waived"))) {
      episodes.add(new Episode(steps, at(3), at(4), at(4), totalOutage(3, 4), Map.of(), List.of()));
    }
    token(Verb.MAKE, ok(1, 0));
    token(Verb.QUERY, denied(6));
    assertBroken(Promise.TOKEN_KEPT);
  }

  @Test
  void anErrorMayNameAnyStoreThatTheClusterHas() {
    episode(1, 9, true);
    read(View.SCAN, new Exchange(at(2), at(3), 0, 503, "STORE_UNREACHABLE", "", "store delta", 0));
    assertBroken();
    read(View.SCAN, new Exchange(at(2), at(3), 0, 503, "STORE_UNREACHABLE", "", "store omega", 0));
    assertBroken(Promise.EXPLICIT);
  }

  @Test
  void aRequestWithATokenMustBeRefusedInASecondToo() {
    token(Verb.QUERY, new Exchange(at(2), at(3) + 1, 0, 429, "OVERLOADED", "", "", 0));
    assertBroken(Promise.QUICK);
  }

  @Test
  void misleadingTestsNothingUnlessAPlanWasLearned() {
    episodes.add(
        new Episode(List.of(Episode.NOTHING_LEARNED), 0, 1, 1, List.of(), Map.of(), List.of()));
    assertBroken(Promise.EXERCISED);
  }

  private void rule(RuleRequest.Verb verb, Exchange exchange) {
    ruleRequests.add(new RuleRequest(verb, "urn:graph", exchange));
  }

  @Test
  void aGraphWithAHomeMayNotBeWrittenElsewhere() {
    rule(RuleRequest.Verb.CLAIM, ok(1, 5));
    rule(RuleRequest.Verb.ELSEWHERE, failed(3, 409, "CONFLICT", Exchange.NOT_APPLIED));
    assertBroken();
    rule(RuleRequest.Verb.ELSEWHERE, ok(5, 6));
    assertBroken(Promise.HOMES);
  }

  @Test
  void aGraphMustBeTakenAtItsHome() {
    rule(RuleRequest.Verb.AT_HOME, failed(3, 409, "CONFLICT", Exchange.NOT_APPLIED));
    assertBroken(Promise.EXPLICIT, Promise.WRITABLE);
  }

  @Test
  void aForbiddenWriteMustBeRefused() {
    rule(RuleRequest.Verb.FORBIDDEN, failed(1, 403, "FORBIDDEN", Exchange.NOT_APPLIED));
    assertBroken();
    rule(RuleRequest.Verb.FORBIDDEN_LOAD, ok(3, 6));
    assertBroken(Promise.WRITE_RIGHTS);
  }

  @Test
  void theVersionOfACommitToNoShardMayNotComeAgain() {
    rule(RuleRequest.Verb.CREATE, ok(1, 5));
    write(1, ADD_ONE, ok(3, 5));
    receipts.add("1");
    assertBroken(Promise.FRESH);
  }

  private void serveMany(int second, Route route) {
    for (int answer = 0; answer < 50; answer++) {
      served(View.SCAN, Read.Mode.UNCACHED, ok(second, 1), route);
    }
  }
}
