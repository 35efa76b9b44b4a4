package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.cli.Main;
import dev.hindsight.conformance.Shell;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Term;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Mixes {@link RandomChanges} with dropped and restored stores, kills each command's process at a
 * random moment, and damages the folder. A standby and a restore must still equal their source.
 * With an odd seed, one store becomes {@code --no-copy} early on.
 */
@Timeout(600)
class RandomBackupTest extends OnTwoClusters {
  private static final int ROUNDS = Integer.getInteger("rounds", 12);
  private static final long SEED = Long.getLong("seed", 1);

  private final Random random = new Random(SEED);

  /** For the steps that draw nothing from the other, so that each seed keeps its mix of changes. */
  private final Random aside = new Random(~SEED);

  private RandomChanges changes;

  /** What a cluster holds. A name and its digest count alike. */
  private record Content(List<String> quads, List<Set<Term>> graphs, List<JsonNode> prefixes) {
    static Content of(Client cluster) {
      JsonNode stores = cluster.get("/stores").json();
      return new Content(
          export(cluster),
          stores.get("stores").valueStream().map(Content::graphsOf).toList(),
          stores.findValues("prefixes"));
    }

    /** Those that it lists, and those under its prefixes, among all that the test may name. */
    private static Set<Term> graphsOf(JsonNode store) {
      Stream<String> claimed =
          RandomChanges.allGraphs()
              .filter(
                  graph ->
                      store
                          .get("prefixes")
                          .valueStream()
                          .anyMatch(prefix -> graph.startsWith(prefix.asText())));
      return Stream.concat(store.get("graphs").valueStream().map(JsonNode::asText), claimed)
          .map(graph -> Digests.fullOf(GraphPrefix.parse(graph).start()))
          .collect(Collectors.toSet());
    }

    void assertIn(Client cluster) {
      Content found = of(cluster);
      assertTrue(quads.equals(found.quads), "the quads differ");
      assertEquals(prefixes, found.prefixes);
      assertEquals(graphs, found.graphs);
    }
  }

  /** The primary at one version, with the answers to the repeats of its keyed writes. */
  private record Past(long version, Content content, List<Integer> repeats) {}

  private Process start(Client at, Object... arguments) throws IOException {
    return Shell.start(
        folder, Stream.concat(Stream.of(arguments), Stream.of("--url", at.url(), saved)).toArray());
  }

  /**
   * Runs a command until it ends, has done enough, or is killed just after one of its first
   * requests.
   */
  private void runAndKill(Client at, int requests, BooleanSupplier enough, Object... arguments)
      throws IOException {
    runAndKill(random, at, requests, enough, arguments);
  }

  private void runAndKill(
      Random chance, Client at, int requests, BooleanSupplier enough, Object... arguments)
      throws IOException {
    AtomicInteger left = new AtomicInteger(chance.nextInt(requests));
    Executor later =
        CompletableFuture.delayedExecutor(1L << chance.nextInt(8), TimeUnit.MILLISECONDS);
    CompletableFuture<Void> due = new CompletableFuture<>();
    try (BreakingProxy counter =
        new BreakingProxy(
            at,
            _ -> {
              if (left.getAndDecrement() == 0) {
                due.completeAsync(() -> null, later);
              }
              return false;
            },
            true)) {
      Process command = start(counter.client(), arguments);
      try {
        due.thenRun(command::destroyForcibly);
        SmallCluster.await(() -> !command.isAlive() || enough.getAsBoolean());
      } finally {
        command.destroyForcibly().onExit().join();
      }
    }
  }

  private void changeBesideAFollower() throws IOException {
    boolean drops = random.nextInt(4) == 0;
    Process follower = start(primary, "backup", "--follow");
    try {
      for (int left = random.nextInt(1, 10); left > 0; left--) {
        changes.change();
        Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(random.nextInt(400)));
      }
      if (drops) {
        changes.amend(new LayoutChange.DropStore("b"));
      }
    } finally {
      follower.destroyForcibly().onExit().join();
    }
    if (drops) {
      if (random.nextBoolean()) {
        save();
      }
      changes.amend(new LayoutChange.AddStore("b", List.of(List.of("b"))));
      awaitWritable(primary);
    }
  }

  private void damage() throws IOException {
    try (Stream<Path> files = Files.walk(saved)) {
      Path file =
          changes.any(
              files
                  .filter(each -> Files.isRegularFile(each) && each.toFile().length() > 0)
                  .sorted()
                  .toList());
      int at = (int) (random.nextDouble() * Files.size(file));
      switch (random.nextInt(3)) {
        case 0 -> flipABit(file, at);
        case 1 -> Files.write(file, Arrays.copyOf(Files.readAllBytes(file), at));
        default -> Files.delete(file);
      }
    }
  }

  private static List<Integer> repeat(Client client, int keys) {
    return IntStream.range(0, keys).mapToObj(key -> write(client, key).status()).toList();
  }

  /** A repeat whose stores have all been dropped applies, so the repeats come first. */
  private Past present() {
    List<Integer> repeats = repeat(primary, changes.keys);
    return new Past(newest(), Content.of(primary), repeats);
  }

  private static void assertHolds(Client copy, Past source) {
    source.content.assertIn(copy);
    assertEquals(source.repeats, repeat(copy, source.repeats.size()));
    source.content.assertIn(copy);
    write(copy, source.repeats.size()).ok();
    assertEquals(source.content.quads.size() + 2, export(copy).size(), "a later key is free");
  }

  @Test
  void aStandbyAndARestoreHaveTheQuadsHomesAndKeysOfTheirSource() throws Exception {
    changes = new RandomChanges(random, first, primary);
    List<Past> versions = new ArrayList<>();
    long lastDamaged = 0;
    save();
    for (int round = 0; round < ROUNDS; round++) {
      if (round == 1 && SEED % 2 != 0) {
        primary.send("POST", "/claim/no-copy", "text/plain", "b").ok();
      }
      changeBesideAFollower();
      primary
          .update(
              aside.nextInt(4) == 0
                  ? "CLEAR NAMED"
                  : "INSERT { <urn:s:1> <urn:round> %d } WHERE { <urn:s:1> <urn:p> ?o }"
                      .formatted(round))
          .ok();
      if (round > 0 && random.nextInt(4) == 0) {
        // It is refused if that version is damaged, or a graph has gone to the other store.
        run(primary, "restore", "--store=a", saved, "--to", changes.any(versions).version);
      }
      versions.add(present());
      runAndKill(primary, 6, () -> false, "backup");
      if (random.nextInt(4) == 0) {
        damage();
        lastDamaged = newest();
        runAndKill(aside, other, 8, this::hasCaughtUp, "restore", "--follow");
        runAndKill(primary, 12, () -> false, "backup");
      }
      save();
      runAndKill(other, 20, this::hasCaughtUp, "restore", "--follow");
      if (random.nextBoolean() || round == ROUNDS - 1) {
        runAndKill(other, Integer.MAX_VALUE, this::hasCaughtUp, "restore", "--follow");
        assertTrue(hasCaughtUp(), Files.readString(folder.resolve("log")));
        versions.getLast().content.assertIn(other);
      }
    }
    changes.change();
    write(primary, changes.keys++).ok();
    Past last = present();
    // Either the primary hands over its last writes, or the folder has them.
    Object[] promote = {"promote"};
    if (random.nextBoolean()) {
      save();
      promote = new Object[] {"promote", "--leave-primary"};
    }
    runAndKill(other, 12, () -> false, promote);
    runAndKill(other, 24, () -> false, promote);
    assertEquals(0, start(other, promote).waitFor(), Files.readString(folder.resolve("log")));
    assertHolds(other, last);

    save();
    for (Past wanted : List.of(last, changes.any(versions))) {
      try (SmallCluster fresh = new SmallCluster(folder.resolve("at-" + wanted.version))) {
        Client restored = fresh.gateway();
        runAndKill(restored, 16, () -> false, "restore", "--to", wanted.version);

        if (run(restored, "restore", saved, "--to", wanted.version) == 0) {
          assertHolds(restored, wanted);
        } else {
          assertTrue(wanted.version < lastDamaged, "a sound version was refused");
        }
      }
    }
  }

  /** Each base but the first is merged from the one before, and the standby lags or keeps up. */
  @Test
  void soDoTheyAfterTrimsThatAreKilled() throws Exception {
    changes = new RandomChanges(random, first, primary);
    attach();
    for (int round = 0; round < 2 || Files.exists(saved.resolve("SHA256SUMS")); round++) {
      Path merged = saved.resolve("base-" + (newestBase() + 1));
      Process trimmer = start(primary, "backup", "--follow", "--keep=1s");
      try {
        write(primary, changes.keys++).ok();
        for (int left = 8; left > 0; left--) {
          changes.change();
        }
        SmallCluster.await(
            () -> {
              assertEquals(0, Main.run("backup", "--verify", saved.toString()));
              primary.update("INSERT DATA { [] <urn:p> 1 }").ok();
              Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(300));
              return Files.exists(merged);
            });
      } finally {
        trimmer.destroyForcibly().onExit().join();
      }
      write(primary, changes.keys++).ok();
      runAndKill(primary, 12, () -> false, "backup", "--keep=1s");
      assertEquals(0, run(primary, "backup", "--keep=1s", saved));
      if (round % 2 == 0) {
        attachToSaved();
        Content.of(primary).assertIn(other);
      }
    }
    Past last = present();
    save();
    assertEquals(0, promoteAlone());
    assertHolds(other, last);
    try (SmallCluster fresh = new SmallCluster(folder.resolve("fresh"))) {
      Client restored = fresh.gateway();
      assertEquals(0, run(restored, "restore", saved));
      assertHolds(restored, last);
    }
  }

  private int newestBase() throws IOException {
    return Folders.list(saved).stream()
        .map(child -> child.toFile().getName())
        .filter(name -> name.startsWith("base-"))
        .map(name -> Integer.parseInt(name.substring("base-".length())))
        .reduce(1, Math::max);
  }
}
