package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import java.util.ArrayList;
import java.util.List;

/** The directions in which a path's closure can be walked. */
final class Walks {
  private Walks() {}

  static boolean hasBoundEnd(Operation.Walk walk, Slots certain) {
    return isBound(walk.closure().subject(), certain) || isBound(walk.closure().object(), certain);
  }

  /** From each end that is bound; from everywhere if neither is. */
  static List<Choices.Method> methods(Operation.Walk walk, Slots certain) {
    List<Choices.Method> methods = new ArrayList<>(2);
    if (isBound(walk.closure().subject(), certain)) {
      methods.add(Choices.Method.BIND_SUBJECT);
    }
    if (isBound(walk.closure().object(), certain)) {
      methods.add(Choices.Method.BIND_OBJECT);
    }
    return methods.isEmpty() ? List.of(Choices.Method.FETCH) : methods;
  }

  /** The closure as it is walked: a backward walk has its ends, and its step's ends, swapped. */
  static Algebra.Closure oriented(Operation.Walk walk, Choices.Method method) {
    Algebra.Closure path = walk.closure();
    return method == Choices.Method.BIND_OBJECT
        ? new Algebra.Closure(
            path.object(),
            path.subject(),
            path.step(),
            path.to(),
            path.from(),
            path.reflexive(),
            path.transitive())
        : path;
  }

  private static boolean isBound(Operand end, Slots certain) {
    return !(end instanceof Operand.Variable) || certain.has(end);
  }
}
