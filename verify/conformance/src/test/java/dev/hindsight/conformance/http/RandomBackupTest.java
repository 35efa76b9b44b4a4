package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.LedgerClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Mixes all kinds of write with claims, splits and dropped stores, kills each command at a random
 * request, and damages the folder. A standby and a restore must still equal their source.
 */
@Timeout(600)
class RandomBackupTest extends OnTwoClusters {
  private static final int ROUNDS = Integer.getInteger("rounds", 12);
  private static final List<String> PREFIXES = List.of("urn:x:", "urn:x:y:", "urn:é:", "_:g");

  private final Random random = new Random(Long.getLong("seed", 1));
  private int keys;

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String iri() {
    return "<" + any(PREFIXES.subList(0, 3)) + random.nextInt(3) + ">";
  }

  private String quads(int count) {
    String graph = random.nextInt(5) == 0 ? "_:g" + random.nextInt(3) : iri();
    return IntStream.range(0, count)
        .mapToObj(number -> "<urn:s:%d> <urn:p> \"a b\" %s .\n".formatted(number, graph))
        .collect(Collectors.joining());
  }

  /** Many of these are refused, as when a graph is of the other store. */
  private void change() {
    String store = any(List.of("a", "b"));
    String load = "/load?keep-labels=true&store=" + store;
    switch (random.nextInt(16)) {
      case 0, 1 -> write(primary, keys++).ok();
      case 2, 3, 4, 5 ->
          primary.send("POST", load, "application/n-quads", quads(any(List.of(1, 3, 2500))));
      case 6 -> primary.send("POST", load + "&replace=true", "application/n-quads", quads(2));
      case 7 ->
          primary.send(
              "POST",
              "/load?keep-labels=true",
              PATCH,
              "TX .\nD " + quads(1) + "A " + quads(1) + "TC .\n");
      case 8 ->
          primary.update(
              "%s SILENT %s TO %s".formatted(any(List.of("MOVE", "COPY", "ADD")), iri(), iri()));
      case 9 ->
          primary.update(
              any(
                  List.of(
                      "DROP SILENT GRAPH " + iri(),
                      "CREATE SILENT GRAPH " + iri(),
                      "DELETE WHERE { <urn:s:1> ?p ?o }",
                      "CLEAR ALL")));
      case 10, 11, 12 ->
          primary.send(
              "POST",
              "/claim?store=" + store + "&prefix=" + URLEncoder.encode(any(PREFIXES), UTF_8));
      case 13 ->
          primary.send(
              "POST",
              "/rollback?store=%s&to=%d"
                  .formatted(store, Math.max(0, newest() - random.nextInt(4))));
      case 14 -> {
        LedgerClient ledger = first.ledger();
        Layout layout = ledger.snapshot().join().layout();
        ledger
            .amend(new LayoutChange.SplitShard(any(layout.shardsOf(layout.store(store).id())).id()))
            .join();
        awaitWritable(primary);
      }
      default -> {
        dropStoreB(first);
        if (random.nextBoolean()) {
          save();
        }
        addStoreB(first, primary);
      }
    }
  }

  /** Runs a command until it ends, is killed at one of its first requests, or has done enough. */
  private void runAndKill(Client at, int requests, BooleanSupplier enough, Object... arguments)
      throws Exception {
    AtomicInteger left = new AtomicInteger(random.nextInt(requests));
    try (BreakingProxy proxy =
        new BreakingProxy(at, _ -> left.getAndDecrement() == 0, random.nextBoolean())) {
      Thread command = Thread.ofPlatform().start(() -> run(proxy.client(), arguments));
      SmallCluster.await(
          () -> proxy.broken.isDone() || !command.isAlive() || enough.getAsBoolean());
      command.interrupt();
      command.join();
    }
  }

  private void damage() throws IOException {
    try (Stream<Path> files = Files.walk(saved)) {
      Path file =
          any(
              files
                  .filter(each -> each.toString().endsWith(".gz") && each.toFile().length() > 0)
                  .sorted()
                  .toList());
      flipABit(file, (int) (random.nextDouble() * Files.size(file)));
    }
  }

  private List<Integer> repeatAll(Client client) {
    return IntStream.range(0, keys).mapToObj(key -> write(client, key).status()).toList();
  }

  private void assertSameData() {
    assertTrue(export(primary).equals(export(other)), "the quads differ");
    assertSameHomes();
  }

  @Test
  void aStandbyAndARestoreHaveTheQuadsHomesAndKeysOfTheirSource() throws Exception {
    save();
    for (int round = 0; round < ROUNDS; round++) {
      for (int left = random.nextInt(1, 10); left > 0; left--) {
        change();
      }
      runAndKill(primary, 6, () -> false, "backup", saved);
      if (random.nextInt(4) == 0) {
        damage();
      }
      save();
      runAndKill(other, 20, this::hasCaughtUp, "restore", "--follow", saved);
      if (random.nextBoolean() || round == ROUNDS - 1) {
        runAndKill(other, Integer.MAX_VALUE, this::hasCaughtUp, "restore", "--follow", saved);
        assertSameData();
      }
    }
    write(primary, keys++).ok();
    save();
    runAndKill(other, 12, () -> false, "promote", "--leave-primary", saved);
    assertEquals(0, promoteAlone());
    assertSameData();
    Client promoted = other;
    try (SmallCluster third = new SmallCluster(folder.resolve("third"))) {
      other = third.gateway();
      runAndKill(other, 12, () -> false, "restore", saved);
      assertEquals(0, run(other, "restore", saved));
      assertSameData();
      List<Integer> statuses = repeatAll(primary);
      for (Client copy : List.of(promoted, other)) {
        assertEquals(statuses, repeatAll(copy));
        assertEquals(export(primary).size(), export(copy).size());
      }
    }
  }
}
