package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.query.Query;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A triple pattern.
 *
 * @param graph null for the default graph
 */
public record Pattern(Operand subject, Operand predicate, Operand object, @Nullable Operand graph)
    implements Operation {
  private static final Operand ANY = new Operand.Variable(0);

  /** All that the queries of a shape may read, whatever their plan. */
  public static List<Pattern> allOf(Shape shape) {
    Set<Pattern> all = new LinkedHashSet<>();
    collect(shape.root(), null, all);
    return List.copyOf(all);
  }

  private static void collect(Algebra pattern, @Nullable Operand graph, Set<Pattern> into) {
    switch (pattern) {
      case Algebra.Triple triple ->
          into.add(new Pattern(triple.subject(), triple.predicate(), triple.object(), graph));
      case Algebra.Closure closure -> {
        collect(closure.step(), graph, into);
        if (closure.reflexive()
            && closure.subject() instanceof Operand.Variable
            && closure.object() instanceof Operand.Variable) {
          into.add(new Pattern(ANY, ANY, ANY, graph));
        }
      }
      case Algebra.PathSearch search -> collect(search.edge(), graph, into);
      case Algebra.Graph(Operand name, Algebra input) -> {
        collect(input, name, into);
        if (!input.matchesTriple()) {
          into.add(new Pattern(ANY, ANY, ANY, name)); // It asks which graphs there are.
        }
      }
      default -> pattern.operands().forEach(operand -> collect(operand, graph, into));
    }
    pattern.expressions().forEach(expression -> collect(expression, graph, into));
  }

  private static void collect(Expression expression, @Nullable Operand graph, Set<Pattern> into) {
    if (expression instanceof Expression.Exists(Algebra pattern)) {
      collect(pattern, graph, into);
    } else if (expression instanceof Expression.Call call) {
      call.arguments().forEach(argument -> collect(argument, graph, into));
    }
  }

  Slots variables() {
    return Slots.of(subject, predicate, object, graph);
  }

  Plan.Match match(boolean firstOnly) {
    return new Plan.Match(subject, predicate, object, graph, firstOnly);
  }

  public List<Operand> places() {
    return match(false).places();
  }

  /** The predicate, unless it varies. */
  public @Nullable Term fixedPredicate() {
    return predicate instanceof Operand.Constant(Term term) ? term : null;
  }

  /** The predicate with some constants, unless it is a variable. */
  public @Nullable Term predicate(Term[] parameters) {
    return term(predicate, parameters);
  }

  /** The fragment that takes a sample of its matches, for batches of so many slots. */
  Fragment sampling(Plan.Sample sample, Slots keys, int slots) {
    Slots outputs = sample.draws() == 0 ? Slots.NONE : variables().minus(keys);
    int[] parameters =
        places().stream()
            .filter(Operand.Parameter.class::isInstance)
            .mapToInt(place -> ((Operand.Parameter) place).index())
            .distinct()
            .toArray();
    return new Fragment(
        sample,
        slots,
        new int[0],
        parameters,
        keys.toArray(),
        outputs.with(sample.weight()).toArray(),
        true);
  }

  /** What it matches with some constants, in any graph. */
  public Region region(Term[] parameters) {
    return Region.of(
        term(subject, parameters), term(predicate, parameters), term(object, parameters));
  }

  /** Those that it reads, or null for all. */
  public @Nullable List<Term> graphs(Query query) {
    Term named = graph == null ? null : term(graph, query.parameters());
    return named != null
        ? List.of(named)
        : graph == null ? query.dataset().defaultGraphs() : query.dataset().namedGraphs();
  }

  /** Null for a variable. */
  private static @Nullable Term term(Operand place, Term[] parameters) {
    return switch (place) {
      case Operand.Constant(Term term) -> term;
      case Operand.Parameter(int index) -> parameters[index];
      case Operand.Variable _ -> null;
    };
  }
}
