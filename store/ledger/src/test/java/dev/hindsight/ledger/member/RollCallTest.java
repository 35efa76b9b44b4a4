package dev.hindsight.ledger.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.state.Standing;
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
  private static final Testimony LEVEL = said(EPOCH, Map.of(0, 7L, 1, 9L));

  private final Map<String, Testimony> running = new HashMap<>();
  private final List<String> asked = new ArrayList<>();

  private static Testimony said(long epoch, Map<Integer, Long> applied) {
    return new Testimony(epoch, Mark.NONE, applied, Set.of());
  }

  private static Standing standing(Catalog catalog) {
    return new Standing(catalog, new long[] {catalog.lastCommit(0), catalog.lastCommit(1)}, 0);
  }

  private RollCall rollCall(String... others) {
    return new RollCall(
        Writes.witnesses(
            node -> {
              asked.add(node);
              return running.containsKey(node)
                  ? CompletableFuture.completedFuture(running.get(node))
                  : CompletableFuture.failedFuture(
                      new HindsightException(ErrorCode.NODE_UNREACHABLE, node));
            }),
        List.of(others));
  }

  private static String verdict(RollCall rollCall, Catalog catalog) {
    return verdict(rollCall, catalog, -1);
  }

  private static String verdict(RollCall rollCall, Catalog catalog, long stores) {
    rollCall.objection(standing(catalog), stores);
    HindsightException objection = rollCall.objection(standing(catalog), stores);
    return objection == null ? "" : objection.getMessage();
  }

  @Test
  void aMajorityOfEachShardIsEnoughAndEachNodeIsAskedOnce() {
    running.put("a", LEVEL);
    running.put("b", said(0, Map.of(0, 0L, 1, 3L)));
    assertEquals("", verdict(rollCall(), CATALOG));
    assertEquals(List.of("a", "b", "c"), asked);
  }

  @Test
  void aStoreWithoutOneIsNamedUntilItIsWaived() {
    running.put("a", LEVEL);
    running.put("b", said(EPOCH, Map.of(0, 7L)));
    assertTrue(verdict(rollCall(), CATALOG).startsWith("store genes to confirm"));
    assertEquals("", verdict(rollCall(), CATALOG, 0b01));
  }

  @Test
  void oneVoterWithALaterCommitOrLayoutOutweighsTheOthers() {
    running.put("a", LEVEL);
    running.put("b", LEVEL);
    for (Testimony ahead :
        List.of(said(EPOCH, Map.of(0, 8L, 1, 9L)), said(EPOCH + 1, LEVEL.applied()))) {
      running.put("c", ahead);
      assertTrue(verdict(rollCall(), CATALOG).startsWith("a rebuild"));
    }
  }

  @Test
  void aMemberThatOnlyLagsPassesThoughTheReplicasStayAheadOfIt() {
    RollCall rollCall = rollCall();
    Writes.REPLICAS.forEach(node -> running.put(node, said(EPOCH, Map.of(0, 10L, 1, 9L))));
    assertTrue(verdict(rollCall, CATALOG).startsWith("a rebuild"));
    Writes.REPLICAS.forEach(node -> running.put(node, said(EPOCH, Map.of(0, 11L, 1, 9L))));
    assertNull(rollCall.objection(standing(CATALOG.skippedTo(10, Map.of(0, 10L))), -1));
  }

  @Test
  void aFolderThatIsStillFillingCountsOnlyIfEveryVoterHasAnswered() {
    running.put("a", LEVEL);
    running.put("b", new Testimony(0, Mark.NONE, Map.of(0, 0L, 1, 0L), Set.of(0)));
    assertTrue(verdict(rollCall(), CATALOG).startsWith("store drugs to confirm"));
    running.put("c", running.get("b"));
    assertEquals("", verdict(rollCall(), CATALOG));
  }

  @Test
  void aLedgerThatLooksNewWaitsForTheNodesOutsideItsLayout() {
    Catalog blank = Catalog.of(Writes.LAYOUT);
    Writes.REPLICAS.forEach(
        node -> running.put(node, new Testimony(0, Mark.NONE, Map.of(0, 0L, 1, 0L), Set.of(0, 1))));
    assertTrue(verdict(rollCall("added"), blank).startsWith("added to confirm"));
    String store = "store " + Writes.LAYOUT.store(0).name();
    assertTrue(verdict(rollCall("added"), blank).contains(store), "STORE_UNREACHABLE names one");
    running.put("added", new Testimony(EPOCH + 3, Mark.NONE));
    assertTrue(verdict(rollCall("added"), blank).startsWith("a rebuild"));
    running.put("added", new Testimony(0, Mark.NONE));
    assertEquals("", verdict(rollCall("added"), blank));
  }

  private static Catalog adding(String voters) {
    return CATALOG.apply(new Change.Setting("adding-store/new", voters));
  }

  @Test
  void anAdditionThatWasBrokenOffNeedsOnlyAMajorityOfItsNodes() {
    running.put("a", LEVEL);
    running.put("b", LEVEL);
    assertEquals("", verdict(rollCall("a", "b", "c", "spare"), adding("a,b,c")));
    assertEquals("", verdict(rollCall("a", "b", "c", "spare"), adding("removed")));
  }

  @Test
  void aLedgerThatWasAddingAStoreWaitsForItsNodes() {
    running.put("a", LEVEL);
    running.put("b", LEVEL);
    // A cold start begins its era before the roll call.
    Catalog adding = adding("c,spare").apply(Eras.of(CATALOG).then(22, 4).asSetting());
    assertEquals("", verdict(rollCall("a", "b", "c", "spare"), CATALOG));
    assertTrue(
        verdict(rollCall("a", "b", "c", "spare"), adding)
            .startsWith("c, spare to confirm that store new was never added"));
    running.put("c", LEVEL);
    running.put("spare", new Testimony(EPOCH + 1, Mark.NONE));
    assertTrue(verdict(rollCall("a", "b", "c", "spare"), adding).startsWith("a rebuild"));
    running.put("spare", new Testimony(EPOCH, Mark.NONE));
    assertEquals("", verdict(rollCall("a", "b", "c", "spare"), adding));
  }

  @Test
  void aMarkOfAnotherHistoryIsNotExcusedByItsLowerVersion() {
    Catalog restarted = CATALOG.withOnly(List.of(Eras.anew(11, 0).then(22, 4).asSetting()));
    for (Mark mark : List.of(new Mark(11, 4), new Mark(22, 9), new Mark(11, 5), new Mark(33, 5))) {
      Writes.REPLICAS.forEach(
          node -> running.put(node, new Testimony(EPOCH, mark, LEVEL.applied(), Set.of())));
      assertEquals(
          mark.version() == 5,
          verdict(rollCall(), restarted).startsWith("a rebuild"),
          mark.toString());
    }
  }

  @Test
  void aRebuildGoesOnWithoutTheVoterThatTheOperatorGaveUp() {
    running.put("a", LEVEL);
    running.put("b", new Testimony(0, Mark.NONE, Map.of(0, 0L, 1, 0L), Set.of(0, 1)));
    RollCall rollCall = rollCall();
    rollCall.followRebuild();
    assertEquals("", verdict(rollCall, CATALOG));
  }
}
