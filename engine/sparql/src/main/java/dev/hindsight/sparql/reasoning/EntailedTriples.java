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
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For a triple pattern, the branches of a union that matches each entailed triple at least once.
 * There are none if nothing can match.
 *
 * <pre>
 * ?s :p ?o     =>     ?s :p ?o | ?s :subproperty ?o | ?o :inverse ?s | ?s :transitive+ ?o
 * ?s a :C      =>     ?s a ?c . values ?c { :C and its subclasses } | ?s :withDomain [] | ...
 * </pre>
 *
 * @param holdsSchema whether the pattern can reach the schema's own triples. A large hierarchy is
 *     then walked in the indexes, which is several times as quick as a table of its classes.
 */
record EntailedTriples(Schema schema, MergedTriples stored, Symbols symbols, boolean holdsSchema) {
  /**
   * So many classes or roles get a pattern each, whose constant tells a plan its size and its
   * stores. More share a pattern with a variable, so that they cost one request.
   */
  private static final int MOST_SEPARATE = 8;

  /** Where aliases give each of a pattern's roles up to four branches, more share theirs. */
  private static final int MOST_SEPARATE_MERGED = 16;

  /** In its own list, and in that of a table's cells. */
  private static final int BYTES_PER_MEMBER = 16;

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
    symbols.budget().checkTime();
    List<Role> below = schema.roles().below(role);
    Set<Role> covered = new HashSet<>();
    List<Algebra> branches = new ArrayList<>();
    for (List<Role> steps : stepsOfTransitive(below)) {
      if (covered.addAll(steps)) {
        branches.addAll(closure(from, steps, to, withClasses, MOST_SEPARATE_MERGED));
      }
    }
    branches.addAll(
        direct(
            from,
            below.stream().filter(each -> !covered.contains(each)).toList(),
            to,
            withClasses));
    return branches;
  }

  /** For each transitive role among some, the roles below it. One above another comes first. */
  private List<List<Role>> stepsOfTransitive(List<Role> roles) {
    return roles.stream()
        .filter(role -> schema.transitive().contains(role.property()))
        .map(role -> charged(schema.roles().below(role)))
        .sorted(Comparator.comparingInt(steps -> -steps.size()))
        .toList();
  }

  private List<Algebra> closure(
      Operand from, List<Role> steps, Operand to, boolean withClasses, int mostSeparate) {
    Operand.Variable start = symbols.variable();
    Operand.Variable end = symbols.variable();
    List<Algebra> branches =
        bundles(steps, withClasses, mostSeparate).stream()
            .flatMap(bundle -> step(start, bundle, end, withClasses).stream())
            .toList();
    if (branches.isEmpty()) {
      return branches;
    }
    Algebra walk =
        new Algebra.Closure(
            from, to, Algebras.union(branches), start.slot(), end.slot(), false, true);
    return fromNoLiteral(from, steps, List.of(walk));
  }

  /** The triples of just these roles. */
  private List<Algebra> direct(Operand from, List<Role> roles, Operand to, boolean withClasses) {
    List<Algebra> branches = new ArrayList<>();
    for (List<Role> bundle : bundles(roles, withClasses, MOST_SEPARATE_MERGED)) {
      branches.addAll(fromNoLiteral(from, bundle, step(from, bundle, to, withClasses)));
    }
    return branches;
  }

  /** Parts some roles into those that share their branches. Mostly each is alone. */
  private List<List<Role>> bundles(List<Role> roles, boolean withClasses, int mostSeparate) {
    List<List<Role>> bundles = new ArrayList<>();
    Set<Role> shared = new HashSet<>();
    for (boolean inverted : List.of(false, true)) {
      List<Role> own =
          roles.stream()
              .filter(it -> it.inverted() == inverted && !(withClasses && hasEntailedClasses(it)))
              .toList();
      if (own.size() > 1
          && stored.multiplies(own.stream().map(Role::property).toList(), mostSeparate)) {
        bundles.add(own);
        shared.addAll(own);
      }
    }
    roles.stream().filter(it -> !shared.contains(it)).forEach(it -> bundles.add(List.of(it)));
    return bundles;
  }

  private boolean hasEntailedClasses(Role role) {
    return role.property().equals(schema.type().property()) && schema.entailsClasses();
  }

  /** A bundle's triples as a step of a walk, which may lead from a literal. */
  private List<Algebra> step(Operand from, List<Role> bundle, Operand to, boolean withClasses) {
    Role role = bundle.getFirst();
    Operand subject = role.inverted() ? to : from;
    Operand object = role.inverted() ? from : to;
    if (bundle.size() > 1) {
      return stored.ofAny(subject, bundle.stream().map(Role::property).toList(), object);
    }
    return withClasses && hasEntailedClasses(role)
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
    Term named = symbols.valueOf(ofClass);
    int most = walksStoredClasses() ? Symbols.MOST_INLINE_TERMS : Integer.MAX_VALUE;
    List<Term> classes = schema.classes().below(named, most);
    List<Algebra> branches = new ArrayList<>();
    if (classes.size() == 1) {
      branches.addAll(edges(member, schema.type(), ofClass, false));
    } else if (classes.size() <= MOST_SEPARATE) {
      for (Term each : classes) {
        branches.addAll(edges(member, schema.type(), symbols.parameter(each), false));
      }
    } else if (classes.size() > most) {
      branches.addAll(inherited(member, ofClass, true));
    } else {
      Operand.Variable stated = symbols.variable();
      branches.addAll(withEach(edges(member, schema.type(), stated, false), stated, classes));
    }
    List<Role> typing = charged(schema.roles().belowAny(schema.rolesWithDomain(named)));
    Operand.Variable other = symbols.variable();
    // Transitivity adds no place where a role's triples start.
    branches.addAll(direct(member, typing, other, false));
    return branches;
  }

  private List<Algebra> withAnyClass(Operand member, Operand.Variable ofClass) {
    List<Algebra> branches = new ArrayList<>();
    boolean inherits = !schema.classes().isEmpty();
    // A walk of no steps between variables needs a stored node, and the least of a group may be
    // none.
    boolean isReflexive = inherits && walksStoredClasses() && stored.identity().isEmpty();
    if (!isReflexive) {
      branches.addAll(edges(member, schema.type(), ofClass, false));
    }
    if (inherits) {
      branches.addAll(inherited(member, ofClass, isReflexive));
    }
    SortedMap<Role, List<Term>> domains = new TreeMap<>();
    for (Role role : schema.roles().belowAny(schema.domains().keySet())) {
      if (stored.mayHave(role.property())) {
        List<Term> declared =
            schema.roles().above(List.of(role)).stream()
                .flatMap(upper -> schema.domains().getOrDefault(upper, List.of()).stream())
                .toList();
        domains.put(role, charged(schema.classes().above(declared)));
      }
    }
    branches.addAll(withValuesOfRoles(member, symbols.variable(), ofClass, domains));
    return branches;
  }

  private boolean walksStoredClasses() {
    return holdsSchema && !schema.omitsLiterals();
  }

  /** The classes above those that are stated for a member. */
  private List<Algebra> inherited(Operand member, Operand ofClass, boolean withStated) {
    Operand.Variable stated = symbols.variable();
    List<Algebra> types = edges(member, schema.type(), stated, false);
    if (types.isEmpty()) {
      return types;
    }
    Operand.Variable child = symbols.variable();
    Operand.Variable parent = symbols.variable();
    Algebra walk =
        new Algebra.Closure(
            stated,
            ofClass,
            toParent(child, parent),
            child.slot(),
            parent.slot(),
            withStated,
            true);
    return List.of(Algebras.join(List.of(Algebras.union(types), walk)));
  }

  private Algebra toParent(Operand.Variable child, Operand.Variable parent) {
    if (!walksStoredClasses()) {
      return symbols.table(schema.subclasses(), child, parent);
    }
    Algebra step =
        Algebras.union(
            schema.subclassRoles().stream()
                .flatMap(role -> step(child, List.of(role), parent, false).stream())
                .toList());
    List<Term> graphs = schema.graphs();
    return graphs == null
        ? step
        : Algebras.union(
            graphs.stream()
                .<Algebra>map(graph -> new Algebra.Graph(symbols.parameter(graph), step))
                .toList());
  }

  private List<Algebra> withAnyProperty(Operand from, Operand.Variable predicate, Operand to) {
    List<Algebra> branches = new ArrayList<>(stored.of(from, predicate, to));
    SortedMap<Role, List<Term>> properties = new TreeMap<>();
    for (Role role : schema.roles().lowerMembers()) {
      if (!hasEntailedClasses(role) && stored.mayHave(role.property())) {
        List<Term> above = new ArrayList<>(propertiesAbove(role));
        above.removeIf(property -> Role.of(property).equals(role));
        properties.put(role, charged(above));
      }
    }
    branches.addAll(withValuesOfRoles(from, to, predicate, properties));
    for (Role role : List.of(schema.type(), schema.type().inverse())) {
      if (hasEntailedClasses(role) && !propertiesAbove(role).isEmpty()) {
        branches.addAll(
            withEach(direct(from, List.of(role), to, true), predicate, propertiesAbove(role)));
      }
    }
    for (Term property : schema.transitive()) {
      for (Role role : List.of(Role.of(property), Role.of(property).inverse())) {
        if (!propertiesAbove(role).isEmpty()) {
          // The pattern reads every predicate anyway, and has a walk for each transitive one.
          List<Algebra> walk = closure(from, schema.roles().below(role), to, true, 1);
          branches.addAll(withEach(walk, predicate, propertiesAbove(role)));
        }
      }
    }
    return branches;
  }

  /** The predicates that each of a role's triples has. */
  private List<Term> propertiesAbove(Role role) {
    symbols.budget().checkTime();
    return schema.roles().above(List.of(role)).stream()
        .filter(it -> !it.inverted() && it.property().kind() == TermKind.IRI)
        .map(Role::property)
        .toList();
  }

  /**
   * The stored triples of some roles, each joined with the values that its role gives a variable.
   */
  private List<Algebra> withValuesOfRoles(
      Operand from, Operand to, Operand.Variable variable, SortedMap<Role, List<Term>> values) {
    List<Algebra> branches = new ArrayList<>();
    for (boolean inverted : List.of(false, true)) {
      SortedMap<Role, List<Term>> own = new TreeMap<>(values);
      own.entrySet().removeIf(it -> it.getKey().inverted() != inverted || it.getValue().isEmpty());
      if (own.size() <= MOST_SEPARATE) {
        own.forEach(
            (role, terms) ->
                branches.addAll(withEach(direct(from, List.of(role), to, false), variable, terms)));
        continue;
      }
      List<Term> cells = new ArrayList<>();
      own.forEach((role, terms) -> terms.forEach(it -> cells.addAll(List.of(role.property(), it))));
      Operand.Variable property = symbols.variable();
      List<Algebra> triples = stored.of(inverted ? to : from, property, inverted ? from : to);
      branches.addAll(
          joinedTo(
              fromNoLiteral(from, List.copyOf(own.keySet()), triples),
              symbols.table(cells, property, variable)));
    }
    return branches;
  }

  /** A deep hierarchy has many such lists, which together grow with the square of its depth. */
  private <T> List<T> charged(List<T> members) {
    symbols.budget().charge((long) BYTES_PER_MEMBER * members.size());
    return members;
  }

  /** Joins a variable's values to each branch. */
  private List<Algebra> withEach(
      List<Algebra> branches, Operand.Variable variable, List<Term> values) {
    return branches.isEmpty() ? branches : joinedTo(branches, symbols.oneOf(variable, values));
  }

  private static List<Algebra> joinedTo(List<Algebra> branches, Algebra rows) {
    return branches.stream().map(branch -> Algebras.join(List.of(branch, rows))).toList();
  }
}
