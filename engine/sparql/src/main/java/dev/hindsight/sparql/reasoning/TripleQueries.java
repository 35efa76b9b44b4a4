package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Canonical;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Budget;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Makes the queries that read schemas and links. A row is a subject, a predicate and an object. */
final class TripleQueries {
  /** Up to so many, a pattern each tells a watch exactly which writes matter. */
  private static final int MOST_TYPE_PATTERNS = 1024;

  private TripleQueries() {}

  /** For the triples that have one of some predicates, or give one of some classes by a role. */
  static Canonical of(List<Term> predicates, List<Role> typing, List<Term> classes) {
    Symbols symbols = new Symbols(0, new Term[0], Budget.UNLIMITED);
    Operand.Variable subject = symbols.variable();
    Operand.Variable predicate = symbols.variable();
    Operand.Variable object = symbols.variable();
    List<Algebra> branches = new ArrayList<>();
    for (Term each : predicates) {
      Operand named = new Operand.Constant(each);
      branches.add(
          new Algebra.Extend(new Algebra.Triple(subject, named, object), predicate.slot(), named));
    }
    for (Role role : typing) {
      Operand type = new Operand.Constant(role.property());
      Operand.Variable ofClass = role.inverted() ? subject : object;
      Function<Operand, Algebra> members =
          named ->
              new Algebra.Extend(
                  role.inverted()
                      ? new Algebra.Triple(named, type, object)
                      : new Algebra.Triple(subject, type, named),
                  predicate.slot(),
                  type);
      if ((long) typing.size() * classes.size() > MOST_TYPE_PATTERNS) {
        branches.add(
            Algebras.join(List.of(members.apply(ofClass), symbols.oneOf(ofClass, classes))));
        continue;
      }
      for (Term each : classes) {
        Operand named = symbols.parameter(each);
        branches.add(new Algebra.Extend(members.apply(named), ofClass.slot(), named));
      }
    }
    List<Integer> outputs = List.of(subject.slot(), predicate.slot(), object.slot());
    return Canonical.of(
        new Algebra.Project(Algebras.union(branches), outputs),
        outputs,
        List.of(),
        symbols.parameters());
  }
}
