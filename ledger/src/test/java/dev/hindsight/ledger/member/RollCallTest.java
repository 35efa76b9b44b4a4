package dev.hindsight.ledger.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.member.Witnesses.Testimony;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private static final Catalog CATALOG =
      Catalog.of(Writes.LAYOUT).skippedTo(9, Map.of(0, 7L, 1, 9L));
  private static final long EPOCH = Writes.LAYOUT.epoch();
  private static final Testimony LEVEL = new Testimony(EPOCH, Map.of(0, 7L, 1, 9L));

  private final Map<String, Testimony> running = new HashMap<>();
  private final List<String> asked = new ArrayList<>();

  private RollCall rollCall(String... waived) {
    return new RollCall(
        node -> {
          asked.add(node);
          return running.containsKey(node)
              ? CompletableFuture.completedFuture(running.get(node))
              : CompletableFuture.failedFuture(
                  new HindsightException(ErrorCode.NODE_UNREACHABLE, node));
        },
        Set.of(waived));
  }

  private static String verdict(RollCall rollCall, Catalog catalog) {
    rollCall.objection(catalog);
    HindsightException objection = rollCall.objection(catalog);
    return objection == null ? "" : objection.getMessage();
  }

  @Test
  void aMajorityOfEachShardIsEnoughAndEachNodeIsAskedOnce() {
    running.put("a", LEVEL);
    running.put("b", new Testimony(0, Map.of(0, 0L, 1, 3L)));
    assertEquals("", verdict(rollCall(), CATALOG));
    assertEquals(List.of("a", "b", "c"), asked);
  }

  @Test
  void aStoreWithoutOneIsNamedUntilItIsWaived() {
    running.put("a", LEVEL);
    running.put("b", new Testimony(EPOCH, Map.of(0, 7L)));
    assertTrue(verdict(rollCall(), CATALOG).startsWith("store genes to confirm"));
    assertEquals("", verdict(rollCall("genes"), CATALOG));
  }

  @Test
  void oneVoterWithALaterCommitOrLayoutOutweighsTheOthers() {
    running.put("a", LEVEL);
    running.put("b", LEVEL);
    for (Testimony ahead :
        List.of(
            new Testimony(EPOCH, Map.of(0, 8L, 1, 9L)),
            new Testimony(EPOCH + 1, LEVEL.applied()))) {
      running.put("c", ahead);
      assertTrue(verdict(rollCall(), CATALOG).startsWith("a rebuild"));
    }
  }

  @Test
  void aMemberThatOnlyLagsPassesThoughTheReplicasStayAheadOfIt() {
    RollCall rollCall = rollCall();
    Writes.REPLICAS.forEach(node -> running.put(node, new Testimony(EPOCH, Map.of(0, 10L, 1, 9L))));
    assertTrue(verdict(rollCall, CATALOG).startsWith("a rebuild"));
    Writes.REPLICAS.forEach(node -> running.put(node, new Testimony(EPOCH, Map.of(0, 11L, 1, 9L))));
    assertNull(rollCall.objection(CATALOG.skippedTo(10, Map.of(0, 10L))));
  }
}
