package dev.hindsight.cli.client;

import dev.hindsight.cli.client.ChangeLine.Kind;
import dev.hindsight.ledger.VersionSpan;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rollbacks, restores, replays and undeletes in one store's stream.
 *
 * <p>A patch that is loaded late, or once more, overwrites what was written since it was printed.
 * Working it out anew would take that back. So such a patch is like an edited one.
 */
final class RepairLog {
  /** Their headers, by version. */
  final NavigableMap<Long, ChangeLine> headers = new TreeMap<>();

  /** By version, the spans of the undeletes that count as clients' writes. */
  final NavigableMap<Long, VersionSpan> ownUndeletes = new TreeMap<>();

  /** The last write that may have removed a quad. */
  private long lastRemoval;

  /** The last revert, or the replay that has followed it; null once any other write has. */
  private @Nullable ChangeLine undisturbed;

  /** The stream begins after that version. */
  RepairLog(long after) {
    lastRemoval = after;
  }

  void learn(ChangeLine line, long version) {
    switch (line.kind()) {
      case REVERTED -> {
        headers.put(version, line);
        lastRemoval = version;
        undisturbed = line;
      }
      case REPLAYED -> {
        boolean timely =
            undisturbed != null
                && (undisturbed.kind() == Kind.REVERTED || undisturbed.equals(line));
        headers.put(version, timely ? line : line.as(Kind.AMENDED));
        undisturbed = timely ? line : null;
      }
      case AMENDED -> {
        headers.put(version, line);
        undisturbed = null;
      }
      case UNDELETED, ADAPTED -> {
        VersionSpan writes = VersionSpan.parse(line.value());
        if (line.kind() == Kind.UNDELETED && lastRemoval <= writes.through()) {
          headers.put(version, line);
        } else {
          ownUndeletes.put(version, writes);
        }
        undisturbed = null;
      }
      case ADD, DELETE, CLEARED, EMPTIED -> {
        lastRemoval = line.kind() == Kind.ADD ? lastRemoval : version;
        undisturbed = undisturbed != null && headers.containsKey(version) ? undisturbed : null;
      }
      default -> {}
    }
  }
}
