package dev.hindsight.replica.folder;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.LocalShard;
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

  @Test
  void oldCommitsLeaveTheLogOnlyOnceTheDataHoldsThem(@TempDir Path folder) throws IOException {
    try (LocalNetworks networks = new LocalNetworks();
        LocalShard disk = new LocalShard(folder, LAYOUT.shard(0), 0, networks.start("a"))) {
      int commits = 2 * (int) (LogParts.KEPT_BYTES >> 20);
      LongStream.rangeClosed(1, commits).forEach(version -> commit(disk, version));

      for (int round = 0; round < ROUNDS_PER_TRIM; round++) {
        disk.maintain(true);
      }

      List<Long> kept = new ArrayList<>();
      ShardFolder files = new ShardFolder(folder);
      files.readLog(entry -> kept.add(((LogEntry.Applied) entry).commit().link().version()));
      assertTrue(kept.getFirst() > commits / 4);
      assertTrue(files.flushedVersion() >= kept.getFirst() - 1);
      assertEquals(commits, kept.getLast());
    }
  }

  /** Each takes a MiB of the log. */
  private static void commit(LocalShard disk, long version) {
    Term name = Term.iri("urn:x");
    Quad large = new Quad(name, name, Term.string("x".repeat(1 << 20)), name);
    Encoder change = new Encoder();
    ShardChange.of(List.of(), List.of(), List.of(large)).encode(change);
    WritePart batch = new WritePart(change.toBytes(), List.of(), List.of());
    disk.apply(
            new Commit(new Link(version, version - 1, new WriteId(0, 1, version)), batch),
            List.of())
        .join();
    disk.sync().join();
  }
}
