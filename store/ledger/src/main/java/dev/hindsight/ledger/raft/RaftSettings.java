package dev.hindsight.ledger.raft;

import dev.hindsight.ledger.protocol.Limits;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where the ledger departs from Ratis' defaults, and why. */
final class RaftSettings {

  static final int KEPT_SNAPSHOTS = 2;

  static final int MAX_ENTRY_BYTES = Limits.MAX_COMMAND_BYTES + Limits.BATCH_BYTES + (64 << 10);

  private RaftSettings() {}

  static RaftProperties of(Path folder, long entriesPerSnapshot) {
    RaftProperties settings = new RaftProperties();
    RaftConfigKeys.Rpc.setType(settings, new RaftOverWire());
    RaftServerConfigKeys.setStorageDir(settings, List.of(folder.toFile()));

    // As long as writes can afford: a follower notices silence after one to two of these.
    RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(450));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(650));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(settings, millis(100));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, millis(250));
    RaftServerConfigKeys.Rpc.setSleepTime(settings, millis(50));
    // A deposed leader may hold the only log that can win, so it must not sit out for long.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, millis(1_000));
    // By default a pause of a minute closes the server for good.
    RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
    // Commands carry their own ids, and Ratis is never asked twice.
    RaftServerConfigKeys.RetryCache.setExpiryTime(settings, millis(2_000));

    // Commit markers would double the syncs. The gate does their job of guarding an empty disk.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(settings, false);
    // Appends arrive one at a time, so putting them in order is a needless change of thread.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(settings, false);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        settings, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    RaftServerConfigKeys.Log.setWriteBufferSize(settings, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 8));
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(settings, SizeInBytes.valueOf("4MB"));
    RaftServerConfigKeys.Log.setSegmentSizeMax(settings, SizeInBytes.valueOf("8MB"));
    RaftServerConfigKeys.Log.setPreallocatedSize(settings, SizeInBytes.valueOf("1MB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(settings, 2);

    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(settings, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(settings, entriesPerSnapshot);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(settings, KEPT_SNAPSHOTS);
    // A member that is down must not keep the log from being purged.
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(settings, true);
    RaftServerConfigKeys.Log.setPurgePreservationLogNum(settings, entriesPerSnapshot / 4);
    RaftServerConfigKeys.Log.setPurgeGap(settings, 1);
    return settings;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
