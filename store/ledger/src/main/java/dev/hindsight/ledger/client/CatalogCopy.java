package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.protocol.Feed;
import dev.hindsight.ledger.protocol.Introduction;
import dev.hindsight.ledger.protocol.News;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's catalog, which follows the news that members send and tells listeners. Thread-safe.
 */
public final class CatalogCopy {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogCopy.class);

  private final List<CommitListener> listeners = new ArrayList<>();
  private final Feed feed = new Feed();
  private volatile @Nullable Catalog catalog;

  @Nullable Catalog catalog() {
    return catalog;
  }

  /** -1 before the first catalog. */
  long version() {
    Catalog current = catalog;
    return current == null ? -1 : current.version();
  }

  /** 0 before the first catalog. */
  long era() {
    Catalog current = catalog;
    return current == null ? 0 : current.history().era();
  }

  /** Reads the start of a reply, and says whether the rest may be followed. */
  boolean accepts(Decoder reply) {
    Introduction sender = Introduction.read(reply);
    Catalog current = catalog;
    return current == null || sender.agreesWith(current);
  }

  boolean wants(long version) {
    return version > version();
  }

  public News after(long version) {
    return feed.after(version);
  }

  public synchronized void listen(CommitListener listener) {
    listeners.add(listener);
    if (catalog != null) {
      listener.jumped(catalog);
    }
  }

  synchronized void jumpTo(Catalog whole) {
    if (wants(whole.version())) {
      feed.skipTo(whole.version());
      listeners.forEach(listener -> tell(listener, null, whole));
      catalog = whole;
    }
  }

  synchronized void follow(News news) {
    Catalog current = catalog;
    if (current == null) {
      return;
    }
    for (byte[] bytes : news.after(current.version())) {
      Change change = Change.decode(new Decoder(bytes));
      current = current.apply(change);
      // Listeners follow what a record lists, so any other change to the data is a gap.
      boolean vague =
          change instanceof LayoutChange.DropStore
              || (change instanceof CommitRecord record && record.isVague());
      for (CommitListener listener : listeners) {
        tell(listener, vague ? null : change, current);
      }
    }
    if (current != catalog) {
      for (CommitListener listener : listeners) {
        endBlock(listener, current);
      }
    }
    feed.learn(new News(current.version(), news.base(), news.changes()));
    catalog = current;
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
