package dev.hindsight.copy.parts;

import dev.hindsight.catalog.KeyRange;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * What a replica node says of its tables, and of the fragments that it has run since it last did.
 *
 * @param limitBytes what all its tables may take
 */
record TableReport(long limitBytes, int cores, List<Held> parts, List<Use> uses) {
  /** A part that the node has been given, and the bytes that it needs. */
  record Held(StorePart part, boolean isServing, long bytes) {}

  /**
   * The load of a shard, or of a part's tables, each second.
   *
   * @param number the shard's id, or the part's number
   */
  record Use(int number, double requests, double computingSeconds) {}

  byte[] encode() {
    return new Encoder()
        .number(limitBytes)
        .number(cores)
        .list(parts, (out, each) -> write(out, each.part).bool(each.isServing).number(each.bytes))
        .list(
            uses,
            (out, each) -> out.number(each.number).real(each.requests).real(each.computingSeconds))
        .toBytes();
  }

  static TableReport decode(Decoder in) {
    return new TableReport(
        in.number(),
        in.natural(),
        in.list(_ -> new Held(readPart(in), in.bool(), in.number())),
        in.list(_ -> new Use(in.natural(), in.real(), in.real())));
  }

  static Encoder write(Encoder out, StorePart part) {
    return out.number(part.store()).number(part.keys().fromKey()).number(part.keys().toKey());
  }

  static StorePart readPart(Decoder in) {
    return new StorePart(in.below(Store.MAX_STORES), new KeyRange(in.number(), in.number()));
  }
}
