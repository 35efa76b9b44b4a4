package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard's part of a write, as its commit record carries it. */
public record ShardBatch(int shard, WritePart batch) {
  /** No bytes for no batches. The ledger stores these, so each still has the place of a key. */
  public static byte[] encode(List<ShardBatch> batches) {
    Encoder out = new Encoder(256);
    batches.forEach(each -> each.batch.encode(out.number(each.shard).string("")));
    return out.toBytes();
  }

  public static List<ShardBatch> decode(byte[] bytes) {
    List<ShardBatch> batches = new ArrayList<>(1);
    for (Decoder in = new Decoder(bytes); in.hasMore(); ) {
      batches.add(new ShardBatch(in.natural(), WritePart.decodeAfterKey(in)));
    }
    return batches;
  }

  /** A shard's batch among those that a record carries, or null. */
  public static @Nullable WritePart partOf(int shard, byte[] carried) {
    for (ShardBatch each : decode(carried)) {
      if (each.shard == shard) {
        return each.batch;
      }
    }
    return null;
  }
}
