package dev.hindsight.algebra;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A comparison of a variable with what is the same in all rows. */
public record VariableLimit(int slot, Expression bound, boolean lower) {
  public static @Nullable VariableLimit of(Expression condition) {
    if (!(condition instanceof Expression.Call(String operator, List<Expression> sides))
        || !Set.of("<", "<=", ">", ">=").contains(operator)) {
      return null;
    }
    for (int side = 0; side < 2; side++) {
      Expression other = sides.get(1 - side);
      if (sides.get(side) instanceof Operand.Variable(int slot) && other.isSameInAllRows()) {
        return new VariableLimit(slot, other, operator.startsWith(">") == (side == 0));
      }
    }
    return null;
  }
}
