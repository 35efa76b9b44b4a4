package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The replica nodes, as a member asks them whether the ledger has lost anything. */
public interface Witnesses {
  /**
   * How far one node has got.
   *
   * @param layoutEpoch of the newest layout that it has ever been given
   * @param applied by shard, the last commit in each folder that it has opened
   */
  record Testimony(long layoutEpoch, Map<Integer, Long> applied) {
    public byte[] encode() {
      return new Encoder()
          .number(layoutEpoch)
          .list(
              applied.entrySet(),
              (out, shard) -> out.number(shard.getKey()).number(shard.getValue()))
          .toBytes();
    }

    public static Testimony decode(byte[] reply) {
      Decoder in = new Decoder(reply);
      long layoutEpoch = in.number();
      Map<Integer, Long> applied = new HashMap<>();
      for (int left = in.count(); left > 0; left--) {
        applied.put(in.natural(), in.number());
      }
      return new Testimony(layoutEpoch, applied);
    }
  }

  /** It fails within a second or two if the node is silent. */
  CompletableFuture<Testimony> ask(String node);
}
