package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.functions.EqualValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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
 * term.
 */
final class FilterSeeds {
  private final Names names;

  FilterSeeds(Names names) {
    this.names = names;
  }

  /** Takes out of the conditions each long list that it has made needless. */
  Algebra seed(Algebra input, List<Expression> conditions) {
    Algebra result = input;
    for (Iterator<Expression> each = conditions.iterator(); each.hasNext(); ) {
      Expression condition = each.next();
      Set<Operand.Variable> variables = new HashSet<>();
      Set<Operand.Parameter> constants = new LinkedHashSet<>();
      if (lists(condition, variables, constants) && variables.size() == 1) {
        Operand.Variable variable = variables.iterator().next();
        if (alwaysBinds(result, variable) && (constants.size() == 1 || !isAnchored(input))) {
          result = joinedDeeply(result, variable, table(variable, List.copyOf(constants)));
          // A short list stays a filter too, for plans that reach the variable another way.
          if (constants.size() > Patterns.MAX_EXACT_ROWS) {
            each.remove();
          }
        }
      }
    }
    return result;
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

  /** Whether the condition only asks if variables are among constants. It collects both. */
  private boolean lists(
      Expression condition, Set<Operand.Variable> variables, Set<Operand.Parameter> constants) {
    if (!(condition instanceof Expression.Call(String function, List<Expression> arguments))) {
      return false;
    }
    if (function.equals("||")) {
      return arguments.stream().allMatch(argument -> lists(argument, variables, constants));
    }
    if (!Set.of("=", "sameterm", "in").contains(function) || arguments.size() < 2) {
      return false;
    }
    boolean flipped = arguments.size() == 2 && arguments.getLast() instanceof Operand.Variable;
    List<Expression> operands = flipped ? arguments.reversed() : arguments;
    if (!(operands.getFirst() instanceof Operand.Variable variable)) {
      return false;
    }
    variables.add(variable);
    for (Expression operand : operands.subList(1, operands.size())) {
      if (!(operand instanceof Operand.Parameter constant)
          || !(function.equals("sameterm")
              || EqualValues.equalsOnlyItself(names.parameters().get(constant.index())))) {
        return false;
      }
      constants.add(constant);
    }
    return true;
  }

  /** A list beside a constant that a plan can start from is nearly always a mere filter. */
  private static boolean isAnchored(Algebra pattern) {
    return switch (pattern) {
      case Algebra.Triple it ->
          it.subject() instanceof Operand.Parameter
              || (it.object() instanceof Operand.Parameter
                  && !it.predicate().equals(new Operand.Constant(Lexer.RDF_TYPE)));
      case Algebra.Join it -> it.inputs().stream().anyMatch(FilterSeeds::isAnchored);
      case Algebra.LeftJoin it -> isAnchored(it.left());
      default -> false;
    };
  }

  static boolean alwaysBinds(Algebra pattern, Operand.Variable variable) {
    return switch (pattern) {
      case Algebra.Triple it ->
          List.of(it.subject(), it.predicate(), it.object()).contains(variable);
      case Algebra.Closure it -> it.subject().equals(variable) || it.object().equals(variable);
      case Algebra.Join it -> it.inputs().stream().anyMatch(input -> alwaysBinds(input, variable));
      case Algebra.Union it -> it.inputs().stream().allMatch(input -> alwaysBinds(input, variable));
      case Algebra.Graph it -> it.name().equals(variable) || alwaysBinds(it.input(), variable);
      case Algebra.LeftJoin it -> alwaysBinds(it.left(), variable);
      case Algebra.Minus it -> alwaysBinds(it.left(), variable);
      case Algebra.Filter it -> alwaysBinds(it.input(), variable);
      case Algebra.Extend it -> alwaysBinds(it.input(), variable);
      case Algebra.Distinct it -> alwaysBinds(it.input(), variable);
      case Algebra.Order it -> alwaysBinds(it.input(), variable);
      case Algebra.Project it ->
          it.slots().contains(variable.slot()) && alwaysBinds(it.input(), variable);
      case Algebra.Group it ->
          it.keys().contains(variable.slot()) && alwaysBinds(it.input(), variable);
      default -> false;
    };
  }

  /** Joins the values below any OPTIONAL, MINUS and BIND, next to what binds the variable. */
  private static Algebra joinedDeeply(Algebra pattern, Operand.Variable variable, Algebra values) {
    return switch (pattern) {
      case Algebra.LeftJoin it ->
          new Algebra.LeftJoin(
              joinedDeeply(it.left(), variable, values), it.right(), it.conditions());
      case Algebra.Minus it ->
          new Algebra.Minus(joinedDeeply(it.left(), variable, values), it.right());
      case Algebra.Extend it ->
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
