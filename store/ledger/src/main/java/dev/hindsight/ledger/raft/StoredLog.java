package dev.hindsight.ledger.raft;

import dev.hindsight.core.Decoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.jspecify.annotations.Nullable;

/** Reads a group's folder while Ratis is stopped, and changes nothing in it. */
final class StoredLog {
  interface Reader {
    void take(long term, Decoder content);
  }

  /**
   * Where a replay ended.
   *
   * @param whole false if there are later entries, beyond a gap
   */
  record End(long term, long index, boolean whole) {}

  private final Path group;
  private final @Nullable Path snapshot;

  StoredLog(Path group) throws IOException {
    RaftFiles.requireAccess(group);
    this.group = group;
    List<Path> snapshots = RaftFiles.snapshots(group.resolve("sm"));
    snapshot = snapshots.isEmpty() ? null : snapshots.getLast();
  }

  static Decoder contentOf(LogEntryProto entry) {
    return new Decoder(entry.getStateMachineLogEntry().getLogData().toByteArray());
  }

  /** The latest. */
  @Nullable Path snapshot() {
    return snapshot;
  }

  /** Gives the reader the entries that follow the snapshot, committed or not. */
  End replay(Reader reader) throws IOException {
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
