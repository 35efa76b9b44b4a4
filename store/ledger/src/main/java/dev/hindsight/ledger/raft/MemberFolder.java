package dev.hindsight.ledger.raft;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.state.LedgerState;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/**
 * What a member keeps on disk.
 *
 * <pre>
 * raft-6/    Ratis' log and snapshots. The number is the format of the commands in the log
 * damaged/   a folder that would not open, kept until the member has caught up without it
 * log-name   see {@link LogName}
 * lock       held while a process uses the folder
 * </pre>
 *
 * <p>A snapshot is a {@link SealedFile}. Each format only adds to the commands and to the end of a
 * snapshot, so a folder of an earlier one is renamed. An earlier program then refuses it, and does
 * not take it for damaged.
 */
final class MemberFolder implements AutoCloseable {
  private static final int FORMAT = LedgerState.FORMAT;
  private static final SealedFile SNAPSHOT = new SealedFile("hindsight-ledger", 1);

  /** Ratis takes 1 MiB of its log at a time, and rewrites some small files as it starts. */
  private static final long LEAST_ROOM_BYTES = 2 << 20;

  /** How many more bytes a folder can take. */
  interface Room {
    Room OF_DISK = folder -> Files.getFileStore(folder).getUsableSpace();

    long bytes(Path folder) throws IOException;
  }

  private final Path raft;
  private final Path damaged;
  private final FileChannel lock;
  private final Room room;
  private List<Path> logFolders = List.of();
  private List<Path> syncedNames = List.of();

  MemberFolder(Path folder, Room room) throws IOException {
    this.room = room;
    raft = folder.resolve("raft-" + FORMAT);
    damaged = folder.resolve("damaged");
    Folders.create(folder);
    List<Path> readable =
        IntStream.rangeClosed(1, FORMAT)
            .mapToObj(format -> folder.resolve("raft-" + format))
            .toList();
    List<Path> found =
        Folders.list(folder).stream()
            .filter(entry -> entry.getFileName().toString().matches("raft-\\d+"))
            .toList();
    if (found.size() > 1 || !readable.containsAll(found)) {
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
    if (!found.isEmpty() && !found.contains(raft)) {
      if (found.getFirst().endsWith("raft-1")) {
        logName().write(LogName.OF_FIRST_FORMAT);
      }
      Files.move(found.getFirst(), raft, StandardCopyOption.ATOMIC_MOVE);
      Folders.sync(folder);
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }

  /**
   * The folder for Ratis, without the files that it can do without but trusts blindly: its list of
   * members, and its digests of snapshots, which have checksums of their own. Ratis does not delete
   * a snapshot that lacks a digest, nor one that was half written, so that is done here.
   */
  synchronized Path raft() throws IOException {
    logFolders = List.of();
    syncedNames = List.of();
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
    for (Path group : Folders.list(raft)) {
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

  /** Whether the operating system refused a call, which says nothing about what the files hold. */
  static boolean isOfTheSystem(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof IOException
                    && !(cause instanceof NoSuchFileException)
                    && !(cause instanceof FileNotFoundException)
                    && (cause instanceof FileSystemException
                        || Arrays.stream(cause.getStackTrace())
                            .limit(1)
                            .anyMatch(StackTraceElement::isNativeMethod)));
  }

  /**
   * Ratis syncs a log file's content, but not its folder when it makes or renames one. This does,
   * if there are new names. It is called before an entry is acknowledged or applied.
   */
  synchronized void syncNames() throws IOException {
    if (logFolders.isEmpty()) {
      logFolders = find("current");
      for (Path folder : find("raft-\\d+|[0-9a-f-]{36}|sm")) {
        Folders.sync(folder);
      }
      Folders.sync(requireNonNull(raft.getParent()));
    }
    for (Path folder : logFolders) {
      List<Path> names = Folders.list(folder);
      if (!names.equals(syncedNames)) {
        Folders.sync(folder);
        syncedNames = names;
      }
    }
  }

  /**
   * After a failed sync the kernel may show bytes that it will never write, and a killed process
   * leaves some that it has not written yet. Both are about to count as durable.
   */
  private void rewriteOpenLog() throws IOException {
    for (Path log : find("log_inprogress_\\d+")) {
      Path copy = raft.resolveSibling("log.tmp");
      if (Files.isRegularFile(log) && room.bytes(raft) >= Files.size(log) + LEAST_ROOM_BYTES) {
        Files.copy(log, copy, StandardCopyOption.REPLACE_EXISTING);
        Folders.sync(copy);
        Files.move(copy, log, StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  LogName logName() {
    return new LogName(raft.resolveSibling("log-name"));
  }

  boolean isDamaged() {
    return Files.exists(damaged);
  }

  /** A second failure before catching up discards the partial copy and keeps the original. */
  void setAside() throws IOException {
    if (isDamaged()) {
      FileUtils.deleteFully(raft);
    } else {
      Files.move(Files.createDirectories(raft), damaged);
      Folders.sync(requireNonNull(raft.getParent()));
    }
  }

  void repaired() throws IOException {
    if (isDamaged()) {
      FileUtils.deleteFully(damaged);
    }
  }

  static void writeSnapshot(Path file, LedgerState state) throws IOException {
    // Ratis' own atomic stream would put the file in place even after a failed write.
    SNAPSHOT.write(file, state::encode);
  }

  static void checkSnapshot(Path file) throws IOException {
    SNAPSHOT.read(file);
  }

  static LedgerState readSnapshot(Path file) throws IOException {
    return LedgerState.decode(SNAPSHOT.read(file));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
