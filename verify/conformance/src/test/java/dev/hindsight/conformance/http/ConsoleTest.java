package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The console's editor, answers and plans. */
class ConsoleTest extends InBrowser {
  @Test
  void markupAndFormulasStayText() throws IOException {
    submit(
        "Run",
        "INSERT DATA { <javascript:alert(1)> <urn:p> \"%s\", '=1+1', 'a\\t\"é\"\\n\\\\n'@fr }"
            .formatted(MARKUP),
        "Committed as version");
    submit("Run", "SELECT ?s ?o { ?s ?p ?o } ORDER BY STR(?o)", "3 rows");
    assertEquals(List.of(MARKUP, "=1+1", "a\t\"é\"\n\\n"), browser.texts(".literal"));
    assertEquals("javascript:alert(1)", browser.texts(".iri").getFirst());
    assertEquals(List.of(), browser.texts(".iri:not([href^='#resource/'])"));
    browser.screenshot("results");

    browser.click("CSV");
    assertTrue(browser.downloaded("results.csv").contains("'=1+1"));

    submit("Run", "CONSTRUCT WHERE { ?s ?p ?o }", "predicate");
    assertTrue(browser.texts(".literal").contains(MARKUP));
    submit("Run", "ASK { ?s ?p ?o }", "true");
    submit("Run", "SELECT <b>bold</b> {}", "unexpected <b>");
    assertEquals(List.of(), browser.texts("main b"));
  }

  @Test
  void aGraphIsShownThoughItsIrisHoldOddSpaces() {
    client.update("INSERT DATA { <urn:folic\u00a0acid> <urn:is\u3000a> 'vitamin' }").ok();
    submit("Run", "CONSTRUCT WHERE { ?s ?p ?o }", "vitamin");
  }

  @Test
  void aLinkTakesTheOldResultAwayAndLeavesTheDraftAtHand() {
    submit("Run", "INSERT DATA { <urn:s> <urn:p> 1 }", "Committed");
    browser.script("location.hash = '#query/' + encodeURIComponent('ASK { ?linked ?p ?o }')");
    browser.awaitText(".CodeMirror", "?linked");
    assertEquals("", String.join("", browser.texts("#outcome")));
    browser.script("location.hash = '#query/ASK%20%7B%20%3Fcut%2'");
    browser.awaitText("#notices", "link is damaged");
    assertFalse(browser.texts(".CodeMirror").toString().contains("?linked"));
    browser.click("Bring it back");
    browser.awaitText(".CodeMirror", "INSERT DATA");
  }

  @Test
  void aDownloadThatFailsBehindAnotherResultIsReported() {
    submit("Run", "SELECT * { ?s ?p ?o }", "0 rows");
    intercept("sparql", "() => new Promise((_, fail) => window.fail = fail)");
    browser.click("XML");
    submit("Run", "ASK {}", "true");
    browser.script("window.fail(new Error('it broke'))");
    browser.awaitText("main", "it broke");
  }

  @Test
  void theGuardedCsvSaysWhatItChangesAndAnotherIsExact() throws IOException {
    submit("Run", "SELECT ('-5-HT antagonist' AS ?name) {}", "apostrophe");
    browser.click("Exact CSV");
    assertEquals("name\r\n-5-HT antagonist\r\n", browser.downloaded("results.exact.csv"));
  }

  @Test
  void aLongAnswerSaysThatItIsCutAndDownloadsWhole() throws IOException {
    load("a", numbered(3000));
    write("SELECT * { ?s ?p ?o }");
    browser.type(".CodeMirror textarea", " ");
    browser.pressWithControl(Keys.ENTER);
    browser.awaitText("#outcome", "The first 1,000 rows");
    assertEquals(1000, browser.texts("tbody tr").size());
    browser.click("JSON");
    assertEquals(3000, browser.downloaded("results.json").split("urn:p", -1).length - 1);
  }

  @Test
  void completionAsksNoOtherSite() {
    write("");
    browser.type(".CodeMirror textarea", "PREFIX sk");
    browser.pressWithControl(Keys.SPACE);
    browser.awaitText("body", "skos/core#");

    write("");
    browser.type(".CodeMirror textarea", "ASK { ?s label");
    browser.pressWithControl(Keys.SPACE);
    browser.type(".CodeMirror textarea", " ?o ; a Person");
    browser.pressWithControl(Keys.SPACE);
  }

  @Test
  void aPlanShowsItsStepsRowsAndStores() throws IOException {
    load("a", numbered(40));
    load("b", "<urn:s1> <urn:q> \"one\" .");
    submit("Analyze", "SELECT * { ?s <urn:p> ?n OPTIONAL { ?s <urn:q> ?m } }", "Rows: 40.");
    assertEquals(List.of("?s :q ?m"), browser.texts(".plan li li code"));
    assertEquals(List.of("b"), browser.texts(".plan li li .store"));
    assertEquals("40", browser.texts("[title='actual rows']").getFirst());
    assertEquals(3, browser.texts("[title='estimated rows']").size());
    assertEquals(3, browser.texts(".plan .time").size());
    browser.texts(".plan .time").forEach(time -> assertTrue(time.matches("[\\d.]+ m?s"), time));
    browser.script("document.querySelector('.plan li li .skipped summary').click()");
    assertTrue(browser.texts(".plan li li .skipped[open] div").getFirst().startsWith("a: "));
    browser.screenshot("plan");
    submit("Explain", "ASK { ?drug <urn:q> 'one' }", "?drug :q \"one\"");
    submit("Analyze", "DESCRIBE <urn:s1>", "Rows: 2.");
    String target = "/explain?analyze=true&copies=off&query=" + Client.encode("DESCRIBE <urn:s1>");
    assertEquals("[\"a\",\"b\"]", client.get(target).json().at("/actual/stores").toString());
  }

  @Test
  void theDatasNamesAreShownCompletedAndShared() throws IOException {
    client.update("INSERT DATA { <urn:aspirin> a <urn:Drug> ; <urn:dose> 5, 10 }").ok();
    browser.click("Data");
    browser.awaitText("#data tr", "urn:Drug1urn:aspirin");
    browser.awaitText("#data tr", "urn:dose2");
    browser.screenshot("data");
    browser.click("urn:dose");
    browser.awaitText(".CodeMirror", "?subject <urn:dose> ?object");

    write("");
    browser.type(".CodeMirror textarea", "ASK { ?s <urn:do");
    browser.pressWithControl(Keys.SPACE);
    browser.awaitText(".CodeMirror-hint", "<urn:dose>");

    String text = "INSERT DATA { <urn:s> <urn:p> '50% / é' } # shared";
    write(text);
    browser.click("Share");
    String link = (String) browser.script("return document.querySelector('#shared input').value");
    write("# the draft");
    browser.script("sessionStorage.clear()");
    browser.open(client.url());
    browser.awaitText(".CodeMirror", "# the draft");
    browser.open(link);
    browser.awaitText(".CodeMirror", text);
    assertEquals(3, client.quads().size());
  }

  @Test
  void groupsAreDrawnAsBarsFromZero() throws IOException {
    submit(
        "Run",
        """
        SELECT ?effect (SUM(?n) AS ?change) {
          VALUES (?effect ?n) { ("%s" 20) ("%1$s" 10) (<urn:effect:rash> -10) ("unknown" "many") }
        } GROUP BY ?effect ORDER BY DESC(?change)
        """
            .formatted(MARKUP),
        "3 rows");
    browser.click("Bars");
    assertEquals(List.of(MARKUP, "rash"), browser.texts(".bars .key"));
    assertEquals(List.of("30", "-10"), browser.texts(".bars .figure"));
    assertEquals(
        List.of("margin-left: 25%; width: 75%;", "margin-left: 0%; width: 25%;"),
        browser.attributes(".bars i", "style"));
    browser.awaitText(".plot", "lack of a number: 1");
    browser.screenshot("bars");
    browser.click("Table");
    assertEquals(3, browser.texts("#outcome tbody tr").size());

    submit("Run", "SELECT ('a' AS ?key) ('1' AS ?text) {}", "1 row");
    assertEquals(List.of(), browser.texts(".switch"));
  }

  @Test
  void aSecondKeyMakesALineForEachValueAndDatesLieByTheirDistance() throws IOException {
    submit(
        "Run",
        """
        PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
        SELECT ?day ?drug (SUM(?n) AS ?reports) {
          VALUES (?text ?drug ?n) {
            ("2024-01-05" "a" 4) ("2024-01-01" "a" 2) ("2024-01-02" "a" 0) ("2024-01-02" "b" 3) }
        } GROUP BY (xsd:date(?text) AS ?day) ?drug ORDER BY ?drug DESC(?day)
        """,
        "4 rows");
    browser.click("Line");
    assertEquals(
        List.of("a, 2024-01-05: 4", "a, 2024-01-02: 0", "a, 2024-01-01: 2"),
        browser.texts(".series.hue-0 circle"));
    assertEquals(List.of("b, 2024-01-02: 3"), browser.texts(".series.hue-1 circle"));
    double[] corners =
        Stream.of(browser.attributes(".series path", "d").getFirst().substring(1).split("[L,]"))
            .mapToDouble(Double::parseDouble)
            .toArray();
    assertEquals(0.25, (corners[2] - corners[0]) / (corners[4] - corners[0]), 1e-6);
    assertEquals(0.5, (corners[1] - corners[3]) / (corners[5] - corners[3]), 1e-6);
    browser.screenshot("lines");
  }

  @Test
  void datesWithATimeZoneLieInTheirOrderToo() {
    submit(
        "Run",
        """
        SELECT (<http://www.w3.org/2001/XMLSchema#date>(?text) AS ?day) ?n {
          VALUES (?text ?n) { ("2024-01-05+02:00" 3) ("2024-01-01-05:00" 1) ("2024-01-02" 2) } }
        """,
        "3 rows");
    browser.click("Line");
    assertEquals(
        List.of("2024-01-01-05:00: 1", "2024-01-02: 2", "2024-01-05+02:00: 3"),
        browser.script(
            """
            return [...document.querySelectorAll('.series circle')]
              .sort((one, other) => one.cx.baseVal.value - other.cx.baseVal.value)
              .map((dot) => dot.textContent);
            """));
  }

  @Test
  void aDownloadCanBeStopped() {
    load("a", numbered(3000));
    submit("Run", "SELECT * { ?a ?p ?b . ?c ?q ?d . ?e ?r ?f }", "The first 1,000 rows");
    browser.click("CSV");
    browser.click("Stop download");
    browser.awaitText("#outcome", "The download was stopped");
    SmallCluster.await(() -> client.get("/queries").json().get("queries").isEmpty());
  }

  @Test
  void aCancelledDownloadSaysThatItBrokeOff() {
    load("a", numbered(3000));
    submit("Run", "SELECT * { ?a ?p ?b . ?c ?q ?d . ?e ?r ?f }", "The first 1,000 rows");
    SmallCluster.await(() -> client.get("/queries").json().get("queries").isEmpty());
    intercept("sparql", "(send) => send().finally(() => document.title = 'begun')");
    browser.click("CSV");
    SmallCluster.await(() -> browser.script("return document.title").equals("begun"));
    cancelOldest();
    browser.awaitText("#outcome", "broke off, since the query was cancelled");
    // The browser reports the broken connection too.
    browser
        .complaints()
        .forEach(complaint -> assertTrue(complaint.contains("net::ERR_"), complaint));
  }

  @Test
  void everyTextThatALinkReplacesIsKept() {
    write("ASK { ?mine ?p ?o }");
    browser.script("location.hash = '#query/ASK { ?first ?p ?o }'");
    browser.awaitText(".CodeMirror", "?first");
    write("ASK { ?edited ?p ?o }");
    browser.script("location.hash = '#query/ASK { ?second ?p ?o }'");
    browser.awaitText(".CodeMirror", "?second");
    browser.open(client.url() + "/#stores");
    assertEquals(
        List.of("ASK { ?mine ?p ?o }", "ASK { ?edited ?p ?o }"), browser.texts("#notices code"));
    browser.click("Bring it back");
    browser.awaitText(".CodeMirror", "?mine");
    assertEquals(List.of("ASK { ?edited ?p ?o }"), browser.texts("#notices code"));
  }

  @Test
  void anEditTakesTheSharedLinkAway() {
    write("ASK {}");
    browser.click("Share");
    assertEquals(1, browser.texts("#shared input").size());
    browser.type(".CodeMirror textarea", " ");
    assertEquals(List.of(), browser.texts("#shared input"));
  }

  @Test
  void aSyntaxErrorsTooltipShowsWhole() throws IOException {
    write("SELECT * {" + "\n".repeat(8) + "?s ?p ?o FILTER( }");
    browser.awaitText(".parseErrorIcon", "");
    browser.pointAt(".parseErrorIcon");
    browser.awaitText(".yasqe_tooltip", "Expected");
    browser.screenshot("tooltip");
    String cornersShow =
        """
        const tip = document.querySelector('.yasqe_tooltip');
        const { left, top, right, bottom } = tip.getBoundingClientRect();
        return [[left + 5, top + 5], [right - 5, bottom - 5]]
          .every((corner) => tip.contains(document.elementFromPoint(...corner)));
        """;
    assertEquals(true, browser.script(cornersShow));
    // The editor underlines words in it with inline styles, which the content policy drops.
    browser
        .complaints()
        .forEach(complaint -> assertTrue(complaint.contains("inline style"), complaint));
  }

  @Test
  void everyPageFitsAPhone() throws IOException {
    load("a", numbered(3000).replace("urn:", "http://lab.example/vocabulary/of/some/length/"));
    var endless =
        CompletableFuture.supplyAsync(() -> client.query(ENDLESS), Thread::startVirtualThread);
    browser.resize(PHONE_WIDTH);
    try {
      submit("Run", "SELECT * { ?s ?p ?o } LIMIT 20", "20 rows");
      assertFits("results");
      submit("Analyze", "SELECT * { ?s ?p ?o OPTIONAL { ?o ?q ?r } } LIMIT 20", "Rows: 20");
      assertFits("plan");
      for (String page : List.of("Data", "Shapes", "Stores", "Copies", "Views", "Running")) {
        browser.click(page);
        browser.awaitText("#" + page.toLowerCase(Locale.ROOT) + " .card", "");
        assertFits(page);
      }
    } finally {
      browser.resize(Browser.WIDTH);
      cancelOldest();
      endless.join();
    }
  }
}
