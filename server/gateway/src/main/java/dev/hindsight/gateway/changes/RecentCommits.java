package dev.hindsight.gateway.changes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.LoggedChange;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest commit records, which every gateway hears anyway. Small writes travel in them, so a
 * reader who keeps up costs the replicas nothing. None is kept while nobody reads. For any thread.
 */
final class RecentCommits implements CommitListener {
  private static final long MOST_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);
  private static final int OVERHEAD_BYTES = 96;
  private static final long WANTED_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Heard(long version, int[] shards, byte[] carried) {
    long weight() {
      return OVERHEAD_BYTES + (long) Integer.BYTES * shards.length + carried.length;
    }
  }

  /** All those of one history in a range of versions. */
  private final Deque<Heard> commits = new ArrayDeque<>();

  private long history = -1;
  private long after;
  private long through;
  private long bytes;
  private volatile long wantedNanos = Time.nanos();

  /** Has records kept for another while. */
  void want() {
    wantedNanos = Time.nanos();
  }

  @Override
  public synchronized void changed(Change change, Catalog catalog) {
    through = catalog.version();
    if (change instanceof CommitRecord record) {
      commits.add(new Heard(through, record.shards(), record.carried()));
      bytes += commits.getLast().weight();
    }
    while (bytes > MOST_BYTES) {
      after = commits.element().version;
      bytes -= commits.remove().weight();
    }
  }

  @Override
  public void blockEnded(Catalog catalog) {
    if (Time.nanos() - wantedNanos > WANTED_NANOS) {
      jumped(catalog);
    }
  }

  @Override
  public synchronized void jumped(Catalog to) {
    commits.clear();
    bytes = 0;
    history = to.timeline().name();
    after = to.version();
    through = after;
  }

  /**
   * For each shard whose commits in a range are all here with their quads, those commits. They are
   * copies, so there are none unless the holding can take them.
   */
  Map<Integer, List<LoggedChange>> of(Range range, MemoryAccount.Holding copies) {
    List<Heard> heard = within(range);
    Map<Integer, List<LoggedChange>> byShard = new HashMap<>();
    if (heard == null || !copies.tryResize(heard.stream().mapToLong(Heard::weight).sum())) {
      return byShard;
    }
    for (Shard shard : range.shards()) {
      // Records from before a split name its parent.
      if (shard.bornVersion() <= range.since()) {
        byShard.put(shard.id(), new ArrayList<>());
      }
    }
    for (Heard commit : heard) {
      Map<Integer, WritePart> batches =
          ShardBatch.decode(commit.carried).stream()
              .collect(Collectors.toMap(ShardBatch::shard, ShardBatch::batch));
      for (int shard : commit.shards) {
        List<LoggedChange> own = byShard.get(shard);
        WritePart batch = batches.get(shard);
        if (own != null && batch != null) {
          own.add(
              LoggedChange.of(
                  commit.version, own.isEmpty() ? range.since() : own.getLast().version(), batch));
        }
        if (own != null && (batch == null || own.getLast().hasFiles())) {
          byShard.remove(shard);
        }
      }
      Fiber.maybeYield();
    }
    return byShard;
  }

  private synchronized @Nullable List<Heard> within(Range range) {
    if (history != range.catalog().timeline().name()
        || range.since() < after
        || range.through() > through) {
      return null;
    }
    return commits.reversed().stream()
        .takeWhile(commit -> commit.version > range.since())
        .filter(commit -> commit.version <= range.through())
        .toList()
        .reversed();
  }
}
