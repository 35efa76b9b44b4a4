package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PackedRows;
import dev.hindsight.algebra.Rebuilding;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A body that runs for some values of one of its variables, which it always binds. */
final class SeededQuery {
  private final int slot;
  private final Algebra body;
  private final List<Integer> outputs;
  private final Numbering numbering;
  private final UnaryOperator<Algebra> modifiers;
  private final int parameter;
  private final Map<Integer, DerivedQuery> bySize = new ConcurrentHashMap<>();

  SeededQuery(
      int slot,
      Algebra body,
      List<Integer> outputs,
      Numbering numbering,
      UnaryOperator<Algebra> modifiers) {
    this.slot = slot;
    this.body = body;
    this.outputs = outputs;
    this.numbering = numbering;
    this.modifiers = modifiers;
    parameter = numbering.newParameter();
  }

  void run(Runner runner, Set<Term> values, int mostRows, Consumer<List<@Nullable Term>> reader) {
    PackedRows packed = new PackedRows();
    values.forEach(packed::add);
    bySize
        .computeIfAbsent(Rows.tableSize(values.size()), this::forSize)
        .run(runner.with(parameter, packed.toTerm()), mostRows, reader);
  }

  private DerivedQuery forSize(int size) {
    Algebra seeds =
        new Algebra.Table(List.of(slot), List.of(slot), new Operand.Parameter(parameter), size);
    return new DerivedQuery(modifiers.apply(seeded(body, seeds)), outputs, numbering);
  }

  /** Joins the seeds where the variable is first bound, so that no plan can put them last. */
  private Algebra seeded(Algebra algebra, Algebra seeds) {
    if (algebra instanceof Algebra.Union) {
      return Rebuilding.withOperands(algebra, branch -> seeded(branch, seeds));
    }
    if (algebra instanceof Algebra.Join(var inputs)) {
      List<Algebra> all = new ArrayList<>();
      boolean needed = false;
      for (Algebra input : inputs) {
        boolean binds = Rewriting.isCertain(slot, input);
        boolean apart = binds && input.parts().anyMatch(Algebra.Project.class::isInstance);
        needed |= binds && !apart;
        all.add(apart ? seeded(input, seeds) : input);
      }
      return new Algebra.Join(needed ? Rewriting.joined(List.of(seeds), all) : all);
    }
    return algebra.operands().isEmpty()
            || algebra instanceof Algebra.Graph
            || !Rewriting.isCertain(slot, algebra.operands().getFirst())
        ? new Algebra.Join(List.of(seeds, algebra))
        : Rebuilding.withFirst(algebra, seeded(algebra.operands().getFirst(), seeds));
  }
}
