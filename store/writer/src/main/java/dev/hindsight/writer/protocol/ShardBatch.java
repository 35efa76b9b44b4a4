package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard's part of a write, as its commit record carries it. */
public record ShardBatch(int shard, WritePart batch) {
  /** No bytes for no batches. */
  public static byte[] encode(List<ShardBatch> batches) {
    Encoder out = new Encoder(256);
    batches.forEach(each -> each.batch.encodeAlone(out.number(each.shard)));
    return out.toBytes();
  }

  public static List<ShardBatch> decode(byte[] bytes) {
    List<ShardBatch> batches = new ArrayList<>(1);
    for (Decoder in = new Decoder(bytes); in.hasMore(); ) {
      batches.add(new ShardBatch(in.natural(), WritePart.decodeAlone(in)));
    }
    return batches;
  }

  /** A shard's batch with the others as its siblings, or null if it has none among these. */
  public static @Nullable WritePart partOf(int shard, List<ShardBatch> batches) {
    List<ShardBatch> others = new ArrayList<>(batches.size());
    WritePart own = null;
    for (ShardBatch each : batches) {
      if (each.shard == shard) {
        own = each.batch;
      } else {
        others.add(each);
      }
    }
    return own == null || others.isEmpty() ? own : own.withSiblings(encode(others));
  }
}
