package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Rebuilding;
import dev.hindsight.functions.LanguageTags;
import dev.hindsight.operators.TextConditions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The filters that are left until a view is read, since their constants vary and match no triple: a
 * range of dates, say. What they test of each solution is kept with it, as a dimension.
 */
final class Residual {
  private final Numbering numbering;
  private final BitSet varying;
  private final BitSet lifted;
  private final Map<Expression, Operand.Variable> dimensionsHere = new HashMap<>();
  private final List<Expression> conditions = new ArrayList<>();

  /** Of the varying parameters, the lifted ones are no reason to leave a filter. */
  Residual(Numbering numbering, BitSet varying, BitSet lifted) {
    this.numbering = numbering;
    this.varying = varying;
    this.lifted = lifted;
  }

  /** The conditions that were taken out. Their variables are the dimensions. */
  List<Expression> conditions() {
    return conditions;
  }

  /** The algebra without such filters, and with their dimensions bound. */
  Algebra takeFrom(Algebra algebra) {
    if (algebra instanceof Algebra.Join) {
      return Rebuilding.withOperands(algebra, this::takeFrom);
    }
    if (!Rewriting.isTail(algebra)) {
      return algebra;
    }
    Algebra input = takeFrom(algebra.operands().getFirst());
    if (!(algebra instanceof Algebra.Filter(_, var all))) {
      return Rebuilding.withFirst(algebra, input);
    }
    List<Expression> staying = all.stream().filter(condition -> !isLeft(condition)).toList();
    Algebra[] result = {staying.isEmpty() ? input : new Algebra.Filter(input, staying)};
    dimensionsHere.clear();
    all.stream().filter(this::isLeft).forEach(it -> conditions.add(overDimensions(it, result)));
    return result[0];
  }

  private boolean isLeft(Expression condition) {
    // Without a search, a view would hold every label. A text index does better.
    if (condition
        .slots()
        .limit(1)
        .anyMatch(slot -> TextConditions.include(condition, new Operand.Variable(slot)))) {
      return false;
    }
    BitSet unlifted = Rewriting.parameters(condition);
    unlifted.andNot(lifted);
    return unlifted.intersects(varying)
        && condition
            .patterns()
            .noneMatch(pattern -> Rewriting.parameters(pattern).intersects(varying));
  }

  /** Puts a variable for each largest part in which nothing varies, and binds it below. */
  private Expression overDimensions(Expression value, Algebra[] below) {
    if (Rewriting.parameters(value).intersects(varying)) {
      return value instanceof Expression.Call(var function, var arguments)
          ? new Expression.Call(
              function, arguments.stream().map(it -> overDimensions(it, below)).toList())
          : value;
    }
    return LanguageTags.replaced(value, part -> dimension(part, below));
  }

  private Expression dimension(Expression value, Algebra[] below) {
    if (value.isSameInAllRows()
        || (value instanceof Operand.Variable(int slot) && Rewriting.isCertain(slot, below[0]))) {
      return value;
    }
    return dimensionsHere.computeIfAbsent(
        value,
        _ -> {
          int slot = numbering.newSlot();
          below[0] = new Algebra.Extend(below[0], slot, value);
          return new Operand.Variable(slot);
        });
  }
}
