package dev.hindsight.replica.folder;

import dev.hindsight.catalog.FirstEra;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.storage.ShardStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's folder that is not open. Reading it changes no file. Methods block. */
public record ShardFolder(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(ShardFolder.class);
  private static final SealedFile PROVENANCE = new SealedFile("hindsight-provenance", 1);
  private static final String PROVENANCE_NAME = "provenance";
  private static final SealedFile FIRST_ERA = new SealedFile("hindsight-first-era", 1);
  private static final String FIRST_ERA_NAME = "first-era";
  private static final long MIXED = -1;

  /** Null if it has no intact note. */
  public @Nullable Provenance provenance() {
    return read(PROVENANCE, path.resolve(PROVENANCE_NAME)).map(Provenance::decode).orElse(null);
  }

  private static Optional<Decoder> read(SealedFile kind, Path file) {
    try {
      return kind.readIfIntact(file);
    } catch (IOException refused) {
      throw new HindsightException(
          ErrorCode.NOT_READY, "cannot read " + refused.getMessage(), refused);
    }
  }

  public void note(Provenance provenance) throws IOException {
    PROVENANCE.write(Folders.create(path).resolve(PROVENANCE_NAME), provenance::encode);
  }

  /**
   * The {@link FirstEra} of its cluster. It is unknown if the folder has no intact note of it, and
   * of no cluster at all if its parts name different ones.
   */
  public long firstEra() {
    List<Long> named =
        labels().stream()
            .flatMap(label -> read(FIRST_ERA, label).stream())
            .map(Decoder::number)
            .distinct()
            .toList();
    return named.isEmpty() ? FirstEra.UNKNOWN : named.size() == 1 ? named.getFirst() : MIXED;
  }

  /** Its data and its log have their own, since either can be swapped alone. */
  private List<Path> labels() {
    return Stream.concat(
            Stream.of(path, path.resolve(StagingLog.FOLDER)), FolderLayout.storesIn(path))
        .filter(Files::isDirectory)
        .map(part -> part.resolve(FIRST_ERA_NAME))
        .toList();
  }

  /** It leaves a folder that names another cluster as it is. */
  void noteFirstEra(long era) throws IOException {
    if (era != FirstEra.UNKNOWN && !FirstEra.differ(firstEra(), era)) {
      for (Path label : labels()) {
        if (read(FIRST_ERA, label).isEmpty()) {
          FIRST_ERA.write(label, out -> out.number(era));
        }
      }
    }
  }

  /** The version of its data without the log, or 0 if that is missing or damaged. */
  public long flushedVersion() {
    try {
      return ShardStore.durableVersionIn(FolderLayout.currentIn(path));
    } catch (IOException | HindsightException unreadable) {
      LOG.debug("{} has no data to read: {}", path, unreadable.getMessage());
      return 0;
    }
  }

  public void readLog(Consumer<LogEntry> reader) throws IOException {
    LogParts.read(path.resolve(StagingLog.FOLDER), reader);
  }

  /** The last of which it has a readable trace. */
  public long lastCommit() {
    return links().stream().map(ShardCommits.Link::version).reduce(flushedVersion(), Math::max);
  }

  /** Of the commits that can be read in its log, oldest first. */
  public List<ShardCommits.Link> links() {
    List<ShardCommits.Link> links = new ArrayList<>();
    try {
      readLog(
          entry -> {
            if (entry instanceof LogEntry.Applied(Commit commit)) {
              links.add(commit.link());
            }
          });
    } catch (IOException | HindsightException unreadable) {
      LOG.warn("The log in {} cannot be read: {}", path, unreadable.getMessage());
    }
    return links;
  }

  /**
   * Makes another folder with the same data and some of the log. Its files are hard links, which is
   * safe because none is ever written in place.
   */
  void copyTo(Path target, Predicate<LogEntry> wanted) throws IOException {
    for (Path part : List.of(FolderLayout.currentIn(path), path.resolve(StagedSegments.FOLDER))) {
      link(part, Folders.create(target).resolve(part.getFileName()));
    }
    List<LogParts.Encoded> entries = new ArrayList<>();
    readLog(
        entry -> {
          if (wanted.test(entry)) {
            entries.add(new LogParts.Encoded(entry, entry.encode()));
          }
        });
    try (LogParts log = new LogParts(target.resolve(StagingLog.FOLDER), _ -> {})) {
      log.append(entries);
    }
  }

  private static void link(Path from, Path to) throws IOException {
    if (Files.isDirectory(from)) {
      Folders.create(to);
      for (Path child : Folders.list(from)) {
        link(child, to.resolve(child.getFileName()));
      }
      Folders.sync(to);
    } else if (Files.exists(from)) {
      Files.createLink(to, from);
    }
  }
}
