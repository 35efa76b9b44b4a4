package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogTrimmingTest {
  private static final int ROUNDS_PER_TRIM = 5;
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("s", List.of(List.of("a"), List.of("b"))));

  private final MemoryLedger ledger = new MemoryLedger(LAYOUT);

  @TempDir Path folder;
  private String key = "";

  @Test
  void aCommitThatAnotherShardLacksStaysInTheLogWhileLaterOnesGo() throws IOException {
    try (LocalNetworks networks = new LocalNetworks();
        LocalShard disk = new LocalShard(folder, LAYOUT.shard(0), networks.start("a"))) {
      int commits = 2 * (int) (LogParts.KEPT_BYTES >> 20);
      for (int version = 1; version <= commits; version++) {
        commit(disk, version);
      }
      report(0, "a", commits);

      List<Long> kept = trimmed(disk);
      assertEquals(1, kept.getFirst());
      assertFalse(kept.contains(commits / 4L));

      report(1, "b", 1);
      assertTrue(trimmed(disk).getFirst() > commits / 4);
    }
  }

  @Test
  void keysGoFromTheLogOnlyOnceTheDossiersHaveBeenToldToTakeThem() throws IOException {
    key = "key";
    try (LocalNetworks networks = new LocalNetworks();
        LocalShard disk = new LocalShard(folder, LAYOUT.shard(0), networks.start("a"))) {
      int commits = 2 * (int) (LogParts.KEPT_BYTES >> 20);
      LongStream.rangeClosed(1, commits).forEach(version -> commit(disk, version));
      report(0, "a", commits);
      report(1, "b", 1);
      assertTrue(trimmed(disk).getFirst() > 1);
      assertTrue(ledger.latest().settings().containsKey(Dossier.PROVE.key()));
    }
  }

  /** Only the first touches shard 1 too. Each takes a MiB of the log. */
  private void commit(LocalShard disk, long version) {
    WriteId id = new WriteId(0, 1, version);
    CommitRecord record =
        CommitRecord.builder().shard(0).shard(version == 1 ? 1 : 0).build(id).carrying(new byte[1]);
    ledger.submit(new Command.Commit(record, LAYOUT.epoch(), List.of(), null, ""));
    Encoder change = new Encoder();
    ShardChange.of(List.of(), List.of(), List.of()).encode(change);
    WritePart batch =
        new WritePart(change.toBytes(), List.of(), List.of(), key, new byte[1 << 20], 0);
    disk.apply(new Commit(new Link(version, version - 1, id), batch), List.of()).join();
    disk.sync().join();
  }

  private void report(int shard, String node, long version) {
    Outcome life = ledger.submit(new Command.Incarnate(shard, node, 1)).join();
    Command.Holder holder =
        new Command.Holder(shard, node, ((Outcome.Incarnation) life).incarnation());
    ledger.submit(new Command.Applied(holder, version));
  }

  private List<Long> trimmed(LocalShard disk) throws IOException {
    for (int round = 0; round < ROUNDS_PER_TRIM; round++) {
      disk.maintain(true, ledger);
    }
    List<Long> versions = new ArrayList<>();
    disk.readLog(entry -> versions.add(((LogEntry.Applied) entry).commit().link().version()));
    return versions;
  }
}
