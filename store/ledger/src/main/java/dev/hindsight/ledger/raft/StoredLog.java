package dev.hindsight.ledger.raft;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Folders;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.jspecify.annotations.Nullable;

/** Reads a group's folder while Ratis is stopped, and changes nothing in it. */
public final class StoredLog {
  public interface Reader {
    void take(long term, Decoder content);
  }

  /**
   * Where a replay ended.
   *
   * @param whole false if there are later entries, beyond a gap
   */
  public record End(long term, long index, boolean whole) {}

  private final Path group;
  private final @Nullable Path snapshot;

  public StoredLog(Path group) throws IOException {
    RaftFiles.requireAccess(group);
    this.group = group;
    List<Path> snapshots = RaftFiles.snapshots(group.resolve("sm"));
    snapshot = snapshots.isEmpty() ? null : snapshots.getLast();
  }

  /** The groups' folders within one, in the order of their eras. */
  public static List<Path> groupsIn(Path folder) throws IOException {
    return Files.notExists(folder)
        ? List.of()
        : Folders.list(folder).stream()
            .filter(group -> group.getFileName().toString().matches("[0-9a-f-]{36}"))
            .toList();
  }

  /** Whether the operating system refused a call, which says nothing about what the files hold. */
  public static boolean isOfTheSystem(Throwable failure) {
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

  static Decoder contentOf(LogEntryProto entry) {
    return new Decoder(entry.getStateMachineLogEntry().getLogData().toByteArray());
  }

  /** The latest snapshot, if it has one. */
  public @Nullable Path snapshot() {
    return snapshot;
  }

  /** Gives the reader the entries that follow the snapshot, committed or not. */
  public End replay(Reader reader) throws IOException {
    TermIndex last = snapshot == null ? TermIndex.valueOf(0, -1) : RaftFiles.endOf(snapshot);
    for (LogSegmentPath file : RaftFiles.logFiles(group.resolve("current"))) {
      for (LogEntryProto entry : RaftFiles.entries(file)) {
        long ahead = entry.getIndex() - last.getIndex();
        // A leader's snapshot may have been put in place over a deposed leader's entries.
        boolean deposed =
            ahead == 0
                ? entry.getTerm() != last.getTerm()
                : ahead > 0 && entry.getTerm() < last.getTerm();
        if (deposed || ahead > 1) {
          return new End(last.getTerm(), last.getIndex(), deposed);
        }
        if (ahead == 1) {
          if (entry.hasStateMachineLogEntry()) {
            reader.take(entry.getTerm(), contentOf(entry));
          }
          last = TermIndex.valueOf(entry);
        }
      }
    }
    return new End(last.getTerm(), last.getIndex(), true);
  }
}
