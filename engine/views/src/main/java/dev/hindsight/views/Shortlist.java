package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.VariableLimit;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.Magnitude;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Leaves out groups that the HAVING, ORDER BY and LIMIT above them would surely drop. It goes by
 * magnitudes, and the query still applies all three to what is left.
 */
final class Shortlist {
  private record Having(int column, Evaluator bound, boolean lower) {}

  private final int keys;
  private final List<Having> having = new ArrayList<>();

  /** The column that the rows are first ordered by, if only the first few are needed. */
  private int ordered = -1;

  private boolean descending;
  private int needed;

  /** For a group, given the operators above it from the nearest on. */
  Shortlist(Algebra.Group group, List<Algebra> above) {
    keys = group.keys().size();
    List<Integer> slots = Grouping.outputs(group.keys(), group.aggregates());
    Map<Integer, Integer> columns = new HashMap<>();
    slots.forEach(slot -> columns.put(slot, slots.indexOf(slot)));
    boolean understood = true;
    int at = 0;
    for (; at < above.size(); at++) {
      if (above.get(at) instanceof Algebra.Extend(_, int slot, var value)) {
        if (value instanceof Operand.Variable(int same) && columns.containsKey(same)) {
          columns.put(slot, columns.get(same));
        }
      } else if (above.get(at) instanceof Algebra.Filter(_, var conditions)) {
        for (Expression condition : conditions) {
          VariableLimit limit = VariableLimit.of(condition);
          if (limit != null && columns.containsKey(limit.slot())) {
            having.add(
                new Having(
                    columns.get(limit.slot()), Evaluator.compile(limit.bound()), limit.lower()));
          } else {
            understood = false;
          }
        }
      } else if (!(above.get(at) instanceof Algebra.Project)) {
        break;
      }
    }
    if (understood
        && at + 2 < above.size()
        && above.get(at) instanceof Algebra.Order(_, var order)
        && above.get(at + 2) instanceof Algebra.Window window
        && Ranking.rowsNeededBy(window) > 0
        && order.getFirst().value() instanceof Operand.Variable(int slot)) {
      ordered = columns.getOrDefault(slot, -1);
      descending = order.getFirst().descending();
      needed = Ranking.rowsNeededBy(window);
    }
  }

  /** The live subgroups that may be in the answer. */
  int[] of(Subgroups subgroups, Constants constants, Dictionary dictionary) {
    double[] bounds = new double[having.size()];
    for (int i = 0; i < bounds.length; i++) {
      Magnitude bound = constants.magnitude(having.get(i).bound);
      bounds[i] = bound.scale() == Magnitude.NUMBERS ? bound.value() : Double.NaN;
    }
    // The best ranks of the subgroups that surely pass, ascending. No subgroup below the first is
    // needed.
    double[] best = new double[ordered < 0 ? 1 : needed];
    Arrays.fill(best, Double.NEGATIVE_INFINITY);
    double least = Double.NEGATIVE_INFINITY;
    int[] chosen = new int[16];
    int count = 0;
    for (int subgroup = 0; subgroup < subgroups.size(); subgroup++) {
      double rank = rank(subgroups, subgroup, dictionary);
      if (rank < least || !subgroups.isLive(subgroup)) {
        continue;
      }
      int verdict = verdict(subgroups, subgroup, bounds, dictionary);
      if (verdict >= 0) {
        chosen = count == chosen.length ? Arrays.copyOf(chosen, 2 * count) : chosen;
        chosen[count++] = subgroup;
      }
      if (verdict > 0 && rank > best[0]) {
        int at = 0;
        for (; at + 1 < best.length && best[at + 1] < rank; at++) {
          best[at] = best[at + 1];
        }
        best[at] = rank;
        least = best[0] - Magnitude.slack(Magnitude.NUMBERS, best[0]);
      }
    }
    int kept = 0;
    for (int at = 0; at < count; at++) {
      if (!(rank(subgroups, chosen[at], dictionary) < least)) {
        chosen[kept++] = chosen[at];
      }
    }
    return Arrays.copyOf(chosen, kept);
  }

  /** Higher comes first. NaN if it is not known. */
  private double rank(Subgroups subgroups, int subgroup, Dictionary dictionary) {
    return ordered < 0
        ? Double.NaN
        : (descending ? 1 : -1) * number(subgroups, subgroup, ordered, dictionary);
  }

  /** Positive if the subgroup surely passes, negative if it surely fails. */
  private int verdict(Subgroups subgroups, int subgroup, double[] bounds, Dictionary dictionary) {
    int verdict = 1;
    for (int i = 0; i < bounds.length; i++) {
      Having test = having.get(i);
      double margin =
          (number(subgroups, subgroup, test.column, dictionary) - bounds[i])
              * (test.lower ? 1 : -1);
      double slack = Magnitude.slack(Magnitude.NUMBERS, bounds[i]);
      verdict = Math.min(verdict, margin > slack ? 1 : margin < -slack ? -1 : 0);
    }
    return verdict;
  }

  private double number(Subgroups subgroups, int subgroup, int column, Dictionary dictionary) {
    return column < keys
        ? dictionary.number(subgroups.key(subgroup, column))
        : subgroups.column(column - keys).number(subgroup);
  }
}
