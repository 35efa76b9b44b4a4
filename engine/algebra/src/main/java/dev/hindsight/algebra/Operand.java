package dev.hindsight.algebra;

import dev.hindsight.core.Term;

/** A place in a pattern, or a leaf of an expression. */
public sealed interface Operand extends Expression {
  /** A variable, by its number in the shape. */
  record Variable(int slot) implements Operand {}

  /** A term that is part of the shape. */
  record Constant(Term term) implements Operand {}

  /** A term that differs between queries of one shape. */
  record Parameter(int index) implements Operand {}
}
