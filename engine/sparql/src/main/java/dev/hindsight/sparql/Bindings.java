package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.rdf.Nodes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/**
 * The terms that take the place of variables in one translation. Mostly a term becomes a parameter,
 * as if it had been written there. This has the rules for the places where none could be written.
 */
final class Bindings {
  /**
   * Begins the IRIs that stand for terms in VALUES, where no variable can. Each is its own name.
   */
  static final String PLACEHOLDER = "hindsight:";

  private final Map<String, Term> terms;
  private final Set<String> used = new HashSet<>();
  private boolean inShape;

  Bindings(Map<String, Term> terms) {
    this.terms = terms;
  }

  /** Null unless it is a bound variable. Jena's own, for blank nodes and aggregates, never are. */
  @Nullable Term term(Node node) {
    Term term = Var.isNamedVar(node) ? terms.get(node.getName()) : null;
    if (term != null) {
      used.add(node.getName());
    }
    return term;
  }

  /** Null unless the IRI is a placeholder that is bound. */
  @Nullable Term placeholder(String iri) {
    Term term = iri.startsWith(PLACEHOLDER) ? terms.get(iri) : null;
    if (term != null) {
      used.add(iri);
    }
    return term;
  }

  /** The term that an IRI stands for in a place whose term is part of the shape. */
  Term iriOfShape(String iri) {
    Term term = placeholder(iri);
    inShape |= term != null;
    return term != null ? term : Term.iri(iri);
  }

  boolean has(Node node) {
    return term(node) != null;
  }

  /** As {@link #term}, for a place whose term is part of the shape, and no parameter. */
  @Nullable Term termOfShape(Node node) {
    inShape |= has(node);
    return term(node);
  }

  /** Whether other terms would give another shape. */
  boolean areInShape() {
    return inShape;
  }

  List<Var> free(List<Var> variables) {
    return variables.stream().filter(variable -> !has(variable)).toList();
  }

  /** A misspelt name would otherwise leave its variable free, and answer for all its values. */
  void requireAllUsed() {
    for (String name : terms.keySet()) {
      if (!used.contains(name)) {
        throw refusal("the query has no variable ?%.100s to bind".formatted(name));
      }
    }
  }

  void requireFree(Var assigned) {
    if (has(assigned)) {
      throw refusal("the query assigns " + assigned + " with AS, so it cannot be bound");
    }
  }

  static HindsightException refusal(String problem) {
    return new HindsightException(ErrorCode.BAD_REQUEST, problem);
  }

  /** Gives a pattern's solutions the bound ones of some variables, to select or to group by. */
  Algebra shown(Algebra pattern, Collection<Var> variables, Names names) {
    Algebra result = pattern;
    for (Var variable : variables.stream().filter(this::has).distinct().toList()) {
      result = new Algebra.Extend(result, names.slot(variable), names.variable(variable));
    }
    return result;
  }

  /** Keeps the rows of a VALUES that agree. The bound columns get slots of their own. */
  Algebra agreeing(List<Var> columns, Names names, Function<Names, Algebra> table) {
    Names own = names.inner(free(columns));
    Algebra rows = table.apply(own);
    List<Expression> tests = new ArrayList<>();
    for (Var column : columns.stream().filter(this::has).toList()) {
      Operand term = names.variable(column);
      Expression cell =
          new Expression.Call("coalesce", List.of(new Operand.Variable(own.slot(column)), term));
      tests.add(new Expression.Call("sameterm", List.of(cell, term)));
    }
    return tests.isEmpty() ? rows : new Algebra.Filter(rows, tests);
  }

  /** The node as if its term, if it has one, had been written. The term is part of the shape. */
  Node writtenIn(Node node) {
    Term term = termOfShape(node);
    return term == null ? node : Nodes.node(term);
  }
}
