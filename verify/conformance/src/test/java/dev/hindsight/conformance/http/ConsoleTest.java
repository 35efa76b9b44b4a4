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
    browser.script("sessionStorage.clear(); localStorage.clear()");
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
  void aLoadSaysWhatItLeftOut() {
    intercept(
        "update",
        "async () => Response.json({ignoredFiles: ['part2.txt'], ignoredKeys: ['nmae']})");
    submit("Run", "LOAD <http://lab.example/a.zip>", "part2.txt");
    browser.awaitText("#outcome", "nmae");
  }

  @Test
  void aGraphIsShownThoughItsIrisHoldOddSpaces() {
    client.update("INSERT DATA { <urn:folic\u00a0acid> <urn:is\u3000a> 'vitamin' }").ok();
    submit("Run", "CONSTRUCT WHERE { ?s ?p ?o }", "vitamin");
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

  /** Has the page's next call to a path pass through {@code step}, a function of the real call. */
  private void intercept(String path, String step) {
    browser.script(
        """
        const [real, path] = [window.fetch, arguments[0]];
        window.fetch = (target, options) => {
          if (target !== path) return real(target, options);
          window.fetch = real;
          return (%s)(() => real(target, options));
        };
        """
            .formatted(step),
        path);
  }

  @Test
  void anUpdateGoesOnAndIsReportedThoughSomethingElseIsRun() {
    intercept("update", "(send) => new Promise((go) => window.go = go).then(send)");
    submit("Run", "INSERT DATA { <urn:s> <urn:p> 1 }", "Running");
    submit("Run", "ASK {}", "true");
    browser.script("window.go()");
    browser.awaitText("main", "Committed as version");
    assertEquals(1, client.quads().size());
    assertFalse(browser.texts("#outcome").toString().contains("Committed"));
  }

  @Test
  void anUpdateWhoseReplyWasLostAppliesOnceAfterAReload() {
    intercept("update", "(send) => send().then(() => { throw new TypeError('Failed to fetch') })");
    submit("Run", "INSERT DATA { [] <urn:p> 1 }", "may have been applied");
    browser.open(client.url());
    browser.awaitText("#notices", "may have been applied");
    browser.click("Run");
    browser.awaitText("#outcome", "Committed as version");
    assertEquals(1, client.quads().size());
  }

  @Test
  void anUpdateAppliesOnceThoughAProxyRefusedTheBrowsersOwnRepeat() {
    String update = "INSERT DATA { [] <urn:p> 1 }";
    intercept("update", "(send) => send().then(() => new Response('', { status: 429 }))");
    submit("Run", update, "may have been applied");
    browser.open(client.url());
    submit("Run", update, "Committed as version");
    assertEquals(1, client.quads().size());
  }

  @Test
  void anUnsettledUpdateIsNotRepeatedUnaskedUnderAnotherToken() {
    intercept("update", "(send) => send().then(() => { throw new TypeError('Failed to fetch') })");
    submit("Run", "INSERT DATA { [] <urn:p> 1 }", "may have been applied");
    browser.script("sessionStorage.setItem('token', 'another')");
    browser.open(client.url());
    browser.script("window.confirm = () => false");
    submit("Run", "INSERT DATA { [] <urn:p> 1 }", "was not sent");
  }

  @Test
  void anUnsettledUpdateFollowsTheLinkToAnotherGateway() {
    String update = "INSERT DATA { [] <urn:p> 1 }";
    intercept("update", "(send) => send().then(() => { throw new TypeError('Failed to fetch') })");
    submit("Run", update, "may have been applied");
    browser.awaitText("#health", "ready");
    browser.script("window.fetch = () => Promise.reject(new TypeError('Failed to fetch'))");
    browser.awaitText("#outage a", "127.0.0.1:1");
    Object rest = browser.script("return document.querySelector('#outage a').hash");
    browser.open(cluster.gateway().url() + "/" + rest);
    submit("Run", update, "Committed as version");
    assertEquals(1, client.quads().size());
  }

  @Test
  void theLinkToAnotherGatewayHasAnUpdatesKeyFromTheMomentItIsSent() {
    browser.awaitText("#health", "ready");
    browser.script("window.fetch = () => Promise.reject(new TypeError('Failed to fetch'))");
    browser.awaitText("#outage a", "127.0.0.1:1");
    browser.script("window.fetch = () => new Promise(() => {})");
    write("INSERT DATA { [] <urn:p> 1 }");
    browser.click("Run");
    browser.awaitText("#outage a[href*=unsettled]", "127.0.0.1:1");
    browser.script("localStorage.clear()");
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
    browser.screenshot("plan");
    submit("Explain", "ASK { ?drug <urn:q> 'one' }", "?drug :q \"one\"");
    submit("Analyze", "DESCRIBE <urn:s1>", "Rows: 2.");
    String target = "/explain?analyze=true&copies=off&query=" + Client.encode("DESCRIBE <urn:s1>");
    assertEquals("[\"a\",\"b\"]", client.get(target).json().at("/actual/stores").toString());
  }

  @Test
  void theCopiesPageListsWhatAGroupHolds() throws IOException {
    load("a", numbered(40));
    submit("Run", "SELECT ?s { ?s <urn:p> ?n }", "40 rows");
    browser.click("Copies");
    browser.awaitText("#copies", "everything fits");
    browser.click("group 1");
    browser.awaitText("#copies code", ":p");
    browser.screenshot("copies");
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

    browser.click("Unpin");
    browser.awaitText("#shape tbody", "unpinned by an operator");
    assertFalse(client.get("/shapes").body().contains("\"pinned\":true"));
    browser.click("Pin to baseline");
    browser.awaitText("#shape .chip", "pinned");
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

  private CompletableFuture<Client.Reply> beginEndless(String mark) {
    var reply =
        CompletableFuture.supplyAsync(
            () -> client.query(ENDLESS + "#" + mark), Thread::startVirtualThread);
    browser.awaitText("#running pre", "#" + mark);
    return reply;
  }

  @Test
  void aRedrawMovesNoButtonAndKeepsASelectionAndItsScrolling() {
    load("a", numbered(3000));
    browser.hurryClock();
    browser.click("Running");
    String mark = "first" + "\n#".repeat(50);
    var first = beginEndless(mark);
    browser.script("document.querySelector('#running pre').scrollTop = 40");
    browser.pointAt("#running button");
    browser.script("getSelection().selectAllChildren(document.querySelector('#running pre'))");
    var second = beginEndless("second");
    assertEquals(ENDLESS + "#" + mark, browser.script("return String(getSelection())"));
    assertEquals(40L, browser.script("return document.querySelector('#running pre').scrollTop"));

    cancelOldest();
    first.join();
    browser.awaitText("#running .gone", "#first");
    browser.clickWherePointing();
    assertEquals(1, client.get("/queries").json().get("queries").size());
    cancelOldest();
    second.join();
  }

  @Test
  void pinIsForTheShapeThatWasShownThoughAnotherBecomesTheBusiest() {
    client.query("ASK { ?s <urn:shown> ?o }").ok();
    browser.hurryClock();
    browser.click("Shapes");
    browser.awaitText("#shape button", "Pin to baseline");
    Object shown = browser.script("return document.querySelector('#shape .card').dataset.key");
    browser.pointAt("#shape button");
    SmallCluster.await(
        () -> {
          client.get("/sparql?cache=off&query=" + Client.encode("ASK { ?s <urn:rival> ?o }")).ok();
          return client.get("/shapes").json().path(0).toString().contains("urn:rival");
        });
    browser.awaitText("#shape-list", "rival");

    browser.clickWherePointing();

    browser.awaitText("#shape tbody", "pinned by an operator");
    assertTrue(client.get("/shapes/" + shown).json().get("pinned").asBoolean());
    client.send("POST", "/shapes/" + shown + "/forget").ok();
  }

  private void cancelOldest() {
    client.send("DELETE", "/queries/" + client.get("/queries").json().at("/queries/0/id").asText());
  }

  @Test
  void aLostNodeIsNamedAndASilentGatewayNamesTheOthers() {
    browser.awaitText("#health", "ready");
    browser.hurryClock();
    cluster.hubIsReady = false;
    browser.awaitText("#outage", "Not ready: hub");
    cluster.hubIsReady = true;
    browser.script(
        "window.fetch = (_, { signal }) =>"
            + " new Promise((_, fail) => signal?.addEventListener('abort', fail))");
    browser.awaitText("#health", "no answer");
    assertEquals(List.of("http://127.0.0.1:1"), browser.texts("#outage a"));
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
  void aDownloadCanBeStopped() {
    load("a", numbered(3000));
    submit("Run", "SELECT * { ?a ?p ?b . ?c ?q ?d . ?e ?r ?f }", "The first 1,000 rows");
    browser.click("CSV");
    browser.click("Stop download");
    browser.awaitText("#outcome", "The download was stopped");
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
