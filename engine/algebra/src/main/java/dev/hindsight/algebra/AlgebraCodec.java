package dev.hindsight.algebra;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/** The binary form of the algebra's parts. Malformed input fails as {@code CORRUPT}. */
public final class AlgebraCodec {
  private AlgebraCodec() {}

  public static void writeExpression(Encoder out, Expression expression) {
    TreeWriter.value(expression).write(out);
  }

  public static Expression readExpression(Decoder in) {
    return new TreeReader().value(Tree.read(in, 0));
  }

  public static void writeOperand(Encoder out, Operand operand) {
    writeExpression(out, operand);
  }

  public static Operand readOperand(Decoder in) {
    return new TreeReader().operand(Tree.read(in, 0));
  }

  public static void writeAggregate(Encoder out, Aggregate aggregate) {
    TreeWriter.aggregate(aggregate).write(out);
  }

  public static Aggregate readAggregate(Decoder in) {
    return new TreeReader().aggregate(Tree.read(in, 0));
  }
}
