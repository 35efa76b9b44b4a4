package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Rebuilding;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns a parameter into a variable, so that one run gives the solutions for all of its values:
 * those that bind the variable to a term are the solutions for that term.
 */
record Lifting(int parameter, int slot) {
  /** Null if it cannot be done, or the algebra does not use the parameter. */
  @Nullable Algebra of(Algebra algebra) {
    if (!isIn(algebra)) {
      return null;
    }
    return switch (algebra) {
      case Algebra.Triple _ -> Rewriting.substituted(algebra, this::replaced);
      case Algebra.Closure path ->
          isIn(path.step()) ? null : Rewriting.substituted(path, this::replaced);
      case Algebra.Join(var inputs) -> join(inputs);
      case Algebra.Union(var inputs) -> {
        List<Algebra> branches = inputs.stream().map(this::of).filter(Objects::nonNull).toList();
        yield branches.size() == inputs.size() ? new Algebra.Union(branches) : null;
      }
      case Algebra.Minus(_, var right) when isIn(right) -> null;
      case Algebra.LeftJoin(_, var right, _) when isIn(right) && of(right) == null -> null;
      case Algebra.Graph(var name, _) when name.equals(new Operand.Parameter(parameter)) -> null;
      // With no key there is a group even for a value that matches nothing.
      case Algebra.Group group when group.keys().isEmpty() -> null;
      case Algebra.Values _, Algebra.Table _, Algebra.Service _, Algebra.Window _ -> null;
      default -> above(algebra);
    };
  }

  /** An operator whose first operand binds the variable for the rest of it. */
  private @Nullable Algebra above(Algebra algebra) {
    if (of(algebra.operands().getFirst()) == null
        || algebra.expressions().stream()
            .flatMap(Expression::patterns)
            .anyMatch(it -> isIn(it) && hidesVariables(it))) {
      return null;
    }
    Algebra lifted =
        Rebuilding.rebuilt(
            algebra,
            operand -> isIn(operand) ? requireNonNull(of(operand)) : operand,
            value -> Rewriting.substituted(value, this::replaced));
    return switch (lifted) {
      case Algebra.Project(var input, var slots) ->
          new Algebra.Project(input, Rewriting.joined(slots, List.of(slot)));
      case Algebra.Group(var input, var keys, var aggregates) ->
          new Algebra.Group(input, Rewriting.joined(keys, List.of(slot)), aggregates);
      default -> lifted;
    };
  }

  private @Nullable Algebra join(List<Algebra> inputs) {
    List<Algebra> users = inputs.stream().filter(this::isIn).toList();
    List<Algebra> all = new ArrayList<>(inputs.stream().filter(input -> !isIn(input)).toList());
    if (users.size() == 1
        && users.getFirst() instanceof Algebra.Values(var slots, var rows)
        && slots.size() == 1
        && rows.size() == 1) {
      Algebra rest = new Algebra.Join(all);
      return Rewriting.isCertain(slots.getFirst(), rest)
          ? new Algebra.Extend(rest, slot, new Operand.Variable(slots.getFirst()))
          : null;
    }
    users.stream().map(this::of).filter(Objects::nonNull).forEach(all::add);
    return all.size() == inputs.size() ? new Algebra.Join(all) : null;
  }

  /** Whether a variable from outside an EXISTS may mean something else in it than a constant. */
  private static boolean hidesVariables(Algebra pattern) {
    return pattern
        .parts()
        .anyMatch(
            part ->
                part instanceof Algebra.Project
                    || part instanceof Algebra.Minus
                    || part instanceof Algebra.Values
                    || part instanceof Algebra.Table
                    || part instanceof Algebra.Graph
                    || (part instanceof Algebra.Closure path
                        && !Rewriting.parameters(path.step()).isEmpty()));
  }

  private boolean isIn(Algebra algebra) {
    return Rewriting.parameters(algebra).get(parameter);
  }

  private Expression replaced(Expression value) {
    return value.equals(new Operand.Parameter(parameter)) ? new Operand.Variable(slot) : value;
  }
}
