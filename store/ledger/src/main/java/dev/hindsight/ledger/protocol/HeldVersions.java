package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/** For each shard, the version up to which a member of this era knows its store to hold the log. */
public record HeldVersions(long era, List<Long> byShard) {
  public byte[] toBytes() {
    return new Encoder().number(era).list(byShard, Encoder::number).toBytes();
  }

  public static HeldVersions decode(Decoder in) {
    return new HeldVersions(in.number(), in.list(Decoder::number));
  }
}
