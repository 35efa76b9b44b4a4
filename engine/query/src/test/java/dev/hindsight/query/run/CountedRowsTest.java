package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many-to-many joins whose counted work must follow their lists, and not the product of those. */
class CountedRowsTest {
  private static final int NODES = 100;
  private static final int DEGREE = 50;

  /** Listing any of the joins takes over six million rows. */
  private static final long MOST_WORK = 1_500_000;

  private static TestFederation oneShard;
  private static TestFederation spread;

  @BeforeAll
  static void load(@TempDir Path folder) {
    oneShard = new TestFederation(folder.resolve("one"), 1);
    spread = new TestFederation(folder.resolve("spread"), 2, 1);
    for (String predicate : List.of("p", "q", "value")) {
      link(oneShard, 0, predicate);
      link(spread, predicate.equals("q") ? 1 : 0, predicate);
    }
  }

  /** Each node leads to the 50 from itself on, and has their numbers as values. */
  private static void link(TestFederation stores, int store, String predicate) {
    List<Quad> quads = new ArrayList<>();
    for (int from = 0; from < NODES; from++) {
      for (int to = from; to < from + DEGREE; to++) {
        Quad link = TestFederation.quad(store, "n" + from, predicate, "n" + to % NODES);
        quads.add(
            predicate.equals("value")
                ? new Quad(link.subject(), link.predicate(), Term.integer(to % NODES), link.graph())
                : link);
      }
    }
    stores.insert(store, quads);
    stores.flush();
  }

  @AfterAll
  static void close() {
    oneShard.close();
    spread.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      SELECT (COUNT(*) AS ?n) { ?a :p/:q/:p/:q ?e } => 625000000
      SELECT (COUNT(*) AS ?n) { :n0 :p/:q/:p/:q/:p/:q/:p/:q ?e } => 39062500000000
      SELECT (COUNT(*) AS ?n) { ?a :p ?b ; :q ?c . ?b :q ?d . ?c :p ?e } GROUP BY ?a LIMIT 1 => 6250000
      SELECT (SUM(?v) AS ?n) (AVG(?v) AS ?m) { ?a :p/:q/:p/:value ?v } => 30937500000 49.5
      SELECT (SUM(?w) AS ?n) { ?a :p/:q/:p/:value ?v BIND(2 * ?v AS ?w) } => 61875000000
      SELECT (COUNT(DISTINCT ?e) AS ?n) { :n0 :p/:q/:p/:q ?e } => 100
      SELECT DISTINCT ?v { :n0 :p/:q/:p/:q/:value ?v } ORDER BY DESC(?v) LIMIT 1 => 99
      SELECT (COUNT(*) AS ?n) { ?a :p :n0 FILTER NOT EXISTS { ?a :p/:q/:p/:value ?v FILTER(?v < 0) } } => 50
      SELECT (COUNT(?b) AS ?n) { :n0 :p ?a OPTIONAL { ?a :q/:p/:q ?b } } => 6250000
      SELECT (COUNT(*) AS ?n) { ?a :p ?b OPTIONAL { ?b :q ?c . ?c :p ?d } FILTER(!BOUND(?d)) } => 0
      SELECT (COUNT(DISTINCT ?b) AS ?n) (COUNT(DISTINCT ?c) AS ?m) (MAX(?v) AS ?o) (MIN(?w) AS ?r) { :n0 :p ?b ; :q ?c ; :value ?v, ?w } => 50 50 49 0
      SELECT (SUM(?v) AS ?n) (COUNT(DISTINCT ?c) AS ?m) (MAX(?w) AS ?o) { ?a :p :n0 OPTIONAL { ?a :value ?v } OPTIONAL { ?a :q ?c } OPTIONAL { ?a :value ?w } } => 306250000 99 99
      """)
  void workFollowsTheLists(String query, String answer) {
    for (Query asked : List.of(query(oneShard, query), query(spread, query), onCopy(query))) {
      List<RunStats> stats = new ArrayList<>();
      TestFederation stores = asked.catalog() == oneShard.catalog() ? oneShard : spread;
      assertEquals(
          answer, text(stores.select(new QueryEngine(stores, Endpoints.NONE), asked, stats)));
      var work = stats.getFirst().work();
      assertTrue(work.entries() + work.rows() < MOST_WORK, work::toString);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      CONSTRUCT { :n0 :p ?b ; :q ?c ; :value ?v } { :n0 :p ?b ; :q ?c ; :value ?v } => 50
      DESCRIBE ?b ?c { :n0 :p ?b ; :q ?c ; :value ?v } => 50
      CONSTRUCT { [] :p ?b ; :q ?c } { :n0 :p ?b ; :q ?c } => 2500
      CONSTRUCT { ?b :p ?c } { :n0 :p ?b ; :q ?c } => 2500
      """)
  void aGraphGetsOnlyTheSolutionsThatItNeeds(String query, int solutions) {
    assertEquals(
        solutions,
        spread
            .select(new QueryEngine(spread, Endpoints.NONE), onCopy(query), new ArrayList<>())
            .size());
  }

  @Test
  void aCountThatIsTooLargeIsRefusedUnlessItsRowsAreDropped() {
    String walks = ":n0 " + String.join("/", Collections.nCopies(12, ":p")) + " ?e";
    QueryEngine engine = new QueryEngine(spread, Endpoints.NONE);
    Query all = onCopy("SELECT (COUNT(*) AS ?n) { " + walks + " }");
    Query none = onCopy("SELECT (COUNT(*) AS ?n) { " + walks + " FILTER(isBlank(?e)) }");

    assertEquals(
        ErrorCode.LIMIT_EXCEEDED,
        assertThrows(HindsightException.class, () -> spread.select(engine, all, new ArrayList<>()))
            .code());
    assertEquals("0", text(spread.select(engine, none, new ArrayList<>())));
  }

  @Test
  void tablesThatHaveNoRoomOnlyCostTime() {
    QueryEngine.Limits tight =
        new QueryEngine.Limits(64, 64, 1 << 20, 1L << 30, Long.MAX_VALUE, 8_000);
    Query query =
        onCopy(
            "SELECT (SUM(?w) AS ?n) (COUNT(DISTINCT ?c) AS ?m) { ?a :p :n0 ; :q/:value ?v ; :q ?c BIND(2 * ?v AS ?w) }");

    assertEquals(
        text(spread.select(new QueryEngine(spread, Endpoints.NONE), query, new ArrayList<>())),
        text(
            spread.select(
                new QueryEngine(spread, Endpoints.NONE, tight), query, new ArrayList<>())));
  }

  @Test
  void replicasMergeOnlyFromTheThirdLevelOn(@TempDir Path folder) {
    String query = "SELECT (COUNT(*) AS ?n) { :n0 :p/:p/:p ?d }";
    try (TestFederation older = TestFederation.atSecondLevel(folder, 1)) {
      link(older, 0, "p");
      for (TestFederation stores : List.of(older, oneShard)) {
        assertEquals("125000", text(stores.select("PREFIX : <urn:x:> " + query)));
        assertEquals(0, stores.openCursors());
      }
      assertEquals(0, older.timesTaken(Shortcut.LIST_LENGTHS));
      assertTrue(oneShard.timesTaken(Shortcut.LIST_LENGTHS) > 0);
    }
  }

  private static Query query(TestFederation stores, String text) {
    return stores.query(Queries.parse("PREFIX : <urn:x:> " + text, null));
  }

  private static Query onCopy(String text) {
    return query(spread, text).on(spread.copy(Coverage.ALL));
  }

  private static String text(List<List<Term>> rows) {
    return rows.stream().flatMap(List::stream).map(Term::text).collect(Collectors.joining(" "));
  }
}
