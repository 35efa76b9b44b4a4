package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.ledger.KeyDates;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the console does and says about an update, above all when its answer is lost. */
class ConsoleUpdatesTest extends InBrowser {
  /** Each time that it is applied adds a triple. */
  private static final String UPDATE =
      """
      PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> # labels
      PREFIX skos: <http://www.w3.org/2004/02/skos/core#>
      INSERT DATA { [] rdfs:label '50% <b>é</b>, a text that goes on for longer than its gist' }\
      """;

  private static final String OPEN = "may have been applied";

  @Test
  void aLoadSaysWhatItLeftOut() {
    intercept(
        "update",
        "async () => Response.json({ignoredFiles: ['part2.txt'], ignoredKeys: ['nmae']})");
    submit("Run", "LOAD <http://lab.example/a.zip>", "part2.txt");
    browser.awaitText("#outcome", "nmae");
  }

  @Test
  void onlyTheRefusalOfAUsedKeyIsMarkedAsThat() {
    Client keyed = client.with("Idempotency-Key", "marked");
    assertFalse(keyed.update("INSERT nonsense").json().has("reason"));
    keyed.update(UPDATE).ok();
    Client.Reply refusal = keyed.update("INSERT DATA {}");
    assertEquals("400 BAD_REQUEST", refusal.problem());
    assertEquals("IDEMPOTENCY_KEY_USED", refusal.json().path("reason").asText(), refusal.body());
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

  /** No answer comes to this update, nor to the page's attempt to settle it. */
  private void runInOutage(String update, boolean arrives) {
    intercept("update", "() => Promise.reject(new TypeError())");
    browser.script(
        """
        const [failing, arrives] = [window.fetch, arguments[0]];
        window.fetch = async (target, options) => {
          if (target !== 'update') return failing(target, options);
          window.fetch = failing;
          window.deliver = () => failing('/update', { ...options, signal: null }).then((reply) => reply.status);
          if (arrives) await deliver();
          throw new TypeError();
        };
        """,
        arrives);
    write(update);
    browser.click("Run");
    browser.awaitText("#notices", OPEN);
  }

  private void assertSettled(int triples) {
    assertFalse(browser.texts("main").toString().contains(OPEN));
    assertEquals(triples, client.quads().size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Promise.reject(new TypeError())", "new Response('', { status: 429 })"})
  void aLostAnswerOrAProxysRefusalOfARepeatIsSettledAtOnce(String answer) {
    intercept("update", "(send) => send().then(() => " + answer + ")");
    submit("Run", UPDATE, "The update was applied");
    assertSettled(1);
  }

  @Test
  void runningTheSameTextAfterAReloadAppliesItOnceAndEndsTheNotice() {
    runInOutage(UPDATE, true);
    browser.open(client.url());
    browser.awaitText("#notices", OPEN);
    browser.click("Run");
    browser.awaitText("#outcome", "its earlier try was applied");
    assertSettled(1);
  }

  @Test
  void aTryThatArrivesAfterItWasSettledIsNotApplied() {
    runInOutage(UPDATE, false);
    submit("Run", "CLEAR ALL", "Committed");
    submit("Run", UPDATE, "Committed");
    assertEquals(400L, browser.script("return deliver()"));
    assertSettled(1);
  }

  @Test
  void aNewUpdateWithAnOldOnesTextIsNotCalledCommittedUnlessItIs() {
    String insert = "INSERT DATA { <urn:s> <urn:p> 1 }";
    runInOutage(insert, true);
    submit("Run", "ASK {}", "true");
    submit("Run", "DELETE DATA { <urn:s> <urn:p> 1 }", "Committed");
    browser.awaitText("#notices", OPEN);
    submit("Run", insert, "was not sent");
    assertSettled(0);
    browser.open(client.url());
    submit("Run", insert, "Committed");
    assertSettled(1);
  }

  @Test
  void anUnsettledUpdateIsNotRepeatedUnaskedUnderAnotherToken() {
    runInOutage(UPDATE, true);
    browser.script("sessionStorage.setItem('token', 'another')");
    browser.open(client.url());
    browser.script("window.confirm = () => false");
    submit("Run", UPDATE, "needs the token that the update was sent with");
    browser.awaitText("#notices", OPEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnsettledUpdateFollowsTheLinkToAnotherGatewayWithItsText(boolean arrives)
      throws IOException {
    runInOutage(UPDATE, arrives);
    write("ASK {}");
    browser.open(linkToAnotherGateway());
    browser.awaitText("#notices summary", "INSERT DATA { [] rdfs:label");
    browser.screenshot("unsettled");
    browser.click("Find out");
    browser.awaitText("#notices", arrives ? "was applied" : "was not applied");
    if (!arrives) {
      browser.click("Bring it back");
      assertEquals(UPDATE, written());
    }
    assertSettled(arrives ? 1 : 0);
  }

  /** Cuts the page off, and gives the outage bar's link. */
  private String linkToAnotherGateway() {
    browser.awaitText("#health", "ready");
    browser.script("window.fetch = () => Promise.reject(new TypeError())");
    browser.awaitText("#outage a", "127.0.0.1:1");
    Object rest = browser.script("return document.querySelector('#outage a').hash");
    return cluster.gateway().url() + "/" + rest;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpdateThatWasRunAgainAtAnotherGatewayIsKnownAtTheFirst(boolean findsOutBefore) {
    runInOutage(UPDATE, false);
    String link = linkToAnotherGateway();
    if (findsOutBefore) {
      browser.open(client.url());
      browser.click("Find out");
      browser.awaitText("#notices", "was not applied");
    }
    browser.open(link);
    submit("Run", UPDATE, "Committed");
    browser.open(client.url());
    if (!findsOutBefore) {
      browser.click("Find out");
      browser.awaitText("#notices", "The update was applied");
    }
    submit("Run", UPDATE, "its earlier try was applied");
    assertSettled(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTabWhoseUpdateAnotherHasSettledIsToldAndDoesNotRunItAgainUnasked(boolean arrives) {
    runInOutage(UPDATE, arrives);
    String first = browser.openTab(client.url());
    submit("Run", UPDATE, arrives ? "its earlier try was applied" : "Committed");
    browser.switchTo(first);
    browser.awaitText("#notices", "The update was applied");
    browser.open(client.url());
    submit("Run", UPDATE, "its earlier try was applied");
    assertSettled(1);

    browser.openTab(client.url());
    submit("Run", UPDATE, "Committed");
  }

  @Test
  void anUpdateThatEndsUnderAnotherTokenIsReportedAndNotRunAgainUnasked() {
    Client root = cluster.gateway("root-token", List.of(), List.of()).token("root-token");
    browser.open(root.url());
    String hal = tokenOf(root, "hal", "write");
    signIn(hal);
    intercept("update", "(send) => new Promise((go) => window.go = go).then(send)");
    submit("Run", UPDATE, "Running");
    signIn(tokenOf(root, "ida", "write"));
    browser.script("window.go()");
    browser.awaitText("#notices", "another token was applied");
    assertFalse(browser.texts("main").toString().contains("rdfs:label"));
    signIn(hal);
    browser.awaitText("#notices", "Committed as version");
    browser.open(root.url());
    submit("Run", UPDATE, "its earlier try was applied");
    assertSettled(1);
  }

  @Test
  void aSecondTabNeitherCancelsNorRepeatsAnUpdateThatIsOnItsWay() {
    intercept("update", "(send) => new Promise((go) => window.go = go).then(send)");
    submit("Run", UPDATE, "Running");
    String first = browser.openTab(client.url());
    browser.click("Find out");
    browser.awaitText("#notices", "still running");
    submit("Run", UPDATE, "still running");
    String second = browser.switchTo(first);
    browser.script("window.go()");
    browser.awaitText("#outcome", "Committed");
    browser.switchTo(second);
    browser.awaitText("#notices", "The update was applied");
    browser.open(client.url());
    submit("Run", UPDATE, "its earlier try was applied");
    assertSettled(1);
  }

  @Test
  void findOutDoesNotCancelARunningUpdateThatNoTabHereWaitsFor() {
    load("a", numbered(3000));
    runInOutage(ENDLESS.replace("SELECT *", "DELETE { ?a ?p ?b } WHERE"), false);
    browser.script("deliver()");
    SmallCluster.await(() -> client.get("/queries").body().contains("DELETE"));
    browser.click("Find out");
    browser.awaitText("#notices", "still running");
    cancelOldest();
    SmallCluster.await(() -> !client.get("/queries").body().contains("DELETE"));
  }

  @Test
  void anUpdateThatIsTooOldToSettleIsNotCalledUnapplied() {
    runInOutage(UPDATE, true);
    Object key =
        browser.script(
            "return JSON.parse(Object.entries(localStorage).find(([name]) => name.startsWith('unsettled'))[1]).key");
    assertNotEquals(KeyDates.NONE, KeyDates.ofClientKey(key.toString()));
    browser.open(client.url());
    intercept(
        "update",
        "async () => Response.json({detail: 'too old', reason: 'IDEMPOTENCY_KEY_TOO_OLD'}, {status: 400})");
    browser.script("window.confirm = (question) => !(window.question = question)");
    submit("Run", UPDATE, "could not be settled");
    assertTrue(browser.script("return window.question").toString().contains("too long ago"));
    browser.awaitText("#notices", OPEN);
  }

  @Test
  void anUpdateThatIsFoundToBeAppliedLosesItsFailureAndIsNotRunAgainUnasked() {
    runInOutage(UPDATE, true);
    browser.awaitText("#outcome", "did not arrive");
    browser.click("Find out");
    browser.awaitText("#notices", "was applied");
    assertFalse(browser.texts("main").toString().contains("did not arrive"));
    browser.open(client.url());
    submit("Run", UPDATE, "its earlier try was applied");
    assertSettled(1);
  }

  @Test
  void onlyItsUserSeesOrSettlesAnUpdate() {
    Client root = cluster.gateway("root-token", List.of(), List.of()).token("root-token");
    browser.open(root.url());
    signIn(tokenOf(root, "ann", "write"));
    runInOutage(UPDATE, false);
    // As a pause does, this makes the typing a step of its own to undo.
    browser.script("document.querySelector('.CodeMirror').CodeMirror.changeGeneration(true)");
    for (String other : List.of(tokenOf(root, "bob", "write"), "")) {
      signIn(other);
      browser.awaitText("#notices", "another token");
      for (int undone = 0; undone < 3; undone++) {
        browser.script("document.querySelector('.CodeMirror').CodeMirror.undo()");
        assertFalse(written().contains("rdfs:label"));
      }

      assertFalse(browser.texts("main").toString().contains("rdfs:label"));
      assertEquals(List.of(), browser.texts("#notices button"));
    }
    root.send("DELETE", "/tokens/ann").ok();
    signIn(tokenOf(root, "ann", "write"));
    browser.click("Find out");
    browser.awaitText("#notices", "was not applied");
    assertEquals(UPDATE, written());
  }

  @Test
  void aTokenThatWasCutDownToReadingCanSettleItsUpdate() {
    Client gateway = cluster.gateway("root-token", List.of(), List.of());
    Client root = gateway.token("root-token");
    Client keyed = gateway.with("Idempotency-Key", "lost");
    keyed.token(tokenOf(root, "cy", "write")).update(UPDATE).ok();
    root.send("DELETE", "/tokens/cy").ok();
    String reader = tokenOf(root, "cy", "read");
    Client.Reply settling = keyed.token(reader).update("INSERT DATA {}");
    assertEquals("IDEMPOTENCY_KEY_USED", settling.json().path("reason").asText());

    // A reader hears of no other user's keys, and takes none.
    Client.Reply foreign = keyed.token(tokenOf(root, "di", "read")).update("INSERT DATA {}");
    assertEquals("403 FORBIDDEN", foreign.problem());
    assertEquals("IDEMPOTENCY_KEY_UNUSED", foreign.json().path("reason").asText());
    root.send("DELETE", "/tokens/di").ok();
    keyed.token(tokenOf(root, "di", "write")).update(UPDATE).ok();
  }

  @Test
  void aTextStaysWithItsUserWhoseSignInGotNoAnswer() {
    Client root = cluster.gateway("root-token", List.of(), List.of()).token("root-token");
    browser.open(root.url());
    String eve = tokenOf(root, "eve", "read");
    intercept("caller", "() => Promise.reject(new TypeError())");
    enter(eve);
    write("ASK {} # secret");
    signIn(tokenOf(root, "fay", "read"));
    assertFalse(written().contains("secret"));
    signIn(eve);
    assertEquals("ASK {} # secret", written());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void textsThatWereKeptWithNoAuthorGoOnlyToTheTabThatHadThem(boolean requiresTokens) {
    Client root =
        requiresTokens
            ? cluster.gateway("root-token", List.of(), List.of()).token("root-token")
            : cluster.gateway();
    String gil = tokenOf(root, "gil-" + requiresTokens, "read");
    browser.open(root.url());
    browser.script(
        """
        sessionStorage.clear();
        localStorage.setItem('query', 'ASK {} # old text');
        localStorage.setItem('draft 1', '{"text": "ASK {} # old draft", "why": ""}');
        """);
    browser.open(root.url());
    for (String other : List.of("", gil, "")) {
      signIn(other);
      assertFalse((browser.texts("main") + written()).contains("# old"));
    }
    signIn(gil);
    browser.script("sessionStorage.setItem('query', 'ASK {} # old text')");
    browser.open(root.url());
    browser.awaitText("#notices", "old draft");
    browser.awaitText("#notices", "old text");
  }

  private static String tokenOf(Client root, String name, String right) {
    String grant = "{\"name\": \"%s\", \"%s\": [\"a\"]}".formatted(name, right);
    return root.issue(grant);
  }

  private void enter(String token) {
    browser.script(
        "document.getElementById('token').value = arguments[0]; document.getElementById('sign-in').requestSubmit()",
        token);
  }

  private void signIn(String token) {
    enter(token);
    if (!token.isEmpty()) {
      browser.awaitText("#limited", "only some stores");
    }
  }

  @Test
  void anUpdateThatTheBrowserHasNoRoomToKeepIsStillSettled() {
    browser.script("localStorage.setItem('other', 'x'.repeat(5_200_000))");
    String update = UPDATE + "\n# a comment".repeat(5000);
    runInOutage(update, true);
    browser.open(client.url());
    browser.awaitText("#notices summary", "INSERT DATA");
    submit("Run", update, "its earlier try was applied");
    assertSettled(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCancelledUpdateIsKnownNotToBeApplied(boolean byItsSender) {
    load("a", numbered(3000));
    submit("Run", ENDLESS.replace("SELECT *", "DELETE { ?a ?p ?b } WHERE"), "Running");
    SmallCluster.await(() -> client.get("/queries").body().contains("DELETE"));
    if (byItsSender) {
      browser.click("Stop");
    } else {
      cancelOldest();
    }
    browser.awaitText("#outcome", "The update was not applied: it was cancelled");
    assertSettled(3000);
  }

  @Test
  void anUpdateIsExplainedAndAnalyzedWithoutBeingApplied() throws IOException {
    load("a", numbered(40));
    String update =
        "CLEAR ALL; DELETE { ?drug <urn:p> ?n } INSERT { ?drug <urn:q> ?n } WHERE { ?drug <urn:p> ?n }";
    submit("Explain", update, "?drug :p ?n");
    submit("Analyze", update, "Rows: 40.");
    assertEquals("CLEAR", browser.texts("#outcome strong").getFirst());
    browser.screenshot("update-plan");
    submit("Explain", UPDATE, "INSERT DATA");
    submit("Explain", "DELETE WHERE {\n?s ?p }", "line 2");
    String asQuery = "/explain?analyze=true&query=" + Client.encode("DELETE WHERE { ?s ?p ?o }");
    assertEquals(40, client.get(asQuery).json().at("/operations/0/where/actual/rows").asInt());
    assertEquals(40, client.rows("SELECT * { ?s <urn:p> ?o }").size());
  }
}
