package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PackedRows;
import dev.hindsight.core.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Takes each IRI that a query names or computes for the least of its group. */
final class QueryConstants {
  private final Identity identity;
  private final Symbols symbols;
  private final Map<Operand, Operand> replaced = new HashMap<>();

  QueryConstants(Identity identity, Symbols symbols) {
    this.identity = identity;
    this.symbols = symbols;
  }

  Operand least(Operand place) {
    if (place instanceof Operand.Variable || !identity.isAlias(symbols.valueOf(place))) {
      return place;
    }
    Term least = identity.least(symbols.valueOf(place));
    return place instanceof Operand.Constant
        ? new Operand.Constant(least)
        : replaced.computeIfAbsent(place, _ -> symbols.parameter(least));
  }

  Algebra least(Algebra.Values values) {
    return new Algebra.Values(
        values.slots(),
        values.rows().stream().map(row -> row.stream().map(this::least).toList()).toList());
  }

  Algebra least(Algebra.Table table) {
    if (identity.isEmpty()) {
      return table;
    }
    PackedRows rows = new PackedRows();
    PackedRows.forEachCell(
        symbols.valueOf(table.rows()),
        cell -> rows.add(cell.length() == 0 ? null : identity.least(cell.toTerm())));
    return new Algebra.Table(
        table.slots(), table.total(), symbols.parameter(rows.toTerm()), table.size());
  }

  /** Whether a call may give an alias. */
  boolean mayComputeAlias(Expression.Call call) {
    return !identity.isEmpty() && (call.function().equals("iri") || call.function().equals("uri"));
  }

  /** Whether any part of an expression may give an alias. */
  boolean computesIri(Expression expression) {
    return expression instanceof Expression.Call call
        && (mayComputeAlias(call) || call.arguments().stream().anyMatch(this::computesIri));
  }

  /** Extends a pattern's solutions by the least of the group of a call's value. */
  Algebra bindLeast(Algebra input, Operand.Variable target, Expression.Call call) {
    Operand.Variable computed = symbols.variable();
    Operand.Variable key = symbols.variable();
    Operand.Variable least = symbols.variable();
    // An unbound key would pair with every alias.
    Algebra keyed =
        new Algebra.Extend(
            new Algebra.Extend(input, computed.slot(), call),
            key.slot(),
            coalesce(computed, new Operand.Constant(Term.FALSE)));
    return new Algebra.Extend(
        new Algebra.LeftJoin(keyed, symbols.table(identity.aliases(), key, least), List.of()),
        target.slot(),
        coalesce(least, computed));
  }

  private static Expression coalesce(Expression first, Expression second) {
    return new Expression.Call("coalesce", List.of(first, second));
  }
}
