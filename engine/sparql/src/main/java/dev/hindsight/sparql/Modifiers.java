package dev.hindsight.sparql;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.functions.LanguageTags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.expr.aggregate.AggCustom;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcat;
import org.apache.jena.sparql.expr.aggregate.AggGroupConcatDistinct;
import org.apache.jena.sparql.expr.aggregate.Aggregator;

/** Translates what surrounds a query's pattern, as sections 18.2.4 and 18.2.5 of SPARQL 1.1 do. */
final class Modifiers {
  private Modifiers() {}

  static List<Var> projected(Query query) {
    return query.getProjectVars().stream().filter(variable -> Var.isNamedVar(variable)).toList();
  }

  static Algebra translate(Query query, List<Var> projected, Names names) {
    List<Var> ungrouped =
        projected.stream().filter(it -> !query.getGroupBy().contains(it)).toList();
    Algebra body = names.bindings().shown(solutions(query, names), ungrouped, names);
    return finished(body, query, names.slots(projected), query.isDistinct(), names);
  }

  /** It also selects a witness for each variable that may hold a language tag. */
  static Algebra subquery(Query query, List<Var> projected, Names outer) {
    Names names = outer.inner(projected);
    TagVariables tags = names.tags();
    List<Integer> slots = names.slots(projected);
    Algebra body = solutions(query, names);
    // A witness that differs between equal rows must not keep them apart.
    boolean merges = query.isDistinct() && slots.stream().anyMatch(it -> tags.isMixed(it, body));
    boolean groups = merges && isOrderedOnlyBy(query, projected);
    Algebra result = groups ? tags.grouped(body, slots, List.of()) : body;
    List<Integer> selected = new ArrayList<>(slots);
    for (int slot : slots) {
      Expression value = tags.marked(slot, List.of(result));
      if (LanguageTags.isTag(value)) {
        result =
            merges && !groups && LanguageTags.isTagInSomeRows(value)
                ? tags.witnessedIf(result, slot, isTagInEqualRow(slot, query, projected, outer))
                : tags.witnessed(result, slot, value);
        selected.add(((Algebra.Extend) result).slot());
      }
    }
    return finished(result, query, selected, query.isDistinct() && !groups, names);
  }

  private static boolean isOrderedOnlyBy(Query query, List<Var> variables) {
    return !query.hasOrderBy()
        || query.getOrderBy().stream()
            .allMatch(
                key -> key.getExpression() instanceof ExprVar it && variables.contains(it.asVar()));
  }

  private static Expression isTagInEqualRow(
      int slot, Query query, List<Var> projected, Names outer) {
    Algebra again = solutions(query, outer.inner(projected));
    Expression isTag = LanguageTags.whenTag(List.of(outer.tags().marked(slot, List.of(again))));
    return new Expression.Exists(
        new Algebra.Project(new Algebra.Filter(again, List.of(isTag)), outer.slots(projected)));
  }

  /** All that comes before ORDER BY. */
  private static Algebra solutions(Query query, Names names) {
    Algebra result = query.hasGroupBy() ? grouped(query, names) : pattern(query, names);
    VarExprList selected = query.getProject();
    // As in Jena, HAVING may name one of SELECT's expressions, and then runs after them.
    boolean havingLast =
        query.getHavingExprs().stream()
            .flatMap(test -> test.getVarsMentioned().stream())
            .anyMatch(selected::hasExpr);
    result = havingLast ? result : having(result, query, names);
    // A variable cannot be assigned once VALUES has bound it, so then the join comes second.
    boolean valuesLast =
        query.hasValues() && query.getValuesVariables().stream().anyMatch(selected::hasExpr);
    result = valuesLast ? result : withValues(result, query, names);
    result = extended(result, selected, names);
    result = havingLast ? having(result, query, names) : result;
    return valuesLast ? withValues(result, query, names) : result;
  }

  private static Algebra finished(
      Algebra solutions, Query query, List<Integer> selected, boolean distinct, Names names) {
    Algebra result = solutions;
    if (query.hasOrderBy() && !query.isAskType()) {
      SizeLimit.STEPS.check(query.getOrderBy().size());
      result = ordered(result, query.getOrderBy(), new Expressions(names, result));
    }
    result = new Algebra.Project(result, selected);
    if (distinct) {
      result = new Algebra.Distinct(result);
    }
    long offset = query.hasOffset() ? query.getOffset() : 0;
    long limit = query.hasLimit() ? query.getLimit() : Long.MAX_VALUE;
    limit = query.isAskType() ? Math.min(limit, 1) : limit;
    return offset == 0 && limit == Long.MAX_VALUE
        ? result
        : new Algebra.Window(result, offset, limit);
  }

  private static Algebra pattern(Query query, Names names) {
    if (query.getQueryPattern() == null) {
      return new Algebra.Join(List.of());
    }
    names.surroundings().enter(query);
    Algebra pattern = new Patterns(names).translate(query.getQueryPattern());
    names.surroundings().leave();
    return pattern;
  }

  private static Algebra having(Algebra input, Query query, Names names) {
    Expressions tests = new Expressions(names, input);
    List<Expression> conditions = new ArrayList<>();
    query.getHavingExprs().forEach(test -> conditions.addAll(tests.conjuncts(test)));
    return tests.filter(new FilterSeeds(names).seed(input, conditions), conditions);
  }

  private static Algebra withValues(Algebra input, Query query, Names names) {
    if (!query.hasValues()) {
      return input;
    }
    Algebra values = new Patterns(names).values(query.getValuesVariables(), query.getValuesData());
    return Patterns.join(List.of(input, values));
  }

  private static Algebra extended(Algebra input, VarExprList assignments, Names names) {
    Expressions expressions = new Expressions(names);
    Algebra result = input;
    for (Var variable : assignments.getVars()) {
      if (assignments.hasExpr(variable)) {
        result = expressions.extend(result, variable, assignments.getExpr(variable));
      }
    }
    return result;
  }

  private static Algebra ordered(
      Algebra input, List<SortCondition> order, Expressions expressions) {
    List<Algebra.SortKey> keys = new ArrayList<>();
    for (SortCondition key : order) {
      boolean descending = key.getDirection() == Query.ORDER_DESCENDING;
      keys.add(new Algebra.SortKey(expressions.translate(key.getExpression()), descending));
    }
    return new Algebra.Order(expressions.prepare(input), keys);
  }

  /** Only the keys pass through a group, so every other variable has another slot below it. */
  private static Algebra grouped(Query query, Names outer) {
    VarExprList keys = query.getGroupBy();
    List<Var> bound =
        query.getQueryPattern() == null ? List.of() : Patterns.inScope(query.getQueryPattern());
    for (Var key : keys.getVars()) {
      if (keys.hasExpr(key) && bound.contains(key)) {
        throw new HindsightException(
            ErrorCode.QUERY_SYNTAX, "GROUP BY assigns " + key + ", which the pattern binds");
      }
    }
    Names inner = outer.inner(keys.getVars());
    Algebra matched = inner.bindings().shown(pattern(query, inner), keys.getVars(), inner);
    Algebra input = extended(matched, keys, inner);
    Expressions arguments = new Expressions(inner, input);
    List<Aggregate> aggregates = new ArrayList<>();
    for (ExprAggregator call : query.getAggregators()) {
      ExprList given = call.getAggregator().getExprList();
      List<Expression> values =
          given == null
              ? bound.stream().<Expression>map(inner::variable).toList()
              : given.getList().stream().map(arguments::translate).toList();
      aggregates.add(aggregate(outer.slot(call.getVar()), call.getAggregator(), values));
    }
    for (Var variable : outer.bindings().free(List.copyOf(unaggregated(query)))) {
      if (bound.contains(variable)
          && !keys.contains(variable)
          && !query.getProject().hasExpr(variable)) {
        List<Expression> value = List.of(inner.variable(variable));
        aggregates.add(
            new Aggregate(outer.slot(variable), Aggregate.Kind.SAMPLE, false, false, value, " "));
      }
    }
    List<Integer> slots = outer.slots(keys.getVars()).stream().distinct().toList();
    return outer.tags().grouped(arguments.prepare(input), slots, aggregates);
  }

  /** The variables of HAVING and ORDER BY. One that is no key stands for a sample of itself. */
  private static Set<Var> unaggregated(Query query) {
    List<Expr> expressions = new ArrayList<>(query.getHavingExprs());
    if (query.hasOrderBy()) {
      query.getOrderBy().forEach(key -> expressions.add(key.getExpression()));
    }
    Set<Var> variables = new TreeSet<>(Comparator.comparing(Var::getVarName));
    expressions.forEach(expression -> variables.addAll(expression.getVarsMentioned()));
    return variables;
  }

  private static Aggregate aggregate(int slot, Aggregator function, List<Expression> values) {
    if (function instanceof AggCustom custom) {
      return StatisticalAggregates.translate(slot, custom, values);
    }
    String separator =
        switch (function) {
          case AggGroupConcat concat -> concat.getSeparator();
          case AggGroupConcatDistinct concat -> concat.getSeparator();
          default -> null;
        };
    // Jena has a class for each DISTINCT form, and no accessor.
    boolean distinct = function.getClass().getSimpleName().endsWith("Distinct");
    boolean star = function.getExprList() == null;
    return new Aggregate(
        slot,
        Aggregate.Kind.valueOf(function.getName()),
        distinct,
        star,
        star && !distinct ? List.of() : values,
        separator == null ? " " : separator);
  }
}
