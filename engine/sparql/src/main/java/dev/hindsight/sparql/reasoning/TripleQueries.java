package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Canonical;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;

/** Makes the queries that read schemas and links. A row is a subject, a predicate and an object. */
final class TripleQueries {
  private TripleQueries() {}

  /** For the triples that have one of some predicates, or that give one of some classes. */
  static Canonical of(List<Term> predicates, List<Term> classes) {
    Symbols symbols = new Symbols(0, new Term[0]);
    Operand.Variable subject = symbols.variable();
    Operand.Variable predicate = symbols.variable();
    Operand.Variable object = symbols.variable();
    List<Algebra> branches = new ArrayList<>();
    for (Term each : predicates) {
      Operand named = new Operand.Constant(each);
      branches.add(
          new Algebra.Extend(new Algebra.Triple(subject, named, object), predicate.slot(), named));
    }
    Operand type = new Operand.Constant(Vocabulary.TYPE);
    for (Term each : classes) {
      Operand named = symbols.parameter(each);
      Algebra members = new Algebra.Triple(subject, type, named);
      branches.add(
          new Algebra.Extend(
              new Algebra.Extend(members, predicate.slot(), type), object.slot(), named));
    }
    List<Integer> outputs = List.of(subject.slot(), predicate.slot(), object.slot());
    return Canonical.of(
        new Algebra.Project(Algebras.union(branches), outputs),
        outputs,
        List.of(),
        symbols.parameters());
  }
}
