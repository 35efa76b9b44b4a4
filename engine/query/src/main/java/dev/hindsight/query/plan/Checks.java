package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import java.util.List;

/** Finds the patterns that a gateway may match against lists, in place of sending whole keys. */
final class Checks {
  /** In blind rows. Fewer are just checked, if that was planned. */
  private static final double LEAST_ROWS = 10;

  private Checks() {}

  /** The methods by which the part, which begins with a pattern, may fetch lists. */
  static List<Choices.Method> listMethods(Block block, Part part, int blindRows) {
    Choices.Move move = part.moves().getFirst();
    if (move.method() != Choices.Method.BIND) {
      return List.of(move.method());
    }
    return part.moves().size() == 1
            && move.rows() >= LEAST_ROWS * blindRows
            && block.item(move).operation()
                instanceof
                Pattern(Operand.Variable(int subject), _, Operand.Variable(int object), _)
            && subject != object
            && part.before().certain().has(subject)
            && part.before().certain().has(object)
        ? List.of(Choices.Method.BIND_SUBJECT, Choices.Method.BIND_OBJECT)
        : List.of();
  }
}
