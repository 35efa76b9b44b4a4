package dev.hindsight.ledger.relay;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Each shard's latest commits, as a relay's own catalog has followed them. Thread-safe. */
final class RecentLinks implements CommitListener {
  /** A replica that is further behind needs a member, which knows what has been truncated. */
  static final int MOST_PER_SHARD = 256;

  private final Map<Integer, Deque<Link>> byShard = new HashMap<>();
  private Catalog catalog = Catalog.of(Layout.EMPTY);

  @Override
  public synchronized void changed(Change change, Catalog after) {
    if (change instanceof CommitRecord record) {
      for (int shard : record.shards()) {
        Deque<Link> links = byShard.computeIfAbsent(shard, _ -> new ArrayDeque<>());
        links.add(new Link(after.version(), catalog.lastCommit(shard), record.id()));
        if (links.size() > MOST_PER_SHARD) {
          links.remove();
        }
      }
    }
    catalog = after;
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
  synchronized Optional<ShardCommits> after(int shard, long version) {
    if (shard >= catalog.layout().shards().size()) {
      return Optional.empty();
    }
    List<Link> newestFirst = new ArrayList<>();
    long reached = catalog.lastCommit(shard);
    for (Link link : byShard.getOrDefault(shard, new ArrayDeque<>()).reversed()) {
      if (reached <= version) {
        break;
      }
      newestFirst.add(link);
      reached = link.previous();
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
                0,
                Eras.of(catalog).current(),
                List.of(),
                Map.of()));
  }
}
