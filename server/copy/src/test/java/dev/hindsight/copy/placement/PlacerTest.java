package dev.hindsight.copy.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.CopySettings;
import dev.hindsight.copy.Sizes;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.Queries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Twelve gateways in three zones, with room for about 10 of 40 predicates of one size. */
class PlacerTest {
  private static final int PREDICATES = 40;
  private static final List<String> GATEWAYS =
      IntStream.range(0, 12).mapToObj(at -> "g" + at).toList();
  private static final Map<String, String> ZONES =
      GATEWAYS.stream()
          .collect(Collectors.toMap(name -> name, name -> "z" + GATEWAYS.indexOf(name) % 3));

  private final Random random = new Random(1);
  private final Set<String> silent = new HashSet<>();
  private final List<String> listed = new ArrayList<>(GATEWAYS);
  private final Map<String, Long> held = new HashMap<>();
  private final Map<String, Long> heldBytes = new HashMap<>();
  private Catalog catalog =
      loaded(
          Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("a"))))),
          0,
          PREDICATES);
  private long limit = 11 * bytes(scope(0));
  private Function<CopyScope, Sizes.Measure> measure = _ -> Sizes.Measure.NONE;
  private Predicate<CopyScope> outgrown = _ -> false;
  private Placer placer = new Placer(ZONES);
  private Groups groups = Groups.NONE;

  private static Term predicate(int number) {
    return Term.iri("urn:p" + number);
  }

  private static CopyScope scope(int... predicates) {
    return new CopyScope(
        0,
        IntStream.of(predicates)
            .boxed()
            .collect(Collectors.toMap(PlacerTest::predicate, _ -> 1L, (a, _) -> a)));
  }

  private static Catalog loaded(Catalog before, int from, int to) {
    Counts counts = new Counts(100_000, Degrees.NONE, Degrees.NONE);
    Namespaces some = Namespaces.of(7);
    List<CommitRecord.Effect> effects =
        IntStream.range(from, to)
            .mapToObj(at -> new CommitRecord.Effect(0, predicate(at), some, some, 0, counts, null))
            .toList();
    return before.apply(
        new CommitRecord(new WriteId(0, 0, 0), new int[] {0}, List.of(), effects, 0));
  }

  private long bytes(CopyScope scope) {
    return Sizes.bytes(catalog, scope, _ -> Sizes.Measure.NONE);
  }

  /** One busy shape on predicate 0, and some families of shapes on 8 predicates each. */
  private NeedCounts families(int... firsts) {
    NeedCounts traffic = new NeedCounts();
    traffic.add(scope(0), 400 + random.nextInt(100), true);
    for (int first : firsts) {
      for (int at = 0; at < 8; at++) {
        traffic.add(scope(first + at, first + (at + 1) % 8), 20 + random.nextInt(10), true);
      }
    }
    return traffic;
  }

  private void round(NeedCounts traffic) {
    Map<String, CopyReport> reports = new HashMap<>();
    for (String gateway : GATEWAYS) {
      if (!silent.contains(gateway)) {
        CopyScope built =
            groups.of(gateway) == null ? CopyScope.whole(-1) : groups.of(gateway).scope();
        boolean allFits = bytes(CopyScope.whole(1)) <= limit;
        reports.put(
            gateway,
            new CopyReport(
                limit,
                -1,
                allFits,
                held.getOrDefault(gateway, 0L),
                heldBytes.getOrDefault(gateway, 0L),
                false,
                CopyReport.print(outgrown.test(built) ? built : CopyScope.NOTHING),
                CopyReport.print(built),
                List.of(measure.apply(built)),
                List.of(),
                ""));
      }
    }
    placer.hear(listed, reports, traffic);
    groups = placer.decide(catalog, groups);
  }

  private void rounds(int count, int... families) {
    IntStream.range(0, count).forEach(_ -> round(families(families)));
  }

  private void assertCovered(int... families) {
    for (CopyScope needs : families(families).seen().keySet()) {
      assertTrue(groups.wanted().stream().anyMatch(group -> holds(group, needs)), needs::toString);
    }
    for (Group group : groups.wanted()) {
      assertTrue(bytes(group.scope()) <= Headroom.FILLED * limit);
    }
  }

  private static boolean holds(Group group, CopyScope needs) {
    return needs.predicates().keySet().stream().allMatch(each -> group.scope().holds(0, each));
  }

  private Map<String, CopyScope> scopes() {
    return GATEWAYS.stream()
        .collect(Collectors.toMap(name -> name, name -> groups.of(name).scope()));
  }

  @Test
  void coversEveryShapeWithTheBusiestEverywhereAndAHolderInEachZone() {
    rounds(1, 1, 9, 17);
    assertEquals(Groups.NONE, groups, "one round is no evidence");
    rounds(1, 1, 9, 17);

    assertCovered(1, 9, 17);
    assertEquals(3, groups.all().size());
    assertEquals(
        12, groups.all().stream().flatMap(group -> group.holders().stream()).distinct().count());
    for (Group group : groups.all()) {
      assertTrue(holds(group, scope(0)));
      assertEquals(3, group.holders().stream().map(ZONES::get).distinct().count());
    }
  }

  @Test
  void thousandsOfRarePredicatesDoNotKeepThePlacementFromBeingPublished() {
    Counts one = new Counts(1, Degrees.NONE, Degrees.NONE);
    Namespaces some = Namespaces.of(7);
    List<CommitRecord.Effect> rare =
        Stream.generate(
                () -> Term.iri("urn:uuid:" + new UUID(random.nextLong(), random.nextLong())))
            .limit(6000)
            .map(name -> new CommitRecord.Effect(0, name, some, some, 0, one, null))
            .toList();
    catalog =
        catalog.apply(new CommitRecord(new WriteId(0, 0, 0), new int[] {0}, List.of(), rare, 0));
    limit += limit / 2;
    rounds(2, 1, 9, 17);

    assertCovered(1, 9, 17);
    Map<String, String> settings = new HashMap<>();
    GroupSettings.write(groups, Map.of(), 1).forEach(it -> settings.put(it.key(), it.value()));
    assertEquals(groups.all().size(), GroupSettings.read(settings).all().size());
  }

  @Test
  void manyGatewaysFormAsManyGroupsAsTheQueriesNeed() {
    List<String> many = IntStream.range(0, 852).mapToObj(at -> "g" + at).toList();
    Map<String, String> zones =
        many.stream().collect(Collectors.toMap(name -> name, name -> "z" + name.hashCode() % 3));
    NeedCounts traffic = new NeedCounts();
    IntStream.range(0, PREDICATES).forEach(at -> traffic.add(scope(at), 100, true));
    Pieces pieces = new Pieces(catalog, -1, Map.of());

    List<Group> best =
        new GroupSearch(
                new GroupCosts(traffic, pieces), new GroupAssignment(many, zones), List.of(), 0)
            .best(List.of(), pieces.bytes(pieces.of(scope(0))));

    assertEquals(PREDICATES, best.size());
    assertEquals(852, best.stream().flatMap(group -> group.holders().stream()).distinct().count());
    for (Group group : best) {
      assertEquals(1.0 / PREDICATES, group.share(), 1e-9);
      assertEquals(3, group.holders().stream().map(zones::get).distinct().count());
    }
  }

  @Test
  void aBusierGroupGetsMoreGateways() {
    rounds(2, 1, 1, 1, 9);

    assertEquals(
        List.of(9, 3),
        IntStream.of(4, 12)
            .mapToObj(
                at ->
                    groups.all().stream()
                        .filter(group -> holds(group, scope(at - 1, at, at + 1, at + 2)))
                        .findAny()
                        .orElseThrow()
                        .holders()
                        .size())
            .toList());
  }

  @Test
  void noiseABurstAPauseOrANewPlannerMovesNothing() {
    rounds(2, 1, 9, 17);
    Groups first = groups;

    rounds(20, 1, 9, 17);
    rounds(1, 25);
    rounds(3, 1, 9, 17);
    silent.addAll(first.all().getFirst().holders());
    rounds(Placer.ROUNDS_UNTIL_GONE / 2, 1, 9, 17);
    placer = new Placer(ZONES);
    rounds(Placer.ROUNDS_UNTIL_GONE / 2, 1, 9, 17);
    silent.clear();
    IntStream.range(0, 100).forEach(_ -> round(new NeedCounts()));

    assertEquals(first, groups);
  }

  @Test
  void aNewFamilyOfShapesTakesOverOnlyTheGatewaysOfTheOneThatEnded() {
    rounds(2, 1, 9, 17);
    Map<String, CopyScope> before = scopes();
    before.forEach((gateway, scope) -> held.put(gateway, CopyReport.print(scope)));

    rounds(8, 1, 9, 25);

    assertCovered(1, 9, 25);
    List<String> moved =
        GATEWAYS.stream().filter(name -> !before.get(name).equals(scopes().get(name))).toList();
    assertTrue(moved.size() <= 4, moved::toString);
    assertEquals(
        Set.copyOf(moved),
        groups.all().stream()
            .flatMap(group -> group.leavers().stream())
            .collect(Collectors.toSet()));

    scopes().forEach((gateway, scope) -> held.put(gateway, CopyReport.print(scope)));
    round(new NeedCounts());
    assertTrue(groups.all().stream().allMatch(group -> group.leavers().isEmpty()));
    assertEquals(groups.wanted(), groups.all());
  }

  @Test
  void whollyNewShapesAreCoveredAfterTwoRounds() {
    rounds(30, 1, 9);
    IntStream.range(0, 2)
        .forEach(
            _ -> {
              NeedCounts traffic = families(17, 25);
              traffic.seen().remove(scope(0));
              round(traffic);
            });

    assertTrue(
        groups.wanted().stream()
            .anyMatch(group -> holds(group, scope(17, 18, 19, 20, 21, 22, 23, 24))));
    assertTrue(
        groups.wanted().stream()
            .anyMatch(group -> holds(group, scope(25, 26, 27, 28, 29, 30, 31, 32))));
  }

  @Test
  void aGroupWhoseHoldersStayAwayGetsOthers() {
    rounds(2, 1, 9, 17);
    Group deserted = groups.all().getLast();
    silent.addAll(deserted.holders().subList(0, 3));

    rounds(Placer.ROUNDS_UNTIL_GONE + 1, 1, 9, 17);

    assertCovered(1, 9, 17);
    for (Group group : groups.wanted()) {
      assertTrue(group.holders().stream().filter(name -> !silent.contains(name)).count() >= 2);
    }
  }

  @Test
  void aRemovedGatewayLosesItsSeatAtOnce() {
    rounds(2, 1, 9, 17);
    String removed = groups.wanted().getFirst().holders().getFirst();
    silent.add(removed);
    listed.remove(removed);

    rounds(1, 1, 9, 17);

    assertCovered(1, 9, 17);
    assertTrue(groups.all().stream().noneMatch(group -> group.holders().contains(removed)));
  }

  @Test
  void aGroupThatGrowsOrProvesLargerIsPackedAnew() {
    rounds(2, 1, 9, 17);
    catalog = loaded(catalog, 1, 4);
    rounds(1, 1, 9, 17);
    assertTrue(groups.wanted().stream().allMatch(group -> bytes(group.scope()) <= limit));

    measure = scope -> new Sizes.Measure(bytes(scope), 2 * bytes(scope));
    rounds(1, 1, 9, 17);
    assertFalse(groups.wanted().isEmpty());
    assertTrue(groups.wanted().stream().allMatch(group -> 2 * bytes(group.scope()) <= limit));
  }

  @Test
  void aPredicateThatProvesLargeCostsOnlyItsOwnGroup() {
    rounds(2, 1, 9, 17);
    List<Group> others = groups.all().stream().filter(group -> !holds(group, scope(20))).toList();
    assertEquals(2, others.size());
    measure =
        scope ->
            new Sizes.Measure(
                bytes(scope),
                bytes(scope) + (scope.holds(0, predicate(20)) ? 4 * bytes(scope(20)) : 0));

    rounds(4, 1, 9, 17);

    assertTrue(
        groups.wanted().stream()
            .map(Group::scope)
            .toList()
            .containsAll(others.stream().map(Group::scope).toList()));
    assertTrue(
        groups.wanted().stream().allMatch(group -> measure.apply(group.scope()).real() <= limit));
  }

  @Test
  void copiesThatKeepGrowingAreReplacedWhileTheyFitAndSeldom() {
    catalog = loaded(catalog, PREDICATES, 4 * PREDICATES);
    limit *= 4;
    rounds(2, 1, 9, 17, 25, 33, 41, 49, 57);
    double growth = 1;
    int changes = 0;
    for (int round = 0; round < 20; round++) {
      Map<String, CopyScope> before = scopes();
      double stretch = growth;
      measure = scope -> new Sizes.Measure(bytes(scope), stretch * bytes(scope));
      before.forEach(
          (gateway, scope) -> {
            held.put(gateway, CopyReport.print(scope));
            heldBytes.put(gateway, (long) measure.apply(scope).real());
          });
      assertTrue(heldBytes.values().stream().allMatch(bytes -> bytes <= limit), "round " + round);
      rounds(1, 1, 9, 17, 25, 33, 41, 49, 57);
      changes += scopes().equals(before) ? 0 : 1;
      growth += 0.025;
    }
    assertTrue(changes <= 4, changes + " changes");
  }

  /** One gateway goes on serving a copy of its group that has stopped following its stores. */
  private CopyScope strandOneCopy() {
    catalog = loaded(catalog, PREDICATES, 4 * PREDICATES);
    limit *= 4;
    rounds(2, 1);
    CopyScope first = groups.of("g0").scope();
    held.put("g0", CopyReport.print(first));
    heldBytes.put("g0", bytes(first));
    rounds(2, 1);
    assertEquals(first, groups.of("g0").scope());
    return first;
  }

  @Test
  void aCopyThatStoppedGrowingDoesNotHideThatItsGroupNoLongerFits() {
    strandOneCopy();
    outgrown = scope -> measure.apply(scope).real() > limit;
    for (int step = 1; step <= 12; step++) {
      double stretch = Math.pow(1.1, step);
      measure = scope -> new Sizes.Measure(bytes(scope), stretch * bytes(scope));
      rounds(2, 1);
      assertTrue(scopes().values().stream().noneMatch(outgrown), "step " + step);
    }
  }

  @Test
  void aGroupWithNoRoomForItsLoadsGetsSmallerOnce() {
    CopyScope first = strandOneCopy();
    outgrown = first::equals;
    rounds(1, 1);
    CopyScope second = groups.of("g0").scope();
    assertTrue(bytes(second) <= Headroom.FILLED * bytes(first));

    rounds(3, 1);
    assertEquals(second, groups.of("g0").scope());
  }

  @Test
  void aCopyOfEverythingGetsSuccessorsBeforeItIsFull() {
    limit = bytes(CopyScope.whole(1)) * 10 / 8;
    for (int percent : new int[] {80, 90, 97, 97}) {
      assertEquals(Groups.NONE, groups);
      GATEWAYS.forEach(gateway -> held.put(gateway, CopyReport.print(CopyScope.whole(-1))));
      GATEWAYS.forEach(gateway -> heldBytes.put(gateway, limit * percent / 100));
      rounds(1, 1, 9);
    }
    assertCovered(1, 9);

    Groups first = groups;
    scopes().forEach((gateway, scope) -> held.put(gateway, CopyReport.print(scope)));
    heldBytes.clear();
    rounds(3, 1, 9);
    assertEquals(first.wanted(), groups.wanted());
  }

  @Test
  void countsThatALedgerLostDoNotMakeSmallDataLookLarge() {
    limit *= 20;
    measure = _ -> new Sizes.Measure(0, 5 << 20);
    rounds(3, 1, 9);
    assertEquals(Groups.NONE, groups);
  }

  @Test
  void groupsEndWhenEverythingFits() {
    rounds(2, 1, 9);
    assertNotEquals(Groups.NONE, groups);
    limit *= 10;
    round(new NeedCounts());
    assertEquals(Groups.NONE, groups);
  }

  @Test
  void aPlacementOfManySettingsTakesOverAtOnceAndLeavesNoneBehind() {
    Groups before = Groups.NONE;
    for (int predicates : new int[] {2000, 1500, 1, 0}) {
      Map<Term, Long> many = new HashMap<>();
      IntStream.range(0, predicates)
          .forEach(
              _ -> many.put(Term.iri("urn:" + new UUID(random.nextLong(), random.nextLong())), 1L));
      Groups next =
          predicates == 0
              ? Groups.NONE
              : new Groups(
                  List.of(new Group(new CopyScope(0, many), GATEWAYS, List.of(), 1)), "why");
      for (Change change : GroupSettings.write(next, catalog.settings(), catalog.version())) {
        catalog = catalog.apply(change);
        assertTrue(List.of(before, next).contains(GroupSettings.read(catalog.settings())));
      }
      assertEquals(next, GroupSettings.read(catalog.settings()));
      assertEquals(Math.min(predicates, 2), Math.min(catalog.settings().size(), 2));
      before = next;
    }
  }

  @Test
  void aGatewayHoldsNothingOfAStoreThatMayNoLongerBeCopied() {
    rounds(2, 1, 9);
    GroupSettings.write(groups, catalog.settings(), 1)
        .forEach(change -> catalog = catalog.apply(change));

    assertEquals(groups.of("g1").scope(), assigned(new CopySettings(limit, Set.of())));
    assertEquals(CopyScope.NOTHING, assigned(new CopySettings(limit, Set.of("a"))));
    assertEquals(CopyScope.NOTHING, assigned(CopySettings.NONE));
  }

  @Test
  void withNoPlannerAGatewayLeavesAGroupThatHasOutgrownIt() {
    rounds(2, 1, 9);
    GroupSettings.write(groups, catalog.settings(), 1)
        .forEach(change -> catalog = catalog.apply(change));
    CopyScope ofGroup = groups.of("g1").scope();
    Demands demands = new Demands(System.nanoTime() - TimeUnit.MINUTES.toNanos(1));
    Shape asked = Queries.parse("SELECT ?o { ?s <urn:p0> ?o }", null).shape();
    IntStream.range(0, 3).forEach(_ -> demands.count(demands.of(asked, 1, catalog)));
    Membership member =
        new Membership("g1", () -> GATEWAYS, new CopySettings(limit, Set.of()), demands);
    Catalog grown = loaded(loaded(catalog, 1, PREDICATES), 1, PREDICATES);

    assertEquals(ofGroup, member.assign(catalog, new Sizes()).scope());
    assertEquals(scope(0), member.assign(grown, new Sizes()).scope());
    // Its own build changes the estimates, which must not send it back.
    assertEquals(scope(0), member.assign(catalog, new Sizes()).scope());
    demands.drain();
    assertEquals(ofGroup, member.assign(grown, new Sizes()).scope());
  }

  private CopyScope assigned(CopySettings settings) {
    return new Membership("g1", () -> GATEWAYS, settings, new Demands())
        .assign(catalog, new Sizes())
        .scope();
  }
}
