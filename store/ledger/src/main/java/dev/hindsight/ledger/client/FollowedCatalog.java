package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.Feed;
import dev.hindsight.ledger.protocol.Offset;
import dev.hindsight.ledger.protocol.TimelineHeader;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's catalog, which follows the feed and tells listeners. Thread-safe. */
public final class FollowedCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(FollowedCatalog.class);

  private final List<CommitListener> listeners = new CopyOnWriteArrayList<>();
  private final Feed feed;
  private volatile boolean replays;
  private volatile @Nullable Catalog catalog;

  public FollowedCatalog() {
    feed = Feed.forWriteBack();
  }

  /** A relay's, which passes every block on. */
  public FollowedCatalog(Feed feed) {
    this.feed = feed;
    replays = true;
  }

  public @Nullable Catalog catalog() {
    return catalog;
  }

  /** -1 before the first catalog. */
  public long version() {
    Catalog current = catalog;
    return current == null ? -1 : current.version();
  }

  /** Whether anyone has a use for the changes themselves. */
  boolean replays() {
    return replays;
  }

  /** The shards for each of whose commits someone waits. */
  List<Integer> awaitedShards() {
    return listeners.stream().flatMap(listener -> listener.awaitedShards().stream()).toList();
  }

  /** Whether the sender's versions may be followed. */
  boolean accepts(TimelineHeader sender) {
    Catalog current = catalog;
    return current == null || sender.agreesWith(current);
  }

  CommitBatch after(long version) {
    return feed.after(version);
  }

  public synchronized void listen(CommitListener listener) {
    replays = true;
    listeners.add(listener);
    if (catalog != null) {
      listener.jumped(catalog);
    }
  }

  synchronized void stopListening(CommitListener listener) {
    listeners.remove(listener);
  }

  synchronized void jumpTo(Catalog whole) {
    if (whole.version() > version()) {
      if (catalog != null && replays) {
        LOG.info("Jumped over the commits from version {} to {}", version(), whole.version());
      }
      feed.skipTo(whole.version());
      listeners.forEach(listener -> tell(listener, null, whole));
      catalog = whole;
    }
  }

  /** Applies the blocks that were sent for an offset, as far as they go on from the catalog. */
  void follow(Offset asked, CommitBatch batch) {
    if (!batch.blocks().isEmpty()) {
      apply(asked, batch);
    }
  }

  private synchronized void apply(Offset asked, CommitBatch batch) {
    Catalog before = catalog;
    if (before == null || !asked.sharesEra(before)) {
      return;
    }
    Catalog current = before;
    for (Change change : batch.after(before.version())) {
      current = current.apply(change);

      for (CommitListener listener : listeners) {
        tell(listener, change, current);
      }
    }
    if (current != before) {
      for (CommitListener listener : listeners) {
        endBlock(listener, current);
      }
      feed.learn(new CommitBatch(current.version(), batch.blocks()));
      catalog = current;
    }
  }

  private static void endBlock(CommitListener listener, Catalog after) {
    try {
      listener.blockEnded(after);
    } catch (RuntimeException failure) {
      LOG.error("A listener failed at version {}", after.version(), failure);
      tell(listener, null, after);
    }
  }

  /** A listener that fails on a change has missed it, so it is told of a jump. */
  private static void tell(CommitListener listener, @Nullable Change change, Catalog after) {
    try {
      if (change == null) {
        listener.jumped(after);
      } else if (change instanceof CommitRecord record && record.isVague()) {
        listener.changedVaguely(record, after);
      } else if (change instanceof LayoutChange.DropStore drop) {
        listener.dropped(drop, after);
      } else {
        listener.changed(change, after);
      }
    } catch (RuntimeException failure) {
      LOG.error("A listener failed at version {}", after.version(), failure);
      if (change != null) {
        tell(listener, null, after);
      }
    }
  }
}
