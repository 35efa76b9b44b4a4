package dev.hindsight.query;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Volatility;
import dev.hindsight.operators.HashJoinOperator;
import dev.hindsight.operators.KeyedWindowOperator;
import dev.hindsight.operators.OnceOperator;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.query.plan.PlanBuilder;
import dev.hindsight.query.run.PreparedPlan;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fails for a finished plan in which something that {@linkplain Volatility draws or chooses} lies
 * under a step that may run its input twice, with no {@link OnceOperator} between them. Small data
 * often gives the same choice twice, so a comparison of answers would miss that.
 *
 * <p>A gateway's operators hide their inputs, so it follows their fields. It cannot see a draw that
 * one of them has already compiled.
 */
final class RepetitionCheck {
  /** They may run their input again for the same rows. */
  private static final Set<Class<?>> REPEATING =
      withOperators(
          List.of(
              Plan.Closure.class,
              Plan.Reaches.class,
              Plan.PathCount.class,
              Plan.Edges.class,
              Plan.Conjunction.class,
              Plan.Seeded.class,
              Plan.Correlated.class,
              Plan.HashJoin.class,
              Plan.ValueJoin.class,
              Plan.Minus.class),
          "ClosureOperator",
          "ReachesOperator",
          "PathCountOperator",
          "PathSearchOperator",
          "ConjunctionOperator",
          "SeededOperator",
          "CorrelatedOperator",
          "HashJoinOperator",
          "ValueJoinOperator");

  /** They run their input once for each batch, which suits a draw for each row, but no choice. */
  private static final Set<Class<?>> BY_BATCH =
      withOperators(
          List.of(Plan.LeftJoin.class, Plan.Exists.class), "LeftJoinOperator", "ExistsOperator");

  private static final Set<Class<?>> WINDOWS =
      withOperators(List.of(Plan.Window.class, KeyedWindowOperator.class), "WindowOperator");

  private static final Class<?> MEMBERS = operator("ConjunctionMembers");

  /** The nearest steps above that rule out a draw and a choice, or empty names. */
  private record Above(String noDraw, String noChoice) {
    static final Above NOTHING = new Above("", "");
  }

  private final Map<Above, Set<Object>> seen = new HashMap<>();

  private RepetitionCheck() {}

  /** Checks each form in which a plan has run. */
  static void of(PreparedPlan plan) {
    if (!new Volatility().isRepeatable(plan.blocks().shape().root())) {
      new RepetitionCheck().visit(plan, Above.NOTHING);
    }
  }

  private void visit(@Nullable Object part, Above above) {
    if (part == null
        || !seen.computeIfAbsent(above, _ -> Collections.newSetFromMap(new IdentityHashMap<>()))
            .add(part)) {
      return;
    }
    if (part instanceof Expression value && !value.isDeterministic() && !above.noDraw.isEmpty()) {
      throw new AssertionError(above.noDraw + " may draw twice: " + value);
    }
    boolean chooses =
        WINDOWS.contains(part.getClass())
            || (part instanceof Aggregate each && Volatility.chooses(each));
    if (chooses && !above.noChoice.isEmpty()) {
      throw new AssertionError(above.noChoice + " may choose twice: " + part);
    }
    // Stores may each sample their own rows, since the gateway merges their groups.
    Object whole =
        part instanceof Fragment fragment && fragment.plan() instanceof Plan.Group partial
            ? List.of(partial.input())
            : part;
    Above below = below(part, above);
    // A pipeline lists its stages as a conjunction, but never starts again.
    boolean isListing = part instanceof Plan.Pipeline || part.getClass() == MEMBERS;
    for (Object inner : partsOf(whole)) {
      visit(
          isListing && inner instanceof Plan.Conjunction stages ? stages.members() : inner, below);
    }
  }

  private static Above below(Object part, Above above) {
    String name = part.getClass().getSimpleName();
    // A table with no columns only tells whether there is a row.
    if (part instanceof OnceOperator
        || (part instanceof Plan.HashJoin(Plan.Window _, var slots) && slots.length == 0)
        || (part instanceof HashJoinOperator join
            && WINDOWS.contains(join.right().getClass())
            && join.slots().length == 0)) {
      return Above.NOTHING;
    }
    if (REPEATING.contains(part.getClass())
        || (part instanceof Plan.Cutoff cutoff && cutoff.exact())
        || (part instanceof Fragment fragment && fragment.keys().length > 0)) {
      return new Above(name, name);
    }
    return BY_BATCH.contains(part.getClass()) ? new Above(above.noDraw, name) : above;
  }

  private static Collection<?> partsOf(Object whole) {
    if (whole instanceof Collection<?> parts) {
      return parts;
    }
    if (whole instanceof Object[] parts) {
      return Arrays.asList(parts);
    }
    String home = whole.getClass().getPackageName();
    boolean holdsSteps =
        home.startsWith(Plan.class.getPackageName())
            || home.equals(PreparedPlan.class.getPackageName())
            || whole instanceof PlanBuilder.Built
            || whole.getClass().getEnclosingClass() == Leaves.class;
    List<@Nullable Object> parts = new ArrayList<>();
    for (Field field : holdsSteps ? whole.getClass().getDeclaredFields() : new Field[0]) {
      if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
        field.setAccessible(true);
        try {
          parts.add(field.get(whole));
        } catch (IllegalAccessException failure) {
          throw new LinkageError(field.toString(), failure);
        }
      }
    }
    return parts;
  }

  private static Set<Class<?>> withOperators(List<Class<?>> plans, String... operators) {
    return Stream.concat(plans.stream(), Stream.of(operators).map(RepetitionCheck::operator))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static Class<?> operator(String name) {
    try {
      return Class.forName(Plan.class.getPackageName() + "." + name);
    } catch (ClassNotFoundException renamed) {
      throw new LinkageError(name, renamed);
    }
  }
}
