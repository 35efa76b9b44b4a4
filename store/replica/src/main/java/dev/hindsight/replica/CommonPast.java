package dev.hindsight.replica;

import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds how far the commits in a folder of another history are the ledger's own. Versions do not
 * show that: a forced start may adopt an old log's tail, which then takes the very versions that a
 * later era gave to other writes.
 *
 * @param flushed the version of the folder's data without its log
 * @param mirror a mirror gives up what cannot be checked. Any other replica keeps it, since a
 *     commit that is not the ledger's has had its store fenced
 */
record CommonPast(LedgerClient ledger, int shard, Timeline timeline, long flushed, boolean mirror) {
  /**
   * Gives the last commit that may stay, or 0. It takes those in the folder's log, oldest first.
   */
  CompletableFuture<Long> end(List<Link> logged) {
    List<Link> own = logged.stream().filter(link -> !timeline.skipped(link.version())).toList();
    long last = own.stream().map(Link::version).reduce(flushed, Math::max);
    return ask(last)
        .thenCompose(
            known ->
                linksBetween(known.truncatedThrough(), last)
                    .thenApply(links -> compare(own, last, known.truncatedThrough(), links)));
  }

  /**
   * Each is compared, since a write that was sent again may have got one version in both branches.
   */
  private long compare(List<Link> own, long last, long truncated, Set<Link> known) {
    long end =
        own.stream()
            .filter(link -> link.version() > truncated && !known.contains(link))
            .map(Link::previous)
            .reduce(last, Math::min);
    boolean possible =
        end >= flushed
            && (flushed <= truncated || known.stream().anyMatch(link -> link.version() == flushed));
    boolean proven =
        end >= truncated
            && known.stream()
                .filter(link -> link.version() <= end)
                .allMatch(Set.copyOf(own)::contains);
    return possible && (proven || !mirror) ? end : 0;
  }

  private CompletableFuture<Set<Link>> linksBetween(long after, long through) {
    return ask(after)
        .thenCompose(
            page -> {
              if (page.truncatedThrough() > after) {
                throw new HindsightException(ErrorCode.NOT_READY, "the ledger has moved on");
              }
              List<Link> links = page.links();
              if (links.isEmpty() || links.getLast().version() >= through) {
                return CompletableFuture.completedFuture(new HashSet<>(links));
              }
              return linksBetween(links.getLast().version(), through)
                  .thenApply(
                      later -> {
                        later.addAll(links);
                        return later;
                      });
            });
  }

  private CompletableFuture<ShardCommits> ask(long after) {
    return ledger
        .commits(shard, after, Long.MAX_VALUE, 0)
        .thenApply(
            known -> {
              if (known.history() != timeline.name()) {
                throw new HindsightException(ErrorCode.NOT_READY, "the ledger has another history");
              }
              return known;
            });
  }
}
