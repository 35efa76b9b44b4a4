package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@code text:query} means, wherever it stands in a query. */
class TextQueryTest extends OnSmallCluster {
  static final String PREFIXES =
      """
      PREFIX text: <http://jena.apache.org/text#>
      PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
      PREFIX : <urn:>
      """;

  @BeforeEach
  void insertDrugs() {
    update(
        """
        INSERT DATA {
          GRAPH <urn:store:a> { :z rdfs:label 'Warfarin A' . :w rdfs:label 'Warfarin' ; :code 1 .
                                :a rdfs:label 'Aspirin'@en ; :alias 'ASA' ; :list (1 2) }
          GRAPH <urn:store:b> { :b rdfs:label 'Warfarin B' ; :code 2 . :c rdfs:label 'Warfarin B' }
        }\
        """);
  }

  private void update(String text) {
    client.update(PREFIXES + text).ok();
  }

  /** Its later askings skip the parser. */
  private void expect(String rows, String query) {
    for (int asking = 0; asking < 4; asking++) {
      assertEquals(
          rows, String.join(" ", client.rows(PREFIXES + query)).replace("urn:", ""), query);
    }
  }

  @Test
  void theShortConstructKeepsItsAnswerOnceItSkipsTheParser() {
    String query = "CONSTRUCT WHERE { ?s text:query (rdfs:label 'aspirin' 5) ; rdfs:label ?l }";
    for (int asking = 0; asking < 5; asking++) {
      assertTrue(
          client
              .with("Accept", "text/turtle")
              .query(PREFIXES + query)
              .ok()
              .body()
              .contains("Aspirin"));
    }
  }

  @Test
  void takesJenasForms() {
    expect("b c w z", "SELECT * { ?s text:query 'warfarin' }");
    expect("a", "SELECT * { ?s text:query 'asp*'@en }");
    expect("", "SELECT * { ?s text:query 'asp*'@de }");
    expect("w", "SELECT * { ?s text:query ('warfarin' 1) }");
    expect("", "SELECT * { ?s text:query ('warfarin' 0) }");
    expect("a,1.0", "SELECT ?s ?n { (?s ?n) text:query (:alias 'asa') }");
    expect("ASA", "SELECT ?l { (?s ?n ?l) text:query (rdfs:label :alias 'as*' 1) }");
    expect("0.8", "SELECT ?n { (:c ?n) text:query ('warfarin' 1) }");
    expect(
        "w,0.25,Warfarin", "SELECT ?s ?n ?l { (?s ?n ?l) text:query (rdfs:label 'warferin~' 1) }");
    expect("2", "SELECT ?x { ?s text:query ('aspirin' 5) ; :list (1 ?x) }");
  }

  @Test
  void eachNameThatIsEscapedAsTheGuideSaysFindsItselfFirst() throws IOException {
    List<String> names =
        List.of(
            "Potassium",
            "Potassium chloride",
            "potassium chloride",
            "Chloride potassium",
            "(+)-catechin",
            "Catechin",
            "NOT",
            "Melanoma",
            "Melanoma, NOT otherwise specified",
            "NORMAL");
    names.forEach(name -> update("INSERT DATA { [] :name '" + name + "' }"));
    Matcher recipe =
        Pattern.compile("`(BIND[^`]* AS \\?words\\))`")
            .matcher(Files.readString(Path.of("../../docs/guides/search.md")));
    assertTrue(recipe.find());
    expect(
        Integer.toString(names.size()),
        """
        SELECT (COUNT(*) AS ?n) {
          { [] :name ?typed } UNION { VALUES ?typed { '' ' ' } } %s
          (?s ?score ?found) text:query (:name ?words 1) FILTER(?found = ?typed && ?score = 1) }
        """
            .formatted(recipe.group(1)));
  }

  @Test
  void tiesFallInOneOrderWhateverIsSelected() {
    expect("b w z", "SELECT ?s { ?s text:query ('warfarin' 3) }");
    expect(
        "w,1.0,Warfarin z,0.8,Warfarin A",
        "SELECT ?s ?n ?l { (?s ?n ?l) text:query ('warfarin' 2) }");
  }

  @Test
  void isAPatternLikeAnyOther() {
    expect("w,1", "SELECT ?s ?c { ?s :code ?c ; text:query ('warfarin' 2) }");
    expect(
        "b, w,1.0", "SELECT ?s ?n { ?s :code ?c OPTIONAL { (?s ?n) text:query ('warfarin' 2) } }");
    expect("store:a,w store:b,b", "SELECT ?g ?s { GRAPH ?g { ?s text:query ('warfarin' 1) } }");
    expect("b", "SELECT ?s FROM <urn:store:b> { ?s text:query ('warfarin' 1) }");
    expect("w", "SELECT ?s { ?s :code ?c FILTER NOT EXISTS { ?s text:query 'b' } }");
    expect("5", "SELECT ?n { SELECT (COUNT(*) AS ?n) { ?s text:query '*' } }");
    update("DELETE { ?s rdfs:label ?l } WHERE { (?s ?n ?l) text:query ('warfarin' 1) }");
    expect("b,2", "SELECT ?s ?c { ?s :code ?c ; text:query ('warfarin' 2) }");
  }

  /** A variable predicate has no index, so the search stays heavy, and comes to be kept. */
  @Test
  void viewOfASearchFollowsWritesAndKeepsItsTies() {
    load("a", numbered(20_000));
    String query = PREFIXES + "SELECT ?s ?n ?l ?p { (?s ?n ?l) text:query (?p 'warfarin' 2) }";
    SmallCluster.await(
        () -> {
          update("INSERT DATA { [] :p 'other' }");
          return "view".equals(client.query(query).ok().header("Hindsight-Served"));
        });
    update("INSERT DATA { :y :alias 'Warfarin 1' } ; DELETE DATA { :w rdfs:label 'Warfarin' }");
    assertEquals(
        List.of("urn:y", "urn:z"),
        client.rows(query).stream().map(row -> row.substring(0, 5)).toList());
  }

  @Test
  void takesItsArgumentsAsParameters() {
    String query = Client.encode(PREFIXES + "SELECT ?s { ?s text:query ($words 1) }");
    for (String words : List.of("warfarin", "aspirin", "b", "warfarin", "aspirin")) {
      String target = "/sparql?format=csv&query=" + query + "&$words=%22" + words + "%22";
      assertEquals("s\r\nurn:" + words.charAt(0) + "\r\n", client.get(target).ok().body());
    }
    assertEquals(
        "400 QUERY_SYNTAX", client.get("/sparql?query=" + query + "&$words=%22(%22").problem());
  }

  @Test
  void refusesWhatItCannotRead() {
    expect("b c", "SELECT ?s { ?s text:query 'b' }");
    Client.Reply refusal = client.query(PREFIXES + "SELECT ?s { ?s text:query 'b AND' }");
    assertEquals("400 QUERY_SYNTAX", refusal.problem());
    assertTrue(refusal.body().contains("at character 6"), refusal.body());
    for (String pattern :
        List.of(
            "?s text:query ?words",
            "?s text:query 5",
            "?s text:query ()",
            "?s text:query ('a' -1)",
            "?s text:query ('a' 'lang:en')",
            "(?s ?s) text:query 'a'",
            "(?s ?n ?l ?g) text:query 'a'")) {
      assertEquals(
          "400 QUERY_SYNTAX",
          client.query(PREFIXES + "ASK { " + pattern + " }").problem(),
          pattern);
    }
  }
}
