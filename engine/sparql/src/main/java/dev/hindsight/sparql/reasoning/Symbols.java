package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.IndexedRows;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.core.Budget;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Numbers the variables and parameters that one rewriting adds to a shape's own, and charges for
 * all that it adds.
 */
final class Symbols {
  /** A longer list is one parameter, so that lists of similar length share a shape. */
  static final int MOST_INLINE_TERMS = 16;

  /** For its algebra, and the three trees through which it becomes a shape. */
  private static final int BYTES_PER_PATTERN = 1500;

  private static final int BYTES_PER_PARAMETER = 300;

  /** Beside its text, which is copied as the rows are packed. */
  private static final int BYTES_PER_CELL = 32;

  private final Budget budget;
  private final List<Term> parameters;
  private final IdentityHashMap<IndexedRows, Operand> tables = new IdentityHashMap<>();

  /** Many branches may list one group of ids. */
  private final IdentityHashMap<List<Term>, IndexedRows> lists = new IdentityHashMap<>();

  private int slots;
  private int patterns;
  private long addedBytes;

  Symbols(int slots, Term[] given, Budget budget) {
    this.budget = budget;
    parameters = new ArrayList<>(List.of(given));
    this.slots = slots;
  }

  Budget budget() {
    return budget;
  }

  /** Call it before making a triple pattern, with so many tables and filters beside it. */
  void countPattern(int beside) {
    SizeLimit.STEPS.check(++patterns);
    budget.charge(BYTES_PER_PATTERN * (1L + beside));
  }

  Operand.Variable variable() {
    SizeLimit.VARIABLES.check(slots + 1);
    return new Operand.Variable(slots++);
  }

  Operand parameter(Term value) {
    addedBytes += value.bytes().length;
    return shared(value);
  }

  /** For a term that something else keeps, and has booked. */
  private Operand shared(Term value) {
    budget.charge(BYTES_PER_PARAMETER);
    parameters.add(value);
    return new Operand.Parameter(parameters.size() - 1);
  }

  /** The term of a constant or a parameter. */
  Term valueOf(Operand fixed) {
    return fixed instanceof Operand.Constant(Term term)
        ? term
        : parameters.get(((Operand.Parameter) fixed).index());
  }

  /** Binds a variable to each of some terms. */
  Algebra oneOf(Operand.Variable variable, List<Term> terms) {
    if (terms.size() <= MOST_INLINE_TERMS) {
      return new Algebra.Values(
          List.of(variable.slot()), terms.stream().map(it -> List.of(parameter(it))).toList());
    }
    return table(lists.computeIfAbsent(terms, _ -> indexed(1, terms)), variable);
  }

  /** From the cells, row by row. */
  Algebra table(List<Term> cells, Operand.Variable... columns) {
    return table(indexed(columns.length, cells), columns);
  }

  private IndexedRows indexed(int width, List<Term> cells) {
    budget.charge(cells.stream().mapToLong(it -> BYTES_PER_CELL + 3L * it.bytes().length).sum());
    IndexedRows rows = IndexedRows.of(width, cells);
    addedBytes += rows.bytes();
    return rows;
  }

  Algebra table(IndexedRows rows, Operand.Variable... columns) {
    List<Integer> own = List.of(columns).stream().map(Operand.Variable::slot).toList();
    int size = rows.rows() <= 1 ? 1 : 2 * Integer.highestOneBit(rows.rows() - 1);
    return new Algebra.Table(
        own, own, tables.computeIfAbsent(rows, _ -> shared(rows.packed())), size);
  }

  List<Term> parameters() {
    return parameters;
  }

  /** About the heap of the terms that it has added, without those of a schema or an identity. */
  long addedBytes() {
    return addedBytes + 32L * parameters.size();
  }
}
