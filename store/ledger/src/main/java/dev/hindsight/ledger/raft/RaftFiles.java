package dev.hindsight.ledger.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends Ratis' files before it opens them, where that loses no more than a start allows for. Ratis
 * itself cannot tell damage from a call that the system refused, so it is left to mend nothing.
 */
final class RaftFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RaftFiles.class);
  private static final Pattern SAVED_TERM = Pattern.compile("(?m)^term=(\\d{1,18})\\R+votedFor=");
  private static final Pattern CLOSED_LOG = Pattern.compile("log_(\\d+)-(\\d+)");

  /** More terms than can have passed without an entry. A term that is too high is always safe. */
  private static final long SKIPPED_TERMS = 1_000_000;

  /** The part of a log file that can be read. */
  private static final class SoundPart {
    final Path file;
    long bytes = SegmentedRaftLogFormat.getHeaderLength();
    long lastIndex = -1;
    long lastTerm;
    boolean whole;

    SoundPart(LogSegmentPath log, Consumer<LogEntryProto> reader) throws IOException {
      file = log.getPath();
      try {
        LogSegment.readSegmentFile(
            file.toFile(),
            log.getStartEnd(),
            SizeInBytes.valueOf(RaftSettings.MAX_ENTRY_BYTES),
            CorruptionPolicy.EXCEPTION,
            null,
            reader.andThen(this::add));
        whole = namedEnd() < 0 || namedEnd() == lastIndex;
      } catch (IOException | IllegalStateException failure) {
        if (StoredLog.isOfTheSystem(failure)) {
          throw failure;
        }
      }
    }

    private void add(LogEntryProto entry) {
      int size = entry.getSerializedSize();
      bytes += CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
      lastIndex = entry.getIndex();
      lastTerm = entry.getTerm();
    }

    /** Negative for the file that is being written. */
    long namedEnd() {
      Matcher name = CLOSED_LOG.matcher(file.getFileName().toString());
      return name.matches() ? Long.parseLong(name.group(2)) : -1;
    }

    void cutOffTheRest() throws IOException {
      if (lastIndex < 0) {
        Files.delete(file);
        return;
      }
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(bytes).force(true);
      }
      String open =
          CLOSED_LOG.matcher(file.getFileName().toString()).replaceAll("log_inprogress_$1");
      DurableFiles.move(file, file.resolveSibling(open));
    }
  }

  private RaftFiles() {}

  /** Ratis reports a file that it may not use as it does a missing one. */
  static void requireAccess(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::exists).toList()) {
        if (!Files.isReadable(file) || !Files.isWritable(file)) {
          throw new AccessDeniedException(file.toString());
        }
      }
    }
  }

  /** Takes the folder of the log files, beside that of the snapshots. */
  static void mend(Path current) throws IOException {
    TermIndex snapshot =
        snapshots(current.resolveSibling("sm")).stream()
            .map(RaftFiles::endOf)
            .reduce(TermIndex.valueOf(0, -1), (_, later) -> later);
    List<SoundPart> logs = new ArrayList<>();
    for (LogSegmentPath log : logFiles(current)) {
      logs.add(new SoundPart(log, _ -> {}));
    }
    mendLog(logs, snapshot.getIndex());
    mendTerm(
        current.resolve("raft-meta"),
        logs.stream().mapToLong(log -> log.lastTerm).reduce(snapshot.getTerm(), Math::max));
  }

  /** Oldest first. */
  static List<LogSegmentPath> logFiles(Path current) throws IOException {
    return Files.notExists(current)
        ? List.of()
        : Folders.list(current).stream()
            .filter(Files::isRegularFile)
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
  }

  /** Those before any damage. */
  static List<LogEntryProto> entries(LogSegmentPath log) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    SoundPart _ = new SoundPart(log, entries::add);
    return entries;
  }

  /** Other damage leaves a gap, for which the folder is set aside. */
  private static void mendLog(List<SoundPart> logs, long snapshotIndex) throws IOException {
    for (int i = 0; i < logs.size(); i++) {
      SoundPart log = logs.get(i);
      if (log.whole) {
        continue;
      }
      LOG.warn("{} is damaged after {} bytes", log.file, log.bytes);
      if (log.namedEnd() >= 0 && log.namedEnd() <= snapshotIndex) {
        for (SoundPart needless : logs.subList(0, i + 1)) {
          Files.deleteIfExists(needless.file);
        }
      } else if (i == logs.size() - 1) {
        // A torn or damaged tail is a rollback, which every start allows for.
        log.cutOffTheRest();
      }
    }
  }

  /** Ratis puts a new file of its term and vote in place even if it could not write it. */
  private static void mendTerm(Path file, long lastTerm) throws IOException {
    boolean exists = Files.exists(file);
    Matcher saved = SAVED_TERM.matcher(exists ? Files.readString(file, ISO_8859_1) : "");
    if (saved.find() ? Long.parseLong(saved.group(1)) >= lastTerm : !exists && lastTerm == 0) {
      return;
    }
    LOG.warn("{} has lost the member's term, and gets a higher one", file);
    writeTerm(file, lastTerm + SKIPPED_TERMS);
  }

  static void writeTerm(Path file, long term) throws IOException {
    DurableFiles.write(file, ("term=" + term + "\nvotedFor=\n").getBytes(UTF_8));
  }

  /** Ratis would first read their digests, and delete nothing if one of those is damaged. */
  static void dropOldSnapshots(Path folder) throws IOException {
    List<Path> snapshots = snapshots(folder);
    for (Path old :
        snapshots.subList(0, Math.max(0, snapshots.size() - RaftSettings.KEPT_SNAPSHOTS))) {
      Files.deleteIfExists(old.resolveSibling(old.getFileName() + ".md5"));
      Files.delete(old);
    }
  }

  /** Oldest first. */
  static List<Path> snapshots(Path folder) throws IOException {
    return Files.notExists(folder)
        ? List.of()
        : Folders.list(folder).stream()
            .filter(
                file ->
                    requireNonNull(file.getFileName()).toString().matches("snapshot\\.\\d+_\\d+"))
            .sorted(Comparator.comparing(RaftFiles::endOf))
            .toList();
  }

  static TermIndex endOf(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }
}
