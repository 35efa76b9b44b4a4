package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.conformance.Shell;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.SealedFile;
import dev.hindsight.gateway.access.Grant;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.access.SignOn;
import dev.hindsight.node.config.ConfigJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;

/** Backups that grow, and restores to their versions. */
class GrowingBackupTest extends OnTwoClusters {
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
  void aTimeFromAClockThatWasAheadIsTakenBack() throws IOException {
    save();
    write(primary, 1).ok();
    save();
    Path file = saved.resolve("changes").resolve("head");
    SealedFile head = new SealedFile("backup head", 1);
    List<Long> numbers = new ArrayList<>();
    for (Decoder in = head.read(file); in.hasMore(); ) {
      numbers.add(in.number());
    }
    numbers.set(numbers.size() - 4, Instant.parse("2999-01-01T00:00:00Z").toEpochMilli());
    head.write(file, out -> numbers.forEach(out::number));
    assertTrue(Shell.run("restore", saved, "--list").toString().contains("2999-"));

    save();

    assertFalse(Shell.run("restore", saved, "--list").toString().contains("2999-"));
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
  void restoringADroppedStoreNamesTheLastVersionThatHasIt() {
    save();
    write(primary, 1).ok();
    save();
    first.ledger().amend(new LayoutChange.DropStore("b")).join();
    save();
    Shell refusal = Shell.run("restore", saved, "--store=b", "--url", other.url());
    assertEquals(1, refusal.status());
    Matcher advice = Pattern.compile("--to (\\d+)").matcher(refusal.error());
    assertTrue(advice.find(), refusal::toString);
    assertEquals(0, run(other, "restore", saved, "--store=b", "--to", advice.group(1)));
    assertEquals(1, export(other).size());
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
  void aBackupThatLosesFilesTakesANewBaseAndDoesNotAddToWhatCannotBeRestored() throws IOException {
    save();
    fillAFile();
    save();
    Files.delete(firstChanges());
    save();
    assertTrue(Files.exists(saved.resolve("base-2/SHA256SUMS")));

    follow(primary, "backup");
    SmallCluster.await(() -> Files.exists(saved.resolve("base-2/changes/head")));
    // As a job does that deletes all files of some age.
    for (String name : List.of("SHA256SUMS", "backup.json", "data.nq.gz")) {
      Files.delete(saved.resolve("base-2").resolve(name));
    }
    SmallCluster.await(() -> Files.exists(saved.resolve("base-3/SHA256SUMS")));
    assertEquals(0, run(other, "restore", saved));
    assertEquals(primary.rows(DIGESTS), other.rows(DIGESTS));
  }

  @Test
  void aDamagedBaseDoesNotHideTheVersionsOfAnother() throws IOException {
    save();
    long early = version(write(primary, 1));
    save();
    // As a copy of the folder leaves it that breaks off in a later base.
    Files.copy(
        saved.resolve("SHA256SUMS"), Folders.create(saved.resolve("base-2")).resolve("SHA256SUMS"));
    assertEquals(1, run(other, "restore", saved));
    assertEquals(1, run(other, "restore", "--list", saved));
    assertEquals(0, run(other, "restore", saved, "--to", early));
    assertEquals(export(primary), export(other));
  }

  @Test
  void verifyingFindsDamageToAnyFileOfAnyBase() throws IOException {
    write(primary, 1).ok();
    save();
    write(primary, 2).ok();
    save();
    Path second = saved.resolve("base-2");
    PathUtils.copyDirectory(saved, folder.resolve("copy"));
    Files.move(folder.resolve("copy"), second);
    Files.delete(second.resolve("origin"));
    Files.delete(second.resolve("contents"));
    assertEquals(0, Shell.run("backup", "--verify", saved).status());

    List<Path> files;
    try (Stream<Path> all = Files.walk(saved)) {
      files = all.filter(file -> file.toFile().isFile() && file.toFile().length() > 0).toList();
    }
    assertEquals(12, files.size(), files.toString());
    for (Path file : files) {
      byte[] whole = Files.readAllBytes(file);
      byte[] damaged = whole.clone();
      damaged[whole.length / 2] ^= 1;
      Files.write(file, damaged);
      assertEquals(1, Shell.run("backup", "--verify", saved).status(), file.toString());
      Files.write(file, whole);
    }
  }

  @Test
  void theBackupsOfEveryReleaseVerify() throws IOException {
    for (Path old : Folders.list(Path.of("src/test/old-backups"))) {
      Shell verified = Shell.run("backup", "--verify", old);
      assertEquals(0, verified.status(), old + ": " + verified.error());
    }
  }

  @Test
  void aCopyWithAFilePastItsHeadGoesOnGrowing() throws IOException {
    save();
    long version = version(write(primary, 1));
    save();
    Files.write(saved.resolve("changes/%020d.rdfp.gz".formatted(version)), new byte[] {0x1f});
    write(primary, 2).ok();
    save();
    assertEquals(0, run(other, "restore", saved));
    assertEquals(export(primary), export(other));
  }

  @Test
  void aBackupEndsWhenItsCallerMayNoLongerReadEveryStore() throws Exception {
    Client guarded = first.gateway("root-token", List.of(), List.of());
    try (TestProvider provider = new TestProvider()) {
      Consumer<String> grant =
          store -> {
            List<Grant> groups = List.of(new Grant("staff", List.of(store), List.of(), List.of()));
            SignOn signOn = new SignOn(provider.issuer(), TestProvider.AUDIENCE, "groups", groups);
            first
                .ledger()
                .amend(new Policy(List.of(), List.of(), List.of(), signOn).asSetting())
                .join();
            guarded.token("root-token").query("ASK {}").ok();
          };
      grant.accept("*");
      Path token =
          Files.writeString(
              folder.resolve("token"), provider.sign(provider.claims("ann", "staff")));
      FutureTask<Integer> backup =
          follow("backup", "--url=" + guarded.url(), "--token-file=" + token);
      SmallCluster.await(() -> Files.exists(saved.resolve("changes/head")));
      grant.accept("a");
      write(primary, 1).ok();
      assertEquals(1, backup.get());
    }
    assertEquals(0, run(other, "restore", saved));
    assertEquals(List.of(), export(other));
  }

  /** Takes a base, and does something while the answer to each export is on its way. */
  private void saveDuring(Runnable meanwhile) throws IOException {
    try (ByteRelay relay =
        new ByteRelay(
            primary,
            bytes -> {
              if (bytes.startsWith("HTTP/1.1 200") && bytes.contains("application/n-quads")) {
                meanwhile.run();
              }
              return true;
            })) {
      assertEquals(0, run(new Client(relay.url(), List.of()), "backup", saved));
    }
  }

  @Test
  void aBaseIsDatedBeforeTheFirstWriteThatItLacks() throws IOException {
    List<Instant> acknowledged = new CopyOnWriteArrayList<>();
    saveDuring(
        () -> {
          write(primary, 1).ok();
          acknowledged.add(Instant.now());
          SmallCluster.await(() -> Instant.now().isAfter(acknowledged.getFirst().plusMillis(2)));
        });
    String time =
        ConfigJson.MAPPER.readTree(saved.resolve("backup.json").toFile()).get("time").asText();
    assertTrue(Instant.parse(time).isBefore(acknowledged.getFirst()));
  }

  @Test
  void aBaseHasTheHomesOfItsVersionThoughAStoreIsReplacedMeanwhile() throws IOException {
    AtomicInteger round = new AtomicInteger();
    Runnable refresh =
        () -> {
          primary.update("CLEAR ALL").ok();
          primary
              .send("POST", "/claim?store=b&prefix=urn:%d:".formatted(round.incrementAndGet()))
              .ok();
          insert(primary, "b", "urn:%d:g".formatted(round.get())).ok();
        };
    refresh.run();
    List<String> then = export(primary);
    saveDuring(refresh);
    assertEquals(0, run(other, "restore", saved));
    assertEquals(then, export(other));
    assertEquals(
        "[[], [\"urn:1:\"]]", other.get("/stores").json().findValues("prefixes").toString());
  }

  @Test
  void aFollowerTakesABaseAfterEachOfManyDrops() {
    FutureTask<Integer> follower = follow(primary, "backup");
    SmallCluster.await(() -> Files.exists(saved.resolve("changes")));
    for (int base = 2; base <= 5; base++) {
      dropStoreB(first);
      Path changes = saved.resolve("base-" + base + "/changes");
      SmallCluster.await(() -> follower.isDone() || Files.exists(changes));
      assertFalse(follower.isDone());
      addStoreB(first, primary);
    }
  }

  @Test
  void aStoreIsRestoredWithAGraphWhoseNameAnotherHasOnlyIfThatIsEmpty() {
    insert(primary, "b", "urn:g").ok();
    save();
    insert(other, "a", "urn:g").ok();
    List<String> own = export(other);
    assertEquals(1, run(other, "restore", "--store=b", saved));
    assertEquals(own, export(other));
    other.update("DROP GRAPH <urn:g>").ok();
    assertEquals(0, run(other, "restore", "--store=b", saved));
    assertEquals(export(primary), export(other));
    assertSameHomes();
  }

  @Test
  void aRestoreThatAnotherHasOvertakenIsRefused() throws Exception {
    write(primary, 1).ok();
    save();
    try (HoldingProxy proxy = new HoldingProxy(other, "POST /load")) {
      CompletableFuture<Integer> stalled =
          CompletableFuture.supplyAsync(
              () -> run(new Client(proxy.url(), List.of()), "restore", saved));
      proxy.held.get();
      primary.update("DELETE WHERE { ?s <urn:q> ?o }").ok();
      save();
      assertEquals(0, run(other, "restore", saved));
      proxy.release();
      assertEquals(1, stalled.get());
    }
    assertEquals(export(primary), export(other));
  }
}
