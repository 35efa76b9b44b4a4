package dev.hindsight.algebra;

import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * The one judge of what may come out otherwise if it is evaluated again. Whatever copies, repeats,
 * merges or keeps a part of a query asks it first.
 *
 * <p>An instance remembers what it has worked out, and is for one thread.
 */
public final class Volatility {
  /** Why solutions may differ from one evaluation to the next. */
  private enum Cause {
    /**
     * RAND, UUID, STRUUID or BNODE. It must see each solution of its operand once, before anything
     * is joined to that.
     */
    DRAW,
    /** LIMIT or OFFSET with no order, SAMPLE, GROUP_CONCAT or SERVICE. */
    CHOICE,
    /** LIMIT or OFFSET of an order. Only the breaking of ties keeps its rows the same. */
    PAGE
  }

  private final IdentityHashMap<Algebra, Set<Cause>> known = new IdentityHashMap<>();

  /** Whether it may be evaluated any number of times, in parts, and in any place. */
  public boolean isRepeatable(Algebra algebra) {
    return causes(algebra).isEmpty();
  }

  /** Whether it draws nothing, and the patterns of its EXISTS tests are repeatable. */
  public boolean isRepeatable(Expression expression) {
    return expression.isDeterministic() && expression.patterns().allMatch(this::isRepeatable);
  }

  /** Whether the data decides its solutions. Unlike what is repeatable, it may page an order. */
  public boolean isDetermined(Algebra algebra) {
    return Collections.disjoint(causes(algebra), EnumSet.of(Cause.DRAW, Cause.CHOICE));
  }

  /** Whether anything in it draws a value. */
  public boolean draws(Algebra algebra) {
    return causes(algebra).contains(Cause.DRAW);
  }

  /** Whether it draws a value, also inside an EXISTS. */
  public boolean draws(Expression expression) {
    return !expression.isDeterministic()
        || (expression.hasExists() && expression.patterns().anyMatch(this::draws));
  }

  /**
   * Whether the operator itself draws for each row of its first operand: in an expression, or in
   * the right side of a LATERAL.
   */
  public boolean drawsForEachRow(Algebra operator) {
    if (operator instanceof Algebra.Lateral(_, var right)) {
      return drawsOutsideSubqueries(right);
    }
    for (Expression each : operator.expressions()) {
      if (draws(each)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it draws afresh as part of a LATERAL, where equal rows share a subquery's draws. */
  public boolean drawsOutsideSubqueries(Algebra algebra) {
    return !algebra.isModifier()
        && draws(algebra)
        && (drawsForEachRow(algebra)
            || algebra.operands().stream().anyMatch(this::drawsOutsideSubqueries));
  }

  /**
   * Whether the operator's own solutions depend on the order of rows or on another server, whatever
   * its operands do.
   */
  public static boolean chooses(Algebra operator) {
    return switch (operator) {
      case Algebra.Window _, Algebra.Service _ -> true;
      case Algebra.Group group -> group.aggregates().stream().anyMatch(Volatility::chooses);
      case Algebra.Triple _,
          Algebra.Closure _,
          Algebra.PathSearch _,
          Algebra.Lateral _,
          Algebra.ForEach _,
          Algebra.Join _,
          Algebra.LeftJoin _,
          Algebra.Minus _,
          Algebra.Union _,
          Algebra.Filter _,
          Algebra.Extend _,
          Algebra.Values _,
          Algebra.Table _,
          Algebra.Graph _,
          Algebra.Order _,
          Algebra.Project _,
          Algebra.Distinct _ ->
          false;
    };
  }

  /** Whether its value depends on the order of its group's rows. */
  public static boolean chooses(Aggregate aggregate) {
    return switch (aggregate.kind()) {
      case SAMPLE, GROUP_CONCAT -> true;
      case COUNT,
          SUM,
          MIN,
          MAX,
          AVG,
          STDEV_SAMP,
          STDEV_POP,
          VAR_SAMP,
          VAR_POP,
          MEDIAN,
          MODE,
          PARTIAL_SUM,
          SUM_OF_PARTS ->
          false;
    };
  }

  private Set<Cause> causes(Algebra algebra) {
    Set<Cause> causes = known.get(algebra);
    if (causes == null) {
      causes = EnumSet.noneOf(Cause.class);
      if (chooses(algebra)) {
        causes.add(isPage(algebra) ? Cause.PAGE : Cause.CHOICE);
      }
      for (Algebra operand : algebra.operands()) {
        causes.addAll(causes(operand));
      }
      for (Expression expression : algebra.expressions()) {
        if (!expression.isDeterministic()) {
          causes.add(Cause.DRAW);
        }
        if (expression.hasExists()) {
          expression.patterns().map(this::causes).forEach(causes::addAll);
        }
      }
      if (algebra instanceof Algebra.PathSearch search) {
        causes.addAll(causes(search.edge()));
      }
      known.put(algebra, causes);
    }
    return causes;
  }

  private static boolean isPage(Algebra algebra) {
    return algebra instanceof Algebra.Window(var input, _, _)
        && (input instanceof Algebra.Distinct(var selected) ? selected : input)
            instanceof Algebra.Project(Algebra.Order _, _);
  }
}
