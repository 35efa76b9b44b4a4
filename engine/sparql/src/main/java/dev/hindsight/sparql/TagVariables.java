package dev.hindsight.sparql;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.functions.LanguageTags;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which variables hold a language tag, so that comparisons with them may ignore case.
 *
 * <p>Whatever gives a variable a tag also binds a <em>witness</em>: a hidden variable that is true
 * in the rows where it has. Subqueries and groups pass on a witness of their own.
 */
final class TagVariables {
  /**
   * What is known of a witness.
   *
   * @param always whether it is true wherever the pattern below it binds the variable
   */
  private record Witness(int variable, boolean always) {}

  /** A pattern that binds a variable: to tags if there is a witness, and else to other values. */
  private record Binder(@Nullable Expression witness) {}

  /** These give one of their values. */
  private static final Set<Aggregate.Kind> PICKING =
      Set.of(Aggregate.Kind.SAMPLE, Aggregate.Kind.MIN, Aggregate.Kind.MAX);

  private final Map<Integer, Witness> witnesses = new HashMap<>();
  private final IntSupplier freshSlots;

  TagVariables(IntSupplier freshSlots) {
    this.freshSlots = freshSlots;
  }

  /** A variable in the solutions of some patterns, marked in the rows where it holds a tag. */
  Expression marked(int slot, Collection<Algebra> patterns) {
    Expression variable = new Operand.Variable(slot);
    if (witnesses.values().stream().noneMatch(witness -> witness.variable == slot)) {
      return variable;
    }
    List<Binder> all = patterns.stream().flatMap(each -> binders(slot, each)).toList();
    List<Expression> ofTags = all.stream().flatMap(it -> Stream.ofNullable(it.witness)).toList();
    if (ofTags.isEmpty()) {
      return variable;
    }
    return ofTags.size() == all.size()
        ? call(LanguageTags.MARK, variable)
        : call(LanguageTags.MARK, variable, new Expression.Call("||", ofTags));
  }

  /** Whether a pattern gives a variable tags in some rows, and other values in others. */
  boolean isMixed(int slot, Algebra pattern) {
    return LanguageTags.isTagInSomeRows(marked(slot, List.of(pattern)));
  }

  /** Adds a witness if the value that a pattern has given a variable may be a tag. */
  Algebra witnessed(Algebra pattern, int slot, Expression value) {
    if (!LanguageTags.isTag(value)) {
      return pattern;
    }
    boolean always = !LanguageTags.isTagInSomeRows(value);
    int witness = freshSlots.getAsInt();
    witnesses.put(witness, new Witness(slot, always));
    return new Algebra.Extend(
        pattern,
        witness,
        always ? call("bound", new Operand.Variable(slot)) : LanguageTags.whenTag(List.of(value)));
  }

  /** Adds a witness for a variable that holds a tag where a condition is true. */
  Algebra witnessedIf(Algebra pattern, int slot, Expression condition) {
    return witnessed(pattern, slot, call(LanguageTags.MARK, new Operand.Variable(slot), condition));
  }

  /** A grouping. A key or a picked value is a tag if it is one in any row of its group. */
  Algebra grouped(Algebra input, List<Integer> keys, List<Aggregate> aggregates) {
    List<Aggregate> all = new ArrayList<>(aggregates);
    Map<Integer, Expression> values = new LinkedHashMap<>();
    for (int key : keys) {
      Expression value = marked(key, List.of(input));
      if (LanguageTags.isTagInSomeRows(value)) {
        Expression isTag =
            call(
                "coalesce", LanguageTags.whenTag(List.of(value)), new Operand.Constant(Term.FALSE));
        int any = freshSlots.getAsInt();
        all.add(new Aggregate(any, Aggregate.Kind.MAX, false, false, List.of(isTag), " "));
        value = call(LanguageTags.MARK, new Operand.Variable(key), new Operand.Variable(any));
      }
      values.put(key, value);
    }
    for (Aggregate aggregate : aggregates) {
      if (PICKING.contains(aggregate.kind())) {
        values.put(aggregate.slot(), picked(aggregate, input, all));
      }
    }
    Algebra result = new Algebra.Group(input, keys, all);
    for (Map.Entry<Integer, Expression> key : values.entrySet()) {
      result = witnessed(result, key.getKey(), key.getValue());
    }
    return result;
  }

  /** An aggregate's result, marked if it is a tag. It may add an aggregate that tells. */
  private Expression picked(Aggregate aggregate, Algebra input, List<Aggregate> all) {
    Expression result = new Operand.Variable(aggregate.slot());
    Expression argument = aggregate.arguments().getFirst();
    Expression value =
        argument instanceof Operand.Variable(int slot) ? marked(slot, List.of(input)) : argument;
    if (!LanguageTags.isTagInSomeRows(value)) {
      return LanguageTags.isTag(value) ? call(LanguageTags.MARK, result) : result;
    }
    // The group's tags as a list with spaces, which no tag holds.
    Expression space = new Operand.Constant(Term.string(" "));
    Expression tag =
        call("coalesce", call("if", LanguageTags.whenTag(List.of(value)), argument, space), space);
    int tags = freshSlots.getAsInt();
    all.add(new Aggregate(tags, Aggregate.Kind.GROUP_CONCAT, true, false, List.of(tag), " "));
    Expression isListed =
        call(
            "contains",
            call("concat", space, new Operand.Variable(tags), space),
            call("concat", space, result, space));
    return call(
        LanguageTags.MARK,
        result,
        call("&&", isListed, call("!", call("contains", result, space))));
  }

  private static Expression call(String function, Expression... arguments) {
    return new Expression.Call(function, List.of(arguments));
  }

  private Stream<Binder> binders(int slot, Algebra pattern) {
    if (pattern instanceof Algebra.Extend it
        && witnesses.get(it.slot()) instanceof Witness(int variable, boolean always)
        && variable == slot) {
      Binder ofTags = new Binder(new Operand.Variable(it.slot()));
      return always ? Stream.of(ofTags) : Stream.of(ofTags, new Binder(null));
    }
    Operand.Variable variable = new Operand.Variable(slot);
    boolean binds =
        switch (pattern) {
          case Algebra.Triple _, Algebra.Closure _ -> FilterSeeds.alwaysBinds(pattern, variable);
          case Algebra.PathSearch it -> it.slots().anyMatch(own -> own == slot);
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
        binds ? Stream.of(new Binder(null)) : Stream.empty(),
        operands.stream().flatMap(operand -> binders(slot, operand)));
  }
}
