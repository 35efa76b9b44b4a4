package dev.hindsight.replica.salvage;

import dev.hindsight.core.Folders;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.replica.Branch;
import dev.hindsight.replica.LostCommits;
import dev.hindsight.replica.RecoverableFiles;
import dev.hindsight.replica.RecoverableFiles.FoundReplica;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.replica.folder.StagingLog;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the folders with {@link LostCommits} that are still in place, and has a salvage count them
 * as set aside. No replica opens its folder once the store is fenced, so only the first to return
 * can have found out by itself.
 */
final class LateFolders {
  private LateFolders() {}

  /** For those that lack a write of the present branch, and have another instead. It blocks. */
  static FencedStore withoutDiverged(FencedStore found, Network network, Path scratch)
      throws IOException {
    List<FoundReplica> diverged = new ArrayList<>();
    for (FoundReplica folder : inPlace(found)) {
      try {
        folder.files().fetch(network, StagingLog.FOLDER + "/", scratch.resolve(StagingLog.FOLDER));
        if (differ(new ShardFolder(scratch).links(), found.present(), folder.shard())) {
          diverged.add(folder);
        }
      } finally {
        Folders.delete(scratch);
      }
    }
    return settingAside(diverged, found);
  }

  private static boolean differ(List<Link> own, Branch present, int shard) {
    Map<Long, Link> listed = present.linksOf(shard);
    return LostCommits.skip(own, present.lastCommit(shard))
        || own.stream().anyMatch(link -> !listed.getOrDefault(link.previous(), link).equals(link));
  }

  /** For those that go further than the present branch. An export has their writes. */
  static FencedStore withoutAhead(FencedStore found) {
    return settingAside(
        inPlace(found).stream()
            .filter(folder -> folder.lastCommit() > found.present().lastCommit(folder.shard()))
            .toList(),
        found);
  }

  /** None while the store takes writes, which its folders may have and the ledger's log not. */
  private static List<FoundReplica> inPlace(FencedStore found) {
    return found.fencing() == null
        ? List.of()
        : found.foldersOfThisHistory().filter(folder -> !folder.setAside()).toList();
  }

  private static FencedStore settingAside(List<FoundReplica> folders, FencedStore found) {
    Map<String, RecoverableFiles> remains = new TreeMap<>(found.remains());
    remains.replaceAll(
        (_, node) ->
            new RecoverableFiles(
                node.metadata(),
                node.logs(),
                node.shards().stream()
                    .map(folder -> folders.contains(folder) ? folder.asSetAside() : folder)
                    .toList()));
    return new FencedStore(found.name(), found.present(), remains);
  }
}
