package dev.hindsight.ledger.keeper;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.log.Position;
import java.util.List;

/**
 * A keeper's note that it has left behind an entry of one of its stores, or the drop of any.
 *
 * @param log the number under which the log with that entry is set aside
 */
public record Fence(String store, Position lost, long log) {
  static Encoder encodeAll(Encoder out, List<Fence> fences) {
    return out.list(
        fences, (_, fence) -> fence.lost.encode(out.string(fence.store)).number(fence.log));
  }

  static List<Fence> decodeAll(Decoder in) {
    return in.list(_ -> new Fence(in.string(), Position.decode(in), in.number()));
  }
}
