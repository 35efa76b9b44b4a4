package dev.hindsight.replica.salvage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.Branch;
import dev.hindsight.replica.RecoverableFiles.FoundReplica;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.LogEntry;
import dev.hindsight.replica.folder.LogParts;
import dev.hindsight.replica.folder.StagedSegments;
import dev.hindsight.replica.folder.StagingLog;
import dev.hindsight.storage.Extract;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings a replica of one shard to the end of a {@link Branch}: some node's data, and then each
 * later commit, from the branch or from any node's log. It blocks.
 */
final class ShardReplay {
  /**
   * What it came to.
   *
   * @param reached the last commit that it could apply
   * @param segment the shard's quads at that commit, if it has any
   */
  record Result(long reached, Optional<Path> segment) {}

  private final Network network;
  private final Branch branch;
  private final Shard shard;
  private final Path scratch;

  /** The shard, and then those that it was split from. */
  private final List<Shard> ancestors = new ArrayList<>();

  private final List<FoundReplica> replicas;

  /** Whether a folder's commits count even if the branch lacks them, since their log is gone. */
  private final boolean trustsFolders;

  private final FencedStore found;
  private final boolean readsBranch;
  private final long lastShared;

  /** Whether no node has a commit or a lost log of any shard of the store. */
  private final boolean storeIsGone;

  private final Map<Long, Link> links = new HashMap<>();
  private final Map<WriteId, WritePart> batches = new HashMap<>();

  /** The folders whose logs show that they have followed the present branch instead of this one. */
  private final Set<FoundReplica> ofThePresent = new HashSet<>();

  private boolean disputed;

  /** One for the export. If no log was left behind, the folders' own commits stand in for it. */
  ShardReplay(Network network, Branch branch, Shard shard, FencedStore found, Path scratch) {
    this(
        network,
        branch,
        shard,
        found,
        scratch,
        branch.partsFrom(found.present()),
        branch == found.present(),
        null);
  }

  /**
   * One that takes only the branch's own commits.
   *
   * @param lastShared the last version that it shares with the other branch whose folders there are
   */
  static ShardReplay exact(
      Network network,
      Branch branch,
      Shard shard,
      FencedStore found,
      Path scratch,
      long lastShared) {
    return new ShardReplay(network, branch, shard, found, scratch, lastShared, false, null);
  }

  /**
   * One that takes only the commits of one folder, which no log describes. If the layout lacks the
   * folder's shard, its export must be given the subjects.
   */
  static ShardReplay ofFolder(
      Network network, FoundReplica folder, FencedStore found, Path scratch) {
    Branch present = found.present();
    Shard shard =
        folder.isOfNoShardIn(present.layout())
            ? present.shards().getFirst()
            : present.layout().shard(folder.shard());
    return new ShardReplay(network, present, shard, found, scratch, 0, true, folder);
  }

  private ShardReplay(
      Network network,
      Branch branch,
      Shard shard,
      FencedStore found,
      Path scratch,
      long lastShared,
      boolean trustsFolders,
      @Nullable FoundReplica only) {
    readsBranch = only == null;
    this.network = network;
    this.branch = branch;
    this.found = found;
    this.shard = shard;
    this.trustsFolders = trustsFolders;
    storeIsGone =
        trustsFolders
            && readsBranch
            && branch.shards().stream().noneMatch(found::isStranded)
            && found.replicas().stream()
                .allMatch(replica -> replica.setAside() || replica.lastCommit() == 0);
    boolean stranded = trustsFolders && found.isStranded(shard);
    this.lastShared = lastShared;
    this.scratch = scratch;
    for (int id = shard.id(); id != Shard.NO_PARENT; id = ancestors.getLast().parent()) {
      ancestors.add(branch.layout().shard(id));
    }
    replicas =
        only != null
            ? List.of(only)
            : found.replicas().stream()
                .filter(replica -> stranded || !(trustsFolders && replica.setAside()))
                .filter(
                    replica ->
                        ancestors.stream()
                            .anyMatch(each -> replica.isOf(branch.layout(), each.id())))
                .sorted(Comparator.comparingLong(FoundReplica::flushedVersion).reversed())
                .toList();
  }

  /** Whether a commit that an export reached is known to be the shard's last up to a version. */
  boolean isLastThrough(long commit, long version) {
    Link next = links.get(commit);
    return commit == branch.lastCommit(shard.id()) || (next != null && next.version() > version);
  }

  /**
   * After both have exported: the first commit that they follow with different writes, or at which
   * only the other ends, as a shard that was split does.
   */
  OptionalLong partsFrom(ShardReplay other) {
    return links.values().stream()
        .filter(
            link ->
                link.previous() == branch.lastCommit(shard.id())
                    || !other.links.getOrDefault(link.previous(), link).equals(link))
        .mapToLong(Link::previous)
        .min();
  }

  /** After both have exported: whether both give a version to the same write. */
  boolean shares(long version, ShardReplay other) {
    return links.values().stream()
        .anyMatch(
            link -> link.version() == version && link.equals(other.links.get(link.previous())));
  }

  /** After an export: whether folders differ in a commit, and no log tells which is right. */
  boolean isDisputed() {
    return disputed;
  }

  /** Applies no commit after a version. */
  Result exportTo(Path folder, long version) throws IOException {
    return exportTo(folder, version, shard::owns);
  }

  /** Exports only the subjects with these hashes. */
  Result exportTo(Path folder, long version, LongPredicate subjects) throws IOException {
    if (storeIsGone) {
      // The ledger may still have the writes of some shards, which would be parts of larger ones.
      return new Result(0, Optional.empty());
    }
    try {
      for (Shard each : readsBranch ? ancestors : List.<Shard>of()) {
        branch
            .linksOf(each.id())
            .values()
            .forEach(link -> learn(link, branch.batchOf(each.id(), link.id())));
      }
      List<FoundReplica> bases = new ArrayList<>();
      for (FoundReplica replica : replicas) {
        if (readLog(replica)
            && counts(replica, replica.flushedVersion())
            && replica.flushedVersion() > 0
            && replica.flushedVersion() <= version) {
          bases.add(replica);
        }
      }
      try (ShardStore data = openFirstSound(bases)) {
        for (Link link; (link = links.get(data.appliedVersion())) != null; ) {
          WritePart batch = batches.get(link.id());
          if (link.version() > version || batch == null || !obtain(batch.files())) {
            break;
          }
          data.apply(
              link.version(),
              ShardChange.decode(new Decoder(batch.change()))
                  .withSegments(pathsOf(batch.subtracted()), pathsOf(batch.added())));
        }
        if (data.appliedVersion() != branch.lastCommit(shard.id())
            && replicas.stream().allMatch(replica -> replica.lastCommit() == 0)) {
          // Its first few writes, which a young log still has, are no part of what it held last.
          return new Result(0, Optional.empty());
        }
        try (StoredView view = data.view(data.appliedVersion())) {
          return new Result(
              data.appliedVersion(),
              view.extract(new Extract(_ -> true, subjects, () -> {}), folder));
        }
      }
    } finally {
      Folders.delete(scratch);
    }
  }

  private boolean counts(FoundReplica replica, long commit) {
    return trustsFolders
        || (replica.agreesWith(branch, commit, lastShared)
            && commit <= branch.lastCommit(replica.shard())
            && !isAnotherBranchs(replica, commit));
  }

  /** Within one history, the present branch has given out the versions of a lost one again. */
  private boolean isAnotherBranchs(FoundReplica replica, long commit) {
    return commit > lastShared
        && replica.agreesWith(found.present(), commit, lastShared)
        && (ofThePresent.contains(replica) || found.isOfAnotherBranch(replica, branch));
  }

  private boolean isOnlyThePresents(Link link) {
    return link.version() > lastShared && lists(found.present(), link) && !lists(branch, link);
  }

  private boolean lists(Branch log, Link link) {
    return ancestors.stream().anyMatch(each -> log.lists(each.id(), link));
  }

  private void learn(Link link, @Nullable WritePart batch) {
    links.put(link.previous(), link);
    if (batch != null) {
      batches.put(link.id(), batch);
    }
  }

  /** Takes what a folder's log has. Returns false if that gives a version to another write. */
  private boolean readLog(FoundReplica replica) throws IOException {
    Path log = scratch.resolve(StagingLog.FOLDER);
    Folders.delete(log);
    replica.files().fetch(network, StagingLog.FOLDER + "/", log);
    List<Commit> commits = new ArrayList<>();
    LogParts.read(
        log,
        entry -> {
          if (entry instanceof LogEntry.Staged(WriteId id, WritePart batch)) {
            batches.put(id, batch);
          } else if (entry instanceof LogEntry.Applied(Commit commit)) {
            commits.add(commit);
          }
        });
    if (commits.stream().map(Commit::link).anyMatch(this::isOnlyThePresents)) {
      ofThePresent.add(replica);
    }
    commits.removeIf(commit -> !counts(replica, commit.link().version()));
    for (Commit commit : commits) {
      Link known = links.getOrDefault(commit.link().previous(), commit.link());
      if (!trustsFolders && !known.equals(commit.link())) {
        disputed |= !lists(branch, known);
        return false;
      }
      learn(commit.link(), commit.batch());
    }
    return true;
  }

  /** With no data to start from, it starts empty. */
  private ShardStore openFirstSound(List<FoundReplica> bases) throws IOException {
    Path data = scratch.resolve("data");
    for (FoundReplica base : bases) {
      base.files().fetch(network, base.data() + "/", data);
      try {
        return ShardStore.open(data);
      } catch (HindsightException failure) {
        if (failure.code() != ErrorCode.CORRUPT) {
          throw failure;
        }
        Folders.delete(data);
      }
    }
    return ShardStore.open(data);
  }

  private List<Path> pathsOf(List<SegmentFile> files) {
    return files.stream().map(file -> scratch.resolve(nameOf(file))).toList();
  }

  private static String nameOf(SegmentFile file) {
    return "%s/%s/%d"
        .formatted(StagedSegments.FOLDER, HexFormat.of().toHexDigits(file.load()), file.number());
  }

  /** Fetches a load's files, and says whether some node had each of them sound. */
  private boolean obtain(List<SegmentFile> files) throws IOException {
    for (SegmentFile file : files) {
      if (!obtain(file)) {
        return false;
      }
    }
    return true;
  }

  private boolean obtain(SegmentFile file) throws IOException {
    Path target = scratch.resolve(nameOf(file));
    Files.createDirectories(requireNonNull(target.getParent()));
    for (FoundReplica replica : replicas) {
      if (replica.files().lengths().containsKey(nameOf(file))) {
        Files.deleteIfExists(target);
        replica.files().fetchFile(network, nameOf(file), target);
        if (SegmentFile.of(file.load(), file.number(), target).equals(file)) {
          return true;
        }
      }
    }
    return false;
  }
}
