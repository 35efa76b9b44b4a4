package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The pattern of an EXISTS or a LATERAL. An outer variable is substituted only in the rows that
 * bind it, so where that makes a difference, the pattern is planned both with it and without.
 */
final class ExistsCases {
  /** Each such variable doubles the pattern. A shape that grows past this is refused. */
  static final int MAX_ITEMS = 8192;

  /** A query that is large by itself, as with reasoning, may still have its pattern in 8 cases. */
  private static final int FREE_DOUBLINGS = 3;

  private int doublings;

  private final ShapeNumbers numbering;
  private final Variables.Analysis analysis;
  private final BiFunction<Algebra, Context, Block> blocks;

  ExistsCases(
      ShapeNumbers numbering,
      Variables.Analysis analysis,
      BiFunction<Algebra, Context, Block> blocks) {
    this.numbering = numbering;
    this.analysis = analysis;
    this.blocks = blocks;
  }

  /** The block that tests rows with the variables {@code left}. */
  Block of(Algebra pattern, Variables left, Context context) {
    return of(pattern, left, context, true);
  }

  /** The block that extends such rows by each of the pattern's solutions. */
  Block lateral(Algebra pattern, Variables left, Context context) {
    return of(pattern, left, context, false);
  }

  private Block of(Algebra pattern, Variables left, Context context, boolean existence) {
    Slots unsure =
        isPlain(pattern)
            ? Slots.NONE
            : left.possible()
                .minus(left.certain())
                .minus(context.substituted())
                .and(analysis.of(pattern).mentioned());
    Context inner = context.substituting(left.possible().minus(unsure), existence);
    Context.Subqueries kept =
        unsure.isEmpty() ? Context.Subqueries.KEPT : Context.Subqueries.SHARED;
    return cases(pattern, unsure, existence ? inner : inner.keeping(kept));
  }

  private Block cases(Algebra pattern, Slots unsure, Context context) {
    if (unsure.isEmpty()) {
      return blocks.apply(pattern, context);
    }
    if (doublings >= FREE_DOUBLINGS && numbering.items() > MAX_ITEMS) {
      throw new HindsightException(
          ErrorCode.LIMIT_EXCEEDED,
          "an EXISTS or LATERAL reads too many outer variables that may be unbound; test them in separate filters");
    }
    Operand.Variable variable = new Operand.Variable(unsure.toArray()[0]);
    Slots slot = Slots.of(variable);
    Expression isBound = new Expression.Call("bound", List.of(variable));
    List<Block> branches = new ArrayList<>();
    doublings++;
    for (boolean bound : new boolean[] {true, false}) {
      BlockDraft branch = new BlockDraft(numbering);
      branch.addTail(
          new Operation.Test(bound ? isBound : new Expression.Call("!", List.of(isBound))),
          bound ? Variables.bound(slot) : Variables.reading(slot),
          Variables.NONE);
      Block rest =
          cases(
              pattern,
              unsure.minus(slot),
              bound ? context.substituting(slot, context.existence()) : context);
      branch.addDependent(new Operation.Union(List.of(rest)), analysis.of(pattern), slot);
      branches.add(branch.finish());
    }
    doublings--;
    BlockDraft either = new BlockDraft(numbering);
    either.add(new Operation.Union(branches), analysis.of(pattern));
    return either.finish();
  }

  /**
   * Whether it is triples under at most one filter, so that substituting is the same as joining.
   */
  private static boolean isPlain(Algebra algebra) {
    Algebra body =
        algebra instanceof Algebra.Filter(var input, var conditions)
                && conditions.stream().noneMatch(Expression::hasExists)
            ? input
            : algebra;
    return isTriples(body);
  }

  private static boolean isTriples(Algebra algebra) {
    return algebra instanceof Algebra.Triple
        || algebra instanceof Algebra.Graph(_, Algebra.Triple _)
        || (algebra instanceof Algebra.Join(var inputs)
            && inputs.stream().allMatch(ExistsCases::isTriples));
  }
}
