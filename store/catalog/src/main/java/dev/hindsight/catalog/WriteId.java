package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * Names one write.
 *
 * @param begin a version that its gateway had seen shortly before. The ledger refuses ids that
 *     began below a floor, which trails the newest version by about a minute
 * @param origin random, chosen once for each start of a gateway
 * @param sequence unique within the origin
 */
public record WriteId(long begin, long origin, long sequence) {
  public void encode(Encoder out) {
    out.number(begin).fixed(origin).number(sequence);
  }

  public static WriteId decode(Decoder in) {
    return new WriteId(in.number(), in.fixed(), in.number());
  }

  /** Fit for a file name. */
  @Override
  public String toString() {
    return begin + "-" + Long.toHexString(origin) + "-" + sequence;
  }
}
