package dev.hindsight.ledger.raft;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.ledger.state.LedgerState;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * What a member keeps on disk.
 *
 * <pre>
 * raft-7/GROUP/  Ratis' log and snapshots of one era. The number is the format
 * raft-1/ to -6/ an earlier release's, with log-name; only read, and kept until stores hold the log
 * scratch/       a group's folder while it is made or deleted
 * damaged/       a folder that would not open, kept until the member has caught up without it
 * lock           held while a process uses the folder
 * </pre>
 *
 * <p>A group's folder comes and goes by one rename. If a crash leaves two, the later era counts.
 */
final class MemberFolder implements AutoCloseable {
  private static final String OPEN_LOG = "log_inprogress_\\d+";
  private static final int FORMAT = LedgerState.FORMAT;
  private static final SealedFile SNAPSHOT = new SealedFile("hindsight-ledger", FORMAT);

  /** With a seed of term 0 Ratis elects nobody, and it takes index 0 for no snapshot. */
  private static final TermIndex SEED = TermIndex.valueOf(1, 1);

  /** Ratis takes 1 MiB of its log at a time, and rewrites some small files as it starts. */
  private static final long LEAST_ROOM_BYTES = 2 << 20;

  /** How many more bytes a folder can take. */
  interface Room {
    Room OF_DISK = folder -> Files.getFileStore(folder).getUsableSpace();

    long bytes(Path folder) throws IOException;
  }

  private final Path raft;
  private final Path damaged;
  private final Path scratch;
  private final FileChannel lock;
  private final Room room;
  private Optional<List<byte[]>> legacyImage = Optional.empty();
  private volatile boolean writable = true;
  private List<Path> logFolders = List.of();
  private String[] syncedNames = {};

  /** The synced name of the file that takes entries. Ratis ends it before it begins another. */
  private @Nullable File openLog;

  MemberFolder(Path folder, Room room, EarlierFormats earlier) throws IOException {
    this.room = room;
    raft = folder.resolve("raft-" + FORMAT);
    damaged = folder.resolve("damaged");
    scratch = folder.resolve("scratch");
    Folders.create(folder);
    List<Path> readable =
        IntStream.rangeClosed(1, FORMAT)
            .mapToObj(format -> folder.resolve("raft-" + format))
            .toList();
    List<Path> found =
        Folders.list(folder).stream()
            .filter(entry -> entry.getFileName().toString().matches("raft-\\d+"))
            .toList();
    for (Path each : found) {
      Release.requireKnownFormat(
          each, Long.parseLong(each.getFileName().toString().substring("raft-".length())), FORMAT);
    }
    if (found.size() > (found.contains(raft) ? 2 : 1) || !readable.containsAll(found)) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "found %s, but this program reads one ledger, of format 1 to %d"
              .formatted(found, FORMAT));
    }
    lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw new HindsightException(
          ErrorCode.CONFLICT, folder + " is in use by another ledger member");
    }
    try {
      if (!found.isEmpty() && StoredLog.groupsIn(raft).isEmpty()) {
        legacyImage = earlier.read(found.getFirst());
      }
    } catch (IOException | RuntimeException failure) {
      lock.close();
      throw failure;
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }

  static RaftGroupId groupOf(long era) {
    return RaftGroupId.valueOf(new UUID(era, FORMAT));
  }

  private Path folderOf(long era) {
    return raft.resolve(groupOf(era).getUuid().toString());
  }

  /**
   * The log, with entries that may not have been committed. It changes no file. What follows damage
   * is left out, as a start allows for.
   */
  Optional<KeptLog> read() throws IOException {
    List<Path> groups = StoredLog.groupsIn(raft);
    if (groups.isEmpty()) {
      return legacyImage.map(KeptLog::of);
    }
    StoredLog stored = new StoredLog(groups.getLast());
    Path snapshot = stored.snapshot();
    if (snapshot == null) {
      return Optional.empty();
    }
    KeptLog log = KeptLog.of(readSnapshot(snapshot));
    stored.replay(
        (term, content) ->
            log.append(log.next(term, Proposal.decode(content)), KeptLog.Observer.NONE));
    return Optional.of(log);
  }

  /** Makes an era's folder, with its first log as a snapshot. */
  void seed(long era, List<byte[]> image) throws IOException {
    Folders.delete(scratch);
    String name = SimpleStateMachineStorage.getSnapshotFileName(SEED.getTerm(), SEED.getIndex());
    writeSnapshot(Folders.create(scratch.resolve("sm")).resolve(name), image);
    // Without this file Ratis formats the folder, which deletes the snapshot.
    Path current = Folders.create(scratch.resolve("current"));
    RaftFiles.writeTerm(current.resolve("raft-meta"), SEED.getTerm());
    Folders.create(raft);
    DurableFiles.publish(scratch, folderOf(era));
  }

  private void discard(Path folder) throws IOException {
    Folders.delete(scratch);
    DurableFiles.move(folder, scratch);
    Folders.delete(scratch);
  }

  /**
   * The folder for Ratis, with no other era's group, since it would start them all, and without the
   * files that it can do without but trusts blindly: its list of members, and its digests of
   * snapshots, which have checksums of their own. Ratis does not delete a snapshot that lacks a
   * digest, nor one that was half written, so that is done here.
   */
  synchronized Path prepare(long era) throws IOException {
    logFolders = List.of();
    syncedNames = new String[0];
    openLog = null;
    for (Path group : StoredLog.groupsIn(raft)) {
      if (!group.equals(folderOf(era))) {
        discard(group);
      }
    }
    RaftFiles.requireAccess(Files.createDirectories(raft));
    rewriteOpenLog();
    for (Path file : find("raft-meta\\.conf|.*\\.md5|snapshot\\..*\\.tmp")) {
      Files.delete(file);
    }
    dropTransfers();
    for (Path current : find("current")) {
      RaftFiles.dropOldSnapshots(current.resolveSibling("sm"));
      RaftFiles.mend(current);
    }
    return raft;
  }

  /** Ratis gives each transfer of a snapshot a new folder, and leaves it if the transfer fails. */
  void dropTransfers() throws IOException {
    for (Path group : StoredLog.groupsIn(raft)) {
      FileUtils.deleteFully(group.resolve("tmp"));
    }
  }

  private List<Path> find(String namePattern) throws IOException {
    try (Stream<Path> files = Files.walk(Files.createDirectories(raft))) {
      return files.filter(file -> file.getFileName().toString().matches(namePattern)).toList();
    }
  }

  /** Whether the disk has room, and takes a write and a sync just now. */
  boolean isWritable() {
    boolean now = takesWrite();
    writable = now;
    return now;
  }

  /** What {@link #isWritable} last gave. */
  boolean wasWritable() {
    return writable;
  }

  private boolean takesWrite() {
    try {
      if (room.bytes(requireNonNull(raft.getParent())) < LEAST_ROOM_BYTES) {
        return false;
      }
      Folders.write(lock, new byte[1], 0);
      lock.force(true);
      return true;
    } catch (IOException failing) {
      return false;
    }
  }

  /** Ratis wraps what its state machine throws. */
  static boolean isTooNew(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof HindsightException known && known.code() == ErrorCode.TOO_NEW);
  }

  /**
   * Ratis syncs a log file's content, but not its folder when it makes or renames one. This does,
   * if there are new names. It is called before an entry is acknowledged or applied.
   */
  synchronized void syncNames() throws IOException {
    if (openLog != null && openLog.exists()) {
      return;
    }
    if (logFolders.isEmpty()) {
      logFolders = find("current");
      for (Path folder : find("raft-\\d+|[0-9a-f-]{36}|sm")) {
        Folders.sync(folder);
      }
      Folders.sync(requireNonNull(raft.getParent()));
    }
    for (Path folder : logFolders) {
      String[] names = folder.toFile().list();
      if (names == null) {
        throw new IOException("cannot list " + folder);
      }
      if (!Arrays.equals(names, syncedNames)) {
        Folders.sync(folder);
        syncedNames = names;
      }
      List<String> open = Stream.of(names).filter(name -> name.matches(OPEN_LOG)).toList();
      openLog =
          open.size() == 1 && logFolders.size() == 1
              ? folder.resolve(open.getFirst()).toFile()
              : null;
    }
  }

  /**
   * After a failed sync the kernel may show bytes that it will never write, and a killed process
   * leaves some that it has not written yet. Both are about to count as durable.
   */
  private void rewriteOpenLog() throws IOException {
    for (Path log : find(OPEN_LOG)) {
      Path copy = raft.resolveSibling("log.tmp");
      if (Files.isRegularFile(log) && room.bytes(raft) >= Files.size(log) + LEAST_ROOM_BYTES) {
        Files.copy(log, copy, StandardCopyOption.REPLACE_EXISTING);
        DurableFiles.publish(copy, log);
      }
    }
  }

  /** A second failure before catching up discards the partial copy and keeps the original. */
  void setAside() throws IOException {
    if (Files.exists(damaged)) {
      discard(Files.createDirectories(raft));
    } else {
      DurableFiles.move(Files.createDirectories(raft), damaged);
    }
  }

  /** For a member that has caught up in an era that the stores hold. */
  void dropReplaced() throws IOException {
    legacyImage = Optional.empty();
    for (Path entry : Folders.list(requireNonNull(raft.getParent()))) {
      if (entry.getFileName().toString().matches("damaged|log-name|raft-[1-6]")) {
        discard(entry);
      }
    }
  }

  static void writeSnapshot(Path file, List<byte[]> image) throws IOException {
    // Ratis' own atomic stream would put the file in place even after a failed write.
    SNAPSHOT.write(
        file,
        image.stream().mapToInt(record -> record.length + Long.BYTES).sum(),
        out -> out.list(image, Encoder::bytes));
  }

  static List<byte[]> readSnapshot(Path file) throws IOException {
    return SNAPSHOT.read(file).list(Decoder::bytes);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
