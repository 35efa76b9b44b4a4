package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which variables a pattern's required parts link, and which of them have a start to go from. */
final class JoinGraph {
  private final List<BitSet> components = new ArrayList<>();
  private final BitSet starts = new BitSet();

  JoinGraph(Algebra pattern) {
    add(pattern);
  }

  private void add(Algebra pattern) {
    switch (pattern) {
      case Algebra.Triple it ->
          link(slotsOf(it.subject(), it.predicate(), it.object()), FilterSeeds.hasStart(it));
      case Algebra.Closure it ->
          link(slotsOf(it.subject(), it.object()), it.subject() instanceof Operand.Parameter);
      case Algebra.PathSearch it -> link(it.slots(), true);
      case Algebra.Values it -> link(it.slots().stream().mapToInt(Integer::intValue), true);
      case Algebra.Table it -> link(it.slots().stream().mapToInt(Integer::intValue), true);
      case Algebra.Extend(var input, int slot, var value) -> {
        add(input);
        link(IntStream.concat(IntStream.of(slot), value.slots()), value.isSameInAllRows());
      }
      case Algebra.LeftJoin it -> add(it.left());
      case Algebra.Minus it -> add(it.left());
      default -> pattern.operands().forEach(this::add);
    }
  }

  private static IntStream slotsOf(Operand... places) {
    return Stream.of(places).flatMapToInt(Expression::slots);
  }

  private void link(IntStream slots, boolean hasStart) {
    BitSet joined = new BitSet();
    slots.forEach(joined::set);
    if (hasStart) {
      starts.or(joined);
    }
    List<BitSet> met = components.stream().filter(joined::intersects).toList();
    components.removeAll(met);
    met.forEach(joined::or);
    components.add(joined);
  }

  /** Whether nothing that is linked to the variable has a start. */
  boolean isScanned(Operand.Variable variable) {
    return !componentOf(variable).intersects(starts);
  }

  /** Whether none of some variables is linked to one. */
  boolean areApart(Operand.Variable variable, int[] others) {
    return IntStream.of(others).noneMatch(componentOf(variable)::get);
  }

  private BitSet componentOf(Operand.Variable variable) {
    return components.stream()
        .filter(component -> component.get(variable.slot()))
        .findAny()
        .orElseGet(BitSet::new);
  }
}
