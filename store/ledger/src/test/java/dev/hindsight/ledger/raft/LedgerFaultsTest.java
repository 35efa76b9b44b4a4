package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Writes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LedgerFaultsTest {
  @TempDir Path root;
  private TestLedger ledger;

  @AfterEach
  void stopAll() {
    ledger.close();
  }

  private void assertUnreachable() {
    assertEquals(
        ErrorCode.LEDGER_UNREACHABLE, assertThrows(HindsightException.class, ledger::read).code());
  }

  @Test
  void listenersAndReplicasHearEveryCommitAcrossALeadersDeath() {
    ledger = new TestLedger(root, 3);
    List<Long> heard = Collections.synchronizedList(new ArrayList<>());
    ledger.client.listen(
        new CommitListener() {
          @Override
          public void changed(Change change, Catalog after) {
            heard.add(after.version());
          }

          @Override
          public void jumped(Catalog to) {
            heard.add(-to.version());
          }
        });
    ledger.client.snapshot().join();
    List<Command.Holder> holders =
        Writes.incarnateAll(command -> ledger.client.submit(command).join(), 0);
    CompletableFuture<ShardCommits> waiting =
        ledger.client.commits(0, 0, Writes.LAYOUT.epoch(), 30_000);
    String leader = ledger.leader();
    Map<WriteId, CompletableFuture<Outcome>> sent = new HashMap<>();
    for (int i = 0; i < 1000; i++) {
      CommitRecord record = Writes.insert(0, "s" + i, "p", "o");
      sent.put(record.id(), ledger.client.submit(Writes.commit(record, holders)));
      if (i == 400) {
        assertEquals(1, waiting.join().links().getFirst().version());
      } else if (i == 600) {
        ledger.stop(leader);
      }
    }
    sent.values().forEach(CompletableFuture::join);

    assertEquals(1000, ledger.client.snapshot().join().version());
    assertEquals(java.util.stream.LongStream.rangeClosed(0, 1000).boxed().toList(), heard);
    TestLedger.await(() -> ledger.client.commits(0, 0, 0, 0).join().links().size() == 1000);
    for (ShardCommits.Link link : ledger.client.commits(0, 0, 0, 0).join().links()) {
      assertEquals(
          link.version(),
          assertInstanceOf(Outcome.Committed.class, sent.get(link.id()).join()).version());
    }
  }

  @Test
  void aRolledBackMemberCannotElectOneThatMissedACommit() throws IOException {
    ledger = new TestLedger(root, 3);
    String rolledBack = ledger.followers().getFirst();
    ledger.stop(rolledBack);
    ledger.copy(rolledBack, "old");
    ledger.start(rolledBack);
    ledger.awaitReady();
    String behind =
        ledger.followers().stream()
            .filter(name -> !name.equals(rolledBack))
            .findFirst()
            .orElseThrow();
    String holder =
        ledger.names.stream()
            .filter(name -> !name.equals(rolledBack) && !name.equals(behind))
            .findFirst()
            .orElseThrow();
    ledger.networks.isolate(behind);
    ledger.write(5);
    ledger.stop(holder);
    ledger.stop(rolledBack);
    ledger.copy("old", rolledBack);
    ledger.networks.heal();
    ledger.start(rolledBack);
    assertUnreachable();

    ledger.start(holder);
    ledger.awaitReady();
    assertEquals(5, ledger.written());
  }

  @Test
  void aWipedMemberCatchesUpFromASnapshotAndThenCounts() throws IOException {
    ledger = new TestLedger(root, 3);
    ledger.write(3 * TestLedger.ENTRIES_PER_SNAPSHOT);
    String wiped = ledger.followers().getFirst();
    ledger.stop(wiped);
    ledger.wipe(wiped);
    ledger.start(wiped);
    ledger.awaitReady();
    ledger.stop(ledger.leader());
    ledger.write(1);

    assertEquals(3 * TestLedger.ENTRIES_PER_SNAPSHOT + 1, ledger.written());
  }

  @Test
  void damageToAnyFileIsRepaired() throws IOException {
    ledger = new TestLedger(root, 3);
    Random random = new Random(3);
    int written = 0;
    for (String kind : List.of("snapshot\\.\\d+_\\d+", ".*\\.md5", "log_.*", "raft-meta.*")) {
      for (int harm = 0; harm < 3; harm++) {
        ledger.write(TestLedger.ENTRIES_PER_SNAPSHOT + 5);
        written += TestLedger.ENTRIES_PER_SNAPSHOT + 5;
        String victim = ledger.followers().get(random.nextInt(2));
        ledger.stop(victim);
        try (Stream<Path> all = Files.walk(ledger.folder(victim))) {
          List<Path> files =
              all.filter(file -> file.getFileName().toString().matches(kind)).toList();
          assertFalse(files.isEmpty(), kind);
          for (Path file : files) {
            damage(file, harm, random);
          }
        }
        ledger.start(victim);
        ledger.awaitReady();

        assertEquals(written, ledger.admin.statuses().get(ledger.names.indexOf(victim)).version());
        // A member does not wait for this deletion before it serves.
        TestLedger.await(() -> Files.notExists(ledger.folder(victim).resolve("damaged")));
      }
    }
  }

  private static void damage(Path file, int harm, Random random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = random.nextInt(Math.min(bytes.length, 2000));
    bytes[at] ^= 0x55;
    switch (harm) {
      case 0 -> Files.write(file, bytes);
      case 1 -> Files.write(file, Arrays.copyOf(bytes, at));
      default -> Files.delete(file);
    }
  }
}
