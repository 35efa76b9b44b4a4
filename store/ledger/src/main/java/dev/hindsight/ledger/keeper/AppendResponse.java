package dev.hindsight.ledger.keeper;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.log.Position;

/**
 * A keeper's answer to the leader.
 *
 * @param life random, and new at each start
 * @param last all of its log is synced through here. None if it has no log
 * @param serving the shards that the node serves, in ascending order
 * @param read see {@link Replicas#areRead}
 */
public record AppendResponse(
    long life, KeeperMetadata metadata, Position last, int[] serving, boolean read) {
  byte[] toBytes() {
    return last.encode(metadata.encode(new Encoder().fixed(life)))
        .ints(serving)
        .bool(read)
        .toBytes();
  }

  public static AppendResponse decode(Decoder in) {
    return new AppendResponse(
        in.fixed(), KeeperMetadata.decode(in), Position.decode(in), in.ints(), in.bool());
  }
}
