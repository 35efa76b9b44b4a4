package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one subquery is kept, given which of its shape's parameters have been seen to vary.
 *
 * @param input the form's input for some values of the anchor, each row after its partition's key
 * @param lifted the parameters whose values are a partition's key
 * @param lists for a lifted parameter that stands for each term of a VALUES in turn, those terms
 * @param fixed the parameters that vary and are neither lifted nor only tested: each value of them
 *     has a view of its own
 * @param tested the parameters of the residual filters
 * @param narrowing the same if a partition may lack the rows that pass them, and otherwise none. A
 *     narrow partition has only such rows, and their values at the end of its key
 * @param columns the variables of the rows that it gives
 * @param over puts a table of those rows in the subquery's place
 */
record Definition(
    Subquery subquery,
    Form form,
    Anchor anchor,
    SeededQuery input,
    List<Integer> lifted,
    Map<Integer, List<Operand>> lists,
    List<Integer> fixed,
    List<Integer> tested,
    List<Integer> narrowing,
    List<Integer> columns,
    UnaryOperator<Algebra> over) {

  /** The keys of the partitions that a query reads, with repeats. */
  List<List<Term>> keys(Term[] parameters) {
    List<List<Term>> keys = List.of(List.of());
    for (int parameter : lifted) {
      List<Operand> choices = lists.get(parameter);
      List<List<Term>> longer = new ArrayList<>();
      for (List<Term> key : keys) {
        for (Operand choice :
            choices == null ? List.of(new Operand.Parameter(parameter)) : choices) {
          List<Term> one = new ArrayList<>(key);
          one.add(
              choice instanceof Operand.Constant(Term term)
                  ? term
                  : parameters[((Operand.Parameter) choice).index()]);
          longer.add(one);
        }
      }
      keys = longer;
    }
    return keys;
  }

  List<Term> fixedValues(Term[] parameters) {
    return fixed.isEmpty() ? List.of() : fixed.stream().map(index -> parameters[index]).toList();
  }

  /** The key of the narrow partition that a query may read, if there can be one. */
  @Nullable List<List<Term>> narrowKeys(Term[] parameters) {
    return narrowing.isEmpty()
        ? null
        : List.of(
            Stream.concat(lifted.stream(), narrowing.stream())
                .map(index -> parameters[index])
                .toList());
  }
}
