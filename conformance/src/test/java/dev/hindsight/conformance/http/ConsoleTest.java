package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Drives the console in a real browser. Screenshots are left in {@code target/screenshots}. */
class ConsoleTest extends OnSmallCluster {
  private static final String MARKUP = "<img src=x onerror='document.title=1'><b>bold</b> &amp;";
  private static final String ENDLESS =
      "SELECT * { ?a ?p ?b . ?c ?q ?d . ?e ?r ?f . ?g ?s ?h FILTER(CONCAT(?b, ?d, ?f, ?h) = \"%s\") }"
          .formatted(MARKUP);

  private Browser browser;

  @BeforeAll
  void startBrowser(@TempDir Path folder) throws IOException {
    browser = new Browser(folder);
  }

  @BeforeEach
  void openConsole() {
    browser.open(client.url());
  }

  @AfterEach
  void nothingWasRunBlockedOrFetchedFromElsewhere() {
    assertEquals(List.of(), browser.complaints());
    assertEquals(List.of(), browser.texts("main img, main b"));
    assertEquals(
        List.of(),
        browser.script(
            "return performance.getEntriesByType('resource').map(each => each.name)"
                + ".filter(name => !name.startsWith(location.origin))"));
  }

  @AfterAll
  void stopBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  private void write(String text) {
    browser.awaitText(".CodeMirror", "");
    browser.script("document.querySelector('.CodeMirror').CodeMirror.setValue(arguments[0])", text);
  }

  private void submit(String button, String text, String expected) {
    write(text);
    browser.click(button);
    browser.awaitText("#outcome", expected);
  }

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
    assertEquals(List.of(), browser.texts(".iri[href]"));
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
  void aDoubleClickRunsAnUpdateOnce() {
    write("INSERT DATA { [] <urn:p> 1 }");
    // The second click comes after the first has committed.
    browser.script(
        """
        const run = document.getElementById('run');
        new MutationObserver((_, watch) => {
          if (document.getElementById('outcome').textContent.includes('Committed')) {
            watch.disconnect();
            run.click();
            document.title = 'clicked';
          }
        }).observe(document.getElementById('outcome'), {childList: true});
        run.click();
        run.click();
        """);
    SmallCluster.await(() -> browser.script("return document.title").equals("clicked"));
    browser.awaitText("#outcome", "Committed as version");
    assertEquals(1, client.quads().size());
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
    assertEquals(List.of("?v0 :q ?v2"), browser.texts(".plan li li code"));
    assertEquals(List.of("b"), browser.texts(".plan li li .store"));
    assertEquals("40", browser.texts("[title='actual rows']").getFirst());
    assertEquals(3, browser.texts("[title='estimated rows']").size());
    browser.screenshot("plan");
  }

  @Test
  void aShapeIsChartedPinnedAndForgotten() throws IOException {
    load("a", numbered(40));
    submit("Run", "SELECT ?s { ?s <urn:p> ?n ; <urn:p> ?m }", "40 rows");
    browser.click(browser.texts("#outcome .bar a").getFirst());
    browser.awaitText(".series.baseline", "1 query");

    browser.click("Pin to baseline");
    browser.awaitText("#shape tbody", "pinned by an operator");
    browser.awaitText(".change", "pinned by an operator");
    assertTrue(client.get("/shapes").body().contains("\"pinned\":true"));
    browser.screenshot("shape");

    browser.click("Forget");
    browser.confirm();
    browser.awaitText("#shape tbody", "forgotten by an operator");
    assertFalse(client.get("/shapes").body().contains("\"pinned\":true"));
  }

  @Test
  void aRunningQueryIsListedAndCancelled() throws IOException {
    load("a", numbered(3000));
    CompletableFuture<Client.Reply> endless =
        CompletableFuture.supplyAsync(() -> client.query(ENDLESS));
    browser.click("Running");
    browser.awaitText("#running pre", ENDLESS);
    assertEquals(List.of(), browser.texts("main img, main b"));
    browser.screenshot("running");
    browser.click("Cancel");
    assertEquals("499 CANCELLED", endless.join().problem());
    browser.awaitText("#running", "Nothing is running");

    browser.click("Query");
    submit("Run", ENDLESS, "Running");
    SmallCluster.await(() -> !client.get("/queries").json().get("queries").isEmpty());
    browser.click("Stop");
    SmallCluster.await(() -> client.get("/queries").json().get("queries").isEmpty());
  }

  @Test
  void aTokenShowsOnlyItsOwnStores() throws IOException {
    Client guarded = cluster.gateway("the-root-token", List.of(), List.of());
    String token =
        guarded
            .token("the-root-token")
            .send("POST", "/tokens", "application/json", "{\"name\": \"ann\", \"read\": [\"b\"]}")
            .json()
            .get("token")
            .asText();
    browser.open(guarded.url() + "/#stores");
    browser.awaitText("#problem", "Enter a token");

    browser.type("#token", token, Keys.ENTER);
    browser.awaitText("#stores", "serving");
    assertEquals(List.of("b"), browser.texts("#stores td strong"));
    browser.screenshot("stores");
    browser.click("Shapes");
    browser.awaitText("#problem", "FORBIDDEN");
  }
}
