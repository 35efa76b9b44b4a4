package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.replica.folder.PullResponse;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out whether a folder of the ledger's own history has commits whose versions the ledger has
 * given to other writes. That takes a cold start which heard neither this replica nor any log with
 * those commits. Methods block.
 *
 * @param own the commits in the folder's log, oldest first
 */
public record LostCommits(Shard shard, Timeline timeline, List<Link> own) {
  /** From this level, a salvage tells nodes which folders it has saved. */
  public static final int SET_ASIDE_LEVEL = Release.FOURTH_LEVEL;

  /** Each costs a call to every voter. */
  private static final int MOST_SAMPLES = 4;

  /**
   * Commits that the ledger has lost may have been acknowledged, so their store stops until it is
   * salvaged.
   */
  static CompletableFuture<?> fence(LedgerClient ledger, Shard shard) {
    return fence(ledger, shard.store());
  }

  static CompletableFuture<?> fence(LedgerClient ledger, int store) {
    return ledger
        .submit(new Command.Fence(store, Position.NONE, false))
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Refused refused) {
                throw new HindsightException(ErrorCode.NOT_READY, refused.message());
              }
              return outcome;
            });
  }

  /**
   * Whether a folder must stay in place for now. A salvage may have listed the store's folders
   * before this one came back, so a fence that joins the present one would not get it saved.
   */
  static boolean awaitSalvage(Catalog catalog, int store) {
    return catalog.level() >= SET_ASIDE_LEVEL && catalog.outages().covers(store);
  }

  /** Whether a folder's commits pass over one of the ledger's, so that it is not merely ahead. */
  public static boolean skip(List<Link> own, long commit) {
    return own.stream().anyMatch(link -> link.previous() < commit && commit < link.version());
  }

  /** Compares them with those that the ledger still lists, from the first that it has. */
  boolean differFrom(ShardCommits known) {
    if (known.links().isEmpty()) {
      return false;
    }
    Set<Link> listed = Set.copyOf(known.links());
    return own.stream()
        .filter(
            link ->
                link.version() > known.links().getFirst().previous()
                    && link.version() <= known.links().getLast().version())
        .anyMatch(link -> !listed.contains(link));
  }

  /** Whether a majority of voters have other writes in their place. */
  boolean differFrom(PeerFiles peers) {
    List<String> others = shard.voters().stream().filter(node -> !peers.isSelf(node)).toList();
    return own.reversed().stream()
        .filter(link -> link.equals(own.getLast()) || followsAColdStart(link))
        .limit(MOST_SAMPLES)
        .anyMatch(link -> objectors(link, others, peers) >= shard.majority());
  }

  /** Only there can two branches part. */
  private boolean followsAColdStart(Link link) {
    return timeline.eras().stream()
        .anyMatch(era -> link.previous() <= era.after() && era.after() < link.version());
  }

  private long objectors(Link link, List<String> voters, PeerFiles peers) {
    return peers
        .askAll(
            voters,
            shard.id(),
            new ReplicaRequest.Pull(timeline.name(), link.previous(), List.of()))
        .stream()
        .map(answer -> PullResponse.decode(answer).commits())
        .filter(commits -> !commits.isEmpty() && !commits.getFirst().link().equals(link))
        .count();
  }
}
