package dev.hindsight.query;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Strays;
import dev.hindsight.core.Term;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One triple pattern of a shape. Together they are all that its queries may read, whatever the
 * plan, and all who must know that beforehand go by them: outages, the result cache, and the
 * admission of updates.
 *
 * @param graph null for the default graph
 */
public record Reach(Operand subject, Operand predicate, Operand object, @Nullable Operand graph) {
  private static final Operand ANY = new Operand.Variable(0);

  public static List<Reach> of(Shape shape) {
    Set<Reach> all = new LinkedHashSet<>();
    collect(shape.root(), null, all);
    return List.copyOf(all);
  }

  private static void collect(Algebra pattern, @Nullable Operand graph, Set<Reach> into) {
    switch (pattern) {
      case Algebra.Triple triple ->
          into.add(new Reach(triple.subject(), triple.predicate(), triple.object(), graph));
      case Algebra.Closure closure -> {
        collect(closure.step(), graph, into);
        if (closure.reflexive()
            && closure.subject() instanceof Operand.Variable
            && closure.object() instanceof Operand.Variable) {
          into.add(new Reach(ANY, ANY, ANY, graph));
        }
      }
      case Algebra.Graph(Operand name, Algebra input) -> {
        collect(input, name, into);
        if (!input.matchesTriple()) {
          into.add(new Reach(ANY, ANY, ANY, name)); // It asks which graphs there are.
        }
      }
      default -> pattern.operands().forEach(operand -> collect(operand, graph, into));
    }
    pattern.expressions().forEach(expression -> collect(expression, graph, into));
  }

  private static void collect(Expression expression, @Nullable Operand graph, Set<Reach> into) {
    if (expression instanceof Expression.Exists(Algebra pattern)) {
      collect(pattern, graph, into);
    } else if (expression instanceof Expression.Call call) {
      call.arguments().forEach(argument -> collect(argument, graph, into));
    }
  }

  /**
   * The mask of the stores that hold its graphs.
   *
   * @param unknown those that may hold graphs of which the catalog knows nothing
   */
  public long stores(Query query, long unknown) {
    List<Term> graphs = graphs(query);
    if (graphs == null) {
      return query.stores() & query.catalog().layout().allStores();
    }
    long stores = 0;
    for (Term each : graphs) {
      int home = query.catalog().home(each);
      stores |= home < 0 ? unknown : 1L << home;
    }
    return query.stores() & stores;
  }

  /** Those of some stores whose {@link Strays} it may match. */
  public long strayStores(Query query, long among) {
    Catalog catalog = query.catalog();
    Term wanted = term(predicate, query.parameters());
    long stores =
        among & query.stores() & (wanted == null ? among : catalog.summary().stores(wanted));
    List<Term> graphs = graphs(query);
    return graphs == null || stores == 0
        ? stores
        : stores
            & graphs.stream()
                .mapToLong(each -> Strays.mayHold(catalog, each))
                .reduce(0, (some, more) -> some | more);
  }

  /** The triples that it matches with some constants, in any graph. */
  public ReadSet.Entry triples(Term[] parameters) {
    return ReadSet.Entry.of(
        term(subject, parameters), term(predicate, parameters), term(object, parameters));
  }

  /** Null for all. */
  private @Nullable List<Term> graphs(Query query) {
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
