package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.Main;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Term;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Backups that grow, restores to their versions, and a standby that follows them. */
@Timeout(90)
class GrowingBackupTest {
  private static final String PATCH = "application/rdf-patch";

  @TempDir Path folder;
  private SmallCluster first;
  private SmallCluster second;
  private Client primary;
  private Client other;
  private Path saved;
  private final List<FutureTask<Integer>> followers = new ArrayList<>();

  @BeforeEach
  void start() {
    first = new SmallCluster(folder.resolve("first"));
    second = new SmallCluster(folder.resolve("second"));
    primary = first.gateway();
    other = second.gateway();
    saved = folder.resolve("saved");
  }

  @AfterEach
  void stop() throws Exception {
    followers.forEach(follower -> follower.cancel(true));
    first.close();
    second.close();
  }

  private static int run(Client at, Object... arguments) {
    return Main.run(
        Stream.concat(Stream.of(arguments), Stream.of("--url", at.url()))
            .map(Object::toString)
            .toArray(String[]::new));
  }

  private FutureTask<Integer> follow(Client at, String command) {
    FutureTask<Integer> follower = new FutureTask<>(() -> run(at, command, "--follow", saved));
    followers.add(follower);
    Thread.ofPlatform().daemon().start(follower);
    return follower;
  }

  private static List<String> export(Client client) {
    return client
        .with("Accept", "application/n-quads")
        .get("/data")
        .ok()
        .body()
        .lines()
        .sorted()
        .toList();
  }

  private static long version(Client.Reply reply) {
    return Long.parseLong(reply.ok().header("Hindsight-Version"));
  }

  private static Client.Reply write(Client client, int number) {
    return client
        .with("Idempotency-Key", "w" + number)
        .update(
            "INSERT DATA { GRAPH <urn:store:a> { _:x <urn:p> %d } GRAPH <urn:store:b> { _:x <urn:q> ' <_:x> ' } }"
                .formatted(number));
  }

  private void save() {
    assertEquals(0, run(primary, "backup", saved));
  }

  private Path firstChanges() throws IOException {
    return Folders.list(saved.resolve("changes")).getFirst();
  }

  private void assertSameHomes() {
    for (String kind : List.of("graphs", "prefixes")) {
      assertEquals(
          primary.get("/stores").json().findValues(kind),
          other.get("/stores").json().findValues(kind));
    }
  }

  private void awaitStandby() {
    long version = primary.get("/stores").json().get("version").asLong();
    SmallCluster.await(() -> other.get("/standby").json().path("through").asLong(-1) >= version);
    assertEquals(export(primary), export(other));
  }

  /** Makes the other cluster a standby whose follower is dead. */
  private void attach() throws InterruptedException {
    save();
    Thread follower = Thread.ofPlatform().start(() -> run(other, "restore", "--follow", saved));
    SmallCluster.await(() -> other.get("/standby").json().has("through"));
    follower.interrupt();
    follower.join();
  }

  @Test
  void anyVersionOrTimeOfABackupRestoresWithItsHomesAndKeys() {
    write(primary, 1).ok();
    primary
        .send("POST", "/load?store=b", PATCH, "A _:s <urn:p> _:o _:g .\nA _:s <urn:p> 1 _:g .")
        .ok();
    save();
    long base = saved.resolve("data.nq.gz").toFile().lastModified();
    Map<Long, List<String>> states = new LinkedHashMap<>();
    states.put(
        version(primary.send("POST", "/load", PATCH, "D _:s <urn:p> _:o _:g .")), export(primary));
    states.put(
        version(
            primary.send(
                "POST",
                "/load?store=b&graph=urn:g",
                "application/n-triples",
                OnSmallCluster.numbered(3000))),
        export(primary));
    save();
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    states.put(
        version(primary.update("MOVE <urn:g> TO <urn:doc:1>; DELETE WHERE { ?s <urn:q> ?o }")),
        export(primary));
    List<String> then = export(primary);
    Instant time = Instant.now().plusMillis(5);
    SmallCluster.await(() -> Instant.now().isAfter(time.plusMillis(5)));
    long last = version(write(primary, 2));
    save();
    assertEquals(base, saved.resolve("data.nq.gz").toFile().lastModified());

    states.forEach(
        (version, quads) -> {
          assertEquals(0, run(other, "restore", saved, "--to", version));
          assertEquals(quads, export(other));
          other.update("CLEAR ALL").ok();
        });
    for (Object outside :
        List.of(0, last + 1000, time.minusSeconds(3600), time.plusSeconds(3600), "noon")) {
      assertEquals(1, run(other, "restore", saved, "--to", outside));
    }
    assertEquals(0, run(other, "restore", saved, "--to", time));
    assertEquals(then, export(other));
    other.update("CLEAR ALL").ok();
    assertEquals(0, run(other, "restore", saved));
    write(other, 1).ok();
    write(other, 2).ok();
    assertEquals(export(primary), export(other));
    assertSameHomes();
  }

  @Test
  void aDeleteIsUndoneInOneStoreWhileTheOtherKeepsItsLaterWrites() {
    save();
    write(primary, 1).ok();
    List<String> expected = new ArrayList<>(export(primary));
    long mistake = version(primary.update("DELETE WHERE { ?s <urn:q> ?o }"));
    primary.update("INSERT DATA { <urn:s> <urn:p> <urn:later> }").ok();
    expected.addFirst("<urn:s> <urn:p> <urn:later> <urn:store:a> .");
    save();
    assertEquals(0, run(primary, "restore", saved, "--store=b", "--to", mistake - 1));
    assertEquals(expected, export(primary));
  }

  @Test
  void aFolderHasOneWriterOneClusterAndOneScope() throws IOException {
    write(primary, 1).ok();
    write(other, 1).ok();
    save();
    assertEquals(1, run(other, "backup", saved));
    assertEquals(1, run(primary, "backup", "--store=a", saved));
    assertEquals(1, run(primary, "backup", folder));
    assertFalse(Files.exists(saved.resolve("changes")));
    follow(primary, "backup");
    SmallCluster.await(() -> Files.exists(saved.resolve("changes")));
    assertEquals(1, run(primary, "backup", saved));
  }

  @Test
  void aCutOffAdditionIsIgnoredAndAnyOtherDamageIsRefused() throws IOException {
    save();
    long early = version(write(primary, 1));
    save();
    Path changes = firstChanges();
    int firstBatch = (int) Files.size(changes);
    Files.write(changes, Arrays.copyOf(Files.readAllBytes(changes), 30), StandardOpenOption.APPEND);
    assertEquals(0, run(other, "restore", saved));
    other.update("CLEAR ALL").ok();
    write(primary, 2).ok();
    save();
    byte[] whole = Files.readAllBytes(changes);
    for (int at = firstBatch; at < whole.length; at += 7) {
      Files.write(changes, Arrays.copyOf(whole, at));
      assertEquals(1, run(other, "restore", saved));
    }
    whole[whole.length - 40] ^= 1;
    Files.write(changes, whole);
    assertEquals(1, run(other, "restore", saved));
    Files.delete(saved.resolve("changes/head"));
    assertEquals(1, run(other, "restore", saved));
    assertEquals(List.of(), export(other));
    assertEquals(0, run(other, "restore", saved, "--to", early));
    assertEquals(2, export(other).size());
  }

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
    assertEquals(0, run(other, "promote", saved));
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
      assertEquals(0, run(other, "promote", saved));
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
    Random random = new Random(1);
    byte[] noise = new byte[3 << 20];
    for (int i = 0; i < 10; i++) {
      random.nextBytes(noise);
      primary
          .send(
              "POST",
              "/load",
              PATCH,
              "A <urn:s> <urn:p> \"" + Base64.getEncoder().encodeToString(noise) + "\" .")
          .ok();
    }
    save();
    assertEquals(3, Folders.list(saved.resolve("changes")).size());
    Path changes = firstChanges();
    Path aside = Files.move(changes, folder.resolve("aside"));
    assertEquals(1, run(primary, "restore", "--store=a", saved));
    assertEquals(1, run(other, "promote", saved));
    Files.move(aside, changes);
    assertEquals(0, run(other, "promote", saved));
    String digests = "SELECT (MD5(?o) AS ?d) { ?s ?p ?o }";
    assertEquals(primary.rows(digests), other.rows(digests));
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
    assertEquals(0, run(other, "promote", saved));
    write(other, 1).ok();
    assertEquals(export(primary), export(other));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aStandbyFollowsAPrefixThatWentToAnotherStoreDuringAGap() throws Exception {
    String insert = "INSERT DATA { GRAPH <urn:doc:1> { <urn:s> <urn:p> 1 } }";
    primary.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    primary.update(insert).ok();
    attach();
    primary.update("CLEAR ALL").ok();
    primary.update(insert).ok();
    saved = folder.resolve("later");
    save();
    assertEquals(0, run(other, "promote", saved));
    assertSameHomes();
  }

  @Test
  void aPromotionTakesWhatIsWholeOfACopyThatBrokeOff() throws Exception {
    attach();
    write(primary, 1).ok();
    save();
    List<String> then = export(primary);
    write(primary, 2).ok();
    save();
    byte[] whole = Files.readAllBytes(firstChanges());
    Files.write(firstChanges(), Arrays.copyOf(whole, whole.length - 3));
    assertEquals(0, run(other, "promote", saved));
    assertEquals(then, export(other));
  }
}
