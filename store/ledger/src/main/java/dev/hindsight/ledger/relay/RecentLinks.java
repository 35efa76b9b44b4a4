package dev.hindsight.ledger.relay;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.protocol.HeldVersions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Each shard's latest commits, as a relay's own catalog has followed them. Thread-safe. */
final class RecentLinks implements CommitListener {
  // A replica that is further behind needs a member, which knows what has been truncated.
  private static final int MOST_PER_SHARD = 256;
  private static final int MOST_BYTES_PER_SHARD = 128 << 10;

  private record Commit(Link link, byte[] carried) {}

  private static final class Tail {
    final Deque<Commit> commits = new ArrayDeque<>();
    int bytes;

    void add(Commit commit) {
      commits.add(commit);
      bytes += commit.carried.length;
      while (commits.size() > MOST_PER_SHARD || bytes > MOST_BYTES_PER_SHARD) {
        bytes -= commits.remove().carried.length;
      }
    }
  }

  private final Map<Integer, Tail> byShard = new HashMap<>();
  private Catalog catalog = Catalog.of(Layout.EMPTY);

  @Override
  public synchronized void changed(Change change, Catalog after) {
    if (change instanceof CommitRecord record) {
      for (int shard : record.shards()) {
        Link link = new Link(after.version(), catalog.lastCommit(shard), record.id());
        byShard.computeIfAbsent(shard, _ -> new Tail()).add(new Commit(link, record.carried()));
      }
    }
    catalog = after;
  }

  @Override
  public void changedVaguely(CommitRecord record, Catalog after) {
    changed(record, after);
  }

  @Override
  public synchronized void jumped(Catalog to) {
    byShard.clear();
    catalog = to;
  }

  /**
   * All of a shard's commits after one of them, if they are all here. The answer names no floor and
   * no truncation, so nothing is dropped on its word.
   */
  synchronized Optional<ShardCommits> after(int shard, long version, HeldVersions held) {
    if (shard >= Math.min(catalog.layout().shards().size(), held.byShard().size())
        || held.era() != catalog.timeline().era()) {
      return Optional.empty();
    }
    List<Link> newestFirst = new ArrayList<>();
    Map<WriteId, byte[]> carried = new HashMap<>();
    long reached = catalog.lastCommit(shard);
    for (Commit commit : byShard.getOrDefault(shard, new Tail()).commits.reversed()) {
      if (reached <= version || commit.link.version() != reached) {
        break;
      }
      newestFirst.add(commit.link);
      carried.put(commit.link.id(), commit.carried);
      reached = commit.link.previous();
    }
    return reached != version
        ? Optional.empty()
        : Optional.of(
            new ShardCommits(
                newestFirst.reversed(),
                catalog.lastCommit(shard),
                0,
                catalog.layout().epoch(),
                0,
                held.byShard().get(shard),
                catalog.timeline().name(),
                carried));
  }
}
