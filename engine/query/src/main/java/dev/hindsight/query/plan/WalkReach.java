package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.NamespaceProof.End;
import java.util.List;

/**
 * The namespaces that repeating one predicate can lead to, from one variable to another. Without
 * this, a label at the end of a path would be sought in every store.
 *
 * @param near where in a step's triple it comes from
 */
record WalkReach(int fromSlot, int toSlot, Term predicate, End near) {
  /** Both ways along a closure, or none if its step is more than one predicate. */
  static List<WalkReach> of(Algebra.Closure closure) {
    if (closure.subject() instanceof Operand.Variable(int subject)
        && closure.object() instanceof Operand.Variable(int object)
        && closure.step()
            instanceof
            Algebra.Triple(
                Operand.Variable(int first),
                Operand.Constant(Term predicate),
                Operand.Variable(int second))) {
      boolean forward = first == closure.from() && second == closure.to();
      if (forward || (first == closure.to() && second == closure.from())) {
        End near = forward ? End.SUBJECT : End.OBJECT;
        return List.of(
            new WalkReach(subject, object, predicate, near),
            new WalkReach(object, subject, predicate, other(near)));
      }
    }
    return List.of();
  }

  private static End other(End end) {
    return end == End.SUBJECT ? End.OBJECT : End.SUBJECT;
  }

  /** After any number of steps in some stores, none included. */
  Namespaces from(Namespaces start, Summary summary, long stores) {
    NamespaceProof entered = new NamespaceProof(summary, stores, predicate, near);
    Namespaces reached = start;
    for (long used = 0; entered.stores(reached) != used; ) {
      used = entered.stores(reached);
      reached = reached.union(new NamespaceProof(summary, used, predicate, other(near)).all());
    }
    return reached;
  }
}
