package dev.hindsight.copy.parts;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.KeyRange;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rounds of two seconds, in which nodes have built what they were given by the next. */
class PartPlacerTest {
  private static final long LIMIT = 3L << 30;
  private static final int BIG = 0;
  private static final int SMALL = 1;

  /** Store "big" has six shards on nodes 0 to 17, and "small" one on the next three. */
  private final List<String> nodes =
      new ArrayList<>(IntStream.range(0, 21).mapToObj(i -> "n" + i).toList());

  private final Map<String, String> zones =
      nodes.stream().collect(Collectors.toMap(node -> node, node -> "z" + nodes.indexOf(node) % 3));
  private final Set<String> silent = new HashSet<>();
  private final double[] requests = {0, 0};
  private final long[] bytes = {1L << 30, 1L << 20};
  private PartPlacer placer = new PartPlacer(Confinement.NONE, zones);
  private Catalog catalog =
      Catalog.of(
          Layout.EMPTY
              .with(
                  new LayoutChange.AddStore(
                      "big",
                      IntStream.range(0, 6)
                          .mapToObj(i -> List.copyOf(nodes.subList(3 * i, 3 * i + 3)))
                          .toList()))
              .with(
                  new LayoutChange.AddStore("small", List.of(List.copyOf(nodes.subList(18, 21))))));
  private boolean isOneMachine;
  private long now;
  private int changes;

  @Test
  void onlyAStoreThatIsAskedAndHasSeveralShardsGetsTables() {
    requests[BIG] = 2;
    requests[SMALL] = 200;
    pass(60);
    assertFalse(PartPlacement.anyIn(catalog));

    requests[BIG] = 50;
    pass(10);
    PartPlacement placed = only(BIG);
    assertEquals(KeyRange.ALL, placed.part().keys());
    assertEquals(
        List.of("z0", "z1", "z2"), placed.serving().stream().map(zones::get).sorted().toList());
    assertEquals(List.of(), PartPlacement.of(catalog, SMALL));
  }

  @Test
  void aBusyStoreUsesAllItsNodesAndGivesThemUpSlowly() {
    requests[BIG] = 6_000;
    pass(10);
    assertEquals(Set.copyOf(nodes.subList(0, 18)), Set.copyOf(only(BIG).serving()));

    requests[BIG] = 50;
    pass(500);
    assertEquals(18, only(BIG).serving().size());
    pass(200);
    assertEquals(3, only(BIG).serving().size());
    requests[BIG] = 0;
    pass(3_700);
    assertFalse(PartPlacement.anyIn(catalog));
  }

  @Test
  void aPauseAndTheBurstAfterItMoveNothing() {
    requests[BIG] = 100;
    pass(20);
    changes = 0;

    silent.add(only(BIG).serving().getFirst());
    pass(4);
    silent.clear();
    requests[BIG] = 20_000;
    pass(4);
    requests[BIG] = 100;
    pass(20);
    placer = new PartPlacer(Confinement.NONE, zones);
    pass(20);

    assertEquals(0, changes);
  }

  @Test
  void aLostHolderIsMadeUpForAndThenDropped() {
    requests[BIG] = 50;
    pass(20);
    String lost = only(BIG).serving().getFirst();

    silent.add(lost);
    pass(40);
    assertEquals(3, only(BIG).serving().stream().map(zones::get).distinct().count());
    assertEquals(List.of(lost), only(BIG).building());
    pass(300);
    assertEquals(List.of(), only(BIG).building());
  }

  @Test
  void tablesFollowShardsThatMove() {
    requests[BIG] = 50;
    pass(20);
    String left = only(BIG).serving().getFirst();
    int shard = catalog.layout().shardsOn(left).getFirst().id();

    catalog =
        catalog
            .apply(new LayoutChange.AddVoter(shard, "n20"))
            .apply(new LayoutChange.DropNode(shard, left));
    pass(10);
    assertEquals(4, only(BIG).serving().size());
    pass(620);

    assertEquals(3, only(BIG).serving().size());
    assertFalse(only(BIG).holders().contains(left));
  }

  @Test
  void aHotStoreWithFewNodesGetsOthersUnlessItIsConfined() {
    requests[SMALL] = 8_000;
    isOneMachine = true;
    pass(10);
    assertFalse(PartPlacement.anyIn(catalog));
    isOneMachine = false;
    pass(10);
    assertEquals(10, only(SMALL).serving().size());
    changes = 0;
    pass(2_000);
    assertEquals(0, changes);

    catalog = catalog.apply(new Confinement(List.of("small")).asSetting());
    pass(2);
    assertEquals(Set.copyOf(nodes.subList(18, 21)), Set.copyOf(only(SMALL).holders()));
  }

  @Test
  void soDoesOneWhoseOwnNodesHaveNoRoomLeft() {
    bytes[BIG] = LIMIT * 2 / 3;
    bytes[SMALL] = LIMIT / 5;
    Counts counts = new Counts(bytes[SMALL] / 3, Degrees.NONE, Degrees.NONE);
    Namespaces some = Namespaces.of(7);
    var loaded = new CommitRecord.Effect(SMALL, Term.iri("urn:p"), some, some, 0, counts, null);
    catalog =
        catalog.apply(
            new CommitRecord(new WriteId(0, 0, 0), new int[] {6}, List.of(), List.of(loaded), 0));
    requests[BIG] = 50_000;
    pass(30);
    assertEquals(Set.copyOf(nodes), Set.copyOf(only(BIG).serving()));
    requests[BIG] = 100;
    pass(10);

    List<String> added = List.of("x", "y", "z");
    nodes.addAll(added);
    requests[SMALL] = 8_000;
    pass(20);

    assertEquals(Set.copyOf(added), Set.copyOf(only(SMALL).serving()));
  }

  @Test
  void aStoreThatOutgrowsItsNodesIsCutAnewWithNoGapInService() {
    requests[BIG] = 50;
    pass(20);

    bytes[BIG] = (long) (0.9 * LIMIT);
    for (int round = 0; round < 10; round++) {
      pass(2);
      assertEquals(
          1,
          PartPlacement.inService(catalog, BIG).stream()
              .mapToDouble(placed -> placed.part().keys().share())
              .sum());
    }

    assertEquals(
        List.of("big/0-2", "big/3-5"),
        PartPlacement.of(catalog, BIG).stream()
            .map(placed -> placed.part().nameIn(catalog.layout()))
            .toList());
  }

  @Test
  void noNodeIsGivenMoreThanItHasRoomFor() {
    requests[BIG] = 50_000;
    bytes[BIG] = 2 * LIMIT;
    pass(40);

    List<PartPlacement> placed = PartPlacement.of(catalog, BIG);
    assertEquals(3, placed.size());
    List<String> holders = placed.stream().flatMap(each -> each.holders().stream()).toList();
    assertEquals(holders.size(), Set.copyOf(holders).size());
    placed.forEach(each -> assertTrue(each.serving().size() >= 6, placed::toString));
  }

  @Test
  void aStoreWhoseShardsAreEachTooLargeHasNone() {
    requests[BIG] = 500;
    bytes[BIG] = 12 * LIMIT;
    pass(20);
    changes = 0;
    pass(600);

    assertFalse(PartPlacement.anyIn(catalog));
    assertEquals(0, changes);
  }

  private PartPlacement only(int store) {
    List<PartPlacement> all = PartPlacement.of(catalog, store);
    assertEquals(1, all.size(), all::toString);
    return all.getFirst();
  }

  private void pass(int seconds) {
    for (int round = 0; round < seconds / 2; round++) {
      now += TimeUnit.SECONDS.toNanos(2);
      Map<String, TableReport> reports = new TreeMap<>();
      nodes.stream()
          .filter(node -> !silent.contains(node))
          .forEach(node -> reports.put(node, reportOf(node)));
      placer.hear(reports, isOneMachine, catalog.layout(), now);
      placer
          .decide(catalog)
          .forEach(
              (store, next) -> {
                if (!next.equals(PartPlacement.of(catalog, store))) {
                  catalog = catalog.apply(PartPlacement.setting(store, next));
                  changes++;
                }
              });
    }
  }

  /** Each request is for one subject. */
  private TableReport reportOf(String node) {
    List<TableReport.Held> held = new ArrayList<>();
    for (PartPlacement placed : PartPlacement.allIn(catalog)) {
      long needed = (long) (bytes[placed.part().store()] * placed.part().keys().share());
      if (placed.holders().contains(node)) {
        held.add(new TableReport.Held(placed.part(), needed < LIMIT, needed));
      }
    }
    List<TableReport.Use> uses = new ArrayList<>();
    for (Shard shard : catalog.layout().shards()) {
      Optional<PartPlacement> tables =
          PartPlacement.inService(catalog, shard.store()).stream()
              .filter(placed -> placed.part().keys().contains(shard))
              .findAny();
      List<String> asked = tables.map(PartPlacement::serving).orElse(shard.nodes());
      double rate =
          requests[shard.store()] * KeyRange.spanning(shard, shard).share() / asked.size();
      if (asked.contains(node) && rate > 0) {
        int number =
            tables
                .map(placed -> StorePart.number(placed.part().shards(catalog.layout())))
                .orElse(shard.id());
        uses.add(new TableReport.Use(number, rate, 0));
      }
    }
    return new TableReport(LIMIT, 2, held, uses);
  }
}
