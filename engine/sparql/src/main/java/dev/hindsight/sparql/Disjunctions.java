package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Volatility;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * OR-expansion: makes a union of a filter's alternatives, where each allows a look-up in a pattern
 * that would otherwise be scanned.
 *
 * <pre>
 * filter ?s = $1 || ?o = $1        union
 *   ?s ?p ?o                 =>      filter ?s = $1
 *                                      ?s ?p ?o
 *                                    filter ?o = $1, and ?s = $1 is not true
 *                                      ?s ?p ?o
 * </pre>
 *
 * <p>A solution passes only the first branch whose alternative is true, so none comes twice.
 */
record Disjunctions(FilterSeeds seeds) {
  private static final int MOST_BRANCHES = 8;

  /** The pattern is copied for each branch, so a larger one is left as it is. */
  private static final int MOST_PARTS = 48;

  /**
   * Splits by at most one of the conditions, and takes out those that its branches test.
   *
   * @param readsOnlyOwn whether a condition has the same outcome in a filter right on the pattern
   */
  Algebra split(Algebra input, List<Expression> conditions, Predicate<Expression> readsOnlyOwn) {
    if (conditions.stream().noneMatch(condition -> operandsOf("||", condition).size() > 1)
        || !canCopy(input)) {
      return input;
    }
    JoinGraph joins = new JoinGraph(input);
    List<Expression> movable =
        conditions.stream()
            .filter(it -> it.isDeterministic() && !it.hasExists() && readsOnlyOwn.test(it))
            .toList();
    for (Expression condition : movable) {
      List<Expression> alternatives = alternativesOf(condition, input);
      if (alternatives.size() > 1
          && alternatives.stream().allMatch(each -> sparesScan(each, input, joins))) {
        conditions.removeAll(movable);
        return union(
            input, alternatives, movable.stream().filter(it -> !it.equals(condition)).toList());
      }
    }
    return input;
  }

  private Algebra union(Algebra input, List<Expression> alternatives, List<Expression> others) {
    List<Algebra> branches = new ArrayList<>();
    List<Expression> common = new ArrayList<>(others);
    for (Expression alternative : alternatives) {
      List<Expression> own = new ArrayList<>(operandsOf("&&", alternative));
      Algebra seeded = seeds.seed(input, own, false);
      own.addAll(common);
      branches.add(own.isEmpty() ? seeded : new Algebra.Filter(seeded, own));
      Expression isTrue =
          new Expression.Call("coalesce", List.of(alternative, new Operand.Constant(Term.FALSE)));
      common.add(new Expression.Call("!", List.of(isTrue)));
    }
    return new Algebra.Union(branches);
  }

  /** Those that list constants for the same variable count as one. */
  private List<Expression> alternativesOf(Expression condition, Algebra input) {
    List<List<Expression>> groups = new ArrayList<>();
    for (Expression next : operandsOf("||", condition)) {
      FilterSeeds.Choice choice = seeds.choiceOf(next, input);
      int at = 0;
      while (at < groups.size() && !areAlike(choice, groups.get(at).getFirst(), input)) {
        at++;
      }
      if (at == MOST_BRANCHES) {
        return List.of(condition);
      } else if (at == groups.size()) {
        groups.add(new ArrayList<>());
      }
      groups.get(at).add(next);
    }
    return groups.stream()
        .map(group -> group.size() == 1 ? group.getFirst() : new Expression.Call("||", group))
        .toList();
  }

  private boolean areAlike(FilterSeeds.@Nullable Choice choice, Expression other, Algebra input) {
    FilterSeeds.Choice theirs = choice == null ? null : seeds.choiceOf(other, input);
    return choice != null && theirs != null && choice.testsSameAs(theirs);
  }

  private boolean sparesScan(Expression alternative, Algebra input, JoinGraph joins) {
    return operandsOf("&&", alternative).stream()
        .anyMatch(
            test -> {
              FilterSeeds.Choice choice = seeds.choiceOf(test, input);
              return choice == null
                  ? links(test, input, joins)
                  : joins.isScanned(choice.variable());
            });
  }

  /** Whether it equates a variable of a scan with a value that is known apart from that scan. */
  private static boolean links(Expression test, Algebra input, JoinGraph joins) {
    if (!(test instanceof Expression.Call(String function, List<Expression> sides))
        || !(function.equals("=") || function.equals("sameterm"))) {
      return false;
    }
    for (int side = 0; side < 2; side++) {
      Operand.Variable sought =
          sides.get(side) instanceof Operand.Variable variable
              ? variable
              : FilterSeeds.spelledIn(sides.get(side), input);
      int[] known = sides.get(1 - side).slots().toArray();
      if (sought != null
          && known.length > 0
          && FilterSeeds.alwaysBinds(input, sought)
          && joins.isScanned(sought)
          && joins.areApart(sought, known)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it is small and cheap, and gives the same solutions each time. */
  private static boolean canCopy(Algebra pattern) {
    List<Algebra> parts = new ArrayList<>(List.of(pattern));
    for (int at = 0; at < parts.size() && parts.size() <= MOST_PARTS; at++) {
      Algebra part = parts.get(at);
      if (part instanceof Algebra.PathSearch
          || part instanceof Algebra.Lateral
          || part instanceof Algebra.ForEach
          || part instanceof Algebra.Group) {
        return false;
      }
      parts.addAll(part.operands());
      part.expressions().stream().flatMap(Expression::patterns).forEach(parts::add);
    }
    return parts.size() <= MOST_PARTS && new Volatility().isRepeatable(pattern);
  }

  private static List<Expression> operandsOf(String operator, Expression condition) {
    return condition instanceof Expression.Call(String function, List<Expression> operands)
            && function.equals(operator)
        ? operands
        : List.of(condition);
  }
}
