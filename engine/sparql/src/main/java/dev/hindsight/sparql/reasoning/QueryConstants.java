package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PackedRows;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.reasoning.UnmergedNames.Use;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Takes each IRI that a query names or computes for the least of its group, unless it serves as an
 * {@linkplain UnmergedNames unmerged name}.
 */
final class QueryConstants {
  private final Identity identity;
  private final Symbols symbols;
  private final UnmergedNames names;
  private final Map<Operand, Operand> replaced = new HashMap<>();

  QueryConstants(Identity identity, Symbols symbols, UnmergedNames names) {
    this.identity = identity;
    this.symbols = symbols;
    this.names = names;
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

  Operand least(Operand value, Use use) {
    return use == Use.NAME ? value : least(value);
  }

  Algebra least(Algebra.Values values) {
    List<Use> uses = values.slots().stream().map(names::useOf).toList();
    return new Algebra.Values(
        values.slots(),
        values.rows().stream()
            .map(
                row ->
                    IntStream.range(0, row.size())
                        .mapToObj(at -> least(row.get(at), uses.get(at)))
                        .toList())
            .toList());
  }

  Algebra least(Algebra.Table table) {
    if (identity.isEmpty()) {
      return table;
    }
    PackedRows rows = new PackedRows();
    int[] cells = {0};
    PackedRows.forEachCell(
        symbols.valueOf(table.rows()),
        cell -> {
          Use use = names.useOf(table.slots().get(cells[0]++ % table.slots().size()));
          Term term = cell.length() == 0 ? null : cell.toTerm();
          rows.add(term == null || use == Use.NAME ? term : identity.least(term));
        });
    return new Algebra.Table(
        table.slots(), table.total(), symbols.parameter(rows.toTerm()), table.size());
  }

  /** Whether a call may give an alias that has to be merged. */
  boolean mayComputeAlias(Expression.Call call, Use use) {
    return !identity.isEmpty()
        && (UnmergedNames.isDatatype(call) ? use == Use.ID : use != Use.NAME && isIri(call));
  }

  private static boolean isIri(Expression.Call call) {
    return call.function().equals("iri") || call.function().equals("uri");
  }

  static boolean callsIri(Expression expression) {
    return expression instanceof Expression.Call call
        && (isIri(call) || call.arguments().stream().anyMatch(QueryConstants::callsIri));
  }

  /** Whether any part of an expression may give such an alias. */
  boolean computesAlias(Expression expression, Use use) {
    if (identity.isEmpty() || !(expression instanceof Expression.Call call)) {
      return false;
    }
    List<Use> uses = names.usesIn(call, use);
    return mayComputeAlias(call, use)
        || IntStream.range(0, uses.size())
            .anyMatch(at -> computesAlias(call.arguments().get(at), uses.get(at)));
  }

  /** Extends a pattern's solutions by the least of the group of a value. */
  Algebra bindLeast(Algebra input, Operand.Variable target, Expression value) {
    Operand.Variable computed = symbols.variable();
    Operand.Variable key = symbols.variable();
    Operand.Variable least = symbols.variable();
    // An unbound key would pair with every alias.
    Algebra keyed =
        new Algebra.Extend(
            new Algebra.Extend(input, computed.slot(), value),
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
