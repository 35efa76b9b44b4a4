package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.ChangeReplay;
import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Feature;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.Route;
import dev.hindsight.faults.history.Setting;
import dev.hindsight.faults.history.Split;
import dev.hindsight.faults.history.TokenRequest;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.model.Effects;
import dev.hindsight.faults.model.Web;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FeatureVerdictTest extends MadeUpHistory {
  private static final View NOTHING = new View(View.Shape.NOTHING, 0);
  private static final Exchange GONE = failed(20, 503, "VERSION_GONE", "");

  private void happen(int second, String fault) {
    long time = at(second);
    episodes.add(new Episode(List.of(fault), time, time, time, List.of(), Map.of(), List.of()));
  }

  private void readAt(long version, Exchange exchange) {
    Read.Past past = new Read.Past(version, at(5));
    reads.add(new Read(NOTHING, Read.Mode.DEFAULT, exchange, "", "stores", Digest.NONE, past));
  }

  @Test
  void aPastVersionMayBeOldButMustBeTheOneAskedFor() {
    write(1, new Change.Nothing(), ok(10, 9));
    readAt(7, ok(20, 7));
    assertBroken();
    readAt(7, ok(20, 9));
    assertBroken(Promise.EXACT);
  }

  @Test
  void aVersionIsGoneOnlyAfterALaterRestartOrSplit() {
    readAt(7, GONE);
    happen(2, "kill node-1");
    happen(8, "pause node-1");
    splits.add(new Split(at(1), at(3)));
    assertBroken(Promise.AVAILABLE);
    splits.add(new Split(at(9), at(10)));
    assertBroken();
    splits.clear();
    happen(12, "kill node-1");
    assertBroken();
  }

  @Test
  void rankingsOfOneVersionMustBeEqual() {
    View ranking = new View(View.Shape.RANKING, 0);
    reads.add(new Read(ranking, Read.Mode.DEFAULT, ok(1, 7), "", "view", Digest.ofRow("a")));
    reads.add(new Read(ranking, Read.Mode.STORES, ok(1, 8), "", "stores", Digest.ofRow("b")));
    assertBroken();
    reads.add(new Read(ranking, Read.Mode.STORES, ok(1, 7), "", "stores", Digest.ofRow("b")));
    assertBroken(Promise.EXACT);
  }

  @Test
  void aDropLeavesNoGapForATokenThatCannotReadTheStore() {
    happen(8, "cluster drop-store stock");
    replays.add(new ChangeReplay(true, 1, at(5), 9, GONE, List.of()));
    assertBroken(Promise.CHANGES);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "5, true", "6, false"})
  void aRestoreToATimeHasTheEarlierWritesAndNoLaterOne(long version, boolean right) {
    write(1, ADD_ONE, ok(1, 5));
    write(2, ADD_TWO, ok(20, 6));
    receipts.addAll(List.of("1", "2"));
    backups.add(new Backup(ok(10, version), Backup.Kind.RESTORE_TO_TIME, List.of()));
    assertBroken(right ? new Promise[0] : new Promise[] {Promise.BACKUP});
  }

  @ParameterizedTest
  @EnumSource
  void aRunFailsIfAFeatureNeverServed(Feature feature) {
    for (Route route : Route.values()) {
      reads.addAll(
          Collections.nCopies(
              50, new Read(NOTHING, Read.Mode.DEFAULT, ok(1, 1), "", route.label(), Digest.NONE)));
    }
    Set<Route> routes = Set.of(Route.values());
    setting = new Setting(HOMES.stores(), Set.of(), routes, 0, false, Set.of());
    assertBroken();
    setting = new Setting(HOMES.stores(), Set.of(), routes, 0, false, Set.of(feature));
    assertBroken(Promise.EXERCISED);
  }

  private void readAt(long micros, long version) {
    read(View.SCAN, new Exchange(micros, micros + 1, 0, 200, "", "", "", version));
  }

  @Test
  void withReuseAQueryMayLagAnotherBrieflyButNoAcknowledgedWrite() {
    setting = new Setting(HOMES.stores(), Set.of(), Set.of(), 0, false, Set.of(Feature.REUSE));
    readAt(at(1), 5);
    readAt(at(1) + 200_000, 4);
    assertBroken(Promise.EXERCISED);
    readAt(at(1) + 300_000, 4);
    assertBroken(Promise.FRESH, Promise.EXERCISED);

    reads.removeLast();
    write(1, ADD_ONE, ok(2, 6));
    receipts.add("1");
    readAt(at(3) + 1, 5);
    assertBroken(Promise.FRESH, Promise.EXERCISED);
  }

  @ParameterizedTest
  @EnumSource(
      names = {"CHAIN", "TRIANGLES", "SALES", "FED", "FIRST_PAGE", "CONNECTIONS", "FIRST_USES"})
  void aManyToManyJoinMustHoldTheEntriesOfItsVersion(View.Shape shape) {
    Change web = new Change.LoadWeb();
    Change first = new Change.Load(new Range(1, 2000));
    Change second = new Change.Load(new Range(2001, 2000));
    write(1, web, ok(1, 1));
    write(2, first, ok(3, 2));
    write(3, second, ok(5, 3));
    receipts.addAll(List.of("1", "2", "3"));
    View view = new View(shape, 1);
    read(view, ok(7, 3), web, first, second);
    assertBroken();
    read(view, ok(7, 3), web, first);
    assertBroken(Promise.EXACT);
  }

  @Test
  void joinsMustTakeTheirShortcuts() {
    setting =
        new Setting(HOMES.stores(), Set.of(), Set.of(Route.COPY), 0, false, Set.of(Feature.JOINS));
    Change load = new Change.Load(new Range(1, 2000));
    write(1, load, ok(1, 1));
    receipts.add("1");
    for (View.Shape shape : Web.SHAPES) {
      View view = new View(shape, 1);
      Digest answer = Effects.of(load, List.of(), HOMES).getOrDefault(view, Digest.NONE);
      reads.addAll(
          Collections.nCopies(20, new Read(view, Read.Mode.DEFAULT, ok(3, 1), "", "copy", answer)));
    }
    Web.SHORTCUTS.forEach((shape, names) -> shortcuts.put(shape, Set.copyOf(names)));
    assertBroken();
    shortcuts.put(View.Shape.CHAIN, Set.of("merged rows"));
    assertBroken(Promise.EXERCISED);
  }

  @Test
  void aSplitMayNotFailALoad() {
    happen(3, "cluster split alpha --shard 0");
    writes.add(new Write(1, new Change.Load(new Range(1, 1)), List.of(refused(3))));
    assertBroken(Promise.WRITABLE);
  }

  @Test
  void aTokenThatWasSeenToHaveEndedMayNotWorkAgain() {
    episode(3, 3, true);
    tokenRequests.add(new TokenRequest(1, TokenRequest.Verb.MAKE, ok(1, 0)));
    tokenRequests.add(new TokenRequest(1, TokenRequest.Verb.REVOKE, unknown(3)));
    tokenRequests.add(new TokenRequest(1, TokenRequest.Verb.QUERY, failed(5, 401, "", "")));
    assertBroken();
    tokenRequests.add(new TokenRequest(1, TokenRequest.Verb.QUERY, ok(7, 1)));
    assertBroken(Promise.REVOKED);
  }
}
