package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Expression;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.core.Time;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.Magnitude;
import dev.hindsight.functions.Scope;
import dev.hindsight.operators.Deadline;
import dev.hindsight.wire.Fiber;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions outside any run, with one query's parameters. For one thread at a time. */
final class Constants implements Scope {
  private static final int[][] NO_COLUMNS = {};
  private static final Evaluator NOW = Evaluator.compile(new Expression.Call("now", List.of()));

  private final Term[] parameters;
  private final Deadline deadline;
  private final IdentityHashMap<Object, Object> locals = new IdentityHashMap<>();
  private @Nullable TermTable terms;

  Constants(Term[] parameters, Deadline deadline) {
    this.parameters = parameters;
    this.deadline = deadline;
  }

  /** A copy for use after its query has ended. */
  Constants lasting() {
    return new Constants(parameters, Deadline.afterMillis(Long.MAX_VALUE));
  }

  Term now() {
    return requireNonNull(NOW.term(this, NO_COLUMNS, 0));
  }

  /** The magnitude of an expression with no variable. */
  Magnitude magnitude(Evaluator constant) {
    Term value = constant.term(this, NO_COLUMNS, 0);
    return value == null ? Magnitude.NONE : Magnitude.of(value);
  }

  /**
   * Whether all conditions hold where each of some slots has the term that a function gives its
   * place.
   */
  boolean holds(
      List<Evaluator> conditions, List<Integer> slots, IntFunction<@Nullable Term> values) {
    int width = 0;
    for (int slot : slots) {
      width = Math.max(width, slot + 1);
    }
    int[][] columns = new int[width][];
    for (int i = 0; i < slots.size(); i++) {
      Term value = values.apply(i);
      columns[slots.get(i)] = new int[] {value == null ? Terms.UNBOUND : terms().intern(value)};
    }
    for (Evaluator condition : conditions) {
      if (!condition.test(this, columns, 0)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public Terms terms() {
    if (terms == null) {
      terms = new TermTable();
    }
    return terms;
  }

  @Override
  public Term parameter(int index) {
    return parameters[index];
  }

  @Override
  public long nowMillis() {
    return Time.epochMillis();
  }

  @Override
  public void checkpoint() {
    deadline.check();
    Fiber.maybeYield();
  }

  @Override
  @SuppressWarnings("unchecked") // Each key is used with one type.
  public <T> T local(Object key, Supplier<T> initial) {
    return (T) locals.computeIfAbsent(key, _ -> initial.get());
  }
}
