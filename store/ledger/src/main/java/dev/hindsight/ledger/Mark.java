package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * A point in one history of the ledger. A version alone names none, since a ledger that was put
 * back gives its versions out again.
 *
 * @param era the name of one of the {@link Eras}
 */
public record Mark(long era, long version) {
  public static final Mark NONE = new Mark(0, 0);

  public Encoder encode(Encoder out) {
    return out.fixed(era).number(version);
  }

  public static Mark decode(Decoder in) {
    return new Mark(in.fixed(), in.number());
  }
}
