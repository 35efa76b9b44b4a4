package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;

/**
 * For a triple pattern, the branches of a union that matches each entailed triple at least once.
 * There are none if nothing can match.
 *
 * <pre>
 * ?s :p ?o     =>     ?s :p ?o | ?s :subproperty ?o | ?o :inverse ?s | ?s :transitive+ ?o
 * ?s a :C      =>     ?s a ?c . values ?c { :C and its subclasses } | ?s :withDomain [] | ...
 * </pre>
 */
record EntailedTriples(Schema schema, MergedTriples stored, Symbols symbols) {
  List<Algebra> of(Operand subject, Operand predicate, Operand object) {
    return predicate instanceof Operand.Variable any
        ? withAnyProperty(subject, any, object)
        : edges(subject, Role.of(symbols.valueOf(predicate)), object, true);
  }

  /** Binds a variable to each subject and object. */
  List<Algebra> nodes(Operand.Variable node) {
    List<Algebra> branches = new ArrayList<>();
    branches.addAll(stored.of(node, symbols.variable(), symbols.variable()));
    branches.addAll(stored.of(symbols.variable(), symbols.variable(), node));
    if (schema.entailsClasses()) {
      branches.addAll(types(symbols.variable(), node));
    }
    return branches;
  }

  /** Without {@code withClasses}, {@code rdf:type} counts as any other property. */
  private List<Algebra> edges(Operand from, Role role, Operand to, boolean withClasses) {
    List<Role> below = schema.roles().below(role);
    Set<Role> covered = new HashSet<>();
    List<Algebra> branches = new ArrayList<>();
    for (List<Role> steps : stepsOfTransitive(below)) {
      if (covered.addAll(steps)) {
        branches.addAll(closure(from, steps, to, withClasses));
      }
    }
    for (Role each : below) {
      if (!covered.contains(each)) {
        branches.addAll(fromNoLiteral(from, List.of(each), step(from, each, to, withClasses)));
      }
    }
    return branches;
  }

  /** For each transitive role among some, the roles below it. One above another comes first. */
  private List<List<Role>> stepsOfTransitive(List<Role> roles) {
    return roles.stream()
        .filter(role -> schema.transitive().contains(role.property()))
        .map(schema.roles()::below)
        .sorted(Comparator.comparingInt(steps -> -steps.size()))
        .toList();
  }

  private List<Algebra> closure(Operand from, List<Role> steps, Operand to, boolean withClasses) {
    Operand.Variable start = symbols.variable();
    Operand.Variable end = symbols.variable();
    List<Algebra> branches =
        steps.stream().flatMap(role -> step(start, role, end, withClasses).stream()).toList();
    if (branches.isEmpty()) {
      return branches;
    }
    Algebra walk =
        new Algebra.Closure(
            from, to, Algebras.union(branches), start.slot(), end.slot(), false, true);
    return fromNoLiteral(from, steps, List.of(walk));
  }

  /** The triples of just this role. */
  private List<Algebra> step(Operand from, Role role, Operand to, boolean withClasses) {
    Operand subject = role.inverted() ? to : from;
    Operand object = role.inverted() ? from : to;
    return withClasses
            && role.property().equals(schema.type().property())
            && schema.entailsClasses()
        ? types(subject, object)
        : stored.of(subject, role.property(), object);
  }

  /**
   * No triple has a literal as its subject, though a role that is read backwards may lead from one.
   */
  private List<Algebra> fromNoLiteral(Operand from, List<Role> steps, List<Algebra> branches) {
    if (steps.stream()
        .noneMatch(it -> it.inverted() && stored.mayHaveLiteralObject(it.property()))) {
      return branches;
    }
    Expression test =
        new Expression.Call("!", List.of(new Expression.Call("isliteral", List.of(from))));
    return branches.stream().map(branch -> Algebras.filter(branch, List.of(test))).toList();
  }

  private List<Algebra> types(Operand member, Operand ofClass) {
    return ofClass instanceof Operand.Variable any
        ? withAnyClass(member, any)
        : members(member, ofClass);
  }

  private List<Algebra> members(Operand member, Operand ofClass) {
    List<Term> classes = schema.classes().below(symbols.valueOf(ofClass));
    List<Algebra> branches = new ArrayList<>();
    if (classes.size() == 1) {
      branches.addAll(edges(member, schema.type(), ofClass, false));
    } else {
      Operand.Variable stated = symbols.variable();
      branches.addAll(withEach(edges(member, schema.type(), stated, false), stated, classes));
    }
    SortedSet<Role> typing = new TreeSet<>();
    for (Term each : classes) {
      schema.rolesWithDomain(each).forEach(role -> typing.addAll(schema.roles().below(role)));
    }
    Operand.Variable other = symbols.variable();
    typing.forEach(role -> branches.addAll(starts(member, role, other)));
    return branches;
  }

  private List<Algebra> withAnyClass(Operand member, Operand.Variable ofClass) {
    List<Algebra> branches = new ArrayList<>(edges(member, schema.type(), ofClass, false));
    if (!branches.isEmpty() && !schema.classes().isEmpty()) {
      Operand.Variable stated = symbols.variable();
      Operand.Variable child = symbols.variable();
      Operand.Variable parent = symbols.variable();
      Algebra step = symbols.table(schema.subclasses(), child, parent);
      branches.add(
          Algebras.join(
              List.of(
                  Algebras.union(edges(member, schema.type(), stated, false)),
                  new Algebra.Closure(
                      stated, ofClass, step, child.slot(), parent.slot(), false, true))));
    }
    SortedMap<Role, List<Term>> domains = new TreeMap<>();
    for (Map.Entry<Role, List<Term>> declared : schema.domains().entrySet()) {
      for (Role role : schema.roles().below(declared.getKey())) {
        if (stored.mayHave(role.property())) {
          domains.computeIfAbsent(role, _ -> new ArrayList<>()).addAll(declared.getValue());
        }
      }
    }
    Operand.Variable other = symbols.variable();
    domains.forEach(
        (role, own) ->
            branches.addAll(
                withEach(starts(member, role, other), ofClass, schema.classes().above(own))));
    return branches;
  }

  /** Where a role's triples start. Transitivity adds no such place. */
  private List<Algebra> starts(Operand from, Role role, Operand.Variable other) {
    return fromNoLiteral(from, List.of(role), step(from, role, other, false));
  }

  private List<Algebra> withAnyProperty(Operand from, Operand.Variable predicate, Operand to) {
    List<Algebra> branches = new ArrayList<>(stored.of(from, predicate, to));
    BiFunction<Role, Boolean, List<Term>> above =
        (role, withItself) ->
            schema.roles().above(List.of(role)).stream()
                .filter(it -> !it.inverted() && (withItself || !it.equals(role)))
                .map(Role::property)
                .filter(property -> property.kind() == TermKind.IRI)
                .toList();
    SortedSet<Role> roles = new TreeSet<>(schema.roles().lowerMembers());
    roles.add(schema.type());
    for (Role role : roles) {
      boolean entailed =
          role.property().equals(schema.type().property()) && schema.entailsClasses();
      List<Term> properties =
          entailed || stored.mayHave(role.property()) ? above.apply(role, entailed) : List.of();
      if (!properties.isEmpty()) {
        List<Algebra> own = fromNoLiteral(from, List.of(role), step(from, role, to, true));
        branches.addAll(withEach(own, predicate, properties));
      }
    }
    for (Term property : schema.transitive()) {
      for (Role role : List.of(Role.of(property), Role.of(property).inverse())) {
        List<Term> properties = above.apply(role, true);
        if (!properties.isEmpty()) {
          List<Algebra> walk = closure(from, schema.roles().below(role), to, true);
          branches.addAll(withEach(walk, predicate, properties));
        }
      }
    }
    return branches;
  }

  /** Joins a variable's values to each branch. */
  private List<Algebra> withEach(
      List<Algebra> branches, Operand.Variable variable, List<Term> values) {
    if (branches.isEmpty()) {
      return branches;
    }
    Algebra rows = symbols.oneOf(variable, values);
    return branches.stream().map(branch -> Algebras.join(List.of(branch, rows))).toList();
  }
}
