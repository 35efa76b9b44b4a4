package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.ledger.protocol.LedgerRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy ledger calls first only the nodes that a write waits for. */
class LoadScenesTest extends Scene {
  private static final String NODES = "abcdefghijkl";

  LoadScenesTest() {
    begin("abc def ghi jkl");
  }

  /** Gives the writes, of which the last are still under way. */
  private List<Request> load(String stores, int millis) {
    List<Request> sent = new ArrayList<>();
    for (int passed = 0; passed < millis; passed += 2) {
      sent.add(send(GATEWAY, stores));
      simulator.run(2);
    }
    return sent;
  }

  private Map<String, Integer> count(LedgerRequest kind) {
    Map<String, Integer> calls = new TreeMap<>();
    simulator.lose =
        message -> {
          if (message.body() == kind && !message.isReply() && isTo(NODES, message)) {
            calls.merge(message.to(), 1, Integer::sum);
          }
          return false;
        };
    return calls;
  }

  private static void assertAcknowledgedButFor(int last, List<Request> writes) {
    assertTrue(writes.subList(0, writes.size() - last).stream().allMatch(Request::isAcknowledged));
  }

  @Test
  void onlyAMajorityOfHalfOfTheStoresIsSentEachEntryByItself() {
    load("D", 1_500);
    Map<String, Integer> calls = count(LedgerRequest.KEEP);
    assertAcknowledgedButFor(25, load("D", 1_000));

    assertEquals(4, calls.values().stream().filter(count -> count > 8).count(), calls::toString);
    assertTrue(Plan.letters(NODES).stream().allMatch(node -> calls.getOrDefault(node, 0) >= 4));
  }

  @Test
  void aWriteIsSentToItsOwnStoreWithItsMark() {
    load("ABCD", 500);
    Map<String, Integer> calls = count(LedgerRequest.KEEP);
    for (int round = 0; round < 25; round++) {
      List<Request> pair = List.of(send(GATEWAY, "ABCD"), send(GATEWAY, "ABCD"));
      simulator.run(40);
      assertAcknowledgedButFor(0, pair);
    }

    // Only half of the stores get an entry before it has settled.
    assertTrue(sum(calls, "ghijkl") < 0.8 * sum(calls, "abcdef"), calls::toString);
  }

  private static int sum(Map<String, Integer> calls, String nodes) {
    return Plan.letters(nodes).stream().mapToInt(node -> calls.getOrDefault(node, 0)).sum();
  }

  @Test
  void underLoadEachEntryCarriesWritesAndTheMarkOfTheOneBefore() {
    load("D", 500);
    List<Request> writes = load("D", 1_000);
    simulator.run(100);

    long[] entries =
        writes.stream().mapToLong(write -> placeOf(write).index()).distinct().toArray();
    LongSummaryStatistics span = Arrays.stream(entries).summaryStatistics();
    assertTrue(entries.length > 100, span::toString);
    assertTrue(span.getMax() - span.getMin() < 1.2 * entries.length, span::toString);
  }

  @ParameterizedTest
  @ValueSource(strings = {"j", "k", "l", "abc", "abcdef"})
  void othersStandInForKeepersThatFallSilent(String nodes) {
    load("D", 500);
    cutOff(nodes);
    for (int round = 0; round < 15; round++) {
      assertAcknowledgedButFor(40, load("D", 100));
    }
  }

  @Test
  void whatWasAcknowledgedUnderLoadOutlivesTheLedgerAndAPowerCut() {
    List<Request> acknowledged = load("D", 700).stream().filter(Request::isAcknowledged).toList();
    cutPower();
    loseLedger();
    assertServes();

    assertTrue(acknowledged.size() > 300);
    assertTrue(acknowledged.stream().allMatch(this::isExecuted));
  }

  @Test
  void aReplicaGetsBatchesUntilItIsOftenReadAndAnswersMeanwhile() {
    load("D", 500);
    Map<String, Integer> deliveries = count(LedgerRequest.DELIVER);
    load("D", 1_000);
    assertTrue(deliveries.getOrDefault("l", 0) <= 8, deliveries::toString);

    for (int query = 0; query < 20; query++) {
      load("D", 30);
      LongSummaryStatistics applies = new LongSummaryStatistics();
      cluster.node("l").onApplied = applies;
      long began = simulator.nowMillis();
      assertTrue(answers(GATEWAY, 3, "l"));
      // The first finds up to a batch of commits to apply, and the disk draws its times at random.
      long diskMillis = query == 0 ? applies.getSum() / 1000 : 0;
      assertTrue(simulator.nowMillis() - began - diskMillis < 20);
      assertTrue(applies.getCount() <= (query == 0 ? 150 : 30), applies::toString);
    }
    load("D", 300);
    deliveries.clear();
    load("D", 1_000);
    assertTrue(deliveries.getOrDefault("l", 0) > 40, deliveries::toString);
    assertTrue(deliveries.getOrDefault("k", 0) <= 8, deliveries::toString);
  }
}
