package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Outage;
import dev.hindsight.faults.history.Outage.Reach;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.Write;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One failure in an episode of a minute, of which only the seconds 10 to 20 excuse any. */
class ExcusesTest extends MadeUpHistory {
  private void outage(Reach reach, String store, boolean onlySlowed, Map<Integer, Long> gateways) {
    Outage outage = new Outage(at(10), at(20), reach, Set.of(store), onlySlowed);
    episodes.add(
        new Episode(List.of("kill"), 0, at(15), at(60), List.of(outage), gateways, List.of()));
  }

  private void assertBrokenUnless(boolean excused, Promise promise) {
    assertBroken(excused ? new Promise[0] : new Promise[] {promise});
  }

  @ParameterizedTest
  @CsvSource({
    "alpha, SCAN, 12, true",
    "alpha, SCAN, 5, false",
    "alpha, SCAN, 30, false",
    "delta, SCAN, 12, false",
    "delta, ENTRY, 12, true",
    "alpha, NOTHING, 12, false",
    "alpha, STOCK, 12, false",
    "alpha, GRAPH, 12, false",
    "beta, GRAPH, 12, true",
    "gamma, TAGS, 12, false"
  })
  void aQueryMayFailOnlyWhileAStoreThatItNeedsHasNoMajority(
      String store, View.Shape shape, int second, boolean excused) {
    outage(Reach.WRITES, store, false, Map.of());
    read(new View(shape, 1), failed(second, 503, "STORE_UNREACHABLE", ""));
    assertBrokenUnless(excused, Promise.AVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"STORES, alpha, true", "STORES, beta, false", "WRITES, beta, true"})
  void aWriteNeedsItsOwnStoresAndHalfOfAll(Reach reach, String store, boolean excused) {
    outage(reach, store, false, Map.of());
    writes.add(new Write(1, new Change.Memo(1, "alpha"), List.of(refused(12))));
    assertBrokenUnless(excused, Promise.WRITABLE);
  }

  @ParameterizedTest
  @CsvSource({"STORE_UNREACHABLE, 3, false", "DEADLINE, 10, true"})
  void aNodeThatIsOnlySlowMayOnlyCostTime(String code, int seconds, boolean excused) {
    outage(Reach.STORES, "alpha", true, Map.of());
    read(View.SCAN, new Exchange(at(12), at(12 + seconds), 0, 503, code, "", "store alpha", 0));
    assertBrokenUnless(excused, Promise.AVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"12, true", "30, false"})
  void aGatewayMustServeOnceItIsBack(int second, boolean excused) {
    outage(Reach.STORES, "delta", false, Map.of(0, at(20)));
    read(View.SCAN, failed(second, 503, "NOT_READY", ""));
    assertBrokenUnless(excused, Promise.AVAILABLE);
  }
}
