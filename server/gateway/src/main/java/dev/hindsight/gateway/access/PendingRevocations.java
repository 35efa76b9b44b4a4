package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.state.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revocations that the ledger has yet to record, as while most stores are down. The gateway
 * refuses their tokens, and keeps them on disk and offers them to the ledger until it has them.
 * {@link AccessChangeFeed} spreads them. For any thread; methods that change them block.
 */
public final class PendingRevocations {
  private static final Logger LOG = LoggerFactory.getLogger(PendingRevocations.class);
  private static final SealedFile FILE = new SealedFile("pending revocations", 1);

  private final LedgerClient ledger;
  private final Path file;
  private volatile List<Change.Setting> pending;
  private CompletableFuture<?> offering = CompletableFuture.completedFuture(null);

  PendingRevocations(LedgerClient ledger, Path file) {
    this.ledger = ledger;
    this.file = file;
    try {
      pending = FILE.readIfIntact(file).map(Codec::settings).orElse(List.of());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  List<Change.Setting> all() {
    return pending;
  }

  boolean changes(String key) {
    return pending.stream().anyMatch(setting -> setting.key().equals(key));
  }

  /** Adds those that the ledger is not known to have, and drops those that it has by now. */
  synchronized void merge(List<Change.Setting> more) {
    Catalog latest = ledger.latest();
    List<Change.Setting> next =
        Stream.concat(pending.stream(), more.stream())
            .distinct()
            // Two terms would keep replacing each other.
            .filter(each -> !each.key().equals(RootTerm.SETTING))
            .filter(
                each ->
                    latest == null
                        || !each.value().equals(latest.settings().getOrDefault(each.key(), "")))
            .toList();
    if (!next.equals(pending)) {
      pending = next;
      try {
        FILE.write(file, out -> Codec.settings(out, next));
      } catch (IOException failure) {
        LOG.warn("Cannot write {}: {}", file, failure.toString());
      }
    }
  }

  /** If that fails, the next call repeats it. */
  synchronized void offer() {
    merge(List.of());
    if (offering.isDone()) {
      offering =
          CompletableFuture.allOf(
              pending.stream().map(ledger::amendAtOnce).toArray(CompletableFuture<?>[]::new));
    }
  }
}
