package dev.hindsight.ledger;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;

/**
 * What a member keeps on disk.
 *
 * <pre>
 * raft-1/    Ratis' log and snapshots. The number is the format of the commands in the log
 * damaged/   a folder that would not open, kept until the member has caught up without it
 * lock       held while a process uses the folder
 * </pre>
 *
 * <p>A snapshot is "hindsight-ledger" as a string, a format number, the state, and a CRC-32C of all
 * that in eight bytes.
 */
final class MemberFolder implements AutoCloseable {
  private static final int FORMAT = 1;
  private static final String SNAPSHOT_MARKER = "hindsight-ledger";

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

  MemberFolder(Path folder, Room room) throws IOException {
    this.room = room;
    raft = folder.resolve("raft-" + FORMAT);
    damaged = folder.resolve("damaged");
    Files.createDirectories(folder);
    try (Stream<Path> entries = Files.list(folder)) {
      if (entries.anyMatch(
          entry -> entry.getFileName().toString().matches("raft-\\d+") && !entry.equals(raft))) {
        throw new HindsightException(
            ErrorCode.UNSUPPORTED, folder + " holds a ledger in a format other than " + FORMAT);
      }
    }
    lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw new HindsightException(
          ErrorCode.CONFLICT, folder + " is in use by another ledger member");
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
  Path raft() throws IOException {
    for (Path file : find("raft-meta\\.conf|.*\\.md5|snapshot\\..*\\.tmp")) {
      Files.delete(file);
    }
    dropTransfers();
    List<Path> snapshots = new ArrayList<>(find("snapshot\\.\\d+_\\d+"));
    snapshots.sort(
        Comparator.comparing(
            file -> SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())));
    while (snapshots.size() > RaftSettings.KEPT_SNAPSHOTS) {
      Files.delete(snapshots.removeFirst());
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

  boolean hasRoom() throws IOException {
    return room.bytes(requireNonNull(raft.getParent())) >= LEAST_ROOM_BYTES;
  }

  boolean isDamaged() {
    return Files.exists(damaged);
  }

  /** A second failure before catching up discards the partial copy and keeps the original. */
  void setAside() throws IOException {
    if (isDamaged()) {
      FileUtils.deleteFully(raft);
    } else {
      Files.move(raft, damaged);
    }
  }

  void repaired() throws IOException {
    if (isDamaged()) {
      FileUtils.deleteFully(damaged);
    }
  }

  static void writeSnapshot(Path file, LedgerState state) throws IOException {
    Encoder out = new Encoder(1 << 20).string(SNAPSHOT_MARKER).number(FORMAT);
    state.encode(out);
    out.fixed(checksum(out.array(), out.size()));
    // Ratis' own atomic stream would put the file in place even after a failed write.
    Path part = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.write(part, out.toBytes());
      Folders.sync(part);
      Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(part);
    }
    Folders.sync(requireNonNull(file.getParent()));
  }

  static LedgerState readSnapshot(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length - Long.BYTES;
    Decoder in = new Decoder(bytes, 0, length);
    if (length < 0
        || new Decoder(bytes, length, Long.BYTES).fixed() != checksum(bytes, length)
        || !in.string().equals(SNAPSHOT_MARKER)
        || in.number() != FORMAT) {
      throw new IOException(file + " is not an intact ledger snapshot of format " + FORMAT);
    }
    return LedgerState.decode(in);
  }

  private static long checksum(byte[] bytes, int length) {
    return Integer.toUnsignedLong(Checksums.of(bytes, length));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
