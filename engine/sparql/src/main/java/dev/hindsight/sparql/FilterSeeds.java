package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.functions.EqualValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives the optimizer a way to look up the values that a filter would otherwise scan for.
 *
 * <pre>
 * filter ?x in ($1, $2)        filter ?x in ($1, $2)
 *   ?x :p ?y              =>     join
 *                                  values ?x {$1 $2}
 *                                  ?x :p ?y
 * </pre>
 *
 * <p>It holds only if the pattern always binds the variable, and each constant equals no other
 * term. For {@code STR(?x)} it must bind the variable where no literal can stand.
 */
final class FilterSeeds {
  private final Names names;

  FilterSeeds(Names names) {
    this.names = names;
  }

  /**
   * The constants that a condition allows a variable.
   *
   * @param spelled whether they are the texts of its IRIs, as STR gives them
   */
  record Choice(Operand.Variable variable, boolean spelled, Set<Operand.Parameter> constants) {
    boolean testsSameAs(Choice other) {
      return variable.equals(other.variable) && spelled == other.spelled;
    }
  }

  /** Takes out of the conditions each one that it has made needless. */
  Algebra seed(Algebra input, List<Expression> conditions) {
    return seedAndSplit(input, conditions, _ -> true);
  }

  /** As {@link #seed} for the right side of an OPTIONAL, whose conditions also see the left. */
  Algebra seedOptional(Algebra right, List<Expression> conditions) {
    return seedAndSplit(
        right,
        conditions,
        test -> test.slots().allMatch(slot -> alwaysBinds(right, new Operand.Variable(slot))));
  }

  private Algebra seedAndSplit(
      Algebra input, List<Expression> conditions, Predicate<Expression> readsOnlyOwn) {
    return new Disjunctions(this)
        .split(seed(input, conditions, isAnchored(input)), conditions, readsOnlyOwn);
  }

  /** Of an {@code anchored} pattern, only single constants are looked up. */
  Algebra seed(Algebra input, List<Expression> conditions, boolean anchored) {
    Algebra result = input;
    for (Iterator<Expression> each = conditions.iterator(); each.hasNext(); ) {
      Choice choice = choiceOf(each.next(), result);
      if (choice != null && (choice.constants.size() == 1 || !anchored)) {
        result = joinedDeeply(result, choice.variable, values(choice));
        // A short list stays a filter too, for plans that reach the variable another way.
        if (choice.constants.size() > Patterns.MAX_EXACT_ROWS && !choice.spelled) {
          each.remove();
        }
      }
    }
    return result;
  }

  /** Each term that the choice allows, once. */
  private Algebra values(Choice choice) {
    List<Operand.Parameter> constants = List.copyOf(choice.constants);
    if (!choice.spelled) {
      Algebra rows = table(choice.variable, constants);
      return names.isMerging() && constants.size() > 1
          ? new Algebra.Distinct(new Algebra.Project(rows, List.of(choice.variable.slot())))
          : rows;
    }
    Operand.Variable text = new Operand.Variable(names.freshSlot());
    Expression spelling = new Expression.Call("str", List.of(choice.variable));
    return new Algebra.Filter(
        new Algebra.Extend(
            table(text, constants),
            choice.variable.slot(),
            new Expression.Call("iri", List.of(text))),
        List.of(new Expression.Call("sameterm", List.of(spelling, text))));
  }

  private Algebra table(Operand.Variable variable, List<Operand.Parameter> constants) {
    List<Integer> slots = List.of(variable.slot());
    return constants.size() > Patterns.MAX_UNPACKED_ROWS
        ? new Patterns(names)
            .packed(
                slots,
                constants.size(),
                (row, _) -> names.parameters().get(constants.get(row).index()))
        : new Algebra.Values(slots, constants.stream().map(List::<Operand>of).toList());
  }

  /** Null unless the condition only asks if one variable of the pattern is among constants. */
  @Nullable Choice choiceOf(Expression condition, Algebra pattern) {
    if (!(condition instanceof Expression.Call(String function, List<Expression> arguments))) {
      return null;
    }
    if (function.equals("||")) {
      Choice all = choiceOf(arguments.getFirst(), pattern);
      for (int at = 1; all != null && at < arguments.size(); at++) {
        Choice next = choiceOf(arguments.get(at), pattern);
        if (next == null || !next.testsSameAs(all)) {
          return null;
        }
        all.constants.addAll(next.constants);
      }
      return all;
    }
    if (!Set.of("=", "sameterm", "in").contains(function) || arguments.size() < 2) {
      return null;
    }
    boolean flipped = arguments.size() == 2 && arguments.getFirst() instanceof Operand.Parameter;
    List<Expression> operands = flipped ? arguments.reversed() : arguments;
    Set<Operand.Parameter> constants = new LinkedHashSet<>();
    for (Expression operand : operands.subList(1, operands.size())) {
      if (!(operand instanceof Operand.Parameter constant)
          || !(function.equals("sameterm")
              || EqualValues.equalsOnlyItself(names.parameters().get(constant.index())))) {
        return null;
      }
      constants.add(constant);
    }
    Expression tested = operands.getFirst();
    if (tested instanceof Operand.Variable variable && alwaysBinds(pattern, variable)) {
      return new Choice(variable, false, constants);
    }
    Operand.Variable iri = spelledIn(definitionOf(tested, pattern), pattern);
    return iri == null ? null : new Choice(iri, true, constants);
  }

  /** The variable in {@code STR(?x)}, if the pattern always binds it, and never to a literal. */
  static Operand.@Nullable Variable spelledIn(Expression value, Algebra pattern) {
    return value instanceof Expression.Call(String function, List<Expression> inner)
            && function.equals("str")
            && inner.getFirst() instanceof Operand.Variable variable
            && alwaysBinds(pattern, variable, false)
        ? variable
        : null;
  }

  /** What one of a pattern's last BINDs gives a variable, or else the expression itself. */
  private static Expression definitionOf(Expression value, Algebra pattern) {
    for (Algebra rest = pattern;
        rest instanceof Algebra.Extend(var input, int slot, var definition);
        rest = input) {
      if (value.equals(new Operand.Variable(slot))) {
        return spelledIn(definition, input) == null ? value : definition;
      }
    }
    return value;
  }

  /** A list beside a constant that a plan can start from is nearly always a mere filter. */
  private static boolean isAnchored(Algebra pattern) {
    return switch (pattern) {
      case Algebra.Triple it -> hasStart(it);
      case Algebra.Join it -> it.inputs().stream().anyMatch(FilterSeeds::isAnchored);
      case Algebra.LeftJoin it -> isAnchored(it.left());
      default -> false;
    };
  }

  /** Whether it has a constant to start from, other than a class. */
  static boolean hasStart(Algebra.Triple triple) {
    return triple.subject() instanceof Operand.Parameter
        || (triple.object() instanceof Operand.Parameter
            && !triple.predicate().equals(new Operand.Constant(Lexer.RDF_TYPE)));
  }

  static boolean alwaysBinds(Algebra pattern, Operand.Variable variable) {
    return alwaysBinds(pattern, variable, true);
  }

  /** Unless {@code anywhere}, only the places count where no literal can stand. */
  private static boolean alwaysBinds(Algebra pattern, Operand.Variable variable, boolean anywhere) {
    Predicate<Algebra> binds = input -> alwaysBinds(input, variable, anywhere);
    return switch (pattern) {
      case Algebra.Triple it ->
          it.subject().equals(variable)
              || it.predicate().equals(variable)
              || (anywhere && it.object().equals(variable));
      case Algebra.Closure it ->
          anywhere && (it.subject().equals(variable) || it.object().equals(variable));
      case Algebra.Join it -> it.inputs().stream().anyMatch(binds);
      case Algebra.Union it -> it.inputs().stream().allMatch(binds);
      case Algebra.Graph it -> it.name().equals(variable) || binds.test(it.input());
      case Algebra.Extend(var input, int slot, Operand.Variable source)
          when slot == variable.slot() ->
          alwaysBinds(input, source, anywhere);
      case Algebra.LeftJoin _,
          Algebra.Minus _,
          Algebra.Lateral _,
          Algebra.Filter _,
          Algebra.Extend _,
          Algebra.Distinct _,
          Algebra.Order _ ->
          alwaysBinds(pattern.operands().getFirst(), variable, anywhere);
      case Algebra.Project it -> it.slots().contains(variable.slot()) && binds.test(it.input());
      case Algebra.Group it -> it.keys().contains(variable.slot()) && binds.test(it.input());
      default -> false;
    };
  }

  /** Joins the values below any OPTIONAL, MINUS and BIND, next to what binds the variable. */
  private static Algebra joinedDeeply(Algebra pattern, Operand.Variable variable, Algebra values) {
    return switch (pattern) {
      case Algebra.LeftJoin it ->
          new Algebra.LeftJoin(
              joinedDeeply(it.left(), variable, values), it.right(), it.conditions());
      case Algebra.Lateral it ->
          new Algebra.Lateral(joinedDeeply(it.left(), variable, values), it.right());
      case Algebra.Minus it ->
          new Algebra.Minus(joinedDeeply(it.left(), variable, values), it.right());
      case Algebra.Extend it when it.slot() != variable.slot() ->
          new Algebra.Extend(joinedDeeply(it.input(), variable, values), it.slot(), it.value());
      case Algebra.Join it -> {
        List<Algebra> inputs = new ArrayList<>(it.inputs());
        inputs.sort(Comparator.comparing(input -> !(input instanceof Algebra.Triple)));
        int binder = 0;
        while (!alwaysBinds(inputs.get(binder), variable)) {
          binder++;
        }
        inputs.set(binder, joinedDeeply(inputs.get(binder), variable, values));
        yield Patterns.join(inputs);
      }
      default -> Patterns.join(List.of(values, pattern));
    };
  }
}
