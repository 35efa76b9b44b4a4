package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.plan.Work;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose counted work must follow their inputs and answers, and not a product of them. */
class ProductsTest {
  private static final int ITEMS = 3000;
  private static final int PAPERS = 2000;
  private static final int CLASSES = 8420;
  private static final int CHILDREN = 20;
  private static final int WEB = 60_000;

  private static TestFederation oneShard;
  private static TestFederation spread;

  @BeforeAll
  static void load(@TempDir Path folder) {
    List<Quad> quads = new ArrayList<>();
    for (int i = 0; i < ITEMS; i++) {
      quads.add(quad("d" + i, "mass", Term.integer(i)));
      quads.add(quad("d" + i, "code", Term.string("K" + i)));
      quads.add(quad("d" + i, "serial", Term.integer(5_000_000_000_000L + i)));
      quads.add(quad("x" + i, "xref", Term.string("K" + i)));
      quads.add(quad("x" + i, "weight", Term.of(TermKind.FLOAT, i + ".0")));
      quads.add(
          quad("x" + i, "number", Term.of(TermKind.DECIMAL, (5_000_000_000_000L + i) + ".0")));
      quads.add(quad("x" + i, "kind", iri("Entry")));
      quads.add(quad("u" + i % 3, "member", iri("d" + i)));
      quads.add(quad("hub", "link", iri("d" + i)));
      quads.add(quad("d" + i, "link", iri("hub")));
    }
    quads.add(quad("d1", "link", iri("d2")));
    quads.add(quad("single", "member", iri("d1")));
    for (int i = 0; i < WEB; i++) {
      quads.add(quad("n" + i, "to", iri("n" + (2 * i + 1) % WEB)));
      quads.add(quad("n" + i, "to", iri("n" + (7919 * i + 2) % WEB)));
    }
    for (int i = 0; i < PAPERS; i++) {
      quads.add(quad("p" + i, "in", iri("journal" + i % 4)));
      quads.add(quad("p" + i, "cites", iri("p" + (i + 1) % PAPERS)));
      quads.add(quad("p" + i, "cites", iri("p" + (31 * i + 7) % PAPERS)));
      quads.add(quad("p" + i, "follows", iri("p" + (i + 1))));
      quads.add(quad("p" + i, "follows", iri("p" + (i + 2))));
    }
    quads.add(quad("p" + PAPERS / 2, "mentions", iri("drug")));
    for (int i = 1; i <= CLASSES; i++) {
      quads.add(quad("c" + i, "under", iri("c" + (i - 1) / CHILDREN)));
      quads.add(quad("c" + i, "label", Term.string("class " + i)));
    }
    quads.add(quad("island", "to", iri("beach")));
    oneShard = new TestFederation(folder.resolve("one"), 1);
    oneShard.insert(0, quads);
    oneShard.flush();
    spread = new TestFederation(folder.resolve("spread"), 2, 1);
    spread.insert(0, quads.stream().filter(quad -> !isInSecondStore(quad)).toList());
    spread.insert(
        1,
        quads.stream()
            .filter(ProductsTest::isInSecondStore)
            .map(
                it -> new Quad(it.subject(), it.predicate(), it.object(), Term.iri("urn:store:s1")))
            .toList());
    spread.flush();
    Degrees star = new Degrees(ITEMS + 1, (double) ITEMS * ITEMS + ITEMS, Map.of());
    spread.count(0, iri("link"), new Counts(2 * ITEMS, star, star));
    // Inserts tell nothing of degrees, so far larger counts outweigh theirs.
    long many = 100L * CLASSES;
    Degrees unique = new Degrees(many, (double) many, Map.of());
    Degrees parents = new Degrees(many / CHILDREN, (double) many * CHILDREN, Map.of());
    for (TestFederation federation : List.of(oneShard, spread)) {
      federation.count(0, iri("under"), new Counts(many, unique, parents));
      federation.count(0, iri("label"), new Counts(many, unique, unique));
    }
  }

  @AfterAll
  static void close() {
    oneShard.close();
    spread.close();
  }

  private static boolean isInSecondStore(Quad quad) {
    return quad.subject().text().startsWith("urn:x:x1");
  }

  private static Term iri(String name) {
    return Term.iri("urn:x:" + name);
  }

  private static Quad quad(String subject, String predicate, Term object) {
    return new Quad(iri(subject), iri(predicate), object, Term.iri("urn:store:s0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      ?s :mass ?m FILTER NOT EXISTS { ?t :mass ?n FILTER(?n > ?m) } => 1
      ?s :mass ?m OPTIONAL { ?t :mass ?n FILTER(?n > ?m) } FILTER(!BOUND(?t)) => 1
      ?s :mass ?m FILTER NOT EXISTS { ?t :code ?c ; :mass ?n FILTER(?n < ?m) } => 1
      ?s :code ?m FILTER(EXISTS { ?t :xref ?n FILTER(?n > ?m) } || ?s = :none) => 2999
      ?u :member ?x FILTER EXISTS { ?u :member ?y FILTER(?x != ?y) } => 3000
      ?u :member ?x FILTER EXISTS { ?u :member ?y . ?y :mass ?m FILTER(?x != ?y && ?m > 5) } => 3000
      ?s :mass ?m FILTER NOT EXISTS { { ?t :mass ?n } UNION { ?t :weight ?n } FILTER(?n > ?m) } => 1
      ?s :mass ?m FILTER NOT EXISTS { { ?t :mass ?n FILTER(?n > ?m) } UNION { ?s :kind ?k } } => 1
      ?s :mass ?m FILTER NOT EXISTS { GRAPH ?g { ?t :mass ?n } FILTER(?n > ?m) } => 1
      """)
  void existsStopsAtEachRowsFirstMatch(String pattern, int rows) {
    assertWork("SELECT * { " + pattern + " }", rows, 500 * ITEMS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          VALUES ?e { :n1 :n2 } { SELECT (?s AS ?e) (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?s } => 2
          VALUES ?e { :n1 :n2 } { SELECT ?e (COUNT(*) AS ?n) { ?s :to ?o } GROUP BY (?s AS ?e) } => 2
          VALUES ?e { :island } { ?s ?p ?m BIND(?s AS ?e) } UNION { ?m ?p ?o BIND(?o AS ?e) } => 1
          :d7 :link ?h . ?e :mass 7 OPTIONAL { SELECT DISTINCT (?s AS ?e) ?c { ?s :code ?c } } => 1
          { SELECT (?s AS ?e) ?o { ?s :to ?o } } FILTER(?e = :n1) => 2
          ?s ?p ?o FILTER(?s = :island || ?o = :beach) => 1
          ?s :to ?o FILTER(?s IN (:island, :n1) || ?o IN (:beach, :none)) => 3
          VALUES ?x { :beach } ?s ?p ?o FILTER(?s = ?x || ?o = ?x) => 1
          :island :to ?x FILTER EXISTS { ?s :to ?o FILTER(?s = ?x || ?o = ?x) } => 1
          ?x :xref ?c ; :weight ?w FILTER(?c = 'K5' || ?x = :x6 && ?w > 1) => 2
          ?s ?p ?o FILTER(STR(?s) = 'urn:x:island') => 1
          ?s :to ?o BIND(STR(?s) AS ?t) FILTER(?t IN ('urn:x:n1', 'n2')) => 2
          VALUES ?t { 'urn:x:n1' 'urn:x:island' } ?s :to ?o FILTER(STR(?s) = ?t) => 3
          """)
  void aKnownValueIsLookedUp(String pattern, int rows) {
    assertWork("SELECT * { " + pattern + " }", rows, ITEMS / 4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          { ?d :code ?a BIND(LCASE(?a) AS ?k) } { ?x :xref ?b BIND(LCASE(?b) AS ?k) } => 3000
          { SELECT ?d (LCASE(?a) AS ?k) { ?d :code ?a } } { SELECT ?x (LCASE(?b) AS ?k) { ?x :xref ?b } } => 3000
          ?d :code ?k OPTIONAL { ?x :xref ?b BIND(UCASE(?b) AS ?k) } => 3000
          ?d :mass ?k { ?x :xref ?b BIND(IF(STRLEN(?b) < 3, 5, ?none) AS ?k) FILTER(STRLEN(?b) < 3) } => 10
          { ?d :link ?h ; :code ?a BIND(STR(?a) AS ?k) } { ?h :link ?e . ?e :code ?b BIND(STR(?b) AS ?k) } => 3000
          """)
  void aComputedKeyIsHashed(String pattern, int rows) {
    assertWork("SELECT * { " + pattern + " }", rows, 100 * ITEMS);
  }

  /** A row whose key fails joins every other, so the group must wait until its subject is bound. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ ?p :in ?m BIND(IRI(?m) AS ?k) } ?p :cites ?x",
        "?p :in ?k . ?p :cites ?q . ?q :cites ?x"
      })
  void aKeyThatOftenFailsIsNotJoinedOnAlone(String before) {
    String group = " { ?x :in ?n BIND(IF(STRLEN(STR(?x)) < 11, ?n, ?none) AS ?k) }";
    assertWork("SELECT (COUNT(*) AS ?rows) { " + before + group + " }", 1, 100 * PAPERS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          ?d (GROUP_CONCAT(?e) AS ?all) { %s } GROUP BY ?d ?m ORDER BY DESC(?m)
          ?d (MAX(?m) AS ?most) { %s } GROUP BY ?d ORDER BY DESC(?most)
          DISTINCT ?d ?m ?e { %s } ORDER BY ?m
          ?d ?e { %s } ORDER BY DESC(2 * ?m)
          """)
  void aFirstPageJoinsOnlyItsOwnRows(String query) {
    String rows = "?d :mass ?m OPTIONAL { ?u :member ?d , ?e }";
    assertWork("SELECT " + query.formatted(rows) + " LIMIT 5", 5, 100 * ITEMS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      ASK { :n0 (!(a|^a))+ :n1 } => 1
      ASK { :n0 :to+ :n32767 } => 1
      ASK { :n0 :to* :beach } => 0
      ASK { :island :to* :n0 } => 0
      ASK { :n0 (:to/:to)+ :beach } => 0
      ASK { :n0 (:to|^:to)+ :beach } => 0
      SELECT * { VALUES (?a ?b) { (:n0 :n5) (:n7 :beach) (:island :n9) } ?a :to+ ?b } => 1
      ASK { GRAPH ?g { :n0 :to+ :n5 } } => 1
      SELECT * { VALUES ?a { :n0 :beach } FILTER EXISTS { ?s :to+ ?o } } => 2
      SELECT * { :n0 :to+ ?b } LIMIT 10 => 10
      SELECT * { VALUES ?a { :n0 :beach } FILTER EXISTS { ?a :to+ ?b FILTER(?a != ?b) } } => 1
      """)
  void aPathStopsOnceItsAnswerIsKnown(String query, int rows) {
    assertWork(query, rows, WEB);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      SELECT DISTINCT ?b { ?a :in ?j ; :cites+ ?b } => 2000
      SELECT DISTINCT ?a { ?a :follows+ ?b . ?b :in ?j } => 1999
      SELECT DISTINCT ?b { ?a :follows+ ?b } => 2001
      SELECT DISTINCT ?b { ?a :in :journal0 ; :follows ?c ; :follows* ?b } => 2002
      SELECT ?j (COUNT(DISTINCT ?b) AS ?n) { ?a :in ?j ; :cites+ ?b } GROUP BY ?j => 4
      SELECT DISTINCT ?j { :p0 :cites*/:follows*/:in ?j } => 4
      SELECT DISTINCT ?b { GRAPH ?g { ?a :in :journal1 ; :cites+ ?b } } => 2000
      SELECT DISTINCT ?a { ?a :in :journal0 ; :follows+/:mentions :drug } => 250
      SELECT DISTINCT ?a { ?a :follows+ ?b . ?b :mentions ?m FILTER(?m != :none) } => 1000
      SELECT * { ?a :in ?j FILTER NOT EXISTS { ?a :follows+/:mentions :drug } } => 1000
      SELECT * { ?a :in ?j MINUS { ?a :follows*/:mentions ?m } } => 999
      SELECT * { ?a :in ?j FILTER EXISTS { ?a :follows+ ?b FILTER(STR(?b) = 'urn:x:p9') } } => 9
      SELECT (COUNT(*) AS ?n) { ?a :cites+ ?b } HAVING(COUNT(*) = 4000000) => 1
      SELECT ?a { ?a :in ?j ; :follows+ ?b } GROUP BY ?a HAVING(COUNT(*) > 1000) => 1001
      SELECT ?b { ?a :in ?j ; :follows+ ?b } GROUP BY ?b HAVING(COUNT(?a) > 1000) => 1001
      SELECT * { ?a :cites+ ?a } => 2000
      SELECT * { ?a :follows+ ?a } => 0
      SELECT DISTINCT ?a { ?a :cites/:cites* ?a } => 2000
      SELECT * { ?a :follows/:follows* ?a } => 0
      """)
  void aPathFromManyStartsIsWalkedOnce(String query, int rows) {
    assertWork(query, rows, 100 * PAPERS);
  }

  @Test
  void aJoinThatBringsStartsInManyBatchesWalksOnce() {
    assertWork("SELECT DISTINCT ?b { ?a :to ?c . ?c :to ?d . ?d :to+ ?b }", WEB, 50 * WEB);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      ?x :under+/:under+ :c1 ; :label ?l => 400
      ?x :under*/:under* :c21 ; :label ?l => 41
      :c1 ^:under+ ?m . ?x :under* ?m . ?x :label ?l => 820
      """)
  void twoPathsDownAHierarchyStartFromTheKnownNode(String pattern, int rows) {
    assertWork("SELECT * { " + pattern + " }", rows, 3 * CLASSES);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      :c1 ^:under* ?m . ?m :none* ?x
      VALUES ?k { :c1 } ?m :none* ?x . ?k ^:under* ?m
      ?k :label 'class 1' . ?k ^:under* ?m . ?m :none* ?x
      """)
  void pathsOfNoStepsShareOneCheckThatTheirEndsAreInTheGraph(String pattern) {
    Query query = query(oneShard, "SELECT * { " + pattern + " }").on(oneShard.copy(Coverage.ALL));
    int nodes = 1 + CHILDREN + CHILDREN * CHILDREN;
    long probes = work(oneShard, query, ShapeClass.ON_COPY, nodes).probes();
    assertTrue(probes < 2.5 * nodes, probes + " look-ups");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      ?d :code ?a . ?x :xref ?b FILTER(?a = ?b) => 3000
      ?d :code ?a . ?x :xref ?b FILTER(sameTerm(?b, ?a) && ?d != ?x) => 3000
      ?d :code ?a . ?x :xref ?b FILTER(LCASE(?a) = LCASE(STR(?b))) => 3000
      ?d :code ?a BIND(LCASE(?a) AS ?k) ?x :xref ?b BIND(LCASE(?b) AS ?l) FILTER(?k = ?l) => 3000
      ?d :mass ?a . ?x :weight ?b FILTER(?a = ?b) => 3000
      ?d :serial ?a . ?x :number ?b FILTER(?a = ?b) => 3000
      ?d :mass ?a . ?e :mass ?b FILTER(?a + 1 = ?b) => 2999
      ?d :link :hub ; :code ?a ; :mass ?m . ?x :kind :Entry ; :xref ?b ; :weight ?w FILTER(?a = ?b && ?m = ?w) => 3000
      ?d :code ?a . ?x :xref ?b ; :weight ?w . ?e :mass ?m FILTER(?a = ?b && ?m = ?w) => 3000
      ?d :code ?a ; :mass ?m OPTIONAL { ?x :kind :Entry ; :xref ?b FILTER(?a = ?b) } => 3000
      ?d :mass ?a FILTER NOT EXISTS { ?x :weight ?b FILTER(?b = ?a * 1000) } => 2997
      ?d :code ?a { SELECT ?b (COUNT(*) AS ?n) { ?x :xref ?b } GROUP BY ?b } FILTER(?a = ?b) => 3000
      GRAPH ?g { ?d :code ?a } GRAPH ?h { ?x :xref ?b } FILTER(?a = ?b) => 3000
      GRAPH ?g { ?d :code ?a . ?e :code ?b FILTER(?a = ?b) } => 3000
      """)
  void aFilterOnEqualityIsAJoin(String pattern, int rows) {
    assertWork("SELECT * { " + pattern + " }", rows, 100 * ITEMS);
  }

  @Test
  void aFilterOnEqualityLooksUpAString() {
    assertWork("SELECT * { :d7 :code ?a . ?x :xref ?b FILTER(?a = ?b) }", 1, 100);
  }

  @Test
  void aJoinByValueTakesASideThatDoesNotFitInPieces() {
    QueryEngine small =
        new QueryEngine(
            oneShard,
            Endpoints.NONE,
            new QueryEngine.Limits(256, 256, 100_000, 1L << 30, Long.MAX_VALUE));
    Query query =
        query(oneShard, "SELECT * { ?d :serial ?a . ?x :number ?b FILTER(?a = ?b) }")
            .on(oneShard.copy(Coverage.ALL));
    List<RunStats> stats = new ArrayList<>();
    assertEquals(ITEMS, oneShard.select(small, query, stats).size());
    assertEquals(0, stats.getFirst().work().requests());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      ROWS ?d :code ?k => 3000
      { SELECT ?d ?k { ?d :code ?k } LIMIT 5000 } ROWS => 3000
      ROWS { SELECT ?d ?k { ?d :code ?k } LIMIT 5000 } => 3000
      ?d :code ?k OPTIONAL { ROWS } => 3000
      ?d :code ?k MINUS { ROWS } => 0
      """)
  void rowsThatBindDifferentVariablesAreHashedToo(String pattern, int rows) {
    String table =
        IntStream.range(0, ITEMS)
            .mapToObj(i -> i % 2 == 0 ? "(:d" + i + " UNDEF)" : "(UNDEF 'K" + i + "')")
            .collect(Collectors.joining(" ", "VALUES (?d ?k) {", "}"));
    assertWork("SELECT * { " + pattern.replace("ROWS", table) + " }", rows, 100 * ITEMS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      ?a :link ?b . ?b :link ?c . ?c :link ?a => 3
      ?a :link ?b . ?a :link ?c . ?b :link ?c => 3
      ?a :link ?b . ?b :link ?c . ?c :link ?a FILTER(STR(?a) < STR(?b) && STR(?a) < STR(?c)) => 1
      ?a :link/:link/:link ?a => 3
      GRAPH ?g { ?a :link ?b . ?b :link ?c . ?c :link ?a } => 3
      ?a :link ?b, ?c, ?d . ?b :link ?c, ?d . ?c :link ?d => 0
      ?a :link ?b FILTER EXISTS { ?b :link ?c . ?c :link ?a } => 3
      """)
  void aCycleThroughAHubIsClosedFromItsShortSide(String pattern, int rows) {
    assertWork("SELECT * { " + pattern + " }", rows, 100 * ITEMS);
  }

  @Test
  void anOptionalThatIsAProductForOneBranchOfAUnionWaitsForTheFilters(@TempDir Path folder) {
    try (TestFederation reports = new TestFederation(folder, 1)) {
      List<Quad> quads = new ArrayList<>();
      for (int i = 0; i < ITEMS; i++) {
        quads.add(quad("r" + i, "event", iri("e" + i)));
        quads.add(quad("r" + i, "drug", iri("d" + i)));
        quads.add(quad("d" + i, "name", Term.string("drug " + i)));
        for (int tag = 0; tag < 3; tag++) {
          quads.add(quad("r" + i, "tag", Term.string(tag + "-" + i)));
        }
      }
      reports.insert(0, quads);
      long many = 100L * ITEMS;
      Degrees unique = new Degrees(many, (double) many, Map.of());
      Stream.of("event", "drug", "name")
          .forEach(name -> reports.count(0, iri(name), new Counts(many, unique, unique)));
      Degrees threeEach = new Degrees(many, 9.0 * many, Map.of());
      reports.count(0, iri("tag"), new Counts(3 * many, threeEach, threeEach));
      String text =
          """
          SELECT * { { ?r :event ?e } UNION { ?r :drug ?d } OPTIONAL { ?d :name ?n }
            ?r :tag ?t FILTER(STRLEN(?t) < 3) }""";
      Query query = query(reports, text).on(reports.copy(Coverage.ALL));
      long work = sum(work(reports, query, ShapeClass.ON_COPY, 0));
      assertTrue(work < 100 * ITEMS, "it took " + work);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DISTINCT ?s { ?s :mass ?m OPTIONAL { ?t :mass ?n FILTER(?n < 0 && ?t != ?s) } }",
        "DISTINCT ?s { ?s :mass ?m OPTIONAL { ?t :mass ?n FILTER(?n + ?m < 0) } }",
        "?s (MAX(?m) AS ?most) { ?s :mass ?m LATERAL { OPTIONAL { ?t :mass ?n FILTER(?n + ?m < 0) } } } GROUP BY ?s"
      })
  void anOptionalThatNothingReadsOrCountsIsNotRun(String select) {
    assertWork("SELECT " + select, ITEMS, 100 * ITEMS);
  }

  @Test
  void existsTestsALongListOnceForWhatNoRowCanChange() {
    assertWork(
        "SELECT * { ?s :mass ?m FILTER NOT EXISTS { ?c :under ?t FILTER(isBlank(?t) && ?c != ?s) } }",
        ITEMS,
        100 * ITEMS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          LATERAL { ?p :cites ?q OPTIONAL { ?q :in ?k BIND(UUID() AS ?id) } } => 4000
          LATERAL { SELECT ?p ?id { ?p :cites ?q OPTIONAL { ?q :in ?k BIND(UUID() AS ?id) } } LIMIT 1 } => 2000
          LATERAL { ?p :cites ?q MINUS { ?q :in ?k FILTER(RAND() < 2) } } => 0
          OPTIONAL { ?p :mentions ?m } LATERAL { ?p :cites ?q OPTIONAL { ?q :in ?k BIND(UUID() AS ?id) } FILTER(!BOUND(?m)) } => 3998
          """)
  void aGroupThatDrawsInALateralIsGivenTheValuesThatJoinIt(String pattern, int rows) {
    assertWork("SELECT * { ?p :in ?j " + pattern + " }", rows, 200 * PAPERS);
  }

  private static void assertWork(String text, int rows, long most) {
    Map<String, Long> work = new TreeMap<>();
    work.put("in one shard", sum(work(oneShard, query(oneShard, text), 0, rows)));
    work.put("across shards", sum(work(spread, query(spread, text), 0, rows)));
    work.put(
        "on a copy",
        sum(
            work(
                spread,
                query(spread, text).on(spread.copy(Coverage.ALL)),
                ShapeClass.ON_COPY,
                rows)));
    assertTrue(work.values().stream().allMatch(each -> each <= most), work + " passes " + most);
  }

  private static Query query(TestFederation federation, String text) {
    return federation.query(Queries.parse("PREFIX : <urn:x:> " + text, null));
  }

  private static Work work(TestFederation federation, Query query, long shapeClass, int rows) {
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    PreparedPlan plan =
        new PreparedPlan(
            blocks, Optimizer.choose(blocks, federation.catalog(), shapeClass, Estimates.CATALOG));
    TestFederation.Rows answer = new TestFederation.Rows();
    Work work =
        federation
            .run(
                new QueryEngine(federation, Endpoints.NONE),
                query,
                plan,
                Double.POSITIVE_INFINITY,
                answer)
            .work();
    assertEquals(rows, answer.all.size());
    return work;
  }

  private static long sum(Work work) {
    return work.probes() + work.entries() + work.rows();
  }
}
