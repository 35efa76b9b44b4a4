package dev.hindsight.replica.salvage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Folders;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.replica.Branch;
import dev.hindsight.replica.LostCommits;
import dev.hindsight.replica.RecoverableFiles.FoundReplica;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.replica.folder.StagingLog;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells which folders of the present history have {@link LostCommits}. No replica opens its folder
 * once the store is fenced, so only the first to return can have found out by itself.
 */
final class LateFolders {
  /** How a folder that is in place compares with the present branch. */
  enum Standing {
    PRESENT,
    /** It goes further, and nothing shows that it lacks a write. */
    AHEAD,
    /** It has another write instead of one of the present branch, or is of a lost shard. */
    DIVERGED,
    /** A lost branch gave out its versions too, and nothing shows whose writes it has. */
    UNKNOWN
  }

  private final FencedStore found;
  private final Branch present;

  /** The lost branches of the present history. No skipped version sets their commits apart. */
  private final List<Branch> rivals;

  /** The commits in each folder's log, oldest first. */
  private final Map<FoundReplica, List<Link>> logs = new LinkedHashMap<>();

  /**
   * Reads the folders' logs, and adds to the present branch the commits which its ledger has
   * forgotten. It blocks.
   */
  LateFolders(FencedStore found, List<Branch> lost, Network network, Path scratch)
      throws IOException {
    this.found = found;
    present = found.present();
    rivals = lost.stream().filter(present::isOfSameHistoryAs).toList();
    for (FoundReplica folder : found.foldersOfThisHistory().toList()) {
      try {
        folder.files().fetch(network, StagingLog.FOLDER + "/", scratch.resolve(StagingLog.FOLDER));
        logs.put(folder, new ShardFolder(scratch).links());
      } finally {
        Folders.delete(scratch);
      }
    }
    present.shards().forEach(this::recallForgotten);
  }

  /** The ledger forgets a commit once most voters have applied it, so what most have is its own. */
  private void recallForgotten(Shard shard) {
    long forgotten = present.commits(shard.id(), 0).truncatedThrough();
    inPlace()
        .filter(folder -> folder.isOf(present.layout(), shard.id()))
        .filter(folder -> shard.voters().contains(folder.files().node()))
        .filter(folder -> !found.keptALostLog(folder.files().node()))
        .filter(folder -> folder.lastCommit() >= forgotten)
        .map(this::logOf)
        .filter(log -> !LostCommits.skip(log, forgotten))
        .flatMap(log -> log.stream().distinct())
        .filter(link -> link.version() <= forgotten)
        .filter(link -> rivals.stream().noneMatch(rival -> isOnlyOf(rival, shard.id(), link)))
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        .forEach(
            (link, voters) -> {
              // A lone voter has no other to bear it out.
              if (voters >= Math.max(2, shard.majority())) {
                present.linksOf(shard.id()).putIfAbsent(link.previous(), link);
              }
            });
  }

  private boolean isOnlyOf(Branch rival, int shard, Link link) {
    return link.version() > rival.partsFrom(present) && rival.lists(shard, link);
  }

  /** The store as it was listed. */
  FencedStore listed() {
    return found;
  }

  List<Link> logOf(FoundReplica folder) {
    return requireNonNull(logs.get(folder));
  }

  /** The last version that no rival has given to another write. */
  long lastShared() {
    return rivals.stream().mapToLong(present::partsFrom).min().orElse(Long.MAX_VALUE);
  }

  /** None while the store takes writes, which its folders may have and the ledger's log not. */
  private Stream<FoundReplica> inPlace() {
    return logs.keySet().stream().filter(folder -> found.fencing() != null && !folder.setAside());
  }

  /** Those that are in place. */
  List<FoundReplica> that(Standing... wanted) {
    return inPlace().filter(folder -> List.of(wanted).contains(standingOf(folder))).toList();
  }

  private Standing standingOf(FoundReplica folder) {
    if (folder.isOfNoShardIn(present.layout()) || differs(folder, present)) {
      return Standing.DIVERGED;
    }
    if (folder.lastCommit() > present.lastCommit(folder.shard())) {
      // The parts of a split shard have gone on from its last commit.
      return present.layout().shard(folder.shard()).retired() ? Standing.DIVERGED : Standing.AHEAD;
    }
    return isShownToBePresent(folder) || rivals.stream().noneMatch(rival -> mayBeOf(rival, folder))
        ? Standing.PRESENT
        : Standing.UNKNOWN;
  }

  private boolean differs(FoundReplica folder, Branch branch) {
    Map<Long, Link> listed = branch.linksOf(folder.shard());
    return LostCommits.skip(logOf(folder), branch.lastCommit(folder.shard()))
        || logOf(folder).stream()
            .anyMatch(link -> !listed.getOrDefault(link.previous(), link).equals(link));
  }

  /** By its last commit, or because its node keeps the store's log and has left none behind. */
  private boolean isShownToBePresent(FoundReplica folder) {
    String node = folder.files().node();
    return listsLastCommit(present, folder)
        || (FencedStore.keepersIn(present).contains(node) && !found.keptALostLog(node));
  }

  private boolean listsLastCommit(Branch branch, FoundReplica folder) {
    return logOf(folder).stream()
        .anyMatch(
            link -> link.version() == folder.lastCommit() && branch.lists(folder.shard(), link));
  }

  private boolean mayBeOf(Branch rival, FoundReplica folder) {
    long shared = rival.partsFrom(present);
    return folder.lastCommit() > shared
        && !folder.isOfNoShardIn(rival.layout())
        && rival.lastCommit(folder.shard()) > shared;
  }

  /** Those that may have writes which the present branch lacks, whether in place or set aside. */
  List<FoundReplica> outsideThePresent() {
    return Stream.concat(
            found.setAsideInThisHistory().stream(),
            that(Standing.AHEAD, Standing.DIVERGED, Standing.UNKNOWN).stream())
        .toList();
  }

  /** Whether a lost log has all of a folder's commits. A replica can be ahead of its keepers. */
  boolean isDescribed(FoundReplica folder) {
    return rivals.stream()
        .anyMatch(
            rival ->
                mayBeOf(rival, folder)
                    && !differs(folder, rival)
                    && (folder.lastCommit() == rival.lastCommit(folder.shard())
                        || listsLastCommit(rival, folder)));
  }
}
