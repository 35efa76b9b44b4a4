package dev.hindsight.gateway.changes;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells the replicas how far each following backup has come, so that on a filling disk they give up
 * last what it has yet to read. One that misses a note only keeps more. For any thread.
 */
final class FollowingBackups {
  private static final long PAUSE_MILLIS = 10_000;
  private static final int MOST = 64;

  private final Network network;

  /** By backup, when it was last told of, if that was within the pause. */
  private final Map<Long, Long> toldNanos = new HashMap<>();

  FollowingBackups(Network network) {
    this.network = network;
  }

  /**
   * Takes a request's {@link ChangeStream#BACKUP}. It does not wait. A mark can cost the rollback
   * states of every store on a node, so only a reader of all stores leaves one.
   */
  void hear(@Nullable String name, Range range) {
    if (name == null) {
      return;
    }
    if (!name.matches("\\p{XDigit}{16}")) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, ChangeStream.BACKUP + " must be 16 hexadecimal digits");
    }
    long backup = HexFormat.fromHexDigitsToLong(name);
    if (!range.readsAll() || network.level() < Release.THIRD_LEVEL || !isDue(backup)) {
      return;
    }
    ReplicaRequest note =
        new ReplicaRequest.NoteBackup(range.catalog().timeline().name(), backup, range.since());
    for (Shard shard : range.catalog().layout().shards()) {
      if (!shard.retired() && range.covers(shard.store())) {
        for (String node : shard.nodes()) {
          var _ = network.callApart(node, Service.REPLICA, note.encode(shard.id()), PAUSE_MILLIS);
        }
      }
    }
  }

  private synchronized boolean isDue(long backup) {
    long now = Time.nanos();
    toldNanos.values().removeIf(told -> now - told > TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS));
    return toldNanos.size() < MOST && toldNanos.putIfAbsent(backup, now) == null;
  }
}
