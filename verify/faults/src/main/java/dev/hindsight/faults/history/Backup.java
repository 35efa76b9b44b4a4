package dev.hindsight.faults.history;

import java.io.IOException;
import java.util.List;

/**
 * What a backup holds, or a cluster that was filled from one.
 *
 * @param exchange its version must have every write that was acknowledged before its start, and
 *     none that was sent after its end
 * @param answers empty if it failed
 */
public record Backup(Exchange exchange, Kind kind, List<Answer> answers) {
  /** Where the answers are from. */
  public enum Kind {
    BACKUP,
    RESTORE,
    STANDBY,
    PROMOTION,
    RESTORE_TO_TIME;

    /** If so, its version may be that of its last write, though other commits have followed. */
    public boolean followsChanges() {
      return this != BACKUP && this != RESTORE;
    }

    /** Whether its times are by the ledger's clock. */
    public boolean isTimedByTheLedger() {
      return this == STANDBY || this == RESTORE_TO_TIME;
    }
  }

  /** What a query would give on the backup's quads. */
  public record Answer(View view, Digest digest) {}

  public static Backup failed(
      Kind kind, long start, long end, int gateway, String code, IOException cause) {
    String detail = String.valueOf(cause.getMessage()).replace('\n', ' ');
    return new Backup(new Exchange(start, end, gateway, 0, code, "", detail, 0), kind, List.of());
  }

  public String describe() {
    return kind + " [" + exchange.describe() + "]";
  }
}
