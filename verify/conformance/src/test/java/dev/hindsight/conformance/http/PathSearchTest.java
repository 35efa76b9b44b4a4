package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How path search, LATERAL and a text search for a variable are written, and what is refused. */
class PathSearchTest extends OnSmallCluster {
  static final String PREFIXES =
      """
      PREFIX : <urn:> PREFIX path: <http://www.ontotext.com/path#>
      PREFIX text: <http://jena.apache.org/text#>
      """;
  private static final String EDGES =
      "path:startNode ?s ; path:propertyBinding ?p ; path:endNode ?e ;"
          + " path:pathIndex ?i ; path:resultBindingIndex ?k";

  @BeforeEach
  void addDiamond() {
    String data =
        """
        INSERT DATA { GRAPH <urn:store:a> { :a :p :b ; :q :c . :b :p :c }
          GRAPH <urn:store:b> { :b :p :d . :c :p :d . :d :name "Dee" } }""";
    client.update(PREFIXES + data).ok();
  }

  private List<String> rows(String query) {
    return rows(query, "");
  }

  private List<String> rows(String query, String options) {
    String target = "/sparql?format=csv" + options;
    Client.Reply reply = client.send("POST", target, "application/sparql-query", PREFIXES + query);
    return reply.ok().body().replace("urn:", "").lines().skip(1).sorted().toList();
  }

  private static String search(String kind, String settings) {
    return "SERVICE path:search { <urn:path> path:findPath path:%s ; %s }"
        .formatted(kind, settings);
  }

  @Test
  void pathsAreNumberedByLengthAndThenByTheirTerms() {
    String ends = "path:sourceNode :a ; path:destinationNode :d ; " + EDGES;
    List<String> shortest = List.of("0,0,a,p,b", "0,1,b,p,d", "1,0,a,q,c", "1,1,c,p,d");
    String select = "SELECT ?i ?k ?s ?p ?e { %s }";
    assertEquals(shortest, rows(select.formatted(search("shortestPath", ends))));
    List<String> all = rows(select.formatted(search("allPaths", ends)));
    assertEquals(shortest, all.subList(0, 4));
    assertEquals(List.of("2,0,a,p,b", "2,1,b,p,c", "2,2,c,p,d"), all.subList(4, all.size()));
    assertEquals(
        List.of("0,0,a,p,b", "0,1,b,p,d"),
        rows(
            select.formatted(search("shortestPath", ends + " . SERVICE <urn:path> { ?s :p ?e }"))));
  }

  @Test
  void anEdgeThatIsWalkedBackwardsKeepsItsStartAndEnd() {
    String settings = "path:sourceNode :c ; path:destinationNode :a ; " + EDGES;
    assertEquals(
        List.of(), rows("SELECT ?s ?e { %s }".formatted(search("shortestPath", settings))));
    assertEquals(
        List.of("a,c"),
        rows(
            "SELECT ?s ?e { %s }"
                .formatted(search("shortestPath", settings + " ; path:bidirectional true"))));
  }

  /** The last of these only labels the ends, which therefore stay open and share their numbers. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{ VALUES ?to { :d } %s }                | 0 1",
        "{ %s VALUES ?to { :d } }                | 0 1",
        "{ %s } VALUES ?to { :d }                | 0 1",
        "{ BIND(IRI('urn:d') AS ?to) %s }        | 0 1",
        "{ ?to :name ?name OPTIONAL { %s } }     | 0 1",
        "{ ?to :name ?name { %s FILTER(?e != ?to) } } | 0 1",
        "{ %s ?to :name 'Dee' }                  | 0 1",
        "{ %s { VALUES ?to { :d } } }            | 0 1",
        "{ %s OPTIONAL { ?e :name ?n } VALUES ?to { :d } } | 0 1",
        "{ %s BIND(1 AS ?one) GRAPH ?g { ?to :name 'Dee' } } | 0 1",
        "{ %s VALUES ?n { 'Dee' } ?to :name ?n } | 0 1",
        "{ ?to :name ?n { SELECT DISTINCT ?to ?i { %s } } } | 0 1",
        "{ ?to :name ?n { SELECT ?to ?i { %s } GROUP BY ?to ?i } } | 0 1",
        "{ ?to :name ?n { SELECT ?to ?i { %s } LIMIT 100 } } | 0 1",
        "{ ?to :name ?n { %s BIND(RAND() AS ?r) } } | 0 1",
        "{ %s ?to :name ?name }                  | 2 3"
      })
  void anEndIsGivenByWhatChoosesIt(String where, String numbers) {
    String search =
        search("shortestPath", "path:sourceNode :a ; path:destinationNode ?to ; " + EDGES);
    assertEquals(
        List.of(numbers.split(" ")), rows("SELECT DISTINCT ?i " + where.formatted(search)));
  }

  @Test
  void aParameterGivesAnEndAsItsTermWould() {
    String search =
        search("shortestPath", "path:sourceNode ?from ; path:destinationNode ?to ; " + EDGES);
    assertEquals(
        List.of("0", "1"),
        rows(
            "SELECT DISTINCT ?i { %s ?from :q $c . ?to :name $name }".formatted(search),
            "&$c=%3Curn:c%3E&$name=%22Dee%22"));
  }

  /** Each is asked of the stores, and then often enough for other plans to be tried. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "?x ?n { ?x :q :c { SELECT ?x (COUNT(*) AS ?n) { PATHS } GROUP BY ?x } } | a,3",
        "?to { ?x :q :c { SELECT DISTINCT ?x ?to { PATHS } } } | b c d",
        "?x ?to { VALUES ?x { :a :c } { SELECT * { PATHS } ORDER BY ?to LIMIT 1 } } | a,b c,d",
        "?w ?n { WORDS { SELECT ?w (COUNT(*) AS ?n) { FIND } GROUP BY ?w } } | dee,1",
        "?s { WORDS { SELECT DISTINCT ?w ?s { FIND } } } | d",
        "?s { { SELECT DISTINCT ?w ?s { { FIND } UNION { ?s :q ?w } } } WORDS } | d",
        "?s ?n { WORDS { FIND BIND(STRLEN(?w) AS ?n) } } | d,3",
        "?s { WORDS { FIND FILTER(STRLEN(?w) = 3) } } | d",
        "?s { WORDS { FIND BIND(UUID() AS ?u) } } | d",
        "?s { :d :name ?w . (?s ?score ?w) text:query (:name ?w) } | d",
        "?w { WORDS { SELECT ?w { VALUES ?t { 'dee' 'dee dum' } BIND(STR(?t) AS ?w) FIND } ORDER BY DESC(?w) LIMIT 1 } } |",
        "?s { WORDS OPTIONAL { :a :q ?x OPTIONAL { FIND } } FILTER(BOUND(?s)) } | d",
        "?s { WORDS GRAPH ?g { :c :p ?x OPTIONAL { FIND } } FILTER(BOUND(?s)) } | d",
        "?w { WORDS OPTIONAL { :c :p ?s MINUS { FIND } } FILTER(BOUND(?s)) } | none",
        "?s { WORDS { :c :p ?s FILTER EXISTS { FIND } } UNION { ?s a :None } } | d",
        "?s { :c :p ?x OPTIONAL { FIND } } VALUES ?w { 'dee' } | d",
        "?s { :c :p ?s FILTER EXISTS { FIND } } VALUES ?w { 'dee' } | d",
        "?s { VALUES ?t { 'DEE' } BIND(LCASE(?t) AS ?w) { FIND FILTER(STRLEN(?w) = 3) } } | d",
        "?to { [] :p ?to { SELECT ?to { VALUES ?x { :a } PATHS } ORDER BY ?to LIMIT 1 } } | b",
        "?to { [] :p ?to { SELECT ?to { FROM_A } ORDER BY ?to LIMIT 1 } } | b",
        "?to { VALUES ?to { :b :c } MINUS { SELECT ?to { FROM_A } ORDER BY ?to LIMIT 1 } } | c",
        "?to { ?x :q :c . [] :p ?to { SELECT ?x ?to { PATHS } ORDER BY ?to LIMIT 1 } } | b",
        "?g ?s { GRAPH ?g { WORDS FIND ?s :p* :d } } | store:b,d",
        "?g ?to { GRAPH ?g { ?x :p* :d PATHS } } | store:b,d store:b,d",
        "?g ?to { GRAPH ?g { ?x :p* :d { PATHS } UNION { PATHS FILTER(false) } } } | store:b,d store:b,d",
        "?s { ?s :name [] FILTER EXISTS { GRAPH ?g { WORDS FIND ?s :p* :d } } } | d",
      })
  void aSearchGetsItsValuesWhereverItStands(String query, String expected) {
    String text =
        "SELECT "
            + query
                .replace(
                    "PATHS",
                    search(
                        "distance",
                        "path:sourceNode ?x ; path:destinationNode ?to ; path:startNode ?a ; path:endNode ?b . ?a :p|:q ?b"))
                .replace(
                    "FROM_A", search("distance", "path:sourceNode :a ; path:destinationNode ?to"))
                .replace("WORDS", "VALUES ?w { 'dee' 'none' }")
                .replace("FIND", "?s text:query (:name ?w) .");
    for (String options : List.of("&copies=off", "&planner=baseline", "", "", "")) {
      assertEquals(
          expected == null ? "" : expected, String.join(" ", rows(text, options + "&cache=off")));
    }
  }

  @Test
  void aRecurringSearchTakesNewConstantsAndParameters() {
    String distance =
        "SELECT ?n { VALUES ?to { %s } "
            + search(
                "distance",
                "path:sourceNode %s ; path:destinationNode ?to ; path:distanceBinding ?n")
            + " }";
    for (int round = 0; round < 4; round++) {
      assertEquals(List.of("2"), rows(distance.formatted(":d", ":a")));
      assertEquals(List.of("1"), rows(distance.formatted(":c", ":a")));
      assertEquals(List.of("1"), rows(distance.formatted(":d", ":b")));
      for (int most = 1; most <= 2; most++) {
        String query = PREFIXES + distance.formatted(":d", "$from ; path:maxPathLength $most");
        Client.Reply reply =
            client.get(
                "/sparql?format=csv&$from=%3Curn:a%3E&$most="
                    + Client.encode("\"" + most + "\"^^<http://www.w3.org/2001/XMLSchema#integer>")
                    + "&query="
                    + Client.encode(query));
        assertEquals(most, reply.ok().body().lines().count());
      }
    }
  }

  @Test
  void anUpdateSearchesWhatItHasJustWritten() {
    String search =
        search(
            "distance", "path:sourceNode :a ; path:destinationNode :z ; path:distanceBinding ?n");
    client
        .update(
            PREFIXES + "INSERT DATA { :d :p :z } ; INSERT { :a :far ?n } WHERE { " + search + " }")
        .ok();
    assertEquals(List.of("3"), rows("SELECT ?n { :a :far ?n }"));
  }

  /** Each of twenty stages has two edges. */
  @Test
  void tooManyPathsAreAnErrorEvenUnderALimit() {
    load(
        "a",
        IntStream.range(0, 40)
            .mapToObj(i -> "<urn:n%d> <urn:e%d> <urn:n%d> .\n".formatted(i / 2, i % 2, i / 2 + 1))
            .collect(Collectors.joining()));
    String settings =
        "path:sourceNode :n0 ; path:destinationNode :n20 ; path:maxPathLength -1 ; path:distanceBinding ?n";
    Client.Reply reply =
        client.query(PREFIXES + "SELECT * { " + search("shortestPath", settings) + " } LIMIT 1");
    assertEquals("400 LIMIT_EXCEEDED", reply.problem());
    assertEquals(List.of("20"), rows("SELECT ?n { " + search("distance", settings) + " }"));
  }

  /** Links each of the nodes n0, n1 and so on to all of them. */
  private void addClique(int size) {
    load(
        "a",
        IntStream.range(0, size * size)
            .mapToObj(i -> "<urn:n%d> <urn:p> <urn:n%d> .\n".formatted(i / size, i % size))
            .collect(Collectors.joining()));
  }

  /** The only way out of the clique is the node by which a path has entered it. */
  @ParameterizedTest
  @CsvSource({"-1", "25"})
  void aRegionWithNoWayOutIsNotTriedInEveryOrder(int most) {
    addClique(30);
    client.update(PREFIXES + "INSERT DATA { GRAPH <urn:store:a> { :x :p :n0 . :n0 :p :y } }").ok();
    String ends = "path:sourceNode :x ; path:destinationNode :y ; path:maxPathLength " + most;
    assertEquals(
        List.of("n0,y", "x,n0"),
        rows("SELECT ?s ?e { %s }".formatted(search("allPaths", ends + " ; " + EDGES))));
  }

  /** A million of the longest paths would not fit in memory. */
  @Test
  void tooManyPathsAreNoticedAmongTheShortOnes() {
    addClique(400);
    String ends = "path:sourceNode :n0 ; path:destinationNode :n99 ; path:maxPathLength -1";
    assertEquals(
        "400 LIMIT_EXCEEDED",
        client.query(PREFIXES + "SELECT * { " + search("allPaths", ends) + " }").problem());
  }

  private void assertEveryOtherNodeIsTwoStepsAway(int most) {
    addClique(12);
    String settings =
        "path:sourceNode :n0 ; path:destinationNode ?to ; path:distanceBinding ?n ;"
            + " path:minPathLength 2 ; path:maxPathLength ";
    assertEquals(
        IntStream.range(1, 12).mapToObj(node -> "n" + node + ",2").sorted().toList(),
        rows("SELECT ?to ?n { %s }".formatted(search("distance", settings + most))));
  }

  @Test
  void aLeastLengthPassesOverShorterPathsToAnOpenEnd() {
    assertEveryOtherNodeIsTwoStepsAway(3);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void andListsNoLongerOnes() {
    assertEveryOtherNodeIsTwoStepsAway(8);
  }

  /** Both ends have levels that are too large to be read at the first try. */
  @Test
  void aSearchBetweenTwoHubsFindsEveryPath() {
    load(
        "a",
        IntStream.range(0, 40_000)
            .mapToObj(
                i ->
                    "<urn:x> <urn:p> <urn:m%d> .\n<urn:m%d> <urn:p> <urn:y> .\n"
                        .formatted(i, 2 * i))
            .collect(Collectors.joining()));
    String search =
        search("shortestPath", "path:sourceNode :x ; path:destinationNode :y ; " + EDGES);
    assertEquals(
        List.of("40000,19999"), rows("SELECT (COUNT(*) AS ?n) (MAX(?i) AS ?m) { " + search + " }"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cycle    | path:sourceNode :a | path:findPath with",
        "allPaths | path:sourceNode ?x ; path:destinationNode ?y | that an earlier pattern binds",
        "allPaths | path:sourceNode :a ; path:maxLength 3 | no setting path:maxLength",
        "allPaths | path:sourceNode :a, :b | path:sourceNode twice",
        "allPaths | path:sourceNode :a ; path:maxPathLength 2.5 | a whole number",
        "allPaths | path:sourceNode :a ; path:maxPathLength ?n | a constant",
        "allPaths | path:sourceNode :a ; path:minPathLength 9 | which is 8",
        "allPaths | path:sourceNode :a ; path:bidirectional 'yes' | true or false",
        "allPaths | path:sourceNode :a ; path:pathIndex 0 | a variable for path:pathIndex",
        "allPaths | path:sourceNode :a ; path:pathIndex ?i ; path:endNode ?i | a variable of its own",
        "allPaths | path:sourceNode :a ; path:resultBinding ?edge | RDF-star",
        "allPaths | path:sourceNode :a ; path:exportBinding ?x | no edge pattern",
        "allPaths | path:sourceNode :a . ?s :p ?e | needs path:startNode and path:endNode",
        "allPaths | path:sourceNode :a ; EDGES . ?s :p ?o | binds both ?s and ?e",
        "allPaths | path:sourceNode :a ; EDGES ; path:exportBinding ?x . ?s :p ?e | exports ?x",
        "allPaths | path:sourceNode :a ; EDGES . SERVICE <http://other.invalid/> { ?s :p ?e } | SERVICE <http://other.invalid/>",
        "allPaths | path:sourceNode :a ; EDGES . ?s :p ?e SERVICE SILENT ?x { ?s :q ?e } | SERVICE ?x",
        "allPaths | path:sourceNode :a ; path:destinationNode ?to . ?to a :Disease | cannot see ?to",
        "allPaths | path:sourceNode :a ; EDGES . ?s :p ?e FILTER(?i = 0) | cannot see ?i",
        "allPaths | path:sourceNode ?x ; path:destinationNode :d ; EDGES . VALUES ?x { :a } ?s :p ?e | cannot see ?x",
        "allPaths | path:sourceNode ?x ; path:destinationNode :d ; EDGES . SERVICE <urn:path> { VALUES ?x { :a } ?s :p ?e } | cannot see ?x",
        "allPaths | path:sourceNode :a ; EDGES . SERVICE <urn:path> { ?s :p ?e FILTER(?k < 2) } | cannot see ?k",
        "allPaths | path:sourceNode :a ; EDGES . ?s :p ?e { <urn:path> path:maxPathLength 1 } | a setting inside",
        "allPaths | path:sourceNode :a ; EDGES . ?s :p ?e FILTER(RAND() < 0.5) | the same each time"
      })
  void aMalformedSearchIsRefusedWithItsReason(String kind, String settings, String reason) {
    assertRefused("SELECT * { " + search(kind, settings.replace("EDGES", EDGES)) + " }", reason);
  }

  @Test
  void tooManySearchesAndAnotherEnginesGraphAreRefused() {
    String one = search("distance", "path:sourceNode :a ; path:destinationNode :d");
    assertEquals(List.of("1"), rows("SELECT (COUNT(*) AS ?n) { " + one.repeat(32) + " }"));
    assertRefused("ASK { " + one.repeat(33) + " }", "more than 32 path searches");
    String edge = " . GRAPH <urn:x-arq:UnionGraph> { ?s :p ?e }";
    assertRefused(
        "ASK { " + search("allPaths", "path:sourceNode :a ; " + EDGES + edge) + " }",
        "urn:x-arq:UnionGraph");
  }

  @Test
  void bothFollowEntailedEdgesAndLinkedIds() {
    String data =
        """
        INSERT DATA { GRAPH <urn:store:b> {
          :q <http://www.w3.org/2000/01/rdf-schema#subPropertyOf> :p .
          :z <http://www.w3.org/2002/07/owl#sameAs> :d . :z :p :end } }""";
    client.update(PREFIXES + data).ok();
    String paths =
        "SELECT ?i ?s ?e { %s }"
            .formatted(
                search(
                    "shortestPath",
                    "path:sourceNode :a ; path:destinationNode :end ; " + EDGES + " . ?s :p ?e"));
    String last =
        "SELECT ?s ?o { VALUES ?s { :a :z } LATERAL { SELECT * { ?s :p ?o } ORDER BY DESC(?o) LIMIT 1 } }";
    assertEquals(List.of(), rows(paths));
    for (String copies : List.of("", "&copies=off")) {
      String way = "&reasoning=true&sameAs=urn:store:b" + copies;
      assertEquals(
          List.of("0,a,b", "0,b,d", "0,d,end", "1,a,c", "1,c,d", "1,d,end"), rows(paths, way));
      assertEquals(List.of("a,c", "d,end"), rows(last, way));
    }
  }

  private void assertRefused(String query, String reason) {
    Client.Reply reply = client.query(PREFIXES + query);
    assertEquals(400, reply.status(), reply.body());
    assertTrue(reply.json().get("detail").asText().contains(reason), reply.body());
  }

  @Test
  void aLateralSubquerySeesOnlyTheVariablesThatItSelects() {
    String query =
        "SELECT ?s ?o { VALUES ?s { :a :b } lateral { SELECT %s { ?s :p ?o } ORDER BY DESC(?o) LIMIT 1 } }";
    assertEquals(List.of("a,b", "b,d"), rows(query.formatted("?s ?o")));
    assertEquals(List.of("a,d", "b,d"), rows(query.formatted("?o")));
  }

  @ParameterizedTest
  @CsvSource({
    "BIND(1 AS ?o)",
    "VALUES ?o { 1 }",
    "{ ?s :q ?x } UNION { BIND(1 AS ?o) }",
    "SELECT (1 AS ?o) {}",
    "SELECT * { OPTIONAL { BIND(1 AS ?o) } }"
  })
  void aLateralMayNotAssignWhatItIsGiven(String right) {
    assertRefused("SELECT * { ?s :p ?o LATERAL { " + right + " } }", "assigns ?o");
  }

  @Test
  void aLateralMayAssignANameThatItDoesNotSelect() {
    assertEquals(
        List.of("c,2"),
        rows(
            "SELECT ?o ?n { :a :q ?o LATERAL { SELECT ?n { BIND(1 AS ?o) BIND(?o + 1 AS ?n) } } }"));
  }

  @Test
  void aTextSearchRunsForEachValueOfItsVariable() {
    load("a", "<urn:x> <urn:name> \"Dee Dum\" .\n<urn:y> <urn:name> \"Dum\" .");
    String names = "VALUES ?w { 'dee' 'dun~1' 'none' UNDEF }";
    String search = "?s text:query (:name ?w 1) .";
    for (String where : List.of(names + search, search + names, names + "{" + search + "}")) {
      assertEquals(List.of("dee,d", "dun~1,y"), rows("SELECT ?w ?s { " + where + " }"));
    }
    assertEquals(
        List.of(",", "dee,d", "dun~1,y", "none,"),
        rows("SELECT ?w ?s { " + names + " OPTIONAL { " + search + " } }"));
    assertEquals(
        List.of("d", "x"), rows("SELECT ?s { :d :name ?w . (?s ?score) text:query (:name ?w) }"));
    assertEquals(
        List.of("x"),
        rows(
            """
            SELECT ?s { VALUES ?typed { '(Dee-Dum:' }
              BIND(REPLACE(?typed, "([^\\\\w\\\\s])", "\\\\\\\\$1") AS ?w) ?s text:query (:name ?w 1) }"""));
    assertRefused("SELECT * { " + search + " }", "a variable that another pattern binds");
    assertRefused(
        "SELECT DISTINCT ?w ?s { " + search + " }", "a variable that another pattern binds");
  }
}
