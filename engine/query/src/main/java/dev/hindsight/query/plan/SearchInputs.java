package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the variables that the searches in some algebra must be given from outside it: the given
 * ends of paths, and words to find, that nothing beside them may bind.
 */
final class SearchInputs {
  /**
   * What one search lacks.
   *
   * @param inputs its words, or its ends from the source on
   * @param canRun whether it has an end without them
   */
  private record Lack(List<Integer> inputs, boolean canRun) {
    Lack given(Slots offered) {
      List<Integer> rest = inputs.stream().filter(slot -> !offered.has(slot)).toList();
      return new Lack(rest, canRun || rest.size() < inputs.size());
    }

    Lack among(Slots visible) {
      return new Lack(inputs.stream().filter(visible::has).toList(), canRun);
    }

    /** A LIMIT would count anew for each value, so it lets in only what the search must have. */
    Lack throughLimit() {
      return new Lack(inputs.stream().limit(canRun ? 0 : 1).toList(), canRun);
    }
  }

  private final Variables.Analysis analysis;
  private final IdentityHashMap<Algebra, List<Lack>> known = new IdentityHashMap<>();

  SearchInputs(Variables.Analysis analysis) {
    this.analysis = analysis;
  }

  Slots of(Algebra algebra) {
    return Slots.of(lacks(algebra).stream().flatMap(lack -> lack.inputs.stream()).toList());
  }

  private List<Lack> lacks(Algebra algebra) {
    Slots endpoints = analysis.of(algebra).endpoints();
    if (endpoints.isEmpty()) {
      return List.of();
    }
    List<Lack> lacks = known.get(algebra);
    if (lacks == null) {
      lacks = derive(algebra).map(lack -> lack.among(endpoints)).distinct().toList();
      known.put(algebra, lacks);
    }
    return lacks;
  }

  private Stream<Lack> derive(Algebra algebra) {
    return switch (algebra) {
      case Algebra.ForEach each -> Stream.of(new Lack(List.of(each.slot()), false));
      case Algebra.PathSearch search -> Stream.of(lackOf(search));
      case Algebra.Window window -> lacks(window.input()).stream().map(Lack::throughLimit);
      case Algebra.Join join -> inside(join, join.inputs());
      case Algebra.Union union -> inside(union, List.of());
      default -> inside(algebra, algebra.operands().stream().limit(1).toList());
    };
  }

  private static Lack lackOf(Algebra.PathSearch search) {
    List<Operand> given = new ArrayList<>();
    if (search.query().givenSource()) {
      given.add(search.source());
    }
    if (search.query().givenDestination()) {
      given.add(search.destination());
    }
    List<Integer> slots = given.stream().flatMapToInt(Expression::slots).boxed().toList();
    return new Lack(slots, slots.size() < given.size());
  }

  /** What the parts of some algebra still lack, once some of them have given their values. */
  private Stream<Lack> inside(Algebra algebra, List<Algebra> binders) {
    Slots offered =
        binders.stream()
            .map(binder -> analysis.of(binder).possible().minus(of(binder)))
            .reduce(Slots.NONE, Slots::plus);
    return Stream.concat(
            algebra.operands().stream(),
            algebra.expressions().stream().flatMap(Expression::patterns))
        .flatMap(part -> lacks(part).stream())
        .map(lack -> lack.given(offered));
  }
}
