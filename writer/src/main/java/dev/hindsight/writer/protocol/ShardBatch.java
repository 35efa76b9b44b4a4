package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;

/** A shard's part of a write, as it travels to serving copies. */
public record ShardBatch(int shard, WritePart batch) {
  /** No bytes for no batches. */
  public static byte[] encode(List<ShardBatch> batches) {
    Encoder out = new Encoder(256);
    batches.forEach(each -> each.batch.encode(out.number(each.shard)));
    return out.toBytes();
  }

  public static List<ShardBatch> decode(byte[] bytes) {
    List<ShardBatch> batches = new ArrayList<>(1);
    for (Decoder in = new Decoder(bytes); in.hasMore(); ) {
      batches.add(new ShardBatch(in.natural(), WritePart.decode(in)));
    }
    return batches;
  }
}
