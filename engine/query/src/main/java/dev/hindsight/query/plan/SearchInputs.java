package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the variables that the searches in some algebra must be given from outside it: the given
 * ends of paths, and words to find, that nothing beside them may bind.
 */
final class SearchInputs {
  private final Variables.Analysis analysis;
  private final IdentityHashMap<Algebra, Slots> known = new IdentityHashMap<>();

  SearchInputs(Variables.Analysis analysis) {
    this.analysis = analysis;
  }

  Slots of(Algebra algebra) {
    Slots endpoints = analysis.of(algebra).endpoints();
    if (endpoints.isEmpty()) {
      return endpoints;
    }
    Slots inputs = known.get(algebra);
    if (inputs == null) {
      inputs = derive(algebra).and(endpoints);
      known.put(algebra, inputs);
    }
    return inputs;
  }

  private Slots derive(Algebra algebra) {
    List<Algebra> operands = algebra.operands();
    List<Algebra> binders =
        switch (algebra) {
          case Algebra.Join _ -> operands;
          case Algebra.Union _ -> List.of();
          default -> operands.stream().limit(1).toList();
        };
    if (algebra instanceof Algebra.PathSearch || algebra instanceof Algebra.ForEach) {
      return analysis.of(algebra).endpoints();
    }
    Slots offered =
        binders.stream()
            .map(binder -> analysis.of(binder).possible().minus(of(binder)))
            .reduce(Slots.NONE, Slots::plus);
    return Stream.concat(
            operands.stream(), algebra.expressions().stream().flatMap(Expression::patterns))
        .map(this::of)
        .reduce(Slots.NONE, Slots::plus)
        .minus(offered);
  }
}
