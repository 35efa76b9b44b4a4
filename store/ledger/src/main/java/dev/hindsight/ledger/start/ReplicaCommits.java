package dev.hindsight.ledger.start;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.LegacyGap;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.log.LogOutline;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Compares the commits in the replicas' folders with the best log.
 *
 * @param catalog the one at that log's end
 */
record ReplicaCommits(Map<String, StatusReport> reports, LogOutline best, Catalog catalog) {

  /**
   * A replica applies only what has settled. So if one is ahead of the best log, keepers have lost
   * entries, or the log is from before there were keepers.
   */
  void requireNoneAhead(Predicate<String> excused) {
    List<String> ahead =
        reports.keySet().stream().filter(this::isAhead).filter(excused.negate()).toList();
    if (!ahead.isEmpty()) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "a log with the commits that %s hold: start the nodes that keep it, %s"
              .formatted(
                  String.join(", ", ahead),
                  best.last().era() == 0
                      ? "or after an upgrade, go back and run 'cluster ledger-rebuild' first"
                      : "on their latest disks. If those are gone, name these replicas in 'cluster ledger-rebuild --without'"));
    }
  }

  boolean isAhead(String node) {
    return isAhead(node, _ -> true);
  }

  /** No replica opens the folder of such a shard, so none would fence its store. */
  boolean isAheadInAnUnknownShard(String node) {
    return isAhead(node, shard -> shard >= catalog.layout().shards().size());
  }

  private boolean isAhead(String node, IntPredicate shards) {
    StatusReport report = reports.get(node);
    return report != null
        && report.applied().entrySet().stream()
            .filter(folder -> shards.test(folder.getKey()))
            .anyMatch(
                folder ->
                    lacks(folder.getKey(), folder.getValue())
                        && (best.last().era() == 0
                            || !isOfAnotherHistory(report, folder.getKey(), folder.getValue())));
  }

  /**
   * If a node does, the log with that branch's commits has been heard, and has given way: see
   * {@link RivalBranches}.
   */
  boolean keepsARivalBranch(String node) {
    return requireNonNull(reports.get(node))
        .hasLog(log -> log.ancestry().name() == best.ancestry().name() && best.lacksSettledOf(log));
  }

  /** Whether an earlier forced start accounts for a commit that the log lacks. */
  private boolean isOfAnotherHistory(StatusReport report, int shard, long commit) {
    if (report.metadata().ancestry().name() != best.ancestry().name()
        || commit < best.ancestry().firstVersion()) {
      return true;
    }
    boolean known = shard < catalog.layout().shards().size();
    if ((!known && commit <= catalog.version())
        || commit - catalog.version() >= RecoveryQuorum.SKIP / 2) {
      // Only another forced start skips so far, and this one may have replaced it.
      return best.ancestry().name() != Ancestry.FIRST.name();
    }
    return known && catalog.outages().covers(catalog.layout().shard(shard).store());
  }

  private boolean lacks(int shard, long commit) {
    if (shard == StatusReport.NO_SHARD) {
      return best.last().era() == 0 && commit > catalog.version();
    }
    return commit > (shard < catalog.layout().shards().size() ? catalog.lastCommit(shard) : 0)
        && catalog.gapsAround(shard, commit).stream().noneMatch(LegacyGap::closed);
  }

  /**
   * A commit that only a replica has may have been acknowledged. A mirror's may not, since it
   * applies them sooner.
   */
  boolean hasReplicaAhead(int store) {
    return reports.keySet().stream()
        .anyMatch(
            node ->
                isAhead(node, shard -> isReplicaOf(catalog.layout().store(store), node, shard)));
  }

  /** The lost entries may have made the shard, or given it to the node. */
  private boolean isReplicaOf(Store store, String node, int id) {
    StatusReport report = requireNonNull(reports.get(node));
    return catalog.layout().shardsOf(store.id()).stream()
            .anyMatch(
                shard -> shard.id() == id && shard.nodes().contains(node) && !shard.isMirror(node))
        || (store.name().equals(report.stores().get(id))
            && report.applied().getOrDefault(id, 0L) > catalog.version());
  }
}
