package dev.hindsight.replica;

import dev.hindsight.catalog.History;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.ShardCommits.Link;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds how far the commits in a folder of another history are the ledger's own. Versions do not
 * show that: a forced start may adopt an old log's tail, which then takes the very versions that a
 * later era gave to other writes.
 *
 * @param flushed the version of the folder's data without its log
 * @param mirror a mirror gives up what cannot be checked. Any other copy keeps it, since a commit
 *     that is not the ledger's has had its store fenced
 */
record CommonPast(LedgerClient ledger, int shard, History history, long flushed, boolean mirror) {
  /**
   * Gives the last commit that may stay, or 0. It takes those in the folder's log, oldest first.
   */
  CompletableFuture<Long> end(List<Link> logged) {
    return check(
        logged.stream()
            .filter(link -> link.version() >= flushed && !history.skipped(link.version()))
            .toList());
  }

  private CompletableFuture<Long> check(List<Link> own) {
    long version = own.isEmpty() ? flushed : own.getLast().version();
    return ledger
        .commits(shard, version - 1, Long.MAX_VALUE, 0)
        .thenCompose(
            known -> {
              if (known.history() != history.name()) {
                throw new HindsightException(ErrorCode.NOT_READY, "the ledger has another history");
              }
              Optional<Link> same =
                  known.links().stream()
                      .limit(1)
                      .filter(link -> link.version() == version)
                      .findFirst();
              boolean proven =
                  version == known.truncatedThrough() || same.filter(own::contains).isPresent();
              boolean possible =
                  version < known.truncatedThrough() || (own.isEmpty() && same.isPresent());
              if (proven || (possible && !mirror)) {
                return CompletableFuture.completedFuture(version);
              }
              return possible || version == flushed
                  ? CompletableFuture.completedFuture(0L)
                  : check(own.subList(0, own.size() - 1));
            });
  }
}
