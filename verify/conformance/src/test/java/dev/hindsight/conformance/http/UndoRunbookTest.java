package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.conformance.Runbook;
import dev.hindsight.conformance.Shell;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands of docs/runbooks/undo-delete.md as they are printed. */
class UndoRunbookTest extends OnTwoClusters {
  private static final List<String> GRAPHS =
      List.of("urn:put", "urn:dropped", "urn:cleared", "urn:copied", "urn:kept");

  static final List<String> WAYS =
      List.of(
          "Add the deleted quads again", "Roll the store back", "Restore the store from a backup");

  private static void fill(Client client) {
    StringBuilder quads = new StringBuilder("<urn:s> <urn:note> \"n\" <urn:source> .\n");
    for (String graph : GRAPHS) {
      quads.append("<urn:s> <urn:note> \"n\" <%s> .\n".formatted(graph));
      for (int drug = 0; drug < 500; drug++) {
        quads.append("<urn:drug:%d> <urn:dose> \"old\" <%s> .\n".formatted(drug, graph));
      }
    }
    client.send("POST", "/load", "application/n-quads", quads.toString()).ok();
  }

  private static void writeLater(Client client) {
    client
        .send(
            "PUT",
            "/data?graph=urn:put",
            "application/n-triples",
            "<urn:drug:1> <urn:dose> \"new\" .\n<urn:drug:2> <urn:dose> \"old\" .")
        .ok();
    client.update("DROP GRAPH <urn:dropped>").ok();
    client.update("CLEAR GRAPH <urn:cleared>; COPY <urn:source> TO <urn:copied>").ok();
    client.update("DELETE DATA { GRAPH <urn:kept> { <urn:drug:1> <urn:dose> 'old' } }").ok();
    client
        .update("INSERT DATA { <urn:s> <urn:p> 1 GRAPH <urn:store:b> { <urn:s> <urn:p> 2 } }")
        .ok();
  }

  private void runSection(String heading, String store, long bad) throws IOException {
    new Runbook(
            "undo-delete.md",
            primary.url(),
            folder,
            Map.of("$((BAD - 1))", bad - 1, "$BAD", bad, "drugs", store))
        .run(heading);
  }

  /** The other cluster gets every write but the bad one. */
  private void assertUndone(String heading, Consumer<Client> later) throws IOException {
    List.of(primary, other).forEach(UndoRunbookTest::fill);
    save();
    long bad = version(primary.update("DELETE WHERE { ?drug <urn:dose> ?dose }"));
    List.of(primary, other).forEach(later);
    runSection(heading, "a", bad);
    assertEquals(export(other).size(), export(primary).size());
    assertEquals(export(other), export(primary));
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void whatLaterWritesHaveClearedStaysAway(String heading) throws IOException {
    assertUndone(heading, UndoRunbookTest::writeLater);
    assertUndone(
        heading,
        client -> {
          client.send("POST", "/claim?store=a&prefix=urn:doc:").ok();
          client
              .send(
                  "POST",
                  "/load?store=a&replace=true",
                  "application/n-triples",
                  OnSmallCluster.numbered(2))
              .ok();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"Add the deleted quads again", "Roll the store back"})
  void aGraphUnderAReleasedPrefixComesBackInItsStore(String heading) throws IOException {
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    primary
        .send(
            "POST", "/load?graph=urn:doc:1", "application/n-triples", OnSmallCluster.numbered(3000))
        .ok();
    insert(primary, "b", "urn:doc:2").ok();
    List<String> before = export(primary);
    runSection(heading, "b", version(primary.update("DROP ALL")));
    assertEquals(before, export(primary));
    assertEquals(
        0,
        primary
            .with("Accept", "application/n-quads")
            .get("/data?only-store=a")
            .ok()
            .body()
            .length());
  }

  @Test
  void aGraphWhosePrefixALaterWriteHasReleasedComesBackInItsStore() throws IOException {
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    insert(primary, "b", "urn:doc:1").ok();
    List<String> before = export(primary);
    long bad = version(primary.update("DELETE WHERE { ?s ?p ?o }"));
    primary
        .send("POST", "/load?store=b&replace=true", "text/turtle", OnSmallCluster.numbered(2))
        .ok();
    primary.send("POST", "/rollback?store=b&to=" + bad).ok();
    runSection(WAYS.getFirst(), "b", bad);
    assertEquals(before, export(primary, "/data?only-store=b"));
  }

  @Test
  void writesThatAreReplayedElsewhereMakeTheirGraphsInTheSameStores() {
    insert(primary, "b", "urn:old").ok();
    primary.send("POST", "/claim?store=b&prefix=urn:old:").ok();
    primary.update("DROP GRAPH <urn:old>").ok();
    long since = newest();
    insert(primary, "b", "urn:old").ok();
    insert(primary, "b", "urn:old:1").ok();
    primary.send("POST", "/load?store=b", PATCH, "A _:s <urn:p> _:o _:g .\n").ok();
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    primary
        .update(
            "INSERT DATA { GRAPH <urn:new> { <urn:s> <urn:p> 1 } GRAPH <urn:doc:1> { <urn:s> <urn:p> 2 } }")
        .ok();
    other.send("POST", "/load", PATCH, primary.get("/changes?since=" + since).ok().body()).ok();
    assertEquals(export(primary), export(other));
    assertEquals(
        "[\"urn:new\",\"urn:store:a\"]",
        other.get("/stores").json().findValue("graphs").toString());
  }

  @Test
  void aGraphThatHasGoneToAnotherStoreIsNotRefilledThere() {
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    insert(primary, "b", "urn:doc:1").ok();
    write(primary, 1).ok();
    long bad = version(primary.update("DROP ALL"));
    insert(primary, "a", "urn:doc:1").ok();
    String patch = Shell.run("changes", "--undelete", bad, "--url", primary.url()).out();
    assertEquals("409 CONFLICT", primary.send("POST", "/load", PATCH, patch).problem());
    primary.update("MOVE <urn:doc:1> TO <urn:aside>").ok();
    primary.send("POST", "/claim?store=b&take=true", "text/plain", "urn:doc:1").ok();
    primary.send("POST", "/load", PATCH, patch).ok();
    assertEquals(4, export(primary).size());
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void aTripleThatALaterWriteDeletedFromEveryGraphStaysAway(String heading) throws IOException {
    assertUndone(
        heading,
        client -> {
          client.update("DELETE DATA { <urn:drug:1> <urn:dose> 'old' }").ok();
          client.update("DELETE { <urn:drug:2> <urn:dose> 'old' } WHERE {}").ok();
          client.send("POST", "/load", PATCH, "D <urn:drug:3> <urn:dose> \"old\" .\n").ok();
          String many = OnSmallCluster.numbered(3000) + "<urn:drug:4> <urn:dose> \"old\" .";
          client.send("POST", "/load?delete=true", "text/turtle", many).ok();
          // This one is found in one of its graphs.
          client.update("INSERT DATA { GRAPH <urn:kept> { <urn:drug:5> <urn:dose> 'old' } }").ok();
          client.update("DELETE DATA { <urn:drug:5> <urn:dose> 'old' }").ok();
          client
              .update(
                  "INSERT DATA { GRAPH <urn:kept> { <urn:drug:7> <urn:dose> 'old'; a <urn:Ended> } }")
              .ok();
          client.update("DELETE { ?drug <urn:dose> 'old' } WHERE { ?drug a <urn:Ended> }").ok();
          // This one was never meant for the store, and the last comes back.
          client.send("POST", "/load?store=b", PATCH, "D <urn:drug:6> <urn:dose> \"old\" .\n").ok();
          client.update("INSERT DATA { GRAPH <urn:kept> { <urn:drug:1> <urn:dose> 'old' } }").ok();
        });
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void whatWasRemovedFromAGraphWithNoHomeStaysAway(String heading) throws IOException {
    for (Client client : List.of(primary, other)) {
      client.send("POST", "/claim?store=a&prefix=urn:").ok();
      fill(client);
    }
    for (boolean all : List.of(false, true)) {
      save();
      long bad = version(primary.update("DROP ALL"));
      for (Client client : List.of(primary, other)) {
        String many =
            OnSmallCluster.numbered(3000) + "<urn:drug:4> <urn:dose> \"old\" <urn:kept> .";
        client.send("POST", "/load?delete=true", "application/n-quads", many).ok();
        client.update("DELETE DATA { GRAPH <urn:kept> { <urn:drug:1> <urn:dose> 'old' } }").ok();
        client.update(all ? "CLEAR NAMED" : "DROP SILENT GRAPH <urn:dropped>").ok();
        client.send("PUT", "/data?graph=urn:put", "text/turtle", "<urn:s> <urn:p> 1 .").ok();
      }
      runSection(heading, "a", bad);
      assertEquals(export(other).size(), export(primary).size());
      assertEquals(export(other), export(primary));
      primary.send("POST", "/claim?store=a&prefix=urn:").ok();
    }
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void aLaterWriteIsStillAcknowledgedOnceWhenItIsRepeated(String heading) throws IOException {
    Consumer<Client> later =
        client -> {
          write(client, 1).ok();
          insert(client.with("Idempotency-Key", "a"), "a", "urn:kept").ok();
        };
    fill(primary);
    save();
    long bad = version(primary.update("DELETE WHERE { ?drug <urn:dose> ?dose }"));
    later.accept(primary);
    runSection(heading, "a", bad);
    List<String> repaired = export(primary);
    save();
    assertEquals(0, run(other, "restore", saved));
    for (Client cluster : List.of(primary, other)) {
      later.accept(cluster);
      assertEquals(repaired, export(cluster));
    }
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void twoBadWritesAreUndoneInEitherOrder(String heading) throws IOException {
    for (boolean olderFirst : List.of(true, false)) {
      for (Client client : List.of(primary, other)) {
        fill(client);
      }
      save();
      long older = version(primary.update("DELETE WHERE { ?drug <urn:dose> ?dose }"));
      for (Client client : List.of(primary, other)) {
        for (String graph : List.of("urn:kept", "urn:dropped")) {
          client
              .send("POST", "/load?graph=" + graph, "text/turtle", OnSmallCluster.numbered(1500))
              .ok();
        }
      }
      long newer = version(primary.update("DELETE WHERE { ?s <urn:p> ?o }"));
      List.of(primary, other).forEach(UndoRunbookTest::writeLater);
      runSection(WAYS.get(olderFirst ? 2 : 1), "a", olderFirst ? older : newer);
      runSection(heading, "a", olderFirst ? newer : older);
      assertEquals(export(other).size(), export(primary).size());
      assertEquals(export(other), export(primary));
    }
  }

  /** Loads triples of one predicate in bulk, and gives the version. */
  private long load(String predicate, boolean replace) {
    String file = OnSmallCluster.numbered(2500).replace("<urn:p>", "<urn:" + predicate + ">");
    return version(primary.send("POST", "/load?store=a&replace=" + replace, "text/turtle", file));
  }

  private void assertOnlyTheGoodLoadIsLeft() {
    assertEquals(
        Map.of("<urn:good>", 2500L),
        export(primary).stream()
            .collect(Collectors.groupingBy(quad -> quad.split(" ", 3)[1], Collectors.counting())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoBadReplacementsAreUndoneInEitherOrder(boolean olderFirst) throws IOException {
    load("good", false);
    List<Long> bad = List.of(load("older", true), load("newer", true));
    for (long version : olderFirst ? bad : bad.reversed()) {
      runSection("Roll the store back", "a", version);
    }
    assertOnlyTheGoodLoadIsLeft();
  }

  @Test
  void aReplayWithNoRowsKeepsTheDeletesThatFoundNothing() throws IOException {
    load("good", false);
    primary.update("INSERT DATA { <urn:s> <urn:deleted> 1 }").ok();
    List<Long> bad = List.of(load("older", true), load("newer", true));
    primary.update("DELETE DATA { <urn:s> <urn:deleted> 1 }").ok();
    for (long version : bad.reversed()) {
      runSection("Roll the store back", "a", version);
    }
    assertOnlyTheGoodLoadIsLeft();
  }

  @Test
  void aDeleteAndThenALaterReplacementAreUndone() throws IOException {
    load("good", false);
    long delete = version(primary.update("DELETE WHERE { ?s ?p ?o }"));
    long replacement = load("bad", true);
    runSection("Add the deleted quads again", "a", delete);
    runSection("Roll the store back", "a", replacement);
    assertOnlyTheGoodLoadIsLeft();
  }

  private void undoADeleteAndThenAnEarlierLoad(String heading) throws IOException {
    load("good", false);
    long load = load("bad", false);
    runSection(heading, "a", version(primary.update("DELETE WHERE { ?s ?p ?o }")));
    runSection("Roll the store back", "a", load);
    assertOnlyTheGoodLoadIsLeft();
  }

  @Test
  void theRollbackOfADeleteDoesNotReviveAnUndoneLoad() throws IOException {
    undoADeleteAndThenAnEarlierLoad("Roll the store back");
  }

  @Test
  void anUndeleteDoesNotReviveAnUndoneLoad() throws IOException {
    undoADeleteAndThenAnEarlierLoad("Add the deleted quads again");
  }

  private String repairPatch(String option, long bad) {
    return Shell.run("changes", "--store", "a", option, bad, "--url", primary.url()).out();
  }

  private long loadPatch(String patch) {
    return version(primary.send("POST", "/load", PATCH, patch));
  }

  private void assertUndoingChangesNothingElse(long load) throws IOException {
    List<String> wanted =
        export(primary).stream().filter(quad -> !quad.contains("urn:bad")).toList();
    runSection("Roll the store back", "a", load);
    assertEquals(wanted, export(primary));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--undelete", "--replay-after"})
  void aPatchThatIsEditedOrLoadedAgainAfterADeleteOutlastsLaterRepairs(String option)
      throws IOException {
    String delete = "DELETE WHERE { <urn:s> <urn:p> ?o }";
    for (boolean edited : List.of(true, false)) {
      primary.update("INSERT DATA { <urn:s> <urn:p> <urn:one> }").ok();
      long load = load("bad", false);
      long bad =
          option.equals("--undelete") ? version(primary.update(delete)) : load("worse", false);
      if (option.equals("--replay-after")) {
        primary.update("INSERT DATA { <urn:s> <urn:p> <urn:one> }").ok();
      }
      String patch = repairPatch(option, bad);
      if (option.equals("--replay-after")) {
        primary.send("POST", "/rollback?store=a&to=" + (bad - 1)).ok();
      }
      if (!edited) {
        loadPatch(patch);
        primary.update(delete).ok();
      }
      loadPatch(edited ? patch.replace("urn:one", "urn:two") : patch);
      assertUndoingChangesNothingElse(load);
    }
  }

  @Test
  void anUndeleteThatIsOnlyRepeatedDoesNotReviveAnUndoneLoad() throws IOException {
    load("good", false);
    long load = load("bad", false);
    String patch = repairPatch("--undelete", version(primary.update("DELETE WHERE { ?s ?p ?o }")));
    primary.update("INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    loadPatch(patch);
    loadPatch(patch.replace("\n", "\r\n"));
    assertUndoingChangesNothingElse(load);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoadIsNotUndoneBehindAnEditedOrLateUndeleteThatHasItsQuads(boolean edited)
      throws IOException {
    primary.update("INSERT DATA { <urn:s> <urn:p> <urn:one> }").ok();
    long load = load("bad", false);
    long delete = version(primary.update("DELETE WHERE { ?s ?p ?o }"));
    String patch = repairPatch("--undelete", delete);
    if (!edited) {
      primary.update("INSERT DATA { <urn:x> <urn:p> 1 }").ok();
      primary.update("DELETE DATA { <urn:x> <urn:p> 1 }").ok();
    }
    long undelete = loadPatch(edited ? patch.replace("urn:one", "urn:two") : patch);
    assertMustUndoFirst(undelete, "--replay-after", load);

    runSection("Roll the store back", "a", undelete);
    runSection("Roll the store back", "a", load);
    loadPatch(repairPatch("--undelete", delete).replace("urn:one", "urn:two"));
    assertEquals(List.of("<urn:s> <urn:p> <urn:two> <urn:store:a> ."), export(primary));
  }

  @Test
  void aDeleteIsNotUndoneBehindAnEditedUndeleteThatLacksItsQuads() {
    primary.update("INSERT DATA { <urn:s> <urn:p> <urn:one> ; <urn:q> 1 }").ok();
    long earlier = version(primary.update("DELETE WHERE { ?s <urn:q> ?o }"));
    String patch = repairPatch("--undelete", version(primary.update("CLEAR ALL")));
    assertMustUndoFirst(loadPatch(patch.replace("urn:one", "urn:two")), "--undelete", earlier);
  }

  private void assertMustUndoFirst(long undelete, String option, long bad) {
    Shell refused = Shell.run("changes", option, bad, "--url", primary.url());
    assertEquals(1, refused.status());
    assertTrue(refused.error().contains("First undo version " + undelete + ","), refused::error);
  }

  @Test
  void anEditedReplayStillStandsForItsDeletesAndIsNotDroppedInSilence() throws IOException {
    primary.update("INSERT DATA { <urn:s> <urn:deleted> 1 }").ok();
    long older = load("bad", true);
    long newer = load("worse", false);
    primary.update("DELETE DATA { <urn:s> <urn:deleted> 1 }").ok();
    long replayed = version(primary.update("INSERT DATA { <urn:s> <urn:p> <urn:one> }"));
    String patch = repairPatch("--replay-after", newer);
    primary.send("POST", "/rollback?store=a&to=" + (newer - 1)).ok();
    long edited = loadPatch(patch.replace("urn:one", "urn:two"));
    Shell inside = Shell.run("changes", "--replay-after", replayed, "--url", primary.url());
    assertEquals(1, inside.status());
    assertTrue(inside.error().contains("replay of version " + edited), inside::error);
    assertUndoingChangesNothingElse(older);
  }

  @Test
  void anUndeleteLeavesAnotherStoresEditedReplayAlone() throws IOException {
    primary.update("INSERT DATA { GRAPH <urn:store:b> { <urn:s> <urn:q> 1 } }").ok();
    long load = load("bad", false);
    long delete = version(primary.update("DELETE WHERE { GRAPH <urn:store:b> { ?s ?p ?o } }"));
    primary.update("INSERT DATA { <urn:s> <urn:p> <urn:one> }").ok();
    String patch = repairPatch("--replay-after", load);
    primary.send("POST", "/rollback?store=a&to=" + (load - 1)).ok();
    loadPatch(patch.replace("urn:one", "urn:two"));
    runSection(WAYS.getFirst(), "b", delete);
    assertEquals(
        List.of("<urn:s> <urn:p> <urn:two> <urn:store:a> ."),
        export(primary, "/data?only-store=a"));
    assertEquals(1, export(primary, "/data?only-store=b").size());
  }

  @Test
  void anUndoThatStoppedAfterItsRollbackCanBeRunAgain() throws IOException {
    assertUndone(
        "Roll the store back",
        client -> {
          long bad = newest();
          writeLater(client);
          if (client.equals(primary)) {
            client.send("POST", "/rollback?store=a&to=" + (bad - 1)).ok();
          }
        });
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void aLaterClearOfNamedGraphsKeepsNothingOutOfTheDefaultGraph(String heading) throws IOException {
    for (String clear : List.of("CLEAR NAMED", "CLEAR ALL")) {
      for (Client client : List.of(primary, other)) {
        client.send("POST", "/claim?store=a&prefix=urn:doc:").ok();
        client.update("INSERT DATA { <urn:drug:1> <urn:dose> 'default' }").ok();
      }
      assertUndone(heading, client -> client.update(clear).ok());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CLEAR NAMED",
        "INSERT DATA { <urn:s> <urn:bad> 1 }; DELETE DATA { <urn:s> <urn:old> 1 }; CLEAR NAMED; INSERT DATA { <urn:s> <urn:bad> 2 }; DROP NAMED",
        "DROP ALL; INSERT DATA { <urn:s> <urn:bad> 1 }"
      })
  void theReplayOfAnEmptyingAddsOnlyWhatItWasAskedTo(String update) throws IOException {
    for (Client client : List.of(primary, other)) {
      client.send("POST", "/claim?store=a&prefix=urn:doc:").ok();
      client
          .update(
              "INSERT DATA { <urn:s> <urn:old> 1, 2 GRAPH <urn:doc:1> { <urn:s> <urn:old> 3 } }")
          .ok();
    }
    String file = OnSmallCluster.numbered(3000) + "<urn:s> <urn:bad> 1, 2, 3; <urn:old> 2 .";
    long bad = version(primary.send("POST", "/load", "text/turtle", file));
    for (Client client : List.of(primary, other)) {
      client.update(update).ok();
      client.update("INSERT DATA { <urn:s> <urn:last> 1 }").ok();
    }
    runSection("Roll the store back", "a", bad);
    assertEquals(export(other), export(primary));
  }

  @Test
  void aRepairSaysThatItCannotKnowTheDeletesFromBeforeAnUpgrade() {
    fill(primary);
    long bad = version(primary.update("DELETE WHERE { ?s <urn:note> ?o }"));
    long later = version(primary.update("DELETE DATA { <urn:s> <urn:note> 'n' }"));
    assertEquals(0, run(primary, "changes", "--undelete", bad));
    // It is what the end of an upgrade notes.
    first.ledger().amend(new Change.Setting("below-level/v1/2", "" + later)).join();
    Shell repair = Shell.run("changes", "--undelete", bad, "--url", primary.url());
    assertEquals(1, repair.status());
    assertTrue(repair.error().contains("no graph up to version " + later), repair::error);
  }

  @Test
  void aRollbackDoesNotWaitPastItsTimeoutWhileLoadsAreHeld() {
    fill(primary);
    List<String> before = export(primary);
    long bad = version(primary.update("DROP ALL"));
    ShardingSettings settings = new ShardingSettings(first.ledger().snapshot().join());
    first.ledger().amend(settings.holding(List.of("a"))).join();
    primary.send("POST", "/rollback?store=a&timeout=30&to=" + (bad - 1)).ok();
    assertEquals(before, export(primary));
  }

  @Test
  void aRepairThatCannotKnowALaterDeleteSaysSo() {
    fill(primary);
    long bad = version(primary.update("DELETE WHERE { ?s <urn:note> ?o }"));
    long large =
        version(
            primary.send(
                "POST",
                "/load?delete=true&store=a",
                "text/turtle",
                OnSmallCluster.numbered(250_001)));
    Shell repair = Shell.run("changes", "--undelete", bad, "--url", primary.url());
    assertEquals(1, repair.status());
    assertTrue(repair.error().contains("version " + large), repair::error);
    assertEquals(6, repair.out().lines().filter(line -> line.startsWith("A ")).count());
  }

  @ParameterizedTest
  @FieldSource("WAYS")
  void laterWritesThatWereRolledBackKeepNothingAway(String heading) throws IOException {
    assertUndone(
        heading,
        client -> {
          long junk =
              version(client.send("POST", "/load", "text/turtle", OnSmallCluster.numbered(3000)));
          client.update("DROP GRAPH <urn:dropped>").ok();
          client
              .update(
                  "INSERT DATA { GRAPH <urn:kept> { <urn:drug:1> <urn:dose> 'old' } GRAPH <urn:store:b> { <urn:s> <urn:p> 1 } }")
              .ok();
          client.update("DELETE DATA { <urn:drug:2> <urn:dose> 'old' }").ok();
          client.send("POST", "/rollback?store=a&to=" + (junk - 1)).ok();
        });
  }

  @Test
  void aWriteThatReleasesAPrefixMayAddToOtherGraphsWhereverTheyAre() {
    insert(other, "a", "urn:g").ok();
    String patch =
        "H store \"b\" .\nH released \"urn:doc:\" .\nA <urn:s> <urn:p> <urn:o> <urn:g> .\n";
    other.send("POST", "/load", PATCH, patch).ok();
  }
}
