package dev.hindsight.sparql;

import dev.hindsight.algebra.Shape;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** The binary form of shapes. Malformed input fails as {@code CORRUPT}. */
@SuppressWarnings("DoNotCallSuggester")
public final class ShapeCodec {
  private ShapeCodec() {}

  public static void write(Encoder out, Shape shape) {
    throw new UnsupportedOperationException();
  }

  public static Shape read(Decoder in) {
    throw new UnsupportedOperationException();
  }
}
