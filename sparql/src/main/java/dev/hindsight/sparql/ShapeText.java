package dev.hindsight.sparql;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Shape;

/** Shapes for people to read: variables as {@code ?v0}, parameters as {@code $1}. */
@SuppressWarnings("DoNotCallSuggester")
public final class ShapeText {
  private ShapeText() {}

  /** An indented tree, one operator a line. */
  public static String render(Shape shape) {
    throw new UnsupportedOperationException();
  }

  public static String render(Expression expression) {
    throw new UnsupportedOperationException();
  }
}
