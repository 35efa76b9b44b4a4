package dev.hindsight.replica;

import dev.hindsight.replica.folder.FolderLayout;
import dev.hindsight.replica.history.ChangeLog;
import java.nio.file.Path;

/**
 * How large one replica is.
 *
 * @param bytes of its data, and of the loads that have yet to commit
 * @param inRange false while it still has the other half of the shard that it was split from
 */
public record ShardSize(int shard, long bytes, boolean serving, boolean inRange) {
  /** Whether a path within a node's folder of shards is of a kept state, or of retained changes. */
  public static boolean isKeptForDays(Path file) {
    String part = file.getNameCount() > 1 ? file.getName(1).toString() : "";
    return part.equals(FolderLayout.ROLLBACK_STATES) || part.startsWith(ChangeLog.PREFIX);
  }
}
