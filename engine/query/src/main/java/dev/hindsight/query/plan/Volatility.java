package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/**
 * What may come out otherwise if it is evaluated again, and must therefore be evaluated once.
 *
 * <p>An expression with RAND, UUID or BNODE <em>draws</em>. It must see each solution of its
 * operand once, before anything is joined to that. LIMIT, OFFSET, SAMPLE, GROUP_CONCAT and SERVICE
 * <em>choose</em>: their solutions depend on the order of rows, or on another server. Neither is
 * <em>repeatable</em>.
 */
final class Volatility {
  /**
   * What some algebra holds.
   *
   * @param boundAtDraws the variables that all its draws find bound; empty if it has none
   */
  private record Findings(Optional<Slots> boundAtDraws, boolean chooses) {}

  private final Variables.Analysis analysis;
  private final IdentityHashMap<Algebra, Findings> known = new IdentityHashMap<>();

  Volatility(Variables.Analysis analysis) {
    this.analysis = analysis;
  }

  /** Whether the operator itself chooses, whatever its operands do. */
  static boolean chooses(Algebra operator) {
    return switch (operator) {
      case Algebra.Window _, Algebra.Service _ -> true;
      case Algebra.Group group ->
          group.aggregates().stream()
              .map(Aggregate::kind)
              .anyMatch(
                  kind -> kind == Aggregate.Kind.SAMPLE || kind == Aggregate.Kind.GROUP_CONCAT);
      default -> false;
    };
  }

  /** Whether the operator itself draws for each row, in an expression or in its EXISTS. */
  boolean drawsForEachRow(Algebra operator) {
    for (Expression each : operator.expressions()) {
      if (!each.isDeterministic() || (each.hasExists() && each.patterns().anyMatch(this::draws))) {
        return true;
      }
    }
    return false;
  }

  boolean draws(Algebra algebra) {
    return of(algebra).boundAtDraws.isPresent();
  }

  boolean isRepeatable(Algebra algebra) {
    return !draws(algebra) && !of(algebra).chooses;
  }

  /** Those of some variables that every draw finds bound. Giving them values repeats no draw. */
  Slots boundAtEachDraw(Algebra algebra, Slots variables) {
    return of(algebra).boundAtDraws.orElse(variables).and(variables);
  }

  private Findings of(Algebra algebra) {
    Findings findings = known.get(algebra);
    if (findings == null) {
      List<Slots> draws = new ArrayList<>(0);
      boolean chooses = chooses(algebra);
      for (Algebra operand : algebra.operands()) {
        of(operand).boundAtDraws.ifPresent(draws::add);
        chooses |= of(operand).chooses;
      }
      for (Expression expression : algebra.expressions()) {
        chooses |= expression.hasExists() && expression.patterns().anyMatch(it -> of(it).chooses);
      }
      if (drawsForEachRow(algebra)) {
        draws.add(analysis.of(algebra.operands().getFirst()).certain());
      }
      findings =
          new Findings(
              draws.isEmpty() ? Optional.empty() : draws.stream().reduce(Slots::and), chooses);
      known.put(algebra, findings);
    }
    return findings;
  }
}
