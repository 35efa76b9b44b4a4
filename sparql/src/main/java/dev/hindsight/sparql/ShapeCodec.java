package dev.hindsight.sparql;

import dev.hindsight.algebra.AlgebraCodec;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * The binary form of shapes: a format version, the id, and the algebra as a tree. Malformed input
 * fails as {@code CORRUPT}. The id is a hash of the tree, so it is also the checksum.
 */
public final class ShapeCodec {
  private static final int VERSION = 1;

  private ShapeCodec() {}

  public static void write(Encoder out, Shape shape) {
    AlgebraCodec.writeShape(out.number(VERSION).string(shape.id()), shape);
  }

  public static Shape read(Decoder in) {
    long version = in.number();
    if (version != VERSION) {
      throw Decoder.malformed("a shape has format version " + version + ", not " + VERSION);
    }
    String id = in.string();
    Shape shape = AlgebraCodec.readShape(in);
    if (!shape.id().equals(id)) {
      throw Decoder.malformed("a shape does not match its id");
    }
    return shape;
  }
}
