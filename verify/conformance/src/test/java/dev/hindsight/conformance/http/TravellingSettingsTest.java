package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.conformance.Shell;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The settings of a backup or a standby are never older than its data, and never stop that. */
class TravellingSettingsTest extends WithTravellingSettings {
  private static final Path RELEASED = Path.of("src/test/old-backups/0.6.0");
  private static final String ONE = "<urn:s> <urn:p> 1 .";
  private static final String ANY = "ASK { ?s ?p ?o }";

  private void setOneOfEach() {
    setSource("b", "all.ttl");
    setSchema(first, "urn:store:a");
    setNoCopy(first, "b");
    NamedQueriesTest.put(primary, "all", ANY).ok();
  }

  private void clearAll() {
    primary.send("DELETE", "/sources/b").ok();
    setSchema(first);
    setNoCopy(first);
    primary.send("DELETE", "/api/all").ok();
  }

  private void assertSame() {
    assertEquals(settingsOf(primary), settingsOf(other));
    assertEquals(export(primary), export(other));
  }

  @Test
  void aStandbyWithAWriteHasTheSettingsFromBeforeIt() throws Exception {
    setSource("b", "all.ttl");
    attach();
    follow(primary, "backup");
    follow(other, "restore");
    insert(primary, "a", "urn:store:a").ok();
    awaitStandby();

    primary.send("DELETE", "/sources/b").ok();
    setNoCopy(first, "b");
    write(primary, 1).ok();
    awaitStandby();

    assertEquals(settingsOf(primary), settingsOf(other));
  }

  @Test
  void aNewFollowerRemovesWhatThePrimaryHas() throws Exception {
    setOneOfEach();
    attach();
    assertSame();
    clearAll();
    save();

    assertEquals(0, promoteAlone());
    assertSame();
  }

  @Test
  void soDoesAPlannedMoveBesideAFollowerOfAnOlderBackup() throws Exception {
    setOneOfEach();
    attach();
    FutureTask<Integer> follower = follow(other, "restore");
    clearAll();
    Map<String, String> last = settingsOf(primary);

    assertEquals(0, run(other, "promote", "--primary", primary.url()));
    assertEquals(0, follower.get());
    assertEquals(last, settingsOf(other));
  }

  /** Runs a step once a planned move has given the settings, and is about to send its data. */
  private void promoteAround(Runnable step) throws IOException {
    try (MockServer slow =
        MockServer.start(
            exchange -> {
              if (exchange.getRequestURI().getPath().equals("/load")) {
                step.run();
              }
              Proxies.pass(exchange, other);
            })) {
      assertEquals(0, run(new Client(slow.address(), List.of()), "promote"));
    }
  }

  @Test
  void aFollowerLeavesTheSettingsThatAPlannedMoveHasGivenBeforeItsData() throws Exception {
    setSource("b", "all.ttl");
    attach();
    insert(primary, "a", "urn:store:a").ok();
    save();
    long older = newest();
    primary.send("DELETE", "/sources/b").ok();
    setNoCopy(first, "b");
    write(primary, 1).ok();
    Map<String, String> last = settingsOf(primary);
    List<Map<String, String>> meanwhile = new CopyOnWriteArrayList<>();

    promoteAround(
        () -> {
          if (meanwhile.isEmpty()) {
            follow(other, "restore");
            SmallCluster.await(() -> other.get("/standby").json().get("through").asLong() >= older);
            meanwhile.add(settingsOf(other));
          }
        });

    assertEquals(List.of(last), meanwhile);
    assertEquals(last, settingsOf(other));
    assertEquals(3, export(other).size());
  }

  @Test
  void aPlannedMoveGivesAgainWhatWasUndoneBeforeItsDataCame() throws Exception {
    attach();
    setSchema(first, "urn:store:a");
    write(primary, 1).ok();
    Map<String, String> last = settingsOf(primary);

    promoteAround(() -> setSchema(second));

    assertEquals(last, settingsOf(other));
  }

  @Test
  void anOlderCopyOfTheBackupTakesNoSettingBack() throws Exception {
    setOneOfEach();
    save();
    Path older = folder.resolve("older");
    PathUtils.copyDirectory(saved, older);
    clearAll();
    write(primary, 1).ok();
    save();
    // A store's --no-copy ends only after the data has arrived.
    attachUntil(() -> settingsOf(primary).equals(settingsOf(other)));

    assertEquals(0, run(other, "promote", older, "--leave-primary"));
    assertSame();
  }

  @Test
  void aStandbysOwnNoCopyStays() throws Exception {
    setNoCopy(second, "a");
    setNoCopy(first, "a", "b");
    attach();
    setNoCopy(first);
    save();

    assertEquals(0, promoteAlone());
    assertEquals(List.of("true", "false"), other.get("/stores").json().findValuesAsText("noCopy"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierVersionIsRestoredWithItsNoCopy(boolean dropped) {
    setNoCopy(first, "b");
    long version = version(write(primary, 1));
    save();
    if (dropped) {
      dropStoreB(first);
    } else {
      primary.update("CLEAR ALL").ok();
      setNoCopy(first);
    }
    save();

    assertEquals(0, run(other, "restore", saved, "--to", version));
    assertEquals(List.of("false", "true"), other.get("/stores").json().findValuesAsText("noCopy"));
  }

  @Test
  void aStandbyPassesThroughItWithThatNoCopyToo() throws Exception {
    setNoCopy(first, "b");
    write(primary, 1).ok();
    save();
    primary.update("CLEAR ALL").ok();
    setNoCopy(first);
    save();
    try (BreakingProxy dying =
        new BreakingProxy(other, request -> request.startsWith("POST /load"), false)) {
      FutureTask<Integer> follower = follow(dying.client(), "restore");
      dying.broken.join();
      follower.cancel(true);
    }
    assertEquals(List.of("false", "true"), other.get("/stores").json().findValuesAsText("noCopy"));

    assertEquals(0, promoteAlone());
    assertSame();
  }

  @Test
  void aPrimaryThatCannotListItsQueriesRemovesNoneOfItsStandbys() throws Exception {
    NamedQueriesTest.put(primary, "all", ANY).ok();
    attach();
    write(primary, 1).ok();
    try (MockServer earlier = Proxies.withoutSettingsRequests(primary, "/api")) {
      assertEquals(0, run(other, "promote", "--primary", earlier.address()));
    }

    assertEquals(ANY, other.get("/api/all/text").body());
  }

  @Test
  void aRecreatedStoreGetsItsSourceAgain() throws Exception {
    setSource("b", "all.ttl");
    refresh("b", ONE);
    attach();
    follow(other, "restore");
    insert(primary, "a", "urn:store:a").ok();
    save();
    awaitStandby();

    dropStoreB(second);
    addStoreB(second, other);
    SmallCluster.await(this::hasCaughtUp);

    assertSame();
  }

  @Test
  void settingsWhoseDataWasNeverSavedAreNotRestored() throws IOException {
    write(primary, 1).ok();
    save();
    save();
    Map<String, String> before = settingsOf(primary);
    Path head = Files.copy(saved.resolve("changes/head"), folder.resolve("head"));
    write(primary, 2).ok();
    setOneOfEach();
    save();
    Files.copy(head, saved.resolve("changes/head"), StandardCopyOption.REPLACE_EXISTING);

    assertEquals(0, run(other, "restore", saved));
    assertEquals(2, export(other).size());
    assertEquals(before, settingsOf(other));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noNamedQueryStopsABackupOrItsReaders(boolean standby) throws Exception {
    NamedQueriesTest.put(primary, "marks", "\uFEFF\uFEFF#+ title: All\n" + ANY);
    NamedQueriesTest.put(
        primary,
        "digits",
        "#+ parameters:\n#+   n: {type: decimal, maximum: %se99}\nASK { ?s ?p $n }"
            .formatted("1".repeat(997)));
    write(primary, 1).ok();
    if (standby) {
      attach();
    } else {
      save();
      assertEquals(0, run(other, "restore", saved));
    }

    assertEquals(export(primary), export(other));
    for (String text : List.of("/api/marks/text", "/api/digits/text")) {
      assertEquals(primary.get(text).body(), other.get(text).body());
    }
    assertEquals(0, run(primary, "api", "list"));
  }

  @Test
  void aSourceThatIsOverdueStopsNoBackupAndNoRestore() {
    write(primary, 1).ok();
    setSource("b", "all.ttl", "maxAge", "1d");
    assertEquals("503 NOT_READY", primary.get("/data").problem());

    save();
    assertEquals(0, run(other, "restore", saved));
    assertEquals(0, run(other, "restore", saved));

    assertEquals("503 NOT_READY", other.query(ANY).problem());
    other.send("DELETE", "/sources/b").ok();
    assertEquals(2, export(other).size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataKeepsItsAge(boolean standby) throws Exception {
    setSource("b", "all.ttl", "maxAge", "1d");
    refresh("b", ONE);
    if (standby) {
      attach();
      assertEquals(0, promoteAlone());
    } else {
      save();
      assertEquals(0, run(other, "restore", saved));
    }

    assertTrue(other.query(ANY).ok().json().get("boolean").asBoolean());
    assertEquals(1, other.get("/sources/b").json().get("triples").asInt());
  }

  @Test
  void aRestoreCanBeRunAgainAfterARefreshButNotAfterAWrite() {
    insert(primary, "a", "urn:store:a").ok();
    setSource("b", "all.ttl");
    refresh("b", ONE);
    save();
    assertEquals(0, run(other, "restore", saved));
    source.turtle = "<urn:s> <urn:p> 2, 3 .";
    other.send("POST", "/sources/b/refresh").ok();

    assertEquals(0, run(other, "restore", saved));
    assertEquals(3, export(other).size());
    insert(other, "a", "urn:store:a").ok();
    assertEquals(1, run(other, "restore", saved));
  }

  @ParameterizedTest
  @ValueSource(strings = {"origin", "changes", "base-2", "base-3", "base-3/changes"})
  void aCopyThatLacksAPartIsNotWhole(String part) throws IOException {
    setOneOfEach();
    save();
    for (int base = 2; base <= 3; base++) {
      insert(primary, "a", "urn:store:a").ok();
      save();
      dropStoreB(first);
      addStoreB(first, primary);
      save();
    }
    insert(primary, "a", "urn:store:a").ok();
    save();
    assertEquals(0, Shell.run("backup", "--verify", saved).status());
    Folders.delete(saved.resolve(part));

    Shell.failsWith("lacks " + part, "backup", "--verify", saved);
    boolean isNeeded = !part.equals("changes") && !part.equals("base-2");
    assertEquals(isNeeded ? 1 : 0, run(other, "restore", saved));
    save();
    assertEquals(0, run(other, "restore", saved));
    assertSame();
  }

  @Test
  void aBackupOfTheLastReleaseGivesThemAll() throws IOException {
    PathUtils.copyDirectory(RELEASED, saved);
    follow(other, "restore");
    SmallCluster.await(
        () -> other.get("/standby").json().has("through") && export(other).size() == 3);

    assertEquals(List.of("true", "false"), other.get("/stores").json().findValuesAsText("noCopy"));
    assertEquals("[\"urn:store:a\"]", settingsOf(other).get("schema"));
    assertEquals("2d", other.get("/sources/b").json().at("/source/maxAge").asText());
    assertEquals("ASK {}", other.get("/api/q2/text").body());
  }

  /** What is left of it is just what release 0.4.0 wrote. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void withoutItsOriginThatIsNotWhole() throws IOException {
    PathUtils.copyDirectory(RELEASED, saved);
    Files.delete(saved.resolve("origin"));

    assertEquals(1, Shell.run("backup", "--verify", saved).status());
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aFollowerThatDiesAmidAStepLeavesNoLaterSettings() throws Exception {
    attach();
    Map<String, String> before = settingsOf(primary);
    write(primary, 1).ok();
    setSchema(first, "urn:store:a");
    save();
    try (BreakingProxy dying =
        new BreakingProxy(other, request -> request.startsWith("POST /load"), false)) {
      FutureTask<Integer> follower = follow(dying.client(), "restore");
      dying.broken.join();
      follower.cancel(true);
    }
    run(other, "promote", "--leave-primary");

    assertEquals(before, settingsOf(other));
  }

  @Test
  void gatewaysWithoutTheNewRequestsAreSavedAndFollowedToo() throws Exception {
    setOneOfEach();
    insert(primary, "a", "urn:store:a").ok();
    try (MockServer from = Proxies.withoutSettingsRequests(primary);
        MockServer to = Proxies.withoutSettingsRequests(other)) {
      assertEquals(0, Shell.run("backup", "--url", from.address(), saved).status());
      follow("restore", "--url=" + to.address());
      SmallCluster.await(this::hasCaughtUp);
    }
    assertSame();
  }

  @Test
  void theyShowAReaderNothingOfOtherStores() throws Exception {
    try (SmallCluster guarded = new SmallCluster(folder.resolve("guarded"))) {
      primary = guarded.gateway("root", List.of(), List.of(source.address())).token("root");
      Client reader =
          new Client(primary.url(), List.of())
              .token(primary.issue("{\"name\": \"r\", \"read\": [\"a\"]}"));
      JsonNode before = reader.get("/settings").ok().json();
      setSource("b", "all.ttl");
      refresh("b", ONE);
      setSchema(guarded, "urn:store:b");
      setNoCopy(guarded, "b");

      assertEquals(before.get("settings"), reader.get("/settings").json().get("settings"));
      assertFalse(
          reader
              .get("/settings?known=" + before.get("digest").asText())
              .ok()
              .json()
              .has("settings"));
    }
  }

  @Test
  void theyOutliveAForcedStart() {
    setSource("a", "all.ttl");
    setOneOfEach();
    Map<String, String> before = settingsOf(primary);
    first.isolate("b");
    first.waive("b");
    first.networks.heal();
    SmallCluster.await(() -> primary.get("/ready").status() == 200);

    assertEquals(before, settingsOf(primary));
    refresh("a", ONE);
    assertEquals(1, export(primary).size());
  }
}
