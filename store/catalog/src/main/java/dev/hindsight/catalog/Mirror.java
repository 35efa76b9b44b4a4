package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** The nodes of {@code host} keep a read-only replica of {@code store}. */
public record Mirror(String store, String host) {
  public static Mirror parse(String text) {
    String[] sides = text.split("=", -1);
    if (sides.length != 2) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "a mirror is written STORE=OTHER, not '" + text + "'");
    }
    return new Mirror(sides[0], sides[1]);
  }

  Encoder encode(Encoder out) {
    return out.string(store).string(host);
  }

  static Mirror decode(Decoder in) {
    return new Mirror(in.string(), in.string());
  }
}
