package dev.hindsight.views;

import static dev.hindsight.views.ViewedFederation.iri;
import static dev.hindsight.views.ViewedFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Congestion;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.CpuAccount;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every answer here is compared with a plain run's. The tests add that a view gave it, with no new
 * fill.
 */
@Timeout(120)
final class ViewsTest {
  private static final String COUNT = "SELECT (COUNT(*) AS ?n) { ?r :drug :d }";

  private static final String DOSES =
      "SELECT (COUNT(*) AS ?n) { :d%d :meets ?o . ?o :dose ?a, ?b FILTER(?a < ?b) }";

  private static final String FILL_SECONDS = "hindsight_view_work_seconds_total{work=\"fill\"}";

  @TempDir Path folder;
  private ViewedFederation federation;

  @BeforeEach
  void start() {
    federation = new ViewedFederation(folder.resolve("eager"), ViewedFederation.EAGER);
  }

  @AfterEach
  void stop() {
    federation.close();
  }

  @Test
  void aTripleCountsOnceForAsLongAsAnyStoreHasIt() {
    insert(quad(0, "r", "drug", iri("d")));
    keep(COUNT);
    insert(quad(1, "r", "drug", iri("d")));
    insert(quad(1, "r", "drug", iri("d")));
    assertEquals(rowOf(Term.integer(1)), kept(COUNT));
    delete(quad(0, "r", "drug", iri("d")));
    assertEquals(rowOf(Term.integer(1)), kept(COUNT));
    delete(quad(1, "r", "drug", iri("d")));
    assertEquals(rowOf(Term.integer(0)), kept(COUNT));
  }

  @Test
  void upkeepThatCostsFarMoreThanTheFillsIsGivenUp() {
    keepBesideAHub(9000);
    insert(quad(0, "hub", "dose", Term.integer(-1)));
    long before = federation.entriesRead();
    federation.ask(DOSES.formatted(0));
    long read = federation.entriesRead() - before;
    assertTrue(
        read < 60_000_000, "it read " + read + " entries, where the hub has 81 million pairs");
  }

  /** Keeps a view of cheap partitions. Only a constant that nobody asks for leads to the hub. */
  private void keepBesideAHub(int doses) {
    insert(quad(0, "d0", "meets", iri("rare")));
    insert(quad(0, "d1", "meets", iri("rare")));
    insert(quad(0, "other", "meets", iri("hub")));
    federation.write(
        0,
        IntStream.range(0, doses).mapToObj(i -> quad(0, "hub", "dose", Term.integer(i))).toList(),
        true,
        true);
    List.of(1, 2, 3).forEach(drug -> federation.ask(DOSES.formatted(drug)));
    keep(DOSES.formatted(0));
  }

  @Test
  void upkeepThatIsWorthItButTooLongForAQueryGoesOnWithoutIt() {
    keepBesideAHub(2500);
    // One partition takes a minute to fill.
    federation.readNanos = TimeUnit.MINUTES.toNanos(1);
    federation.ask(DOSES.formatted(4));
    federation.readNanos = 0;
    insert(quad(0, "hub", "dose", Term.integer(-1)));
    long fills = federation.metric("view_fills_total");
    assertFalse(federation.ask(DOSES.formatted(0)).fromView());
    while (!federation.ask(DOSES.formatted(0)).fromView()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
    assertEquals(fills, federation.metric("view_fills_total"));
  }

  @Test
  void aLoadRefillsThePartitionsThatWereReadAndNoOthers() {
    String text = "SELECT (COUNT(*) AS ?n) { ?r :drug :%s }";
    insert(quad(0, "r", "drug", iri("d")));
    List.of("d", "e", "d", "f").forEach(drug -> federation.ask(text.formatted(drug)));
    keep(text.formatted("d"));
    keep(text.formatted("e"));
    for (long expected : new long[] {2, 1}) {
      long fills = federation.metric("view_fills_total");
      federation.write(0, List.of(quad(0, "new" + expected, "drug", iri("d"))), true, true);
      tickUntilFilled(fills + expected);
      assertEquals(rowOf(Term.integer(4 - expected)), kept(text.formatted("d")));
      assertEquals(fills + expected, federation.metric("view_fills_total"));
    }
  }

  @Test
  void queriesThatAreExpectedFindTheirPartitionsFilled() {
    String text = "SELECT (COUNT(*) AS ?n) { ?r :drug :%s }";
    insert(quad(0, "r", "drug", iri("d")));
    federation.views.expect(
        Stream.of("d", "e")
            .map(drug -> federation.query(text.formatted(drug), federation.stores.catalog(), -1))
            .toList());
    tickUntilFilled(2);
    assertEquals(0, federation.metric("view_answers_total"));
    insert(quad(0, "s", "drug", iri("d")));
    assertEquals(rowOf(Term.integer(2)), kept(text.formatted("d")));
    assertEquals(rowOf(Term.integer(0)), kept(text.formatted("e")));
  }

  private void tickUntilFilled(long fills) {
    while (federation.metric("view_fills_total") < fills || federation.views.isFillingAhead()) {
      Fiber.await(Fiber.start(federation.stores.loops().next(), federation.views::tick));
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  @Test
  void aClearCountsThoughTheCatalogHasSinceForgottenItsPredicate() {
    insert(quad(0, "r", "drug", iri("d")), quad(0, "r", "other", iri("d")));
    keep(COUNT);
    federation.stores.clear(0);
    federation.stores.forget(0, iri("drug"));
    assertEquals(rowOf(Term.integer(0)), federation.ask(COUNT).rows());
  }

  @Test
  void aStoreThatIsDroppedOrAddedChangesOnlyTheViewsThatMayReadIt() {
    Catalog before = federation.stores.catalog();
    RecentChanges log = new RecentChanges(before, 1 << 20);
    for (LayoutChange step :
        List.of(
            new LayoutChange.DropStore("s1"),
            new LayoutChange.AddStore("s1", List.of(List.of("n"))))) {
      Catalog after = before.apply(step);
      log.add(step, after, true);

      assertEquals(List.of(), log.between(before.version(), after.version(), 1));
      RecentChanges.Commit seen = log.between(before.version(), after.version(), 2).getFirst();
      assertNull(seen.quads());
      assertTrue(seen.mayChange(iri("drug")));
      before = after;
    }
  }

  @Test
  void theMaximumAndAGroupsLastRowCanBeDeleted() {
    String text = "SELECT ?g (MAX(?v) AS ?most) { ?r :in ?g ; :value ?v } GROUP BY ?g";
    insert(
        quad(0, "a", "in", iri("g")),
        quad(0, "a", "value", Term.integer(1)),
        quad(0, "a", "value", Term.integer(9)));
    keep(text);
    delete(quad(0, "a", "value", Term.integer(9)));
    assertEquals(rowOf(iri("g"), Term.integer(1)), kept(text));
    delete(quad(0, "a", "in", iri("g")), quad(0, "a", "value", Term.integer(1)));
    assertEquals(List.of(), kept(text));
  }

  @Test
  void aViewOfASearchHoldsOnlyTheMatchesOfItsOwnWords() {
    String text = "SELECT (COUNT(*) AS ?n) { ?r :name ?l FILTER CONTAINS(LCASE(?l), '%s') }";
    insert(quad(0, "r", "name", Term.string("Warfarin")));
    keep(text.formatted("war"));
    keep(text.formatted("far"));
    var fills = federation.metric("view_fills_total");
    keep(text.formatted("rin"));
    assertEquals(fills + 1, federation.metric("view_fills_total"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FILTER(LANG(?l) = '%s')",
        "FILTER(LANG(?l) != '%s')",
        "FILTER(STR(LANG(?l)) IN ('%s', 'fr'))",
        "FILTER(REGEX(LANG(?l), '%s'))",
        "BIND(LANG(?l) AS ?t) FILTER(?t = '%s')",
        "{ ?r :name ?m BIND(LANG(?m) AS ?t) } UNION { ?r :code ?t } FILTER(?t = '%s')"
      })
  void aFilterThatIsTestedOnReadIgnoresTheCaseOfTags(String filter) {
    insert(
        quad(0, "r", "name", Term.language("a", "en-GB")),
        quad(0, "r", "name", Term.language("b", "pt-BR")),
        quad(0, "r", "code", Term.string("en-GB")));
    for (String form :
        List.of(
            "SELECT (COUNT(*) AS ?n) { ?r :name ?l %s }",
            "SELECT ?l { ?r :name ?l %s } ORDER BY ?l LIMIT 9")) {
      for (String tag : List.of("en-gb", "pt-br", "EN-GB", "en-GB")) {
        keep(form.formatted(filter.formatted(tag)));
      }
    }
  }

  @Test
  void eachGroupDrawsItsOwnRandomNumber() {
    insert(
        IntStream.range(0, 400)
            .mapToObj(i -> quad(0, "r" + i, "drug", iri("d" + i)))
            .toArray(Quad[]::new));
    Query sample = query("SELECT ?d { ?r :drug ?d } GROUP BY ?d HAVING(RAND() * 2 < COUNT(*))");
    federation.answer(federation.views, sample);
    for (int round = 0; round < 40; round++) {
      insert(quad(0, "more" + round, "drug", iri("d0")));
      ViewedFederation.Answer answer = federation.answer(federation.views, sample);
      assertTrue(answer.fromView());
      assertEquals(200, answer.rows().size(), 100); // Ten standard deviations.
    }
  }

  @Test
  void theTermsOfAFillCountAsSoonAsTheyAreMade() {
    insert(longTexts());
    keep("SELECT (MAX(?t) AS ?last) { ?r :text ?t }");
    assertTrue(federation.views.bytes() > 3_000_000, federation.views.bytes() + " bytes");
  }

  @Test
  void upkeepThatWouldHoldMoreThanViewsMayGivesWayToAFill() {
    federation.close();
    federation =
        new ViewedFederation(
            folder.resolve("small"),
            new ViewSettings(0, 0, 1, TimeUnit.SECONDS.toNanos(10), 2 << 20));
    insert(longTexts());
    insert(
        IntStream.range(0, 300)
            .mapToObj(i -> quad(0, "r" + i, "in", iri("c")))
            .toArray(Quad[]::new));
    String text = "SELECT * { ?r :text ?t ; :in ?c . ?c :name ?n } ORDER BY ?r LIMIT 2";
    keep(text);
    insert(quad(0, "c", "name", Term.string("News")));
    federation.ask(text);
    assertEquals(1, federation.metric("view_resets_total"));
  }

  private static Quad[] longTexts() {
    return IntStream.range(0, 300)
        .mapToObj(i -> quad(0, "r" + i, "text", Term.string("x".repeat(10_000) + i)))
        .toArray(Quad[]::new);
  }

  @Test
  void aSumForgetsADoubleThatIsDeleted() {
    String text = "SELECT (SUM(?v) AS ?sum) { ?r :value ?v }";
    Quad huge = quad(0, "b", "value", Term.of(TermKind.DOUBLE, "1e100"));
    insert(quad(0, "a", "value", Term.integer(1)), huge);
    keep(text);
    delete(huge);
    assertEquals(rowOf(Term.integer(1)), kept(text));
  }

  @Test
  void aRollUpFollowsItsHierarchy() {
    String text = "SELECT (COUNT(DISTINCT ?r) AS ?n) { ?r :class/:broader* :top }";
    insert(quad(0, "r", "class", iri("low")), quad(0, "middle", "broader", iri("top")));
    keep(text);
    insert(quad(1, "low", "broader", iri("middle")));
    assertEquals(rowOf(Term.integer(1)), kept(text));
    delete(quad(0, "middle", "broader", iri("top")));
    assertEquals(rowOf(Term.integer(0)), kept(text));
  }

  @Test
  void onlyABulkWriteOfWhatItReadsHasAViewFilledAgain() {
    insert(quad(0, "r", "drug", iri("d")));
    keep(COUNT);
    federation.write(0, List.of(quad(0, "r", "other", iri("d"))), true, true);
    kept(COUNT);
    federation.write(0, List.of(quad(0, "s", "drug", iri("d"))), true, true);
    federation.ask(COUNT);
    assertEquals(1, federation.metric("view_resets_total"));
    keep(COUNT);
    assertEquals(rowOf(Term.integer(2)), kept(COUNT));
  }

  @Test
  void upkeepGivesWayToAFillWhenAWriteBearsOnTooManySolutions() {
    String text =
        "SELECT ?name (COUNT(DISTINCT ?r) AS ?n) { ?r :drug ?d . ?d :name ?name } GROUP BY ?name";
    int reports = 140_000;
    federation.write(
        0,
        IntStream.rangeClosed(0, reports)
            .mapToObj(i -> quad(0, "r" + i, "drug", iri(i == 0 ? "rare" : "common")))
            .toList(),
        true,
        true);
    keep(text);

    insert(quad(0, "rare", "name", iri("a")));
    assertEquals(rowOf(iri("a"), Term.integer(1)), kept(text));
    insert(quad(0, "common", "name", iri("a")));
    federation.ask(text);
    assertEquals(1, federation.metric("view_resets_total"));
    keep(text);
    assertEquals(rowOf(iri("a"), Term.integer(reports + 1)), kept(text));
  }

  @Test
  void upkeepOnAStalledStoreLeavesAQueryTimeToUseTheCopy() {
    insert(quad(0, "r", "drug", iri("d")));
    while (!ViewedFederation.isGivenUp(federation.stores.catalog())) {
      insert(quad(0, "r", "drug", iri("d")));
    }
    keep(COUNT);
    insert(quad(0, "s", "drug", iri("d")));
    federation.stores.pause("s0-a");
    federation.stores.pause("s0-b");

    Query query = query(COUNT);
    Query brief =
        new Query(
                query.shape(),
                query.parameters(),
                query.dataset(),
                query.catalog(),
                query.stores(),
                Deadline.afterMillis(5000),
                false,
                true,
                null)
            .on(query.copy());
    assertEquals(rowOf(Term.integer(2)), federation.answer(federation.views, brief).rows());
    assertTrue(brief.deadline().remainingMillis() > 0);
    assertEquals(1, federation.metric("view_resets_total"));
  }

  @Test
  void newRangesOfManyDatesNeedNoFill() {
    SplittableRandom random = new SplittableRandom(1);
    List<Quad> quads = new ArrayList<>();
    for (int report = 0; report < 6000; report++) {
      quads.addAll(report("r" + report, random.nextInt(2000), random));
    }
    federation.write(0, quads, true, true);
    String text =
        "SELECT ?g (COUNT(*) AS ?n) (MIN(?v) AS ?least) (AVG(?v) AS ?mean) (COUNT(DISTINCT ?v) AS ?kinds)"
            + " { ?r :date ?t ; :in ?g ; :value ?v FILTER(?t >= %s && ?t < %s) } GROUP BY ?g";
    federation.ask(text.formatted(day(1), day(2)));
    keep(text.formatted(day(3), day(4)));
    for (int step = 0; step < 60; step++) {
      List<Quad> added = new ArrayList<>();
      for (int i = 0; i < 50; i++) {
        added.addAll(report("new" + step + "-" + i, 2000 + step, random));
      }
      federation.write(0, added, true, false);
      federation.write(0, quads.subList(100 * step, 100 * step + 100), false, false);
      int first = random.nextInt(2000);
      kept(text.formatted(day(first), day(first + 1 + random.nextInt(1500))));
      kept(text.formatted(day(700), day(2030)));
    }
  }

  @Test
  void theLatestRowsOfAnyPeriodAreKeptAndOutlastDeletes() {
    SplittableRandom random = new SplittableRandom(1);
    List<Quad> dates =
        IntStream.range(0, 300).mapToObj(i -> quad(0, "r" + i, "date", day(i / 3))).toList();
    federation.write(0, dates, true, true);
    String text = "SELECT ?r { ?r :date ?t FILTER(?t < %s) } ORDER BY DESC(?t) LIMIT 5";
    federation.ask(text.formatted(day(1)));
    keep(text.formatted(day(50)));
    kept(text.formatted(day(200)));
    for (int last = dates.size(); last > 0; last -= 4) {
      federation.write(0, dates.subList(last - 4, last), false, false);
      insert(quad(0, "late" + last, "date", day(random.nextInt(60))));
      federation.ask(text.formatted(day(200)));
      federation.ask(text.formatted(day(50)));
    }
    assertTrue(federation.metric("view_fills_total") < 15);
  }

  @Test
  void nowIsTheTimeOfEachQuery() throws InterruptedException {
    String text = "SELECT (COUNT(*) AS ?n) { ?r :at ?t FILTER(?t < NOW()) }";
    insert(
        quad(
            0,
            "a",
            "at",
            Term.typed("2001-01-01T00:00:00Z", "http://www.w3.org/2001/XMLSchema#dateTime")));
    keep(text);
    Instant soon = Instant.now().plusMillis(50);
    insert(
        quad(
            0,
            "b",
            "at",
            Term.typed(soon.toString(), "http://www.w3.org/2001/XMLSchema#dateTime")));
    federation.views.tick();
    Thread.sleep(60);
    assertEquals(rowOf(Term.integer(2)), kept(text));
  }

  @Test
  void whatDependsOnChanceOrOnTheOrderOfRowsIsNotKept() {
    insert(quad(0, "r", "drug", iri("d")));
    for (String text :
        List.of(
            "SELECT (COUNT(*) AS ?n) { ?r :drug ?d FILTER(RAND() < 2) }",
            "SELECT (GROUP_CONCAT(?d) AS ?all) { ?r :drug ?d }",
            "SELECT (COUNT(*) AS ?n) { ?a :drug* ?b }")) {
      federation.ask(text);
      assertFalse(federation.ask(text).fromView(), text);
    }
  }

  @Test
  void aViewServesBesideAPathSearchOrALateralButNeverInsideOne() {
    String counts = "{ SELECT ?d (COUNT(*) AS ?n) { ?r :drug ?d } GROUP BY ?d }";
    String search =
        """
        SERVICE <%1$ssearch> { [] <%1$sfindPath> <%1$sallPaths> ; <%1$ssourceNode> ?d ;
          <%1$sdestinationNode> :z ; <%1$sdistanceBinding> ?length }"""
            .formatted("http://www.ontotext.com/path#");
    String first = "LATERAL { SELECT ?d ?e { ?d :next ?e } ORDER BY ?e LIMIT 1 }";
    List<String> beside =
        List.of(
            "SELECT * { " + counts + search + " }",
            "SELECT * { " + counts + "{ ?d :next [] " + first + " } }");
    List<String> inside =
        List.of(
            "SELECT ?d (SUM(?length) AS ?n) { ?r :drug ?d " + search + " } GROUP BY ?d",
            "SELECT ?e (COUNT(*) AS ?n) { ?r :drug ?d " + first + " } GROUP BY ?e",
            "SELECT * { ?d :next [] LATERAL " + counts + " }");
    insert(quad(0, "r", "drug", iri("d")));
    beside.forEach(this::keep);
    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    List<String> nodes = List.of("d", "e", "f", "z");
    int withRows = 0;
    for (int write = 0; write < 40; write++) {
      Quad quad =
          quad(
              random.nextInt(2),
              nodes.get(random.nextInt(nodes.size())),
              random.nextInt(3) == 0 ? "drug" : "next",
              iri(nodes.get(random.nextInt(nodes.size()))));
      federation.write(storeOf(quad), List.of(quad), random.nextInt(3) > 0, false);
      for (String text : beside) {
        ViewedFederation.Answer answer = federation.ask(text);
        assertTrue(answer.fromView(), text);
        withRows += answer.rows().isEmpty() ? 0 : 1;
      }
      inside.forEach(text -> assertFalse(federation.ask(text).fromView(), text));
    }
    assertTrue(withRows > 0);
  }

  @Test
  void aViewIsListedWithTheConstantThatItIsFor() {
    String text =
        "SELECT (COUNT(*) AS ?n) { ?r :drug ?d OPTIONAL { ?r :next ?e FILTER(?e != :z) } }";
    insert(quad(0, "r", "drug", iri("d")));
    for (int round = 0; round < 3; round++) {
      federation.ask(text.replace(":z", ":y"));
      federation.ask(text);
    }
    assertEquals(
        List.of("[" + iri("y") + "]", "[" + iri("z") + "]"),
        federation.views.describe().stream()
            .map(view -> String.valueOf(view.get("constants")))
            .sorted()
            .toList());
  }

  @Test
  void viewsStayWithinTheirMemory() {
    federation.close();
    federation =
        new ViewedFederation(
            folder.resolve("small"),
            new ViewSettings(0, 0, 1, TimeUnit.SECONDS.toNanos(10), 100_000));
    federation.write(
        0,
        IntStream.range(0, 20_000)
            .mapToObj(i -> quad(0, "r" + i % 200, "drug", iri("d" + i / 200)))
            .toList(),
        true,
        true);
    for (int drug = 0; drug < 100; drug++) {
      federation.ask("SELECT ?r (COUNT(*) AS ?n) { ?r :drug :d%d } GROUP BY ?r".formatted(drug));
      federation.views.tick();
      assertTrue(federation.views.bytes() <= 100_000);
    }
    assertTrue(federation.metric("view_partitions") > 1);
    federation.views.shed(Long.MAX_VALUE / 2);
    assertEquals(0, federation.metric("views"));
  }

  @Test
  void aViewThatIsAlwaysFilledInVainIsDropped() {
    federation.close();
    federation =
        new ViewedFederation(folder.resolve("strict"), new ViewSettings(0, 0, 1, 0, 1 << 30));
    insert(quad(0, "r", "drug", iri("d")));
    federation.ask(COUNT);
    federation.ask(COUNT);
    assertEquals(1, federation.metric("views"));
    federation.write(0, List.of(quad(0, "s", "drug", iri("d"))), true, true);
    federation.ask(COUNT);
    for (int load = 0; load < 100 && federation.metric("views") > 0; load++) {
      federation.write(0, List.of(quad(0, "s" + load, "drug", iri("d"))), true, true);
      federation.ask(COUNT);
      federation.views.tick();
    }
    assertEquals(1, federation.metric("views_dropped_total"));
    assertFalse(federation.ask(COUNT).fromView());
  }

  /** This view begins with as much credit as earlier savings can give one. */
  @Test
  void aViewThatTakesLongerToBringUpToDateThanItsQueryToRunIsSoonLeftOut() {
    String text = "SELECT (COUNT(*) AS ?n) { ?r :drug :d ; :value ?v }";
    insert(quad(0, "r", "drug", iri("d")), quad(0, "r", "value", Term.integer(0)));
    keep(text);
    federation.olderVersionNanos = TimeUnit.MILLISECONDS.toNanos(20);
    int rounds = 40;
    int fromView = 0;
    for (int round = 0; round < rounds; round++) {
      Term value = Term.integer(round);
      insert(
          IntStream.range(0, 200)
              .mapToObj(i -> quad(0, "other" + i, "value", value))
              .toArray(Quad[]::new));
      fromView += federation.ask(text).fromView() ? 1 : 0;
      federation.views.tick();
    }
    assertTrue(fromView < rounds / 2, fromView + " answers came from the view");
    assertEquals(0, federation.metric("views_dropped_total"), "its credit ran out instead");
  }

  /** As after a cold start or a bulk load. */
  @Test
  void aQueryDoesNotWaitForAFillUntilItsDeadline() {
    String text = askForSum();
    CompletableFuture<Boolean> working = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    CompletableFuture<Boolean> filled =
        run(
            new CpuAccount(),
            text,
            () -> {
              working.complete(true);
              Fiber.await(released);
            });
    working.join();
    Query query = query(text);
    Query hurried =
        new Query(
                query.shape(),
                query.parameters(),
                query.dataset(),
                query.catalog(),
                query.stores(),
                Deadline.afterMillis(900),
                false,
                true,
                null)
            .on(query.copy());
    Throwable failure =
        as(new CpuAccount(), () -> federation.views.awaitOthers(hurried.heldBy(() -> true)))
            .handle((_, thrown) -> thrown)
            .join();
    released.complete(true);
    filled.join();

    assertNotEquals(
        ErrorCode.DEADLINE, failure == null ? null : HindsightException.of(failure).code());
  }

  @Test
  void aFillOutlivesItsQueryIfAnotherWaitsForIt() {
    String text = askForSum();
    CompletableFuture<Boolean> working = new CompletableFuture<>();
    CompletableFuture<Boolean> awaited = new CompletableFuture<>();
    Query first = query(text);
    var loop = federation.stores.loops().next();
    CpuAccount client = new CpuAccount();
    CompletableFuture<Boolean> answered =
        run(
            client,
            text,
            () -> {
              working.complete(true);
              Fiber.await(awaited);
              throw new HindsightException(ErrorCode.DEADLINE, "it has no more time");
            });
    working.join();
    CompletableFuture<Long> usedByItsQuery =
        answered.handleAsync((_, _) -> client.usedNanos(), loop);
    CompletableFuture<Boolean> waited =
        Fiber.start(loop, () -> federation.views.awaitOthers(first));
    var _ = Fiber.start(loop, () -> awaited.complete(true));

    assertFalse(answered.exceptionally(_ -> false).join());
    assertTrue(waited.join());
    federation.views.awaitOthers(first);
    kept(text);
    assertTrue(client.usedNanos() > usedByItsQuery.join(), "its client is charged for the fill");
  }

  @Test
  void aFillInTheBackgroundKeepsThePaceOfTheQueryThatWaitsForIt() {
    insert(quad(0, "r", "drug", iri("d")));
    federation.ask(COUNT);
    Supplier<Boolean> waits =
        () -> {
          Fiber.endWithin(TimeUnit.MINUTES.toNanos(1));
          federation.views.awaitOthers(query(COUNT));
          return federation.views.awaitOthers(query(COUNT))
              && Fiber.pace().equals(federation.readerPace);
        };
    assertTrue(as(new CpuAccount(), waits).join());
  }

  @Test
  void aQueryMayBeRefusedBeforeItWaitsForAFillWhichGoesOn() {
    insert(quad(0, "r", "drug", iri("d")));
    federation.ask(COUNT);
    Congestion late =
        new Congestion() {
          @Override
          public boolean mayRefuse() {
            return true;
          }

          @Override
          public void followsSlowWork() {
            throw new Refusal("slow work is late");
          }
        };
    Supplier<Boolean> comes = () -> federation.views.awaitOthers(query(COUNT).heldBy(late));

    assertFalse(as(new CpuAccount(), comes).join());
    Throwable failure = as(new CpuAccount(), comes).handle((_, thrown) -> thrown).join();

    assertEquals("slow work is late", failure.getMessage());
    var _ = as(new CpuAccount(), () -> federation.views.awaitOthers(query(COUNT))).join();
    assertEquals(rowOf(Term.integer(1)), kept(COUNT));
  }

  @Test
  void queriesThatAreAllRefusedGetTheirPartitionAtTheirClientsCost() {
    insert(quad(0, "r", "drug", iri("d")));
    federation.ask(COUNT);
    CpuAccount client = new CpuAccount();

    assertFalse(as(client, () -> federation.views.awaitOthers(query(COUNT))).join());
    assertTrue(as(client, () -> federation.views.awaitOthers(query(COUNT))).join());

    assertEquals(rowOf(Term.integer(1)), kept(COUNT));
    // A fiber wakes its waiters within its last step, and is charged only once that is over.
    federation.stores.loops().forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    assertTrue(
        (double) client.usedNanos() / 1e9
            >= federation.views.metrics().get(FILL_SECONDS).doubleValue());
  }

  @Test
  void nobodyElseWaitsForTheFillOfAClientThatIsPastItsLimit() {
    String text = askForSum();
    CpuAccount limited = new CpuAccount();
    limited.limitTo(1);
    CompletableFuture<Boolean> working = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    CompletableFuture<Boolean> slow =
        run(
            limited,
            text,
            () -> {
              Fiber.charge(TimeUnit.MINUTES.toNanos(10));
              working.complete(true);
              Fiber.await(released);
            });
    working.join();

    assertFalse(as(new CpuAccount(), () -> federation.views.awaitOthers(query(text))).join());
    assertTrue(federation.ask(text).fromView());
    limited.limitTo(Double.POSITIVE_INFINITY);
    released.complete(true);
    assertTrue(slow.join());
    kept(text);
  }

  @Test
  void aViewIsNotBlamedForAQueryThatRunsOutOfTime() {
    federation.close();
    federation =
        new ViewedFederation(folder.resolve("strict"), new ViewSettings(0, 0, 1, 0, 1 << 30));
    String text = askForSum();
    Runnable timeOut =
        () -> {
          Fiber.pass();
          throw new HindsightException(ErrorCode.DEADLINE, "it has no more time");
        };

    assertFalse(run(new CpuAccount(), text, timeOut).exceptionally(_ -> false).join());
    federation.views.tick();

    assertEquals(0, federation.metric("views_dropped_total"));
    assertTrue(federation.ask(text).fromView());
  }

  @Test
  void aPartitionThatIsTooLargeLeavesTheOthers() {
    federation.close();
    federation =
        new ViewedFederation(
            folder.resolve("small"),
            new ViewSettings(0, 0, 1, TimeUnit.SECONDS.toNanos(10), 1_000_000));
    List<Quad> quads = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      quads.add(quad(0, "r" + i, "drug", iri("common")));
      quads.add(quad(0, "r" + i, "value", Term.integer(i)));
      quads.add(quad(0, "r0", "tag", Term.integer(i)));
      quads.add(quad(0, "r" + i, "tag", Term.integer(0)));
      quads.add(quad(0, "r0", "value", Term.integer(i)));
    }
    quads.add(quad(0, "r1", "drug", iri("rare")));
    quads.add(quad(0, "r2", "drug", iri("other")));
    federation.write(0, quads, true, true);
    String text =
        "SELECT ?v ?t (COUNT(*) AS ?n) { ?r :drug :%s ; :value ?v ; :tag ?t } GROUP BY ?v ?t";
    federation.ask(text.formatted("other"));
    keep(text.formatted("rare"));

    assertFalse(federation.ask(text.formatted("common")).fromView());
    federation.views.tick();

    kept(text.formatted("rare"));
  }

  @Test
  void aNarrowFilterDoesNotWaitForAllOfItsPartition() {
    String text = askWithANarrowFilter();

    assertFalse(federation.ask(text.formatted(2)).fromView());

    while (federation.metric("view_partitions") == 0) {
      as(new CpuAccount(), () -> federation.views.awaitOthers(query(text.formatted(3)))).join();
    }
    kept(text.formatted(3));
  }

  @Test
  void aFillThatIsGivenUpCountsAgainstItsViewAndIsNotRepeatedUnasked() {
    federation.close();
    federation =
        new ViewedFederation(folder.resolve("strict"), new ViewSettings(0, 0, 1, 0, 1 << 30));
    String text = askWithANarrowFilter();

    federation.ask(text.formatted(2));
    assertFalse(
        as(new CpuAccount(), () -> federation.views.awaitOthers(query(text.formatted(3)))).join());
    federation.views.tick();

    assertEquals(1, federation.metric("views_dropped_total"));
  }

  private String askWithANarrowFilter() {
    federation.write(
        0,
        IntStream.range(0, 1000)
            .boxed()
            .flatMap(
                i ->
                    Stream.of(
                        quad(0, "r" + i, "value", Term.integer(i)),
                        quad(0, "r" + i, "in", iri("g"))))
            .toList(),
        true,
        true);
    String text =
        "SELECT (SUM(?w) AS ?n) { ?r :value ?v ; :in ?g . ?s :in ?g ; :value ?w FILTER(?v < %d) }";
    federation.ask(text.formatted(1));
    return text;
  }

  private String askForSum() {
    federation.write(
        0,
        IntStream.range(0, 50_000)
            .mapToObj(i -> quad(0, "r" + i, "value", Term.integer(i % 7)))
            .toList(),
        true,
        true);
    String text = "SELECT (SUM(?v + 1) AS ?sum) { ?r :value ?v }";
    federation.ask(text);
    return text;
  }

  private Query query(String text) {
    return federation.query(text, federation.stores.catalog(), Query.ALL_STORES);
  }

  /** Runs a query that does something whenever it says that it is at work. */
  private CompletableFuture<Boolean> run(CpuAccount client, String text, Runnable atWork) {
    Congestion congestion =
        new Congestion() {
          @Override
          public boolean mayRefuse() {
            return false;
          }

          @Override
          public boolean worked(long remoteNanos) {
            atWork.run();
            return false;
          }
        };
    return as(
        client,
        () -> {
          federation.views.run(query(text).heldBy(congestion), ResultSink.DISCARD);
          return true;
        });
  }

  private CompletableFuture<Boolean> as(CpuAccount client, Supplier<Boolean> work) {
    return Fiber.start(
        federation.stores.loops().next(),
        () -> {
          Fiber.join(new ClientShare(client));
          return work.get();
        });
  }

  private static List<Quad> report(String name, int day, SplittableRandom random) {
    return List.of(
        quad(0, name, "date", day(day)),
        quad(0, name, "in", iri("g" + random.nextInt(3))),
        quad(0, name, "value", Term.integer(random.nextInt(500))));
  }

  private static Term day(int number) {
    return Term.typed(
        LocalDate.ofEpochDay(18_000L + number).toString(), "http://www.w3.org/2001/XMLSchema#date");
  }

  private static List<List<Term>> rowOf(Term... cells) {
    return List.of(List.of(cells));
  }

  private void insert(Quad... quads) {
    federation.write(storeOf(quads[0]), List.of(quads), true, false);
  }

  private void delete(Quad... quads) {
    federation.write(storeOf(quads[0]), List.of(quads), false, false);
  }

  private static int storeOf(Quad quad) {
    return quad.graph().text().endsWith("0") ? 0 : 1;
  }

  private void keep(String text) {
    federation.ask(text);
    assertTrue(federation.ask(text).fromView());
  }

  private List<List<Term>> kept(String text) {
    long fills = federation.metric("view_fills_total");
    ViewedFederation.Answer answer = federation.ask(text);
    assertTrue(answer.fromView());
    assertEquals(fills, federation.metric("view_fills_total"));
    return answer.rows();
  }
}
