package dev.hindsight.replica.history;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.folder.BorrowedFiles;
import dev.hindsight.replica.folder.FolderLayout;
import dev.hindsight.replica.folder.Lenders.Source;
import dev.hindsight.replica.folder.Loans;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.replica.folder.ShardFolders;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.storage.FrozenSegments;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies from another folder the kept states and retained changes that a replica lacks: the newest
 * first, while there is room. For one thread at a time; methods block.
 */
record HistoryFetcher(ChangeLog log, RollbackCheckpoints kept, long history, PeerFiles peers) {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFetcher.class);

  HistoryListing list(long applied, Function<ReplicaRequest, byte[]> source) {
    long missing = log.lastMissing(applied);
    return HistoryListing.decode(source.apply(new ReplicaRequest.ListHistory(history, missing)));
  }

  /**
   * Returns false if the source could not give something that it has listed.
   *
   * @throws HindsightException if the source cannot be reached
   */
  boolean fetch(Source source, HistoryListing listing, long applied) throws IOException {
    for (BackupMarks.Mark mark : listing.backups()) {
      log.backups.note(mark);
    }
    boolean hasStates = fetchStates(source, listing, applied);
    return fetchChanges(source, listing.changes(), applied) && hasStates;
  }

  private boolean fetchStates(Source source, HistoryListing listing, long applied)
      throws IOException {
    List<Loans.Item> items = listing.stateFiles();
    BorrowedFiles files =
        new BorrowedFiles(
            peers,
            source,
            items,
            (file, offset) -> RollbackCheckpoints.requestFor(items.get(file), offset));
    boolean whole = true;
    for (RollbackCheckpoints.Lent state : listing.states()) {
      if (state.to() < applied && kept.wants(state)) {
        state
            .files()
            .forEach((name, file) -> findSegment(name).ifPresent(path -> files.found(file, path)));
        try {
          kept.adopt(state, files);
        } catch (HindsightException failure) {
          skip(source, failure);
          whole = false;
        }
      }
    }
    return whole;
  }

  private boolean fetchChanges(Source source, List<ChangeFiles> listed, long applied)
      throws IOException {
    List<ChangeFiles> offered = new ArrayList<>(listed);
    // A commit comes after its files, so a pass that is cut off leaves a gap that shows.
    offered.sort(Comparator.comparingLong(ChangeFiles::start).reversed());
    boolean whole = true;
    long unfitting = 0;
    for (ChangeFiles each : offered) {
      try {
        if (each.version() > unfitting && log.lacks(each, applied) && !fetch(source, each)) {
          unfitting = each.version();
        }
      } catch (HindsightException failure) {
        skip(source, failure);
        whole = false;
      }
    }
    return whole;
  }

  /** One bad file must not keep the older ones from being fetched. */
  private void skip(Source source, HindsightException failure) {
    peers.requireRunning();
    if (failure.code() == ErrorCode.NODE_UNREACHABLE) {
      throw failure;
    }
    LOG.debug("{} gives only a part of its history: {}", source, failure.getMessage());
  }

  /** Returns false if there is no room for it. */
  private boolean fetch(Source source, ChangeFiles wanted) throws IOException {
    peers.requireRunning();
    Map<String, Path> local = new HashMap<>();
    wanted
        .files()
        .keySet()
        .forEach(name -> findHere(source, name).ifPresent(path -> local.put(name, path)));
    if (!log.hasRoomFor(
        wanted.version(),
        wanted.files().entrySet().stream()
            .filter(file -> !local.containsKey(file.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum())) {
      return false;
    }
    Path incoming = log.folder().resolve("incoming");
    try {
      Folders.delete(incoming);
      for (Map.Entry<String, Long> file : wanted.files().entrySet()) {
        Path target = incoming.resolve(file.getKey());
        Folders.create(requireNonNull(target.getParent()));
        Path same = local.get(file.getKey());
        if (same != null) {
          Files.createLink(target, same);
        } else {
          peers.download(
              source.node(),
              source.shard(),
              offset -> new ReplicaRequest.ReadChangeFile(history, file.getKey(), offset),
              file.getValue(),
              target);
        }
      }
      Path copy = incoming.resolve(wanted.name());

      log.adopt(wanted, copy);
      return true;
    } finally {
      Folders.delete(incoming);
    }
  }

  /** A parent's file on this node, or a segment that this shard has already. */
  private Optional<Path> findHere(Source source, String name) {
    if (peers.isSelf(source.node())) {
      Path parent =
          new ShardFolders(requireNonNull(shardFolder().getParent())).of(source.shard()).path();
      return Optional.of(ChangeLog.folderIn(parent, history).resolve(name));
    }
    return findSegment(name.substring(name.indexOf('/') + 1));
  }

  /** A sound segment of the shard's data or kept states. Segments have unique names. */
  private Optional<Path> findSegment(String name) {
    if (!FrozenSegments.isSegment(Path.of(name))) {
      return Optional.empty();
    }
    return Stream.concat(
            SharedDisk.children(shardFolder().resolve(FolderLayout.ROLLBACK_STATES)),
            FolderLayout.storesIn(shardFolder()))
        .map(folder -> folder.resolve(name))
        .filter(HistoryFetcher::isSound)
        .findFirst();
  }

  private static boolean isSound(Path segment) {
    try {
      FrozenSegments.check(segment);
      return true;
    } catch (IOException | HindsightException _) {
      return false;
    }
  }

  private Path shardFolder() {
    return requireNonNull(log.folder().getParent());
  }
}
