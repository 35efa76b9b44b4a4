package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.core.Term;
import dev.hindsight.functions.KnownCall;
import dev.hindsight.rdf.Nodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;

/** Numbers the variables of one scope, and the parameters of the whole query. */
final class Names {
  private final Map<Var, Integer> slots = new HashMap<>();
  private final Counts query;

  private static final class Counts {
    final List<Term> parameters = new ArrayList<>();
    final Map<Term, Operand> shared = new HashMap<>();
    final List<KnownCall> calls = new ArrayList<>();
    final Map<Integer, Var> variables = new HashMap<>();
    final TagVariables tags = new TagVariables(this::freshSlot);
    final Deque<Algebra> substituting = new ArrayDeque<>();
    final Surroundings surroundings = new Surroundings();
    Bindings bindings = new Bindings(Map.of());
    int slots;
    int pathSearches;
    boolean remote;
    boolean merging;

    int freshSlot() {
      SizeLimit.VARIABLES.check(slots + 1);
      return slots++;
    }
  }

  Names() {
    this(new Counts());
  }

  private Names(Counts query) {
    this.query = query;
  }

  /** For the body of a SERVICE, which is translated only to see how it uses its variables. */
  static Names remote() {
    Names names = new Names();
    names.query.remote = true;
    return names;
  }

  /** For a query whose different constants may yet turn out to be the same. */
  Names merging(boolean merging) {
    query.merging = merging;
    return this;
  }

  boolean isMerging() {
    return query.merging;
  }

  boolean isRemote() {
    return query.remote;
  }

  /** Has terms take the place of some variables, in every scope. */
  Names binding(Bindings bindings) {
    query.bindings = bindings;
    return this;
  }

  Bindings bindings() {
    return query.bindings;
  }

  /** A scope that has only the given variables in common with this one. */
  Names inner(Collection<Var> visible) {
    Names inner = new Names(query);
    visible.forEach(variable -> inner.slots.put(variable, slot(variable)));
    return inner;
  }

  int slot(Var variable) {
    int slot = slots.computeIfAbsent(variable, _ -> freshSlot());
    query.variables.putIfAbsent(slot, variable);
    return slot;
  }

  List<Integer> slots(Collection<Var> variables) {
    return variables.stream().map(this::slot).toList();
  }

  /** The variables of this scope so far, by name. */
  List<Var> named() {
    return slots.keySet().stream()
        .filter(variable -> Var.isNamedVar(variable))
        .sorted(Comparator.comparing(Var::getVarName))
        .toList();
  }

  int freshSlot() {
    return query.freshSlot();
  }

  Operand variable(Var variable) {
    Term bound = query.bindings.term(variable);
    return bound == null
        ? new Operand.Variable(slot(variable))
        : query.shared.computeIfAbsent(bound, this::ownParameter);
  }

  /** A variable, or the one parameter that stands for every use of a constant. */
  Operand operand(Node node) {
    return node.isVariable()
        ? variable(Var.alloc(node))
        : query.shared.computeIfAbsent(Nodes.term(node), this::ownParameter);
  }

  /** A parameter that stays apart from others with the same value. */
  Operand ownParameter(Term value) {
    query.parameters.add(value);
    return new Operand.Parameter(query.parameters.size() - 1);
  }

  /** The patterns whose values each enclosing EXISTS or LATERAL substitutes. */
  Deque<Algebra> substituting() {
    return query.substituting;
  }

  void countPathSearch() {
    SizeLimit.PATH_SEARCHES.check(++query.pathSearches);
  }

  Surroundings surroundings() {
    return query.surroundings;
  }

  TagVariables tags() {
    return query.tags;
  }

  /** The calls that must be checked before the query runs. */
  List<KnownCall> calls() {
    return query.calls;
  }

  /** The variables of all scopes, by slot. */
  Map<Integer, Var> variables() {
    return query.variables;
  }

  List<Term> parameters() {
    return query.parameters;
  }
}
