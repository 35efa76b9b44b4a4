package dev.hindsight.sparql;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.functions.LanguageTags;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells which variables hold a language tag, so that comparisons with them may ignore case. */
final class TagVariables {
  private TagVariables() {}

  /**
   * A variable as the argument of a comparison on the solutions of some patterns: marked as a tag
   * in the rows where LANG has bound it.
   */
  static Expression compared(Operand.Variable variable, Collection<Algebra> patterns) {
    List<Binder> all = patterns.stream().flatMap(each -> binders(variable, each, true)).toList();
    List<Binder> ofTags = all.stream().filter(it -> it.witness != null).toList();
    if (ofTags.isEmpty()) {
      return variable;
    }
    List<Expression> arguments = new ArrayList<>(List.of(variable));
    // A subquery gives no witness, so each value that may come from its LANG counts as a tag.
    if (ofTags.size() < all.size() && ofTags.stream().allMatch(Binder::isInScope)) {
      arguments.add(
          new Expression.Call(
              "||", ofTags.stream().<Expression>map(it -> requireNonNull(it.witness)).toList()));
    }
    return new Expression.Call(LanguageTags.MARK, arguments);
  }

  private record Binder(Operand.@Nullable Variable witness, boolean isInScope) {}

  /**
   * Follows a BIND of a tag with that of its witness: a variable that is true where it has bound.
   */
  static Algebra witnessed(Algebra.Extend bind, int witness) {
    return new Algebra.Extend(
        bind, witness, new Expression.Call("bound", List.of(new Operand.Variable(bind.slot()))));
  }

  private static Stream<Binder> binders(
      Operand.Variable variable, Algebra pattern, boolean inScope) {
    int slot = variable.slot();
    if (pattern instanceof Algebra.Extend(Algebra.Extend bind, int witness, _)
        && bind.slot() == slot
        && LanguageTags.isTag(bind.value())) {
      return Stream.of(new Binder(new Operand.Variable(witness), inScope));
    }
    boolean binds =
        switch (pattern) {
          case Algebra.Triple _, Algebra.Closure _ -> FilterSeeds.alwaysBinds(pattern, variable);
          case Algebra.Graph it -> it.name().equals(variable);
          case Algebra.Values it -> it.slots().contains(slot);
          case Algebra.Table it -> it.slots().contains(slot);
          case Algebra.Service it -> it.variables().containsValue(slot);
          case Algebra.Extend it -> it.slot() == slot;
          case Algebra.Group it ->
              it.aggregates().stream().map(Aggregate::slot).toList().contains(slot);
          default -> false;
        };
    List<Algebra> operands =
        pattern instanceof Algebra.Minus it ? List.of(it.left()) : pattern.operands();
    boolean hides = pattern instanceof Algebra.Project || pattern instanceof Algebra.Group;
    return Stream.concat(
        binds ? Stream.of(new Binder(null, inScope)) : Stream.empty(),
        operands.stream().flatMap(operand -> binders(variable, operand, inScope && !hides)));
  }
}
