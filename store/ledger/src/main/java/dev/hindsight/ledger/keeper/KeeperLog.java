package dev.hindsight.ledger.keeper;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LogPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a keeper has on disk. Methods block; for one thread.
 *
 * <pre>
 * notes      see {@link KeeperMetadata}, and then the {@link FirstEra}
 * log/N/     its log: see {@link LogFolder}. The highest number counts
 * aside/N/   logs with entries that a later one lacks. Only an operator deletes them
 * foreign/N/ the files of another cluster. Only an operator deletes them
 * incoming/  a log that is being copied
 * </pre>
 */
final class KeeperLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperLog.class);
  private static final SealedFile NOTES = new SealedFile("hindsight-keeper", 1);

  /** A log gets a new image once it is so many times the size of its last. */
  private static final int BYTES_PER_IMAGE_BYTE = 5;

  private final Path folder;
  private final Path logs;
  private final Path aside;
  private final Path notesFile;
  private KeeperMetadata metadata = KeeperMetadata.NONE;
  private @Nullable LogFolder log;
  private long number;
  private long firstEra = FirstEra.UNKNOWN;

  /** Whether the disk may lack some of the notes. */
  private boolean unsaved;

  KeeperLog(Path folder) throws IOException {
    this.folder = Folders.create(folder);
    notesFile = folder.resolve("notes");
    logs = Folders.create(folder.resolve("log"));
    aside = Folders.create(AsideLogs.folderOf(folder));
    if (Files.exists(notesFile)) {
      Decoder in = readNotes().orElse(null);
      if (in == null) {
        LOG.warn("{} is damaged, so the keeper counts as empty until it has caught up", notesFile);
      } else {
        metadata = KeeperMetadata.decode(in);
        firstEra = FirstEra.decode(in);
      }
    }
    NavigableSet<Long> found = numbersIn(logs);
    if (!found.isEmpty()) {
      number = found.removeLast();
      log = new LogFolder(pathOf(number));
    }
    for (long replaced : found) {
      setAside(replaced);
    }
    LogOutline outline = outline();
    if (outline != null) {
      metadata = metadata.with(outline.ancestry());
    } else if (metadata.logState() == LogState.RESTARTED) {
      note(metadata.with(LogState.EMPTY));
    }
  }

  static NavigableSet<Long> numbersIn(Path folder) throws IOException {
    return Folders.list(folder).stream()
        .map(path -> String.valueOf(path.getFileName()))
        .filter(name -> name.matches("\\d{1,18}"))
        .map(Long::valueOf)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Path pathOf(long numbered) {
    return logs.resolve(Long.toString(numbered));
  }

  KeeperMetadata metadata() {
    return metadata;
  }

  /** Being current does not outlast the process. */
  void note(KeeperMetadata next) throws IOException {
    if (unsaved || (next != metadata && !stored(next).equals(stored(metadata)))) {
      NOTES.write(notesFile, out -> FirstEra.append(stored(next).encode(out), firstEra));
      unsaved = false;
    }
    metadata = next;
  }

  /** They hold in memory even if the disk fails, and the next note tries it again. */
  private void insistOn(KeeperMetadata next) throws IOException {
    metadata = next;
    unsaved = true;
    note(next);
  }

  /** It refuses lower eras from now on, even if this throws. */
  void promise(long era) throws IOException {
    if (era > metadata.promise() || (unsaved && era == metadata.promise() && era != 0)) {
      insistOn(metadata.promising(era));
    }
  }

  /** The {@link FirstEra} of the cluster that its files are of. */
  long firstEra() {
    LogOutline outline = outline();
    return outline == null ? firstEra : outline.firstEra();
  }

  /** Notes the cluster that it serves, which must not differ from its {@link #firstEra}. */
  void belongTo(long cluster) throws IOException {
    if (cluster != FirstEra.UNKNOWN && cluster != firstEra) {
      firstEra = cluster;
      insistOn(metadata);
    }
  }

  /**
   * Moves all its files out of the way, those that name their cluster last. It is of no use
   * afterwards.
   */
  void setAllAside() throws IOException {
    Path foreign = Folders.create(folder.resolve("foreign"));
    Path target =
        Folders.create(
            foreign.resolve(Long.toString(1 + numbersIn(foreign).stream().reduce(0L, Math::max))));
    belongTo(firstEra());
    for (Path each : List.of(aside, logs, notesFile)) {
      DurableFiles.move(each, target.resolve(each.getFileName()));
    }
    LOG.warn(
        "The keeper's files are of another cluster, or from before a wipe. They are kept in {}",
        target);
  }

  /**
   * Reads back its notes, and some more of its log. Notes are written again from memory. It fails
   * as {@code CORRUPT} if the log is not whole.
   */
  void scrub(int mostBytes) throws IOException {
    try {
      if (log != null) {
        log.scrub(mostBytes);
      }
    } catch (IOException failure) {
      throw new HindsightException(
          ErrorCode.CORRUPT, "its log cannot be read: " + failure, failure);
    }
    Folders.create(logs);
    Folders.create(aside);
    if (!metadata.equals(KeeperMetadata.NONE) && !areNotesOnDisk()) {
      insistOn(metadata);
      LOG.warn("{} was missing, old or damaged, and has been written again", notesFile);
    }
  }

  private Optional<Decoder> readNotes() throws IOException {
    return NOTES.readIfIntact(notesFile);
  }

  private boolean areNotesOnDisk() throws IOException {
    // A log has its own ancestry, which overrules the noted one.
    return Files.exists(notesFile)
        && readNotes()
            .filter(
                in -> KeeperMetadata.decode(in).with(metadata.ancestry()).equals(stored(metadata)))
            .isPresent();
  }

  /** It knows that it has lost entries, so it vouches for none until it has caught up. */
  void noteLoss() throws IOException {
    metadata = metadata.with(LogState.EMPTY);
    Folders.create(folder);
    insistOn(metadata);
  }

  private static KeeperMetadata stored(KeeperMetadata metadata) {
    return metadata.logState() == LogState.CURRENT ? metadata.with(LogState.RESTARTED) : metadata;
  }

  @Nullable LogOutline outline() {
    return log == null ? null : log.outline();
  }

  Position last() {
    return requireNonNullElse(outline(), LogOutline.EMPTY).last();
  }

  void append(List<Entry> entries) throws IOException {
    requireNonNull(log).appendEntries(entries);
  }

  /**
   * The index that a new image should reach, or 0 if the log has not outgrown its present one.
   *
   * @param scale of the size at which it has
   */
  long wantedImage(long leastBytes, double scale) {
    return log == null
            || log.bytes() < scale * Math.max(leastBytes, BYTES_PER_IMAGE_BYTE * log.imageBytes())
        ? 0
        : (log.imageIndex() + 3 * last().index()) / 4;
  }

  LogPage read(LogPage.Request request) throws IOException {
    if (log == null
        || last().index() < request.leastIndex()
        || (request.cursor() != 0 && request.edition() != number)) {
      throw LogPage.gone();
    }
    return log.read(number, request.cursor());
  }

  /** An empty log, to be filled and then installed or closed. There is one at a time. */
  LogFolder receive() throws IOException {
    Folders.delete(folder.resolve("incoming"));
    return new LogFolder(folder.resolve("incoming"));
  }

  /**
   * Takes another log in the place of its own, in one step, and fences what that leaves behind.
   *
   * @param keeps the stores that it keeps in that log
   * @param serving the stores that were heard without it
   */
  void install(LogFolder incoming, List<Store> keeps, List<String> serving) throws IOException {
    LogFolder old = log;
    LogOutline own = outline();
    if (old != null
        && own != null
        && own.lineage().contains(requireNonNull(incoming.outline()).last())) {
      incoming.catchUpWith(old);
    }
    LogOutline next = requireNonNull(incoming.outline());
    long replaced = number;
    List<Fence> fences =
        old == null || own == null
            ? List.of()
            : Stream.concat(
                    metadata.alsoKeeping(knownTo(own, keeps, incoming)).keeps().stream()
                        .flatMap(store -> fenceFor(store, next, serving.contains(store.name()))),
                    LostDrops.in(old, incoming).stream()
                        .flatMap(store -> fenceFor(store, next, false)))
                .toList();
    note(metadata.fencing(Stream.concat(metadata.fences().stream(), fences.stream())));
    long unused = 1 + numbersIn(aside).stream().reduce(number, Math::max);
    incoming.moveTo(pathOf(unused));
    number = unused;
    log = incoming;
    metadata = metadata.with(next.ancestry());
    if (old != null) {
      old.close();
      boolean forked =
          own != null
              && own.ancestry().name() != next.ancestry().name()
              && !next.lineage().contains(own.last());
      if (forked || !fences.isEmpty()) {
        setAside(replaced);
      } else {
        Folders.delete(pathOf(replaced));
      }
    }
  }

  /** Those of the next log's stores that an old one may have. It reads the next only if it must. */
  private static List<Store> knownTo(LogOutline own, List<Store> stores, LogFolder next)
      throws IOException {
    LogOutline other = requireNonNull(next.outline());
    if (stores.stream().allMatch(store -> own.lostIn(other, store.id(), false).isEmpty())) {
      return stores;
    }
    Catalog present = LostDrops.lastCatalogOf(next);
    return stores.stream().filter(store -> !NewStores.isNewerThan(own, store, present)).toList();
  }

  /** See {@link LogOutline#lostIn}. */
  private Stream<Fence> fenceFor(Store store, LogOutline next, boolean heard) {
    return requireNonNull(outline()).lostIn(next, store.id(), heard).stream()
        .map(lost -> new Fence(store.name(), lost, number));
  }

  private void setAside(long replaced) throws IOException {
    Path kept = aside.resolve(Long.toString(replaced));
    DurableFiles.move(pathOf(replaced), kept);
    LOG.warn("A log that the ledger has gone on without is kept in {}", kept);
  }

  void retire() throws IOException {
    note(metadata.with(LogState.RETIRED).keeping(List.of()));
    close();
    log = null;
    Folders.delete(pathOf(number));
  }

  @Override
  public void close() throws IOException {
    if (log != null) {
      log.close();
    }
  }
}
