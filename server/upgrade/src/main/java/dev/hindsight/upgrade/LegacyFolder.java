package dev.hindsight.upgrade;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.log.LegacyOutlines;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.raft.StoredLog;
import dev.hindsight.ledger.state.KeptLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Reads a member's folder of formats 1 to 6, and changes nothing in it. */
public final class LegacyFolder {
  private static final SealedFile SNAPSHOT = new SealedFile("hindsight-ledger", 1);
  private static final SealedFile LOG_NAME = new SealedFile("hindsight-log-name", 1);

  /** An odd name says that the log began in format 1, which its entries do not show. */
  private static final long OF_FIRST_FORMAT = 1;

  private LegacyFolder() {}

  /**
   * The image of its log, executed to its end; or none if that never had a layout. It throws if the
   * earlier release has something to finish first.
   */
  public static Optional<List<byte[]>> read(Path raft) throws IOException {
    try {
      List<Path> groups = StoredLog.groupsIn(raft);
      return groups.isEmpty() ? Optional.empty() : replay(raft, new StoredLog(groups.getFirst()));
    } catch (IOException failure) {
      if (StoredLog.isOfTheSystem(failure)) {
        throw failure;
      }
      throw refusal(raft, "let it repair this folder (" + failure.getMessage() + ")");
    }
  }

  private static Optional<List<byte[]>> replay(Path raft, StoredLog stored) throws IOException {
    long name = nameOf(raft);
    Path snapshot = stored.snapshot();
    LegacyLedger ledger =
        new LegacyLedger(
            snapshot == null ? null : SNAPSHOT.read(snapshot), (name & OF_FIRST_FORMAT) != 0);
    StoredLog.End end = stored.replay((_, entry) -> ledger.replay(entry));
    if (!end.whole()) {
      throw new IOException("its log has a gap after entry " + end.index());
    }
    Optional<String> step = ledger.unfinishedStep();
    if (step.isPresent()) {
      throw refusal(raft, step.get());
    }
    LogOutline outline = LegacyOutlines.of(name, ledger.eraNames(), end.index(), end.term());
    return Optional.of(new KeptLog(outline, ledger.finish()))
        .filter(log -> !log.state().catalog().layout().stores().isEmpty())
        .map(KeptLog::image);
  }

  /** Members that took part in an operator's command got a new name. */
  private static long nameOf(Path raft) throws IOException {
    if (raft.endsWith("raft-1")) {
      return OF_FIRST_FORMAT;
    }
    Path file = raft.resolveSibling("log-name");
    return Files.exists(file) ? LOG_NAME.read(file).fixed() : 0;
  }

  private static HindsightException refusal(Path raft, String step) {
    return new HindsightException(
        ErrorCode.UNSUPPORTED,
        ("the ledger in %s is not ready for an upgrade, and has not been changed: start the earlier"
                + " release and %s. If the other members already serve in this release, delete the"
                + " folder instead")
            .formatted(raft, step));
  }
}
