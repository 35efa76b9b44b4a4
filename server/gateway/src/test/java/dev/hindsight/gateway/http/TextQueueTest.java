package dev.hindsight.gateway.http;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TextQueueTest {
  private static final long MIB = 1 << 20;

  private final MemoryAccount account = new MemoryAccount(336 * MIB);
  private final TextQueue queue = new TextQueue(account.limitBytes());

  private TextQueue.Place approaching(String client, long length) {
    TextQueue.Place place = queue.new Place(client, RequestMemory.passing(account));
    place.approach(length);
    return place;
  }

  private boolean isWelcome(String client) {
    return queue.new Place(client, RequestMemory.passing(account)).announce(8 * MIB);
  }

  @Test
  void largeTextsTakeTurnsInOrderAndSmallOnesPassThem() {
    TextQueue.Place first = approaching("a", 10 * MIB);
    TextQueue.Place second = approaching("b", 8 * MIB);
    TextQueue.Place third = approaching("c", 2 * MIB);
    assertTrue(first.tryBegin());
    assertFalse(second.tryBegin());
    assertFalse(third.tryBegin());
    assertTrue(approaching("d", 20_000).tryBegin());

    first.close();
    assertTrue(second.tryBegin());
  }

  @Test
  void oneClientsTextsThatNeverEndStopNoModestTextOfAnother() {
    List<Boolean> begun =
        Stream.generate(() -> approaching("a", MIB).tryBegin()).limit(20).toList();
    assertFalse(begun.getLast());

    assertTrue(approaching("b", MIB).tryBegin());
  }

  @Test
  void aTextThatHasStoppedGrowingCountsForWhatItHolds() {
    TextQueue.Place first = approaching("a", 10 * MIB);
    TextQueue.Place second = approaching("b", 10 * MIB);
    assertTrue(first.tryBegin());
    assertFalse(second.tryBegin());

    first.settle(true);
    assertTrue(second.tryBegin());
  }

  @Test
  void aClientsBacklogRefusesItsOwnNextTextUnlessThatIsSlow() {
    List<TextQueue.Place> backlog =
        Stream.generate(() -> approaching("a", 8 * MIB)).limit(6).toList();
    assertFalse(isWelcome("a"));
    assertTrue(isWelcome("b"));

    backlog.forEach(place -> place.dawdle(4 * MIB));
    assertTrue(isWelcome("a"));
  }
}
