package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby that follows a growing backup. */
class StandbyTest extends OnTwoClusters {
  @Test
  void aForcedStartGetsANewBaseWhichTheStandbyTakesAndTheOldVersionsStay()
      throws InterruptedException {
    attach();
    long early = version(write(primary, 1));
    List<String> then = export(primary);
    save();
    follow(other, "restore");
    SmallCluster.await(() -> then.equals(export(other)));
    primary.update("CLEAR ALL").ok();
    write(primary, 2).ok();
    first.isolate("b");
    first.waive("b");
    first.networks.heal();
    SmallCluster.await(() -> primary.get("/ready").status() == 200);
    save();
    assertTrue(Files.exists(saved.resolve("base-2/SHA256SUMS")));
    write(primary, 3).ok();
    save();
    assertEquals(0, promoteAlone());
    assertEquals(export(primary), export(other));
    other.update("CLEAR ALL").ok();
    assertEquals(0, run(other, "restore", saved, "--to", early));
    assertEquals(then, export(other));
  }

  @Test
  void aStandbyFollowsPrefixesThatWidenOrGoToAnotherStore() {
    follow(primary, "backup");
    SmallCluster.await(() -> Files.exists(saved.resolve("changes")));
    follow(other, "restore");
    String insert = "INSERT DATA { GRAPH <urn:doc:x:%d> { <urn:s> <urn:p> 1 } }";
    primary.send("POST", "/claim?store=b&prefix=urn:doc:x:").ok();
    primary.update(insert.formatted(1)).ok();
    write(primary, 1).ok();
    awaitStandby();
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    awaitStandby();
    assertSameHomes();
    primary
        .send(
            "POST",
            "/load?store=b&replace=true",
            "application/n-triples",
            OnSmallCluster.numbered(2))
        .ok();
    primary.update(insert.formatted(1)).ok();
    awaitStandby();
    assertSameHomes();
  }

  @Test
  void aStandbyRefusesOthersWritesUntilItIsPromotedAndThenItsFollowers() throws Exception {
    write(primary, 1).ok();
    attach();
    for (Client.Reply refused :
        List.of(
            write(other, 2),
            other.update("CLEAR ALL"),
            other.update("CREATE GRAPH <urn:g>"),
            other.send("POST", "/load", "application/n-triples", OnSmallCluster.numbered(5000)),
            other.send("DELETE", "/data?store=a"),
            other.send("POST", "/claim?store=b&prefix=urn:doc:"),
            other.send("POST", "/rollback?store=a&to=1"),
            other.send("POST", "/keys", new byte[32]))) {
      assertEquals("409 STANDBY", refused.problem());
    }
    // As from a gateway that has not heard of the standby yet.
    try (Writer unaware =
        new Writer(second.networks.start("unaware"), second.ledger(), folder.resolve("scratch"))) {
      Write clear = Write.of(List.of(Term.iri("urn:store:a")), List.of(), List.of());
      assertLedgerRefuses("is a standby", unaware, clear);
      Standby early = Standby.parse(other.get("/standby").json().get("state").asText());
      Standby later =
          new Standby(true, early.era(), early.version(), early.keysThrough(), early.millis() + 1);
      unaware.write(Write.EMPTY.asStep(new Standby.Step(early, later))).join();
      assertLedgerRefuses("not where", unaware, clear.asStep(new Standby.Step(early, later)));

      write(primary, 2).ok();
      save();
      assertEquals(0, promoteAlone());
      assertLedgerRefuses("promoted", unaware, clear.asStep(new Standby.Step(later, later)));
    }
    write(other, 1).ok();
    write(other, 2).ok();
    assertEquals(export(primary), export(other));
    write(other, 3).ok();
    assertEquals(1, run(other, "restore", "--follow", saved));
    assertEquals(1, run(primary, "restore", "--follow", saved));
    assertEquals(1, run(primary, "promote"));
    assertEquals(0, run(other, "promote"));
    assertEquals(6, export(other).size());
  }

  private static void assertLedgerRefuses(String words, Writer writer, Write write) {
    String reason = assertThrows(CompletionException.class, writer.write(write)::join).getMessage();
    assertTrue(reason.contains(words), reason);
  }

  @Test
  void aLongAnswerIsSavedInSeveralFilesOfWhichNoneMayBeMissing() throws Exception {
    attach();
    fillAFile();
    save();
    assertEquals(3, Folders.list(saved.resolve("changes")).size());
    Path changes = firstChanges();
    Path aside = Files.move(changes, folder.resolve("aside"));
    assertEquals(1, run(primary, "restore", "--store=a", saved));
    assertEquals(1, promoteAlone());
    Files.move(aside, changes);
    assertEquals(0, promoteAlone());

    assertEquals(primary.rows(DIGESTS), other.rows(DIGESTS));
  }

  @Test
  void aPromotionAddsTheKeysOfAStepWhoseFollowerDiedAfterItsQuads() throws Exception {
    attach();
    long version = version(write(primary, 1));
    save();
    String from = other.get("/standby").json().get("state").asText();
    Standby state = Standby.parse(from);
    other
        .with("Hindsight-Standby-From", from)
        .with(
            "Hindsight-Standby-To",
            Standby.text(new Standby(true, state.era(), version, state.keysThrough(), 0)))
        .send("POST", "/load", PATCH, primary.get("/changes?since=" + state.version()).ok().body())
        .ok();
    assertEquals(0, promoteAlone());
    write(other, 1).ok();
    assertEquals(export(primary), export(other));
  }

  @Test
  void aStandbyFollowsAPrefixThatWentToAnotherStoreDuringAGap() throws Exception {
    String insert = "INSERT DATA { GRAPH <urn:doc:1> { <urn:s> <urn:p> 1 } }";
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    primary.update(insert).ok();
    attach();
    primary.update("CLEAR ALL").ok();
    primary.update(insert).ok();
    saved = folder.resolve("later");
    save();
    assertEquals(0, promoteAlone());
    assertSameHomes();
  }

  @Test
  void aPromotionStopsAfterWhatIsWholeOfACopyThatBrokeOff() throws Exception {
    attach();
    write(primary, 1).ok();
    save();
    List<String> then = export(primary);
    write(primary, 2).ok();
    save();
    byte[] whole = Files.readAllBytes(firstChanges());
    Files.write(firstChanges(), Arrays.copyOf(whole, whole.length - 3));
    assertEquals(1, promoteAlone());
    assertEquals("409 STANDBY", write(other, 3).problem());
    assertEquals(0, run(other, "promote", "--leave-primary"));
    assertEquals(then, export(other));
  }

  @Test
  void aStoreThatIsAddedAgainKeepsItsGraphsAndPrefixes() throws Exception {
    insert(primary, "b", "urn:g").ok();
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    dropStoreB(first);
    attach();
    addStoreB(first, primary);
    primary
        .update(
            "INSERT DATA { <urn:s> <urn:p> 1 GRAPH <urn:g> { <urn:s> <urn:p> 2 } GRAPH <urn:doc:1> { <urn:s> <urn:p> 3 } }")
        .ok();
    save();
    assertEquals(0, promoteAlone());
    assertSameHomes();
  }

  @Test
  void aLaterBaseLeadsPastAGraphWhoseStoreTheBackupDoesNotName() throws Exception {
    first.close();
    first = SmallCluster.atFirstLevel(folder.resolve("upgrading"));
    primary = first.gateway();
    insert(primary, "b", "urn:g").ok();
    dropStoreB(first);
    attach();
    addStoreB(first, primary);
    primary.update("INSERT DATA { <urn:s> <urn:p> 1 GRAPH <urn:g> { <urn:s> <urn:p> 2 } }").ok();
    save();
    assertEquals(1, promoteAlone());

    first.ledger().amend(new Change.RaiseLevel(Release.SECOND_LEVEL)).join();
    dropStoreB(first);
    addStoreB(first, primary);
    insert(primary, "b", "urn:g").ok();
    save();
    assertEquals(0, promoteAlone());
    assertEquals(export(primary), export(other));
    assertSameHomes();
  }

  @Test
  void aClaimThatIsReleasedWithinOneStepStillFreesItsNames() throws Exception {
    insert(primary, "a", "urn:doc:1").ok();
    attach();
    primary.send("POST", "/claim?store=a&prefix=urn:doc:").ok();
    primary.update("CLEAR ALL").ok();
    insert(primary, "b", "urn:doc:1").ok();
    save();
    assertEquals(0, promoteAlone());
    assertEquals(export(primary), export(other));
    assertSameHomes();
  }

  @Test
  void aFollowerWaitsForAGatewayThatIsDownWhenItStarts() throws Exception {
    write(primary, 1).ok();
    save();
    AtomicInteger pieces = new AtomicInteger();
    try (ByteRelay relay = new ByteRelay(other, _ -> pieces.incrementAndGet() > 2)) {
      FutureTask<Integer> follower = follow("restore", "--url=" + relay.url());
      SmallCluster.await(() -> follower.isDone() || export(primary).equals(export(other)));
      assertFalse(follower.isDone());
    }
  }

  @Test
  void aBackupOfOneStoreIsNotFollowed() throws Exception {
    write(primary, 1).ok();
    attach();
    List<String> then = export(primary);
    write(primary, 2).ok();
    Path one = folder.resolve("one");
    assertEquals(0, run(primary, "backup", "--store=a", one));
    assertEquals(1, run(other, "promote", one));
    assertEquals(1, run(other, "restore", "--follow", one));
    assertEquals(then, export(other));
  }

  @Test
  void aStandbyGoesPastADamagedHeadToTheBaseThatWasTakenForIt() throws Exception {
    attach();
    write(primary, 1).ok();
    save();
    Files.writeString(saved.resolve("changes/head"), "damaged");
    save();
    assertEquals(0, promoteAlone());
    assertEquals(export(primary), export(other));
  }

  @Test
  void aFollowerGoesOnWhenANewFolderTakesTheOldOnesName() throws Exception {
    save();
    follow(other, "restore");
    awaitStandby();
    Files.move(saved, folder.resolve("old"));
    write(primary, 1).ok();
    save();
    write(primary, 2).ok();
    save();
    awaitStandby();
  }

  @Test
  void aFollowerThatAnotherBeatsToTheStartFollowsToo() throws Exception {
    write(primary, 1).ok();
    save();
    try (HoldingProxy proxy = new HoldingProxy(other, "POST /standby")) {
      FutureTask<Integer> late = follow("restore", "--url=" + proxy.url());
      proxy.held.get();
      attach();
      proxy.release();
      write(primary, 2).ok();
      save();
      SmallCluster.await(() -> late.isDone() || export(primary).equals(export(other)));
      assertEquals(0, run(other, "promote"));
      assertEquals(0, late.get());
    }
  }

  @Test
  void bothFollowersGiveUpOnAHungGatewayAndKeepNoDataWhereAKillWouldLeaveIt() throws Exception {
    attach();
    write(primary, 1).ok();
    try (HoldingProxy source = new HoldingProxy(primary, "GET /changes");
        HoldingProxy target = new HoldingProxy(other, "POST /load")) {
      List<Path> before = spools();
      follow("backup", "--url=" + source.url());
      follow("restore", "--url=" + target.url());
      source.held.get();
      target.held.get();
      assertTrue(before.containsAll(spools()));
      awaitStandby();
    }
  }

  private static List<Path> spools() throws IOException {
    return Folders.list(Path.of(System.getProperty("java.io.tmpdir"))).stream()
        .filter(file -> file.toString().endsWith(".rdfp.gz") && file.toFile().length() > 0)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameOfAStoreThatMayNotBeCopiedKeepsOneHome(boolean taken) throws Exception {
    primary = first.gatewayNotCopying("b");
    if (taken) {
      save();
    }
    insert(primary, "b", "urn:doc:1").ok();
    attach();
    if (taken) {
      primary.update("DROP GRAPH <urn:doc:1>").ok();
      primary.send("POST", "/claim?store=a&take=true", "text/plain", "urn:doc:1").ok();
    } else {
      primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
      primary.update("DROP ALL").ok();
    }
    primary
        .update("INSERT DATA { GRAPH <urn:doc:1> { <urn:s> <urn:p> 2 } <urn:s> <urn:p> 3 }")
        .ok();
    save();
    try (SmallCluster third = new SmallCluster(folder.resolve("third"))) {
      assertEquals(0, run(third.gateway(), "restore", saved));
    }
    assertEquals(0, promoteAlone());
    assertEquals(export(primary), export(other));
    assertSameHomes();
  }

  @Test
  void aNameThatIsTakenUnderAPrefixLeavesItsStoreOnTheStandbyToo() throws Exception {
    insert(primary, "a", "urn:doc:1").ok();
    primary.send("POST", "/claim?store=a&prefix=urn:other:").ok();
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    attach();
    primary.update("DROP GRAPH <urn:doc:1>").ok();
    primary.send("POST", "/claim?store=b&take=true", "text/plain", "urn:doc:1").ok();
    insert(primary, "b", "urn:doc:1").ok();
    save();
    assertEquals(0, promoteAlone());
    assertEquals(export(primary), export(other, "/data?only-store=b"));
  }
}
