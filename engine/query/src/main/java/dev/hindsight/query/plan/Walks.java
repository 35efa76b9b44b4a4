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

  /** The variable that an item starts from, if it is a transitive walk. */
  static Slots start(Item item, Choices.Method method) {
    return item.operation() instanceof Operation.Walk walk && walk.closure().transitive()
        ? Slots.of(oriented(walk, method).subject()).minus(walk.graph())
        : Slots.NONE;
  }

  /** The variable that an item leads to, if it is a walk that can as well bind it as test it. */
  static Slots end(Item item, Choices.Method method) {
    if (!(item.operation() instanceof Operation.Walk walk) || !walk.graph().isEmpty()) {
      return Slots.NONE;
    }
    Algebra.Closure path = oriented(walk, method);
    return Slots.of(path.object()).minus(Slots.of(path.subject())).minus(item.needs());
  }

  /** Whether one end of a walk is a variable that only that end binds, and that is not read. */
  static boolean isLoose(Operation.Walk walk, Operand end, Bound bound, Slots live) {
    return end instanceof Operand.Variable
        && !walk.closure().subject().equals(walk.closure().object())
        && !walk.graph().has(end)
        && !bound.possible().has(end)
        && !live.has(end);
  }

  /** Whether a step is plain enough to be {@linkplain #reordered taken from its other end}. */
  static boolean canTurn(Block step) {
    return step.items().stream()
        .allMatch(
            item ->
                item.operation() instanceof Pattern
                    || item.isEager()
                    || (item.operation() instanceof Operation.Union(var branches)
                        && branches.stream().allMatch(Walks::canTurn)));
  }

  /** The moves of such a step, each as soon as it can be joined to what is bound. */
  static List<Choices.Move> reordered(Block step, List<Choices.Move> planned, Bound entry) {
    List<Choices.Move> waiting = new ArrayList<>(planned);
    List<Choices.Move> moves = new ArrayList<>();
    Slots placed = Slots.NONE;
    Slots bound = entry.certain();
    while (!waiting.isEmpty()) {
      int next = 0;
      for (int at = waiting.size() - 1; at >= 0; at--) {
        Item item = step.item(waiting.get(at));
        next = item.canRun(placed, bound) && item.variables().mentioned().meets(bound) ? at : next;
      }
      Choices.Move move = waiting.remove(next);
      moves.add(move.withAllKeys());
      placed = placed.with(move.position());
      bound = bound.plus(step.item(move).variables().certain());
    }
    return moves;
  }

  static boolean isBound(Operand end, Slots certain) {
    return !(end instanceof Operand.Variable) || certain.has(end);
  }
}
