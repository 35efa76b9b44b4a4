package dev.hindsight.sparql;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.functions.LanguageTags;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Tells which variables hold a language tag, so that comparisons with them may ignore case. */
final class TagVariables {
  private TagVariables() {}

  /** Whether LANG, and nothing else, can bind a slot in the solutions of some patterns. */
  static boolean holdsTag(int slot, Collection<Algebra> patterns) {
    List<Algebra> binders = patterns.stream().flatMap(each -> binders(slot, each)).toList();
    return !binders.isEmpty()
        && binders.stream()
            .allMatch(it -> it instanceof Algebra.Extend bind && LanguageTags.isTag(bind.value()));
  }

  private static Stream<Algebra> binders(int slot, Algebra pattern) {
    Operand.Variable variable = new Operand.Variable(slot);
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
    return Stream.concat(
        binds ? Stream.of(pattern) : Stream.empty(),
        operands.stream().flatMap(operand -> binders(slot, operand)));
  }
}
