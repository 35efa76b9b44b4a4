package dev.hindsight.replica.salvage;

import dev.hindsight.catalog.Shard;
import dev.hindsight.replica.Branch;
import dev.hindsight.replica.LostCommits;
import dev.hindsight.replica.RecoverableFiles.FoundReplica;
import dev.hindsight.replica.salvage.LateFolders.Standing;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.List;

/**
 * What it takes for a fenced store to go on as the present branch has it.
 *
 * <p>A replica takes the commits of another history out of its folder by itself. Those of a lost
 * branch of the same history it cannot always tell, so the salvage has such folders set aside while
 * the store is still fenced. The folders that stay hold the present branch throughout.
 *
 * @param lost the branches that were left behind
 * @param lastShared the last version that the export's branch shares with the present one
 */
record Discard(LateFolders late, List<Branch> lost, long lastShared) {
  /** The node must first close the folder. */
  private static final long SET_ASIDE_MILLIS = 60_000;

  private Branch present() {
    return late.listed().present();
  }

  private boolean nodesTakeRequests() {
    return present().catalog().level() >= LostCommits.SET_ASIDE_LEVEL;
  }

  private List<FoundReplica> leaving() {
    return late.that(Standing.AHEAD, Standing.DIVERGED, Standing.UNKNOWN);
  }

  /** Why it cannot be done, or nothing. */
  String objection() {
    FencedStore found = late.listed();
    if (lost.stream().anyMatch(present()::isOfSameHistoryAs)) {
      if (!nodesTakeRequests()) {
        return "its replicas cannot tell which writes were left behind until the upgrade is finished";
      }
      List<String> silent =
          present().shards().stream()
              .flatMap(shard -> shard.nodes().stream())
              .distinct()
              .filter(node -> !found.remains().containsKey(node))
              .toList();
      if (!silent.isEmpty()) {
        return "%s may have writes that were left behind, and must be started first, on an empty folder if need be"
            .formatted(String.join(", ", silent));
      }
      for (FoundReplica folder : found.replicas()) {
        if (folder.provenance() == null
            && present().shards().stream().anyMatch(shard -> serves(folder, shard))
            && folder.lastCommit() > late.lastShared()) {
          return "the folder %s on %s does not say which history it is of"
              .formatted(folder.files().path(), folder.files().node());
        }
      }
    }
    // An old log's tail may have taken the versions that another history gave to other writes.
    boolean distinct =
        lost.stream()
            .allMatch(
                each ->
                    each.isOfSameHistoryAs(present())
                        || !each.reusesVersionsOf(present().catalog()));
    return distinct
            && found.unfinished() == null
            && present().shards().stream()
                .allMatch(shard -> !found.isStranded(shard) && canGoOn(shard))
        ? ""
        : "no replica still has it as the present history knows it";
  }

  private boolean canGoOn(Shard shard) {
    return stays(shard) || leaving().stream().anyMatch(folder -> isCutBack(folder, shard));
  }

  /** Whether a folder that stays can bring the shard to its last commit. */
  private boolean stays(Shard shard) {
    Branch present = present();
    long last = present.lastCommit(shard.id());
    // One that may be the present's may also be the last with a write that is only staged.
    long needed =
        late.that(Standing.UNKNOWN).stream().anyMatch(folder -> folder.shard() == shard.id())
            ? last
            : Math.max(
                present.commits(shard.id(), 0).truncatedThrough(),
                present.commits(shard.id(), 0).held());
    List<FoundReplica> leaving = leaving();
    return last == 0
        || late.listed().replicas().stream()
            .anyMatch(
                folder ->
                    serves(folder, shard)
                        && !leaving.contains(folder)
                        // Another history's commits can be taken out only from a folder's log.
                        && folder.agreesWith(present, folder.flushedVersion(), lastShared)
                        && folder.lastCommit() >= needed);
  }

  private boolean serves(FoundReplica folder, Shard shard) {
    return folder.isOf(present().layout(), shard.id())
        && !folder.setAside()
        && shard.nodes().contains(folder.files().node());
  }

  /** If every replica of a shard is ahead, each keeps the commits that both branches have. */
  private boolean isCutBack(FoundReplica folder, Shard shard) {
    long last = present().lastCommit(shard.id());
    return nodesTakeRequests()
        && serves(folder, shard)
        && late.that(Standing.AHEAD).contains(folder)
        && last <= late.lastShared()
        && folder.flushedVersion() <= last
        && !stays(shard);
  }

  /** Only once their writes are saved. It blocks. */
  void setAsideLateFolders(Network network) {
    leaving().forEach(folder -> setAside(folder, network));
  }

  /**
   * The same for the folders of shards that the present layout lacks. A load needs that too, since
   * they would fence the store's new shards.
   */
  void setAsideLostShards(Network network) {
    leaving().stream()
        .filter(folder -> folder.isOfNoShardIn(present().layout()))
        .forEach(folder -> setAside(folder, network));
  }

  private void setAside(FoundReplica folder, Network network) {
    if (!nodesTakeRequests()) {
      return;
    }
    boolean cutBack = present().shards().stream().anyMatch(shard -> isCutBack(folder, shard));
    ReplicaRequest request =
        new ReplicaRequest.SetAside(
            folder.lastCommit(),
            late.logOf(folder).reversed().stream().limit(1).toList(),
            cutBack ? present().lastCommit(folder.shard()) : 0);
    Fiber.await(
        network.call(
            folder.files().node(),
            Service.REPLICA,
            request.encode(folder.shard()),
            SET_ASIDE_MILLIS));
  }
}
