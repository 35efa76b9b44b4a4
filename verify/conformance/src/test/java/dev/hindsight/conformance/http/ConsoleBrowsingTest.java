package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The console's way in for those who write no SPARQL. */
class ConsoleBrowsingTest extends InBrowser {
  private static final String IDS = "http://ids.example/";
  private static final String PREFIXES =
      """
      PREFIX : <http://ids.example/>
      PREFIX lab: <http://lab.example/terms#>
      PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
      PREFIX skos: <http://www.w3.org/2004/02/skos/core#>
      """;

  /** As real sources do, these overlap, and name things with predicates of their own. */
  @BeforeEach
  void addDrugs() {
    insert(
        "a",
        """
        :D1 a lab:Drug ; rdfs:label "Warfarin"@en, "Varfarina"@pt ; lab:targets :G1 ;
          lab:dose [ lab:milligrams 5 ] .
        :D2 a lab:Drug ; rdfs:label "Acetylsalicylic acid"@en ; skos:altLabel "Aspirin"@en ;
          lab:interactsWith :D1 .
        lab:interactsWith rdfs:label "interacts with" .
        """);
    insert(
        "b",
        """
        :D1 a lab:Drug .
        :G1 a lab:Gene ; lab:symbol "VKORC1" ; skos:altLabel "EDTP308" .
        :D3 rdfs:label "Warfarin prodrug"@en ; lab:interactsWith :D1 .
        GRAPH :trials { :D1 lab:status "approved" }
        """);
  }

  private void insert(String store, String triples) {
    String update = PREFIXES + "INSERT DATA { " + triples + " }";
    client.send("POST", "/update?store=" + store, "application/sparql-update", update).ok();
  }

  private static List<String> each(int from, int to, IntFunction<String> text) {
    return IntStream.range(from, to).mapToObj(text).toList();
  }

  private void visit(String iri) {
    browser.script("location.hash = '#resource/' + encodeURIComponent(arguments[0])", iri);
  }

  /** Types into the box, and gives the names that are found. */
  private List<String> search(String text) {
    browser.script("document.querySelector('#words').value = ''");
    browser.type("#words", text);
    browser.awaitText("#search .bar", "“" + text + "”");
    return browser.texts(".match strong");
  }

  /** Each fact as its predicate, value and stores. */
  private Object facts(String direction) {
    return browser.script(
        """
        return [...document.querySelectorAll(arguments[0] + ' li')].map((fact) =>
          [fact.closest('.group').querySelector('a'), ...fact.querySelectorAll('.value, .store')]
            .map((part) => part.textContent.replace(/^_:.*/, '_:')).join(' | '));
        """,
        direction);
  }

  /** Their names are in the opposite order to their IRIs. */
  private void addReports() {
    IntFunction<String> report =
        i -> ":R%d lab:suspects :D2 ; rdfs:label 'Report %d' .".formatted(999 - i, i);
    insert("a", String.join("\n", each(100, 160, report)));
    insert("b", String.join("\n", each(100, 130, report)));
  }

  private void signInWithOnlyStoreA(String name) {
    Client root = cluster.gateway("root-token", List.of(), List.of()).token("root-token");
    String order = "{\"name\": \"%s\", \"read\": [\"a\"]}".formatted(name);
    String token =
        root.send("POST", "/tokens", "application/json", order).json().get("token").asText();
    browser.open(root.url());
    visit(IDS + "D1");
    browser.awaitText("#problem", "Enter a token");
    // Nothing that a stronger token saw in this tab may stay.
    browser.type("#token", "root-token", Keys.ENTER);
    browser.awaitText("#outgoing", "VKORC1");
    browser.script("document.querySelector('#token').value = ''");
    browser.type("#token", token, Keys.ENTER);
    browser.awaitText("#incoming .bar", "1 fact");
  }

  @Test
  void aNameWithASaltOrAPrefixGetsTheNearestNamesMarkedAsSuch() throws IOException {
    insert("b", ":D4 rdfs:label 'Sodium' . :D5 rdfs:label 'Metformin' . :D6 rdfs:label 'R' .");
    assertEquals(List.of("Warfarin", "Sodium", "Warfarin prodrug"), search("warfarin sodium"));
    browser.awaitText("#search .bar", "3 nearest names");
    assertEquals(3, browser.texts(".match .chip.baseline").size());
    browser.screenshot("nearest-names");
    assertEquals(List.of("Warfarin", "Warfarin prodrug"), search("(R)-warfarin"));
    assertEquals(List.of("Metformin"), search("metformin HCl"));
    assertEquals(List.of("Warfarin prodrug"), search("warfarin prodrug"));
    assertEquals(List.of(), browser.texts(".match .chip.baseline"));
  }

  @Test
  void connectToDrawsTheShortestPathsAndAvoidsWhatIsUnticked() throws IOException {
    insert("b", ":D2 lab:inhibits :G2 . :G2 lab:binds :G1 ; rdfs:label \"%s\" .".formatted(MARKUP));
    visit(IDS + "G1");
    browser.awaitText("#resource h1", "VKORC1");
    browser.click("Connect to…");
    browser.awaitText("#connect h1", "VKORC1 to …");
    browser.type("#other-end", "aspirin");
    browser.awaitText("#connect .match", "Acetylsalicylic acid");
    browser.script("document.querySelector('#connect .match').click()");
    browser.awaitText("#connect .bar", "2 shortest paths");
    String throughMarkup = "VKORC1 ← binds ← " + MARKUP + " ← inhibits ← Acetylsalicylic acid";
    assertEquals(
        List.of(
            throughMarkup, "VKORC1 ← targets ← Warfarin ← interacts with ← Acetylsalicylic acid"),
        browser.texts(".paths li"));
    assertEquals(4, browser.texts(".diagram .node").size());
    assertEquals(4, browser.texts(".diagram .edge").size());
    browser.screenshot("connect");
    browser.resize(PHONE_WIDTH);
    try {
      assertFits("connect");
    } finally {
      browser.resize(Browser.WIDTH);
    }

    untick("targets");
    browser.awaitText("#connect .bar", "1 shortest path");
    assertEquals(List.of(throughMarkup), browser.texts(".paths li"));
    untick("Follow links backwards too");
    browser.awaitText("#connect .bar", "No path");
    browser.back();
    browser.awaitText("#connect .bar", "1 shortest path");
    browser.click("Open as a query");
    browser.awaitText(".CodeMirror", "path:search");
    browser.click("Run");
    browser.awaitText("#outcome", "2 rows");

    // The editor's own grammar lacks the keyword.
    submit("Run", "SELECT * { VALUES ?s { 1 2 3 } LATERAL { BIND(?s AS ?o) } }", "3 rows");

    browser.script("location.hash = '#connect/no%20iri,,both'");
    browser.awaitText("#connect", "That link is damaged");
  }

  private void untick(String choice) {
    browser.script(
        "[...document.querySelectorAll('.choices label')].find(it => it.textContent === arguments[0]).click()",
        choice);
  }

  @Test
  void aMisspeltNameLeadsToItsDrugAndBackAgain() throws IOException {
    assertEquals(List.of("Warfarin", "Warfarin prodrug"), search("warferin"));
    assertEquals(List.of("Drug"), browser.texts(".match .chip"));
    browser.screenshot("search");
    String link = (String) browser.script("return location.href");
    browser.type("#words", Keys.ARROW_DOWN, Keys.ENTER);
    browser.awaitText("#outgoing", "VKORC1");
    browser.back();
    browser.awaitText("#search", "2 matches");
    assertEquals("warferin", browser.script("return document.querySelector('#words').value"));
    browser.back();
    browser.awaitText(".CodeMirror", "SELECT");
    browser.open(link);
    browser.awaitText("#search", "2 matches");
  }

  @Test
  void synonymsSymbolsBeginningsAndOtherScriptsAreFoundWithTheExactFirst() {
    insert(
        "b",
        """
        :G2 lab:symbol "CYP2C8" . :G3 lab:symbol "CYP2C9" ; rdfs:label "cytochrome P450 2C9" .
        :C1 skos:prefLabel "Ménière's disease" . :C2 lab:hasExactSynonym "5-HT2A receptor" .
        :D4 lab:name "华法林钠" . :D5 lab:brand_name "Кумадин" .
        """);
    assertEquals(List.of("Acetylsalicylic acid"), search("asprin"));
    assertEquals(List.of("altLabel: Aspirin"), browser.texts(".matched"));
    assertEquals(List.of("Acetylsalicylic acid"), search("ACID acetyl"));
    assertEquals(List.of("cytochrome P450 2C9", "CYP2C8"), search("cyp2c9"));
    assertEquals(List.of("Ménière's disease"), search("menieres desease"));
    assertEquals(List.of("5-HT2A receptor"), search("5-HT"));
    assertEquals(List.of("华法林钠"), search("华法林"));
    assertEquals(List.of("Кумадин"), search("кумодин"));
    assertEquals(List.of("Open it as an IRI"), search("<" + IDS + "D1>"));
    browser.click("Open it as an IRI");
    browser.awaitText("h1", "Warfarin");
  }

  @Test
  void aSynonymThatOnlyADescriptionHasIsFoundOnRequest() {
    insert("b", ":D7 rdfs:label 'Acetaminophen' ; lab:description 'Also sold as Paracetamol.' .");
    search("warferin");
    assertEquals(List.of(), search("paracetamol"));
    browser.click("Look in descriptions");
    browser.awaitText("#search", "only in descriptions");
    assertEquals(List.of("Acetaminophen"), browser.texts(".match strong"));
  }

  @Test
  void whatIsTypedIsNeverSyntax() {
    String chemical = "(2S)-2-[[4-[(2,4-diaminopteridin-6-yl)methyl]benzoyl]amino]/".repeat(3);
    insert(
        "a",
        ":M rdfs:label \"%s\" . :N rdfs:label 'Not or and' . :O rdfs:label '%s'"
            .formatted(MARKUP, chemical));
    assertEquals(List.of(MARKUP), search(MARKUP));
    assertEquals(List.of(chemical), search(chemical));
    assertEquals(List.of("Not or and"), search("AND OR NOT"));
    assertEquals(List.of("Warfarin prodrug"), search("\"warfarin -prodrug\\"));
    for (String text : List.of("*", "w*n", "q\\u0041\"^2~:/{[(!&&||?+q", "\") } $words #")) {
      assertEquals(List.of(), search(text), text);
    }
  }

  @Test
  void aLimitedTokenFindsOnlyItsOwnStoresNames() {
    signInWithOnlyStoreA("bob");
    assertEquals(List.of("Warfarin"), search("warferin"));
    assertEquals(List.of(), search("VKORC1"));
    assertEquals(List.of(), search("EDTP308"));
  }

  @Test
  void aResultOpensAPageWithFactsInBothDirectionsAndTheirStores() throws IOException {
    submit("Run", PREFIXES + "SELECT ?drug { ?drug lab:targets [] }", "1 row");
    browser.click(":D1");
    browser.awaitText("h1", "Warfarin");
    assertEquals(
        List.of(
            "type | http://lab.example/terms#Drug | a | b",
            "label | Varfarina@pt | a",
            "label | Warfarin@en | a",
            "dose | _: | a",
            "status | approved | b",
            "targets | VKORC1 | a"),
        facts("#outgoing"));
    assertEquals(List.of("1", "2", "1", "1", "1"), browser.texts("#outgoing h3 .chip"));
    assertEquals(
        List.of(
            "interacts with | Acetylsalicylic acid | a", "interacts with | Warfarin prodrug | b"),
        facts("#incoming"));
    browser.screenshot("resource");
    browser.click("Share");
    String link = browser.attributes("#resource input", "value").getFirst();

    browser.click(browser.texts("#outgoing a[title^='_:']").getFirst());
    browser.awaitText("#outgoing", "milligrams");
    assertEquals(List.of("dose | Warfarin | a"), facts("#incoming"));
    browser.back();
    browser.awaitText("h1", "Warfarin");
    browser.back();
    browser.awaitText("#outcome", "1 row");

    browser.open(link);
    browser.awaitText("h1", "Warfarin");
  }

  @Test
  void pagesShareOneVersionAndTheBackButtonReturnsToThePlace() {
    addReports();
    visit(IDS + "D2");
    browser.click("Show all 60");
    browser.awaitText(".pager", "1–25 of 60");
    assertEquals(each(100, 125, i -> "Report " + i), browser.texts("#incoming .value"));
    insert("b", ":R0 lab:suspects :D2 ; rdfs:label 'A late report'");
    browser.click("Next");
    browser.awaitText(".pager", "26–50 of 60");
    assertEquals(each(125, 150, i -> "Report " + i), browser.texts("#incoming .value"));

    Object scrolled = browser.script("return scrollY");
    assertNotEquals(0L, scrolled);
    browser.click("Report 149");
    browser.awaitText("h1", "Report 149");
    browser.back();
    browser.awaitText(".pager", "26–50 of 61");
    assertEquals(scrolled, browser.script("return scrollY"));
    browser.click("Next");
    browser.awaitText(".pager", "51–61 of 61");
    assertEquals(List.of("Next"), browser.texts(".pager :disabled"));
  }

  @Test
  void whenItsVersionIsGoneTheWholePageMovesOnAndSaysSo() {
    addReports();
    visit(IDS + "D2");
    browser.click("Show all 60");
    browser.awaitText(".pager", "1–25 of 60");
    insert("b", ":R0 lab:suspects :D2 . :D2 lab:status 'withdrawn'");
    intercept("sparql", "async () => Response.json({ code: 'VERSION_GONE' }, { status: 503 })");
    browser.click("Next");
    browser.awaitText(".pager", "26–50 of 61");
    browser.awaitText("#outgoing", "withdrawn");
    browser.awaitText(".remark", "no longer kept");
  }

  @Test
  void aHubOpensBeforeItIsCountedAndIsPagedWithoutFetchingItsLinks() {
    load("a", numbered(30_000).replaceAll("\".*\"", "<urn:hub>"));
    load("b", numbered(500).replaceAll("\".*\"", "<urn:hub>"));
    browser.script(
        """
        const [real, held] = [window.fetch, new Promise((go) => window.go = go)];
        window.fetch = async (target, options) => {
          if (options.body?.get('query').startsWith('SELECT (COUNT')) await held;
          return real(target, options);
        };
        """);
    visit("urn:hub");
    browser.awaitText("#incoming h3", "up to 30,500");
    assertEquals(5, browser.texts("#incoming .value").size());
    browser.script("window.go()");
    browser.awaitText("#incoming .bar", "30,000 facts");
    browser.click("Show all 30,000");
    browser.click("Next");
    browser.awaitText(".pager", "26–50 of 30,000");
    assertEquals(
        each(0, 30_000, i -> "urn:s" + i).stream().sorted().skip(25).limit(25).toList(),
        browser.texts("#incoming .value"));
    assertEquals(
        List.of(),
        browser.script(
            "return performance.getEntriesByName(location.origin + '/sparql')"
                + ".map(each => each.decodedBodySize).filter(bytes => bytes > 5000)"));
  }

  @Test
  void manyPredicatesComeInBatches() {
    insert("a", String.join("\n", each(0, 70, i -> ":list lab:_%d %1$d .".formatted(i))));
    visit(IDS + "list");
    browser.awaitText("#outgoing .bar", "over 60 facts");
    browser.click("More predicates");
    browser.awaitText("#outgoing .bar", "70 facts");
    assertEquals(70, browser.texts("#outgoing .literal").stream().distinct().count());
  }

  @Test
  void markupInALabelAndSyntaxInALinkStayText() {
    String odd = IDS + "caf%C3%A9/é?a=$value&b='#%";
    insert(
        "a",
        "<%s> rdfs:label \"%s\" ; <%1$s> <%1$s>, <javascript:alert(1)>".formatted(odd, MARKUP));
    visit("javascript:alert(1)");
    browser.awaitText("#incoming", MARKUP);
    assertEquals(List.of(MARKUP + " | " + MARKUP + " | a"), facts("#incoming"));
    assertEquals(List.of(), browser.texts("#resource a:not([href^='#'])"));
    browser.pointAt("#incoming .value a");
    browser.clickWherePointing();
    browser.awaitText("h1", MARKUP);
    assertEquals(List.of(odd), browser.texts("#resource code"));

    visit("urn:a> ?p ?o } #");
    browser.awaitText("#resource", "This is not an IRI: urn:a> ?p ?o } #");
    browser.script("location.hash = '#resource/urn%3Acut%2'");
    browser.awaitText("#resource", "link is damaged");
    visit("urn:absent");
    browser.awaitText("#resource", "No store that you may read");
  }

  @Test
  void aLimitedTokenBrowsesOnlyItsOwnStores() {
    signInWithOnlyStoreA("ann");
    assertEquals(List.of("interacts with | Acetylsalicylic acid | a"), facts("#incoming"));
    browser.awaitText("#outgoing .bar", "5 facts");
    browser.awaitText("#outgoing .value", IDS + "G1");
    assertFalse(browser.texts(".store").contains("b"));
    visit(IDS + "D3");
    browser.awaitText("#resource", "No store that you may read");
    assertEquals(List.of("D3"), browser.texts("h1"));
  }

  @Test
  void longNamesFitAPhone() throws IOException {
    String name = "methyl".repeat(30);
    insert("a", ":%s rdfs:label '%1$s' ; lab:%1$s :%1$s, :%1$s2 ; lab:mass 3".formatted(name));
    browser.resize(PHONE_WIDTH);
    try {
      submit("Run", PREFIXES + "SELECT ?drug ?mass { ?drug lab:mass ?mass }", "1 row");
      for (String chart : List.of("Line", "Bars")) {
        browser.click(chart);
        assertFits(chart);
      }
      assertEquals(List.of(name), search("methyl"));
      assertFits("search");
      visit(IDS + name);
      browser.awaitText("h1", name);
      assertFits("resource");
    } finally {
      browser.resize(Browser.WIDTH);
    }
  }
}
