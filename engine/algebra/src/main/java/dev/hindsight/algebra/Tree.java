package dev.hindsight.algebra;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * The algebra as uniform nodes, so that ordering, renaming and encoding are each written once.
 *
 * @param number a slot, a parameter's index or a plain number, by the tag
 * @param bytes an encoded term or UTF-8 text, by the tag
 */
record Tree(Tag tag, long number, byte[] bytes, List<Tree> children) {
  /** The deepest that operators, lists and expressions may nest. */
  static final int MAX_DEPTH = 512;

  private static final byte[] NO_BYTES = {};

  /** The ordinals are sent and stored, and shape ids depend on them: only append. */
  enum Tag {
    VARIABLE,
    PARAMETER,
    NUMBER,
    CONSTANT,
    TEXT,
    LIST,
    /** A list whose order has no meaning. */
    BAG,
    CALL,
    EXISTS,
    TRIPLE,
    CLOSURE,
    JOIN,
    LEFT_JOIN,
    MINUS,
    UNION,
    FILTER,
    EXTEND,
    VALUES,
    GRAPH,
    SERVICE,
    GROUP,
    ORDER,
    PROJECT,
    DISTINCT,
    WINDOW,
    TABLE,
    PATH_SEARCH,
    LATERAL,
    FOR_EACH;

    private static final Tag[] ALL = values();
  }

  static Tree of(Tag tag, Tree... children) {
    return of(tag, List.of(children));
  }

  static Tree of(Tag tag, List<Tree> children) {
    return new Tree(tag, 0, NO_BYTES, children);
  }

  static Tree leaf(Tag tag, long number) {
    return new Tree(tag, number, NO_BYTES, List.of());
  }

  static Tree leaf(Tag tag, byte[] bytes) {
    return new Tree(tag, 0, bytes, List.of());
  }

  Tree child(int index) {
    if (index >= children.size()) {
      throw Decoder.malformed("a shape's " + tag + " lacks a part");
    }
    return children.get(index);
  }

  /** The tag, then a leaf's number or bytes, or else the list of children. */
  void write(Encoder out) {
    out.number(tag.ordinal());
    switch (tag) {
      case VARIABLE, PARAMETER, NUMBER -> out.number(number);
      case CONSTANT, TEXT -> out.bytes(bytes);
      default -> out.list(children, (_, child) -> child.write(out));
    }
  }

  static Tree read(Decoder in, int depth) {
    if (depth > MAX_DEPTH) {
      throw Decoder.malformed("a shape nests too deeply");
    }
    Tag tag = in.oneOf(Tag.ALL);
    return switch (tag) {
      case VARIABLE, PARAMETER -> leaf(tag, in.natural());
      case NUMBER -> leaf(tag, in.number());
      case CONSTANT -> leaf(tag, in.term().bytes());
      case TEXT -> leaf(tag, in.bytes());
      default -> of(tag, in.list(_ -> read(in, depth + 1)));
    };
  }
}
